package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/gateway/gate"
)

func TestAFloodIsShedAndNothingRefusedIsApplied(t *testing.T) {
	t.Parallel()
	var applied sync.Map
	quorum := make(chan struct{})
	r := before(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/events") {
			if _, twice := applied.LoadOrStore(string(must(io.ReadAll(r.Body))), nil); twice {
				t.Error("an Event was sent twice")
			}
			<-quorum
		}
	})
	node, answers := r.node(), make([]answer, 90)
	node.call("PUT", leasePath, "a").want(t, 200)
	var all sync.WaitGroup
	var ended atomic.Int64
	for i := range answers {
		all.Go(func() {
			answers[i] = node.call("POST", []string{eventPath, "/apis/events.k8s.io/v1/namespaces/shop/events"}[i%2], fmt.Sprint(i))
			ended.Add(1)
		})
	}
	eventually(t, "refusals", func() bool { return node.call("PUT", leasePath, "a").want(t, 200).status == 200 && ended.Load() > 45 })
	close(quorum)
	all.Wait()
	for i, got := range answers {
		if _, was := applied.Load(fmt.Sprint(i)); was {
			got.want(t, 200)
		} else if got.want(t, 429).header.Get("Retry-After") == "" {
			t.Error("a 429 has no Retry-After")
		}
	}
	eventually(t, "the seats to be free", func() bool { return r.handler.events.Stats().Seated == 0 })
}

func TestArrivingNodesListInTurn(t *testing.T) {
	t.Parallel()
	for path, waiting := range map[string]func(*handler) int{
		"/api/v1/pods?fieldSelector=metadata.name%3Da": func(h *handler) int { return h.arrivals.Stats().Waiting },
		"/api/v1/pods": func(h *handler) int { return h.lists.Stats().Waiting },
	} {
		r := before(t, func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/api/v1/pods" { // whose shard is down
				<-r.Context().Done()
			}
		})
		node := r.node()
		node.call("PUT", leasePath, "a").want(t, 200)
		for range 60 {
			request := node.request("GET", path, nil)
			go node.do(request)
		}
		eventually(t, "lists to wait", func() bool { return waiting(r.handler) > 0 })
		node.call("PUT", leasePath, "a").want(t, 200)
		node.call("GET", "/api/v1/services", "").want(t, 200)
	}
}

func TestNodesStatusesWaitInTurn(t *testing.T) {
	t.Parallel()
	r := before(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/pods/") { // whose shard is down
			<-r.Context().Done()
		}
	})
	node := r.node()
	node.call("PUT", leasePath, "a").want(t, 200)
	for range 60 {
		request := node.request("PATCH", "/api/v1/namespaces/shop/pods/web/status", strings.NewReader("{}"))
		go node.do(request)
	}
	eventually(t, "statuses to wait", func() bool { return r.handler.statuses.Stats().Waiting > 0 })
	node.call("PUT", leasePath, "a").want(t, 200)
	node.call("PATCH", "/api/v1/nodes/a/status", "{}").want(t, 200)
}

func TestSlowBodiesHoldNoSeatAndOnlyTheirCallersRoom(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		r := newRig(t)
		r.options.Memory = 128 << 20
		r.start(r.apiserver(nil))
		slow := speaking(r.client(issue(r.ca, time.Hour, "slow")))
		var refused atomic.Int64
		never, end := io.Pipe()
		for range 40 {
			request := slow.request("POST", eventPath, io.MultiReader(strings.NewReader(strings.Repeat("a", 32<<10)), never))
			request.ContentLength = 1 << 20
			go func() {
				if response, err := slow.RoundTrip(request); err == nil && response.StatusCode == http.StatusTooManyRequests {
					refused.Add(1)
					response.Body.Close()
				}
			}()
		}
		eventually(t, "the excess to be refused", func() bool { return refused.Load() >= 16 })
		r.node().call("POST", eventPath, "a").want(t, 200)
		r.node().call("PUT", leasePath, "a").want(t, 200)
		end.Close()
		eventually(t, "the room to be free", func() bool { return r.handler.room.Full() == 0 })
	})
}

