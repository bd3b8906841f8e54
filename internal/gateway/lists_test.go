package gateway

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/keyspace.git/internal/gateway/listgate"
)

// token returns the header with which one pod of a service account calls.
func token(account string, pod int) string {
	return "Authorization: Bearer e30." + base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"sub":%q,"jti":"%d"}`, account, pod)) + ".c2ln"
}

// hangUntilAllLeave then answers, as an apiserver does at its timeout. It cannot wait for the request to be canceled:
// past a connection's budget of resets, a request rightly keeps its turn until its answer begins.
func hangUntilAllLeave(callers context.Context, r *http.Request) {
	select {
	case <-callers.Done():
	case <-r.Context().Done():
	}
}

func TestOneServiceAccountsWideReadsTakeTurnsAndHoldUpNobodyElse(t *testing.T) {
	t.Parallel()
	const agents = 550
	for _, wide := range []string{"/api/v1/pods?", "/api/v1/pods?watch=true&sendInitialEvents=true&"} {
		var reached, refused atomic.Int64
		ctx, leave := context.WithCancel(t.Context())
		r := before(t, func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Get("labelSelector") == "hangs" {
				reached.Add(1)
				hangUntilAllLeave(ctx, r)
			}
		})
		caller := r.client(nil)
		for pod := range agents {
			caller.call("GET", "/api", "", token("agent", pod)).want(t, 200)
		}
		var all sync.WaitGroup
		for pod := range agents {
			all.Go(func() {
				if got := caller.do(caller.request("GET", wide+"labelSelector=hangs", nil, token("agent", pod)).WithContext(ctx)); got.status == 429 && got.header.Get("Retry-After") != "" {
					refused.Add(1)
				}
			})
		}
		eventually(t, "the excess to be refused", func() bool { return refused.Load() > 0 && reached.Load() > 0 })
		other := r.client(nil)
		other.call("GET", "/api/v1/pods", "", token("controller", 0)).want(t, 200)
		other.call("GET", "/api/v1/namespaces", "", token("agent", 0)).want(t, 200)
		other.call("GET", "/api/v1/pods?watch=true&resourceVersion=5", "", token("agent", 0)).want(t, 200)
		if reached.Load() > 2 {
			t.Errorf("%d of %s reached the apiserver", reached.Load(), wide)
		}
		leave()
		all.Wait()
		eventually(t, "all to be given back", func() bool { return r.handler.lists.Stats() == listgate.Stats{} && r.handler.room.Full() == 0 })
	}
}

func TestOneServiceAccountsGetsTakeTurnsAndHoldUpNobodyElse(t *testing.T) {
	t.Parallel()
	const agents, object = 600, "/api/v1/namespaces/shop/configmaps/a"
	for _, get := range []string{object + "?", "/api/v1/namespaces/shop/configmaps?fieldSelector=metadata.name%3Da&", "/openapi/v2?"} {
		var reached, refused atomic.Int64
		ctx, leave := context.WithCancel(t.Context())
		r := before(t, func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("hangs") {
				reached.Add(1)
				hangUntilAllLeave(ctx, r)
			}
		})
		caller := r.client(nil)
		for pod := range agents {
			caller.call("GET", "/api", "", token("agent", pod)).want(t, 200)
		}
		var all sync.WaitGroup
		for pod := range agents {
			all.Go(func() {
				got := caller.do(caller.request("GET", get+"hangs", nil, token("agent", pod)).WithContext(ctx))
				if got.status == http.StatusTooManyRequests && got.header.Get("Retry-After") != "" {
					refused.Add(1)
				}
			})
		}
		eventually(t, "the excess to be refused", func() bool { return refused.Load() > 0 && reached.Load() > 0 })
		other := r.client(nil)
		other.call("GET", get, "", token("controller", 0)).want(t, 200)
		for _, path := range []string{"/api/v1/namespaces/shop/secrets/a", "/api/v1/namespaces/shop/configmaps", "/api/v1/namespaces/shop/configmaps/a/proxy", "/livez"} {
			other.call("GET", path, "", token("agent", 0)).want(t, 200)
		}
		if reached.Load() > 32 {
			t.Errorf("%d of %s reached the apiserver", reached.Load(), get)
		}
		leave()
		all.Wait()
		eventually(t, "all to be given back", func() bool { return r.handler.lists.Stats() == listgate.Stats{} && r.handler.room.Full() == 0 })
	}
}

func TestEachGatewaySendsWideReadsToAPIServersOfItsOwn(t *testing.T) {
	t.Parallel()
	first := newRig(t)
	a, b := first.apiserver(nil), first.apiserver(nil)
	b.roster = a.roster
	first.start(a, b)
	gateways, shape := []*rig{first, first.another(first.options.Memory)}, 0
	atFirst := func(g *rig) int64 {
		before := a.served.Load()
		for _, watch := range []bool{false, true, false, true, false, true, false, true, false, true} {
			shape++ // which is new, and so counts as wide
			g.node().call("GET", fmt.Sprintf("/api/v1/pods?watch=%v&labelSelector=a%d", watch, shape), "").want(t, 200)
		}
		return a.served.Load() - before
	}
	soon(t, "the gateways to part", func() bool {
		one, other := atFirst(gateways[0]), atFirst(gateways[1])
		return min(one, other) == 0 && max(one, other) == 10
	})
}
