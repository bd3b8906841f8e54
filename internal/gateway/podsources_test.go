package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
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

// An apiserver's authorizer can be seconds behind its own watch of pods.
func TestANewPodsNeedsAreMetIfAnyAPIServerKnowsOfIt(t *testing.T) {
	t.Parallel()
	var late atomic.Value
	serve := func(name string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/api/v1/pods" {
				late.Store(name)
				hang(w, r)
			} else if late.Load() == name {
				http.Error(w, "no relationship found", http.StatusForbidden)
			}
		}
	}
	r := newRig(t)
	node := r.start(r.apiserver(serve("a")), r.apiserver(serve("b"))).node()
	defer node.open(watchPath).Close()
	get := func() int { return node.call("GET", "/api/v1/namespaces/shop/pods/web", "").status }
	eventually(t, "the other apiserver to be asked", func() bool { return get() == http.StatusOK })
	var denied error
	for i := 0; i < 200 && denied == nil; i++ {
		if status := get(); status == http.StatusForbidden {
			denied = fmt.Errorf("get %d was denied, though an apiserver had allowed the same", i)
		} else if status != http.StatusOK {
			t.Fatal("a get has the status", status)
		}
	}
	knownbug.Shows(t, "a late apiserver denies a new pod's needs", denied)
}