func TestAHugeEventIsRefusedAndAHugeUploadPasses(t *testing.T) {
	node := before(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, must(io.Copy(io.Discard, r.Body))) }).node()
	huge := strings.Repeat("a", mostBodyBytes+1)
	node.call("POST", eventPath, huge).want(t, 413)
	node.do(node.request("POST", eventPath, io.MultiReader(strings.NewReader(huge)))).want(t, 413)
	if got := node.call("POST", "/api/v1/namespaces/shop/pods/a/proxy/upload", huge); got.body != fmt.Sprint(len(huge)) {
		t.Fatal(got)
	}
}

func TestOtherCallsWaitInTurn(t *testing.T) {
	t.Parallel()
	var gets atomic.Int64 // under way, each of which delays Leases
	r := before(t, func(_ http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case otherPath:
			gets.Add(1)
			time.Sleep(200 * time.Millisecond)
			gets.Add(-1)
		case leasePath:
			time.Sleep(time.Duration(gets.Load()) * time.Millisecond)
		}
	})
	node := r.node()
	var all sync.WaitGroup
	var over atomic.Bool
	defer all.Wait()
	defer over.Store(true)
	keepCalling := func(c client, callers int, method, path string) {
		c.call("GET", "/api", "").want(t, 200)
		for range callers {
			all.Go(func() {
				for !over.Load() {
					c.call(method, path, "")
				}
			})
		}
	}
	for user := range 20 { // since one user may have only a few gets under way
		keepCalling(r.client(issue(r.ca, time.Hour, fmt.Sprint("user-", user))), 10, "GET", otherPath)
	}
	keepCalling(node, 5, "PUT", leasePath)
	eventually(t, "gets to wait", func() bool { return r.handler.others.Stats().Waiting > 0 })
	r.node().call("PUT", leasePath, "a").want(t, 200)
	r.node().call("GET", "/api/v1/nodes/b", "").want(t, 200)
}

func TestAnAPIServerHoldsFewRequestsForNodesWhileTheirShardIsDown(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		var held atomic.Int64
		quorum := make(chan struct{})
		r := newRig(t)
		a := r.apiserver(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery == "" {
				held.Add(1)
				<-quorum
			}
		})
		a.lacksStore.Store(true)
		node := speaking(r.start(a).node())
		var all sync.WaitGroup
		for range 20 {
			node.call("GET", otherPath+"?resourceVersion=0", "").want(t, 200)
			all.Go(func() { node.call("GET", otherPath, "").want(t, 200) })
			all.Go(func() { node.call("PATCH", otherPath, "{}").want(t, 200) })
			all.Go(func() { node.call("POST", "/api/v1/nodes", "{}").want(t, 200) })
		}
		for range 4 {
			all.Go(func() { node.call("PATCH", otherPath+"/status", "{}").want(t, 200) })
		}
		eventually(t, "the windows to fill", func() bool { return held.Load() >= 16 })
		if held.Load() == 16 {
			node.call("PATCH", otherPath+"/status", "{}").want(t, 429)
		}
		if held.Load() > 16 {
			t.Errorf("it holds %d", held.Load())
		}
		close(quorum)
		all.Wait()
		node.call("PATCH", otherPath+"/status", "{}").want(t, 200)
	})
}

func TestTheLastGateRefusesNothing(t *testing.T) {
	t.Parallel()
	r := before(t, nil)
	for range gate.MostSeats {
		r.handler.others.Join("", 0, func(*gate.Turn) {})
	}
	r.client(issue(r.ca, time.Hour, "bob")).call("GET", otherPath, "").want(t, 200)
}

func TestAHungWebhookForOneSortOfWriteToNodesHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	writes := map[string]string{"/api/v1/nodes": "POST", otherPath: "PATCH", otherPath + "/status": "PATCH"}
	for matched, method := range writes {
		t.Run(matched, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			a := r.apiserver(func(_ http.ResponseWriter, r *http.Request) {
				if r.URL.Path == matched {
					<-r.Context().Done()
				}
			})
			node := r.start(a).node()
			for range 20 {
				go node.call(method, matched, "{}")
			}
			eventually(t, "a window to fill", func() bool { return a.served.Load() >= 4 })
			others := make(chan answer, len(writes))
			for path, method := range writes {
				if path != matched {
					go func() { others <- node.call(method, path, "{}") }()
				}
			}
			eventually(t, "the other writes to end", func() bool { return len(others) == 2 })
			(<-others).want(t, 200)
			(<-others).want(t, 200)
		})
	}
}

