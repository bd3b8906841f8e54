package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/gateway/front"
)

func TestANodesOwnReadsPassOtherNodesMounts(t *testing.T) {
	t.Parallel()
	const nodes, namespaces = 10, 40
	var mounts atomic.Int64
	r := before(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/secrets") { // which keep their seats for as long as they may
			mounts.Add(1)
			<-r.Context().Done()
		}
	})
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	for range nodes {
		node := r.node()
		node.call("PUT", leasePath, "a").want(t, 200)
		for i := range 2 * namespaces {
			request := node.request("GET", fmt.Sprintf("/api/v1/namespaces/n%d/secrets?fieldSelector=metadata.name%%3Dkey&resourceVersion=0", i%namespaces), nil)
			all.Go(func() { node.do(request) })
		}
	}
	eventually(t, "mounts to wait", func() bool { return r.handler.arrivals.Stats().Waiting > nodes*namespaces })
	var own sync.WaitGroup
	node, before := r.node(), mounts.Load()
	node.call("PUT", leasePath, "a").want(t, 200)
	for range 20 {
		own.Go(func() { node.call("POST", "/api/v1/nodes", "{}").want(t, 200) })
		own.Go(func() { node.call("GET", "/api/v1/nodes?fieldSelector=metadata.name%3Da", "").want(t, 200) })
		own.Go(func() { node.call("GET", "/api/v1/pods?fieldSelector=spec.nodeName%3Da", "").want(t, 200) })
	}
	own.Wait()
	if r.handler.arrivals.Stats().Waiting == 0 {
		t.Errorf("a node's own requests were over only after %d mounts, which is all", mounts.Load()-before)
	}
}

func TestMountsOfOldConnectionsWaitWithThoseOfNewOnes(t *testing.T) {
	t.Parallel()
	r := before(t, nil)
	r.node().call("PUT", leasePath, "a").want(t, 200)
	peer := r.front.Movable()[0]
	old := &front.Peer{User: peer.User, Since: time.Now().Add(-time.Hour)}
	for path, arrives := range map[string]bool{"/api/v1/namespaces/shop/secrets": true, "/api/v1/namespaces/shop/configmaps": true, "/api/v1/services": false} {
		var read request
		read.sort(r.handler, old, "GET", path, "fieldSelector=metadata.name%3Dkey", "")
		if read.arrives() != arrives {
			t.Errorf("whether %s waits with the arrivals is not %v", path, arrives)
		}
	}
}
