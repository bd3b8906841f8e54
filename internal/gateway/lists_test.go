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

func TestOneServiceAccountsWideReadsTakeTurnsAndHoldUpNobodyElse(t *testing.T) {
	t.Parallel()
	const agents = 550
	token := func(account string, pod int) string {
		return "Authorization: Bearer e30." + base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"sub":%q,"jti":"%d"}`, account, pod)) + ".c2ln"
	}
	for _, wide := range []string{"/api/v1/pods?", "/api/v1/pods?watch=true&sendInitialEvents=true&"} {
		var reached, refused atomic.Int64
		r := before(t, func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Get("labelSelector") == "hangs" {
				reached.Add(1)
				<-r.Context().Done()
			}
		})
		caller := r.client(nil)
		for pod := range agents {
			caller.call("GET", "/api", "", token("agent", pod)).want(t, 200)
		}
		ctx, leave := context.WithCancel(t.Context())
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