func TestStalledUploadsOfStatusesHoldUpNoOther(t *testing.T) {
	t.Parallel()
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		r := before(t, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
		node := speaking(r.node())
		for range 8 {
			body, upload := io.Pipe()
			defer upload.Close()
			go node.do(node.request("PATCH", otherPath+"/status", body))
			must(upload.Write([]byte("{")))
		}
		time.Sleep(time.Second) // in which they would take their places
		node.call("PATCH", "/api/v1/nodes/b/status", "{}").want(t, 200)
	})
}

// hangPool has a webhook hang for the statuses of a pool of nodes, after another node's status was answered.
// It returns once the apiserver holds some of them. If wentWell, the last status of each was answered too.
func hangPool(t *testing.T, nodes int, wentWell bool, some int64) *rig {
	var held atomic.Int64
	r := newRig(t)
	r.start(r.apiserver(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == "hang" {
			held.Add(1)
			<-r.Context().Done()
		}
	}))
	// A stall of the machine can make an answer slow, and the gateway goes by the last one.
	promptly := func(node client, path string) {
		eventually(t, "a prompt answer", func() bool {
			began := time.Now()
			node.call("PATCH", path, "{}").want(t, 200)
			return time.Since(began) < time.Second
		})
	}
	promptly(r.node(), otherPath+"/status")
	pool := map[string]client{}
	for i := range nodes {
		name := fmt.Sprint("pool-", i)
		path := "/api/v1/nodes/" + name + "/status"
		if pool[path] = r.client(issue(r.ca, time.Hour, "system:node:"+name, "system:nodes")); wentWell {
			promptly(pool[path], path)
		}
	}
	for path, node := range pool {
		go node.call("PATCH", path+"?hang", "{}")
	}
	eventually(t, "the pool's statuses to arrive", func() bool { return held.Load() >= some })
	return r
}

func TestAHungWebhookForSomeNodesStatusesHoldsUpNoOthers(t *testing.T) {
	t.Parallel()
	r := hangPool(t, 20, false, 3)
	time.Sleep(time.Second) // in which the rest would take their places
	r.node().call("PATCH", otherPath+"/status", "{}").want(t, 200)
}

func TestTheFirstStatusesThatHangHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	hangPool(t, 4, true, 4).node().call("PATCH", otherPath+"/status", "{}").want(t, 200)
}

func TestHungStatusesHoldUpNoNodeThatIsNewToTheGateway(t *testing.T) {
	t.Parallel()
	r := hangPool(t, 20, false, 3)
	r.client(issue(r.ca, time.Hour, "system:node:new", "system:nodes")).call("PATCH", "/api/v1/nodes/new/status", "{}").want(t, 200)
}

func TestAHungStatusThatIsGivenUpEndsAtTheAPIServerAndMayHaveBeenApplied(t *testing.T) {
	t.Parallel()
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		var ended atomic.Int64
		r := before(t, func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
			ended.Add(1)
		})
		answers := make(chan answer, widestWindow+1)
		for i := range cap(answers) {
			node := speaking(r.client(issue(r.ca, time.Hour, fmt.Sprint("system:node:", i), "system:nodes")))
			go func() {
				got := answer{status: http.StatusTooManyRequests}
				for got.status == http.StatusTooManyRequests { // as client-go does
					got = node.call("PATCH", fmt.Sprint("/api/v1/nodes/", i, "/status"), "{}")
				}
				answers <- got
			}()
		}
		if (<-answers).want(t, 504).header.Get("Retry-After") != "" {
			t.Error("the answer has Retry-After")
		}
		eventually(t, "the request to end at the apiserver", func() bool { return ended.Load() > 0 })
	})
}
