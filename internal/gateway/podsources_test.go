package gateway

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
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
	get := func() int { return node.call("GET", namedSecret+"key", "").status }
	eventually(t, "the other apiserver to be asked", func() bool { return get() == http.StatusOK })
	for i := range 200 {
		if status := get(); status != http.StatusOK {
			t.Fatalf("get %d has the status %d, though an apiserver had allowed the same", i, status)
		}
	}
}

// NodeRestriction looks for a pod in its own informer. Here only one of five apiservers knows of the pod, and it is not the one that serves the watch.
func TestAPodThatANodeHasJustReadIsFound(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		const pod, token = "/api/v1/namespaces/shop/pods/", "/api/v1/namespaces/shop/serviceaccounts/web/token"
		var watched, informed, askedForGone atomic.Int64
		r := newRig(t)
		apiservers := make([]*apiserver, 5)
		for i := range apiservers {
			apiservers[i] = r.apiserver(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == "/api/v1/pods":
					watched.Store(int64(i))
					hang(w, r)
				case r.URL.Path == pod+"gone":
					askedForGone.Add(1)
					http.NotFound(w, r)
				case informed.Load() == int64(i):
					_, _ = io.Copy(w, r.Body)
				case r.Method == http.MethodGet:
					http.Error(w, "no relationship found", http.StatusForbidden)
				default:
					http.NotFound(w, r)
				}
			})
		}
		r.start(apiservers...)
		defer r.node().open(watchPath).Close()
		informed.Store((watched.Load() + 1) % int64(len(apiservers)))
		node := speaking(r.node())
		for _, calls := range [][3]string{{pod + "web", "DELETE", pod + "web"}, {namedSecret + "key", "POST", token}} {
			eventually(t, "the informed apiserver to be asked", func() bool { return node.call("GET", calls[0], "").status == http.StatusOK })
			for range 20 {
				if body := node.call(calls[1], calls[2], "{}").want(t, 200).body; body != "{}" {
					t.Fatalf("%s has brought %q", calls, body)
				}
			}
		}
		for method, most := range map[string]int64{"DELETE": 3, "GET": 1} {
			for range 10 {
				node.call(method, pod+"gone", "").want(t, 404)
				if asked := askedForGone.Swap(0); asked > most {
					t.Errorf("a true 404 to a %s took %d requests", method, asked)
				}
			}
		}
	})
}

// Two of three apiservers are late, so the gateway marks neither. They serve the node's watch, and grant what the third has revoked.
func TestALateAPIServerDoesNotOverruleARefusal(t *testing.T) {
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		var refused sync.Map // of queries
		r := newRig(t)
		current := r.apiserver(func(w http.ResponseWriter, r *http.Request) {
			refused.Store(r.URL.RawQuery, true)
			http.Error(w, "no relationship found", http.StatusForbidden)
		})
		apiservers := []*apiserver{current}
		for range 2 {
			late := r.apiserver(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/api/v1/pods" {
					hang(w, r)
				}
			})
			late.lags.Store(true)
			apiservers = append(apiservers, late)
		}
		r.start(apiservers...)
		current.unready.Store(true)
		r.await(current, false)
		defer r.node().open(watchPath).Close()
		current.unready.Store(false)
		r.await(current, true)
		node, calls := speaking(r.node()), 0
		for _, call := range [][2]string{{"GET", namedSecret + "key&"}, {"DELETE", "/api/v1/namespaces/shop/pods/web?"}, {"GET", "/api/v1/nodes/other?"}} {
			for range 5 {
				eventually(t, "the current apiserver to be asked", func() bool {
					calls++
					uri := call[1] + "call=" + strconv.Itoa(calls)
					status := node.call(call[0], uri, "").status
					_, query, _ := strings.Cut(uri, "?")
					_, asked := refused.Load(query)
					if asked && status != http.StatusForbidden {
						t.Fatalf("%s has the status %d, though the current apiserver has forbidden it", call, status)
					}
					return asked
				})
			}
		}
	})
}

// The first three apiservers that are asked have yet to hear of the pod, and the fourth knows it.
func TestANewPodsNeedsAreMetThoughThreeAPIServersAreLate(t *testing.T) {
	t.Parallel()
	const late = 3
	var asked atomic.Int64
	r := newRig(t)
	apiservers := make([]*apiserver, late+1)
	for i := range apiservers {
		informed := sync.OnceValue(func() bool { return asked.Add(1) > late })
		apiservers[i] = r.apiserver(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/api/v1/pods" {
				hang(w, r)
			} else if !informed() {
				http.Error(w, "no relationship found", http.StatusForbidden)
			}
		})
	}
	node := r.start(apiservers...).node()
	defer node.open(watchPath).Close()
	var denied error
	if answer := node.call("POST", "/api/v1/namespaces/shop/serviceaccounts/web/token", "{}"); answer.status == http.StatusForbidden && asked.Load() > 1 {
		denied = errors.New("the token is forbidden, though one apiserver would grant it")
	} else {
		answer.want(t, 200)
	}
	knownbug.Shows(t, "late apiservers can deny a new pod's needs", denied)
}
