package gateway

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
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

func TestAWaitingMountPassesWhenItsObjectChangesAndARefusalDoesNot(t *testing.T) {
	t.Parallel()
	const outsider, blockers = "system:node:b", 800
	store, unblock := newMockStore(), make(chan struct{})
	store.forbid(outsider)
	serve := store.apiserver()
	r := before(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/configmaps") {
			serve(w, r)
			return
		}
		select { // so each keeps its seat for as long as it may
		case <-unblock:
		case <-r.Context().Done():
		}
		w.WriteHeader(http.StatusNotFound)
	})
	asked := func(user, name string) (times int) {
		for _, line := range locked(store, func() []string { return slices.Clone(store.asked) }) {
			if strings.HasPrefix(line, user+" "+namedSecret+name) {
				times++
			}
		}
		return times
	}
	node, other := r.node(), r.client(issue(r.ca, time.Hour, outsider, "system:nodes"))
	first := node.watch(namedSecret+"first", firstVersion)
	r.awaitServed(store, 1)
	earlier := store.put("secrets", "shop", "earlier", 10)
	first.want(t, "MODIFIED", store.put("secrets", "shop", "first", 10))

	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	for range blockers / 80 {
		blocker := r.node()
		blocker.call("GET", allServices, "").want(t, 200)
		for range 80 {
			all.Go(func() {
				blocker.call("GET", "/api/v1/namespaces/shop/configmaps?fieldSelector=metadata.name%3Da&resourceVersion=1", "")
			})
		}
	}
	eventually(t, "a long queue", func() bool { return r.handler.arrivals.Stats().Waiting > blockers/2 })
	type head struct {
		status int
		watchReader
	}
	mount := func(c client, name string) chan head {
		answer := make(chan head, 1)
		request := c.request("GET", fmt.Sprint(namedSecret, name, "&watch=true&resourceVersion=", firstVersion), nil)
		go func() {
			response := must(c.RoundTrip(request)) //nolint:bodyclose // the next line does
			defer response.Body.Close()
			answer <- head{response.StatusCode, watchReader{bufio.NewReader(response.Body), response.Body}}
			<-t.Context().Done()
		}()
		return answer
	}
	wantChange := func(answer chan head, version int) { (<-answer).want(t, "MODIFIED", version) }
	later, refused, unchanged := mount(node, "later"), mount(other, "later"), mount(node, "unchanged")
	wantChange(mount(node, "earlier"), earlier)
	wantChange(later, store.put("secrets", "shop", "later", 10))
	eventually(t, "the early try of the caller with no right", func() bool { return asked(outsider, "later") > 0 })
	time.Sleep(longestSeat)
	if len(refused) > 0 || asked(nodeA, "unchanged") > 0 || r.handler.arrivals.Stats().Waiting == 0 {
		t.Errorf("%d refusals came early, the unchanged mount was asked for %d times, and %d wait", len(refused), asked(nodeA, "unchanged"), r.handler.arrivals.Stats().Waiting)
	}

	close(unblock)
	wantChange(unchanged, store.put("secrets", "shop", "unchanged", 10))
	refusal := <-refused
	if refusal.status != http.StatusForbidden {
		t.Errorf("the caller with no right gets %d", refusal.status)
	}
}
