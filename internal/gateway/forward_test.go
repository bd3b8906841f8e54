package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestRequestsAndAnswersPassUnchanged(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		node := speaking(before(t, func(w http.ResponseWriter, r *http.Request) {
			body := must(io.ReadAll(r.Body))
			w.Header()["Warning"] = []string{fmt.Sprint(r.Method, " ", r.RequestURI, r.Header["Accept"], r.Header["Accept-Encoding"], r.Header["X-Forwarded-For"]), r.Header.Get("Long")}
			w.WriteHeader(http.StatusTeapot)
			_, _ = w.Write(body)
		}).node())
		long := strings.Repeat("~", 40<<10)
		for _, path := range []string{eventPath + "/a?dryRun=All", leasePath + "?timeout=10s", "/api/v1/nodes/a/proxy/b%2Fc//d?e=f;g&%zz"} {
			for _, size := range []int{0, 1, 100_000, 1_100_000} {
				for _, declared := range []bool{true, false} {
					body := strings.Repeat("abcdefg", size)[:size]
					request := node.request("PATCH", path, strings.NewReader(body), "Accept: a", "Accept: b", "X-Forwarded-For: 192.0.2.1", "Long: "+long)
					if !declared {
						request.ContentLength = -1
					}
					got := node.do(request).want(t, http.StatusTeapot)
					if want := "PATCH " + path + "[a b] [] [192.0.2.1, 127.0.0.1]"; got.body != body || strings.Join(got.header["Warning"], "") != want+long {
						t.Fatalf("%d bytes came back as %d, with %.100q, want %q", size, len(got.body), got.header["Warning"], want)
					}
				}
			}
		}
	})
}

func TestAnAnswerThatIsCutShortFails(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		node := speaking(before(t, func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, "half")
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		}).node())
		node.call("GET", "/api/v1/pods", "").want(t, 0)
		node.call("GET", watchPath, "").want(t, 200) // so that it is resumed, with no list
	})
}

func TestAnUpgradeCarriesBytesBothWays(t *testing.T) {
	node := before(t, func(w http.ResponseWriter, r *http.Request) {
		conn, buffered, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n%s says ", r.Header.Get("Upgrade"), r.Header.Get("X-Remote-User"))
		_, _ = io.Copy(conn, buffered)
	}).node()
	node.ForceAttemptHTTP2 = false
	for _, protocol := range []string{"SPDY/3.1", "websocket"} {
		stream := node.open("/api/v1/namespaces/shop/pods/a/exec", "Connection: Upgrade", "Upgrade: "+protocol)
		fmt.Fprintln(stream.(io.Writer), "hello")
		if got, err := bufio.NewReader(stream).ReadString('\n'); got != "system:node:a says hello\n" {
			t.Fatalf("%s: got %q, %v", protocol, got, err)
		}
		stream.Close()
	}
}

func TestManyWatchesShareFewConnections(t *testing.T) {
	const nodes, each = 40, 50
	var open atomic.Int64
	change := make(chan struct{})
	r := newRig(t)
	a := r.apiserver(func(w http.ResponseWriter, r *http.Request) {
		open.Add(1)
		defer open.Add(-1)
		w.(http.Flusher).Flush()
		<-change
		fmt.Fprintln(w, r.URL.Query().Get("n"))
		hang(w, r)
	})
	r.start(a)
	var all sync.WaitGroup
	for i := range nodes {
		node := r.client(issue(r.ca, time.Hour, fmt.Sprint("user-", i)))
		node.call("GET", "/api", "").want(t, 200)
		for j := range each {
			all.Go(func() {
				watch := node.open(fmt.Sprint(watchPath, "&n=", i*each+j))
				defer watch.Close()
				if got, err := bufio.NewReader(watch).ReadString('\n'); got != fmt.Sprintln(i*each+j) {
					t.Errorf("watch %d got %q, %v", i*each+j, got, err)
				}
			})
		}
	}
	eventually(t, "the watches to begin", func() bool { return open.Load() == nodes*each })
	if n := a.connections.Load(); n > nodes*each/10 {
		t.Errorf("they took %d connections", n)
	}
	close(change)
	all.Wait()
	eventually(t, "the watches to end", func() bool { return open.Load() == 0 && r.handler.room.Full() == 0 })
}

func TestLeasesHaveConnectionsOfTheirOwn(t *testing.T) {
	node := before(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.RemoteAddr) }).node()
	lease := node.call("PUT", leasePath, "a").body
	for _, other := range []answer{node.call("POST", eventPath, "a"), node.call("GET", watchPath, ""), node.call("PUT", otherPath, "a")} {
		if other.want(t, 200).body == lease {
			t.Fatal("a Lease has shared a connection")
		}
	}
}

func TestLeasesHaveTheirOwnAPIServersWhileThoseAreWell(t *testing.T) {
	r := newRig(t)
	general, leases := r.apiserver(nil), r.apiserver(nil)
	r.options.LeaseAPIServers = []string{leases.URL}
	node := r.start(general).node()
	r.await(leases, true)
	for range 10 {
		node.call("PUT", leasePath, "a").want(t, 200)
		node.call("POST", eventPath, "a").want(t, 200)
		node.call("PUT", otherPath, "a").want(t, 200)
	}
	if general.served.Load() != 20 || leases.served.Load() != 10 {
		t.Fatalf("they served %d and %d", general.served.Load(), leases.served.Load())
	}
	leases.kill()
	r.await(leases, false)
	node.call("PUT", leasePath, "a").want(t, 200)
}

