package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestCrashingPodsStatusesArePutOffOnlyWhileOthersWait(t *testing.T) {
	t.Parallel()
	const pod, repeat = "/api/v1/namespaces/shop/pods/crashing", `{"status":{"containerStatuses":[{"state":{"waiting":{"reason":"CrashLoopBackOff"}}}]}}`
	var reached atomic.Int64
	free := make(chan struct{})
	r := before(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, pod) {
			reached.Add(1)
		} else if r.Method == http.MethodPatch {
			<-free
		}
	})
	node := r.node()
	node.call("PATCH", pod+"/status", repeat).want(t, 200)
	node.call("GET", pod, "").want(t, 200)
	node.call("PATCH", pod+"/status", repeat).want(t, 200)

	var others sync.WaitGroup
	for i := range 200 {
		others.Go(func() {
			node.call("PATCH", fmt.Sprint("/api/v1/namespaces/bank/pods/", i, "/status"), `{"status":{"phase":"Running"}}`)
		})
	}
	eventually(t, "statuses to wait", func() bool { return r.handler.statuses.Stats().Waiting > 100 })
	for _, refusal := range []answer{node.call("GET", pod, ""), node.call("PATCH", pod+"/status", repeat)} {
		if refusal.want(t, 429).header.Get("Retry-After") != "" || !strings.Contains(refusal.body, "put off") || reached.Load() != 3 {
			t.Errorf("the refusal is %+v, and the apiserver has had %d requests for the pod", refusal, reached.Load())
		}
	}
	node.call("GET", "/api/v1/namespaces/shop/pods/healthy", "").want(t, 200)
	r.nodeNumber(1).call("GET", pod, "").want(t, 200)
	close(free)
	others.Wait()
	eventually(t, "the pod's turn", func() bool { return node.call("GET", pod, "").status == 200 })
	node.call("PATCH", pod+"/status", repeat).want(t, 200)
}
