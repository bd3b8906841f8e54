package gateway

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
)

func TestAFaultOfAKMSLeavesTheGatewayReady(t *testing.T) {
	r := newRig(t)
	a := r.apiserver(nil)
	a.lacksKMS.Store(true)
	if r.start(a); !r.apiservers.Ready() {
		t.Error("the gateway is not ready")
	}
}

// hold answers no write, and never ends a watch.
func hold(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.Header.Get("Upgrade") != "":
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		_, _ = io.Copy(io.Discard, conn)
	case r.Method == http.MethodGet:
		hang(w, r)
	default:
		<-r.Context().Done()
	}
}

// watchInEveryWay opens a framed watch, a handled one, a stranger's and a websocket, and reads each to its end.
func (r *rig) watchInEveryWay() {
	one := r.node()
	one.ForceAttemptHTTP2 = false
	for _, watch := range []io.ReadCloser{
		r.node().open(watchPath), one.open(watchPath), r.client(nil).open(watchPath), one.open(watchPath, "Connection: Upgrade", "Upgrade: websocket"),
	} {
		go func() {
			defer watch.Close()
			_, _ = io.Copy(io.Discard, watch)
		}()
	}
}

func TestRequestsLeaveAnAPIServerThatIsCutOffFromTheStore(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	a, b := r.apiserver(hold), r.apiserver(nil)
	r.start(a, b)
	b.unready.Store(true)
	r.await(b, false)
	r.watchInEveryWay()
	writes := make(chan answer, 2)
	go func() { writes <- r.node().call("POST", eventPath, "a") }()
	go func() { writes <- r.node().call("PATCH", leasePath, "a") }()
	eventually(t, "the writes to arrive", func() bool { return a.served.Load() == 6 })
	a.lacksStore.Store(true)
	b.unready.Store(false)
	eventually(t, "the writes to end", func() bool { return len(writes) == 2 })
	eventually(t, "the watches to end", func() bool { return r.handler.watches.open.Load() == 0 })
	(<-writes).want(t, 504)
	(<-writes).want(t, 504)
}

func TestEveryWatchEndsWhenTheOnlyAPIServerFreezes(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	a := r.apiserver(hold)
	r.start(a).watchInEveryWay()
	a.frozen.Lock()
	defer a.frozen.Unlock()
	eventually(t, "the watches to end", func() bool { return r.handler.watches.open.Load() == 0 })
}

func TestAnOutageIsAnsweredSoThatClientGoOutlastsIt(t *testing.T) {
	r := newRig(t)
	a := r.apiserver(nil)
	node := r.start(a).node()
	a.kill()
	r.await(a, false)
	node.call("GET", watchPath, "").want(t, 429)
	const tries, recordersPatience = 10, 110 // seconds
	if seconds, _ := strconv.Atoi(node.call("POST", eventPath, "a").want(t, 503).header.Get("Retry-After")); tries*seconds < recordersPatience {
		t.Errorf("an Event is to come again after %d s", seconds)
	}
}

func TestOnlyAnEventThatTheStoreRefusedGets429(t *testing.T) {
	inJSON := func(message string) string { return fmt.Sprintf(`{"kind": "Status", "message": %q}`, message) }
	inProtobuf := func(message string) string {
		return "k8s\x00" + string(must((&runtime.Unknown{Raw: must((&metav1.Status{Message: message}).Marshal())}).Marshal()))
	}
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		node := speaking(before(t, func(w http.ResponseWriter, r *http.Request) {
			body := must(io.ReadAll(r.Body))
			w.WriteHeader(http.StatusInternalServerError)
			_, _ = w.Write(body)
		}).node())
		for _, encode := range []func(string) string{inJSON, inProtobuf} {
			for _, message := range []string{"etcdserver: no leader", "etcdserver: too many requests"} {
				if node.call("POST", eventPath, encode(message)).want(t, 429).header.Get("Retry-After") == "" {
					t.Error("there is no Retry-After")
				}
				node.call("PUT", otherPath, encode(message)).want(t, 500)
			}
			for _, message := range []string{"etcdserver: request timed out", "a webhook says etcdserver: no leader", strings.Repeat("long", 10_000)} {
				if got := node.call("POST", eventPath, encode(message)).want(t, 500); got.body != encode(message) {
					t.Errorf("%.50q came back as %.50q", message, got.body)
				}
			}
		}
	})
}