func TestAFaultOfTheStoreLeavesTheGatewayReady(t *testing.T) {
	r := newRig(t)
	a, b := r.apiserver(nil), r.apiserver(nil)
	a.lacksStore.Store(true)
	node := r.start(a, b).node()
	for range 20 {
		node.call("PUT", leasePath, "a").want(t, 200)
	}
	if a.served.Load() != 0 {
		t.Error("an apiserver that lacks the store was used while another had it")
	}
	b.kill()
	if r.await(b, false); !r.apiservers.Ready() {
		t.Error("the gateway is not ready")
	}
}

func TestAnAPIServerThatIsNotReadyIsTheLastResort(t *testing.T) {
	r := newRig(t)
	a, b := r.apiserver(nil), r.apiserver(nil)
	node := r.start(a, b).node()
	for range 60 {
		node.call("PUT", leasePath, "a").want(t, 200)
	}
	before := a.served.Load()
	if before == 0 || before == 60 {
		t.Fatalf("one of two served %d of 60", before)
	}
	a.unready.Store(true)
	r.await(a, false)
	for range 20 {
		node.call("PUT", leasePath, "a").want(t, 200)
	}
	if a.served.Load() != before {
		t.Fatal("it was used while another was ready")
	}
	b.kill()
	r.await(b, false)
	node.call("PUT", leasePath, "a").want(t, 200)
	a.kill()
	eventually(t, "a refusal that may be retried", func() bool {
		got := node.call("PUT", leasePath, "a")
		return got.status == 503 && got.header.Get("Retry-After") != ""
	})
}

func TestAWriteThatCouldNotBeSentGoesToAnotherAPIServer(t *testing.T) {
	r := newRig(t)
	echo := func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }
	a, b := r.apiserver(echo), r.apiserver(echo)
	node := r.start(a, b).node()
	a.Listener.Close() // its probes have a connection, and go on passing
	for range 30 {
		if got := node.call("POST", eventPath, "whole").want(t, 200); got.body != "whole" {
			t.Fatal(got)
		}
	}
}

func TestAWriteWhoseAnswerIsLostIsNotSentAgain(t *testing.T) {
	for _, caller := range []string{"node", "stranger"} {
		r := newRig(t)
		var a, b *apiserver
		crash := func(_ http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Idempotency-Key") != "" {
				a.CloseClientConnections()
				b.CloseClientConnections()
			}
		}
		a, b = r.apiserver(crash), r.apiserver(crash)
		c := r.start(a, b).node()
		if caller == "stranger" {
			c = r.client(nil)
		}
		for _, call := range [][3]string{{"POST", eventPath, "a"}, {"PUT", leasePath, "a"}, {"DELETE", otherPath, ""}} {
			eventually(t, "a connection to use again", func() bool { return c.call(call[0], call[1], call[2]).status == 200 })
			before := a.served.Load() + b.served.Load()
			got := c.call(call[0], call[1], call[2], "Idempotency-Key: 1").want(t, 504)
			if sent := a.served.Load() + b.served.Load() - before; sent > 1 || got.header.Get("Retry-After") != "" {
				t.Errorf("a %s's %s was sent %d times, and answered with %v", caller, call[0], sent, got.header)
			}
		}
	}
}

func TestAFrozenAPIServerIsLeft(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	a, b := r.apiserver(nil), r.apiserver(nil)
	node := r.start(a, b).node()
	eventually(t, "both to be used", func() bool {
		return node.call("PUT", leasePath, "a").status == 200 && a.served.Load() > 0 && b.served.Load() > 0
	})
	a.frozen.Lock()
	var all sync.WaitGroup
	var failed atomic.Int64
	for range 200 {
		all.Go(func() {
			if got := node.call("PUT", leasePath, "a"); got.status != 200 {
				got.want(t, 504)
				failed.Add(1)
			}
		})
		time.Sleep(5 * time.Millisecond)
	}
	all.Wait()
	if failed.Load() > 30 {
		t.Errorf("%d of 200 renewals went to the frozen one", failed.Load())
	}
	r.await(a, false)
	a.frozen.Unlock()
	r.await(a, true)
}

func TestAShutdownFinishesWritesAndEndsWatchesCleanly(t *testing.T) {
	t.Parallel()
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		begun, finish, stopped := make(chan struct{}), make(chan struct{}), make(chan struct{})
		r := newRig(t)
		r.options.ShutdownDelay = 2 * time.Second
		r.start(r.apiserver(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				hang(w, r)
				return
			}
			close(begun)
			<-finish
		}))
		node := speaking(r.node())
		watch, write := node.open(watchPath), make(chan answer)
		go func() { write <- node.call("PUT", leasePath, "a") }()
		<-begun
		go func() {
			r.Shutdown()
			close(stopped)
		}()
		eventually(t, "readiness to fail", func() bool { return node.call("GET", "/readyz", "").status == 503 })
		if _, err := io.ReadAll(watch); err != nil {
			t.Errorf("the watch ended with %v", err)
		}
		close(finish)
		(<-write).want(t, 200)
		<-stopped
		node.call("GET", "/api", "").want(t, 0)
	})
}
