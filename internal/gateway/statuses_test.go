package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestOnlyTheStatusesOfAFloodingWorkloadArePutOff(t *testing.T) {
	t.Parallel()
	const pods, repeat = "/api/v1/namespaces/shop/pods/", `{"status":{"containerStatuses":[{"state":{"waiting":{"reason":"CrashLoopBackOff"}}}]}}`
	var reached, refused atomic.Int64
	free := make(chan struct{})
	r := before(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, pods+"crashing-") {
			reached.Add(1)
		} else if strings.HasPrefix(r.URL.Path, pods+"flooding-") {
			<-free
		}
	})
	node, floods := r.node(), r.nodeNumber(1)
	putOff := func(got answer) bool {
		if got.status != http.StatusOK && (got.want(t, 429).header.Get("Retry-After") != "" || !strings.Contains(got.body, "put off")) {
			t.Errorf("the refusal is %+v", got)
		}
		return got.status != http.StatusOK
	}
	for range 2 {
		node.call("GET", pods+"crashing-a", "").want(t, 200)
		node.call("PATCH", pods+"crashing-a/status", repeat).want(t, 200)
	}

	var flood sync.WaitGroup
	var over atomic.Bool
	for i := range 200 {
		flood.Go(func() {
			for !over.Load() && putOff(floods.call("GET", fmt.Sprint(pods, "flooding-", i), "")) {
				refused.Add(1)
			}
		})
	}
	eventually(t, "the flood to be put off", func() bool { return refused.Load() > 0 })
	eventually(t, "the crashing pod to be put off", func() bool {
		before := reached.Load()
		return putOff(node.call("GET", pods+"crashing-a", "")) && reached.Load() == before
	})
	node.call("GET", pods+"healthy-a", "").want(t, 200)
	node.call("PATCH", pods+"healthy-a/status", `{"status":{"phase":"Running"}}`).want(t, 200)
	r.nodeNumber(2).call("GET", pods+"crashing-a", "").want(t, 200)
	r.node().call("GET", pods+"crashing-a", "").want(t, 200) // since on its new connection it may come from another gateway

	over.Store(true)
	close(free)
	flood.Wait()
	eventually(t, "the flooding workload's turn", func() bool { return !putOff(floods.call("GET", pods+"flooding-0", "")) })
	floods.call("PATCH", pods+"flooding-0/status", repeat).want(t, 200)
}