func TestARenewalIsSentOnce(t *testing.T) {
	t.Parallel()
	for _, body := range []string{`{"metadata": {"resourceVersion": "7"}}`, `{"metadata": {"uid": "a", "resourceVersion": "7"}}`} {
		r := newRig(t)
		pause := func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) }
		a, b := r.apiserver(pause), r.apiserver(pause)
		r.start(a, b).node().call("PUT", leasePath, body).want(t, 200)
		if sent := a.served.Load() + b.served.Load(); sent != 1 {
			t.Errorf("%s was sent %d times", body, sent)
		}
	}
}

func TestAFrozenAPIServerLetsGoOfItsRenewalsAndSeats(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	a, b := r.apiserver(hold), r.apiserver(nil)
	node := r.start(a, b).node()
	b.unready.Store(true)
	r.await(b, false)
	seats, renewal := r.handler.events.Stats().Seats, make(chan answer)
	go func() { renewal <- node.call("PUT", leasePath, `{"metadata": {"uid": "a", "resourceVersion": "7"}}`) }()
	for i := range seats {
		go node.do(node.request("POST", fmt.Sprintf("/api/v1/namespaces/n%d/events", i), strings.NewReader("a")))
	}
	eventually(t, "the writes to arrive", func() bool { return a.served.Load() == int64(1+seats) })
	a.frozen.Lock()
	defer a.frozen.Unlock()
	b.unready.Store(false)
	froze := time.Now()
	r.await(b, true)
	node.call("POST", eventPath, "a").want(t, 200)
	t.Log("an Event passed after", time.Since(froze))
	(<-renewal).want(t, 504)
	t.Log("the renewal failed after", time.Since(froze))
}

func TestRenewalsThatAnAPIServerFailsAreCounted(t *testing.T) {
	r := before(t, func(w http.ResponseWriter, r *http.Request) { w.WriteHeader(must(strconv.Atoi(r.URL.RawQuery))) })
	for _, status := range []int{200, 409, 429, 500, 504} {
		r.node().call("PUT", fmt.Sprint(leasePath, "?", status), "a").want(t, status)
	}
	registry, page := prometheus.NewRegistry(), httptest.NewRecorder()
	r.Register(registry)
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/", nil))
	if want := `{kind="lease",outcome="failed"} 3`; !strings.Contains(page.Body.String(), want) {
		t.Errorf("the metrics lack %s", want)
	}
}

func TestEveryRenewalEndsWhenTheOnlyAPIServerFreezes(t *testing.T) {
	t.Parallel()
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		r := newRig(t)
		a := r.apiserver(hold)
		node, renewal := speaking(r.start(a).node()), make(chan answer)
		go func() { renewal <- node.call("PUT", leasePath, "a") }()
		eventually(t, "the renewal to arrive", func() bool { return a.served.Load() == 1 })
		a.frozen.Lock()
		defer a.frozen.Unlock()
		(<-renewal).want(t, 504)
	})
}

// A node that connected sooner would wait in the listener's queue, though another gateway could serve it.
func TestAGatewayListensOnlyOnceItCanServe(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	a := r.apiserver(nil)
	r.options.APIServers = []string{a.URL}
	taken := errors.New("the port is taken")
	_, err := Start(func() (net.Listener, error) {
		if a.connections.Load() == 0 {
			t.Error("it listens before it has asked an apiserver")
		}
		return nil, taken
	}, r.options)
	if !errors.Is(err, taken) {
		t.Errorf("it ended with %v", err)
	}
}
