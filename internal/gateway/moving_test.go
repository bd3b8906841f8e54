package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"

	"example.com/keyspace.git/internal/gateway/balance"
)

// A mockRoster keeps the Leases by which gateways tell their loads.
type mockRoster struct{ leases sync.Map }

func (m *mockRoster) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.Method {
	case http.MethodPut:
		var lease coordinationv1.Lease
		if json.NewDecoder(r.Body).Decode(&lease) == nil {
			m.leases.Store(lease.Name, lease)
		}
	case http.MethodDelete:
		m.leases.Delete(path.Base(r.URL.Path))
	default:
		var list coordinationv1.LeaseList
		for _, lease := range m.leases.Range {
			list.Items = append(list.Items, lease.(coordinationv1.Lease))
		}
		_ = json.NewEncoder(w).Encode(list)
	}
}

type lockedLog struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *lockedLog) logger() *slog.Logger { return slog.New(slog.NewTextHandler(l, nil)) }

func (l *lockedLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *lockedLog) has(words string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Contains(l.text.String(), words)
}

// another starts a second gateway with the same files and apiservers.
func (r *rig) another(memory int64) *rig {
	other := *r
	other.options.Memory = memory
	return other.start()
}

// keepWatching resumes a watch as an informer does, until the test ends. It fails the test for any end after which that would list again.
func (c client) keepWatching(t *testing.T, watching *sync.WaitGroup) {
	watching.Go(func() {
		for t.Context().Err() == nil {
			began := time.Now()
			got := c.do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+c.rig.address+watchPath, nil)))
			if t.Context().Err() == nil && (got.status != http.StatusOK || got.body == "" && time.Since(began) < time.Second) {
				t.Errorf("a watch ended after %v with %d %.100q", time.Since(began), got.status, got.body)
				return
			}
		}
	})
}

// soon is eventually, for what takes several rounds on a real clock.
func soon(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}

func TestNodesMoveToAGatewayThatHasJoined(t *testing.T) {
	t.Parallel()
	const nodes = 24
	first := before(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			hang(w, r)
		}
	})
	var second atomic.Pointer[rig]
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	var all []client
	for i := range nodes {
		node := first.client(issue(first.ca, time.Hour, fmt.Sprint("system:node:", i), "system:nodes"))
		node.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) { // as a load balancer would
			if other := second.Load(); other != nil && other.front.Connections() < first.front.Connections() {
				address = other.address
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		node.call("PUT", leasePath, "a").want(t, 200)
		for range 3 {
			node.keepWatching(t, &watching)
		}
		all = append(all, node)
	}
	second.Store(first.another(first.options.Memory))
	soon(t, "the second gateway to have its share", func() bool {
		for _, node := range all {
			node.call("PUT", leasePath, "a").want(t, 200)
		}
		return second.Load().handler.watches.open.Load() >= 3*(nodes/2-3) && first.front.Connections() <= nodes/2+3
	})
}

func TestAFullGatewayAsksForNoMoreNodesOnlyWhileAnotherHasRoom(t *testing.T) {
	t.Parallel()
	small := newRig(t)
	small.options.Memory = 8 << 20
	small.start(small.apiserver(hang))
	for i := range small.front.MostConnections - 1 { // which cannot be moved, and so keep it full
		node := small.client(issue(small.ca, time.Hour, fmt.Sprint("user-", i)))
		node.ForceAttemptHTTP2 = false
		defer node.open(watchPath).Close()
	}
	readiness := func() int {
		answer := httptest.NewRecorder()
		small.Readyz(answer, nil)
		return answer.Code
	}
	large := small.another(16 << 30)
	eventually(t, "the small gateway to ask for no more", func() bool { return readiness() == http.StatusNotFound })
	large.node().call("GET", "/readyz", "").want(t, 200)
	large.Shutdown()
	eventually(t, "it to take nodes again", func() bool { return readiness() == http.StatusOK })
}

func TestAGatewayWhoseLinkStaysFullSendsCallersToOneAtEase(t *testing.T) {
	t.Parallel()
	if !inOwnNetwork(t) {
		return
	}
	const callers = 64
	r := before(t, answerEndlesslyToGets)
	_, port, _ := net.SplitHostPort(r.address)
	var flood sync.WaitGroup
	t.Cleanup(flood.Wait)
	nodes := make([]client, callers)
	for i := range nodes {
		nodes[i] = r.client(issue(r.ca, time.Hour, fmt.Sprint("caller-", i)))
		nodes[i].call("PUT", leasePath, "a").want(t, 200)
	}
	must(exec.CommandContext(t.Context(), "sh", "-ec", fmt.Sprintf(narrowLink, port, "sport")).Output())
	for i, node := range nodes[:16] {
		flood.Go(func() {
			node.repeat(t.Context(), "GET", fmt.Sprintf("/api/v1/namespaces/%d/pods", i), new(byteCounter))
		})
	}
	other, hasty := balance.NewRoster(r.apiservers.Ask), r.newBalancer(t.Context()) // whose rounds come far sooner than the gateway's own
	soon(t, "the gateway to decline, and to send callers away", func() bool {
		_, _, _ = other.Exchange(t.Context(), balance.Load{Connections: callers, Fits: 100 * callers, AtEase: true})
		hasty.round(t.Context())
		answer := httptest.NewRecorder()
		r.Readyz(answer, nil)
		return answer.Code == http.StatusNotFound && len(r.front.Movable()) < callers
	})
}
