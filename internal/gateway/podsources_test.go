package gateway

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// Only the apiserver that has told a node of a new pod is sure to know of it.
func TestALateAPIServersRefusalOfANewPodsNeedsIsNotPassedOn(t *testing.T) {
	t.Parallel()
	var informed atomic.Value
	var refusals, revoked atomic.Int64
	serve := func(name string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/api/v1/pods":
				informed.Store(name)
				hang(w, r)
			case strings.Contains(r.URL.Path, "revoked"):
				revoked.Add(1)
				http.Error(w, "forbidden", http.StatusForbidden)
			case informed.Load() != name:
				refusals.Add(1)
				http.Error(w, "no relationship found", http.StatusForbidden)
			default:
				_, _ = io.Copy(w, r.Body)
			}
		}
	}
	r := newRig(t)
	node := r.start(r.apiserver(serve("a")), r.apiserver(serve("b"))).node()
	defer node.open(watchPath).Close()
	for _, call := range [][3]string{
		{"GET", namedSecret + "key", ""}, {"GET", "/api/v1/namespaces/shop/pods/web", ""}, {"POST", "/api/v1/namespaces/shop/serviceaccounts/web/token", "{}"},
	} {
		before := refusals.Load()
		eventually(t, "the late apiserver to be asked", func() bool {
			if body := node.call(call[0], call[1], call[2]).want(t, 200).body; body != call[2] {
				t.Errorf("%s has brought %q", call, body)
			}
			return refusals.Load() > before+1
		})
	}
	for _, path := range []string{"/api/v1/namespaces/revoked/secrets", "/api/v1/namespaces/revoked/pods/web"} {
		for range 10 {
			before := revoked.Load()
			node.call("GET", path, "").want(t, 403)
			if asked := revoked.Load() - before; asked > 2 {
				t.Errorf("a true refusal took %d requests", asked)
			}
		}
	}
}
