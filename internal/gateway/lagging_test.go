package gateway

import (
	"net/http"
	"sync/atomic"
	"testing"
)

// withStuckCache serves as an apiserver that is ready, and whose cache never moves. Its watches bring nothing, and its consistent reads fail.
// It counts the watches of the gateway's own.
func withStuckCache(feeds *atomic.Int64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		switch query := r.URL.Query(); {
		case !query.Has("watch"):
			w.WriteHeader(http.StatusGatewayTimeout)
		case query.Get("resourceVersion") == "1":
			_, _ = w.Write([]byte(`{"type":"ERROR","object":{"message":"too old resource version: 1 (100)","code":410}}` + "\n"))
		default:
			if r.Header.Get("X-Remote-User") == "" {
				feeds.Add(1)
			}
			hang(w, r)
		}
	}
}

func TestAFeedLeavesAnApiserverWhoseCacheIsStuck(t *testing.T) {
	t.Parallel()
	store, r := newMockStore(), newRig(t)
	var feeds atomic.Int64
	stuck, sound := r.apiserver(withStuckCache(&feeds)), r.apiserver(store.apiserver())
	r.start(stuck, sound)
	sound.unready.Store(true)
	r.await(sound, false)
	node := r.node()
	w := node.watch(namedSecret+"key", firstVersion)
	r.awaitServed(store, 1)
	for _, peer := range r.front.Movable() {
		peer.SendAway()
	}
	w.want(t, "END", 0) // with no bookmark

	w = r.node().watch(namedSecret+"key", firstVersion)
	r.awaitServed(store, 1)
	version, before := store.put("secrets", "shop", "key", 10), feeds.Load()
	sound.unready.Store(false)
	w.want(t, "MODIFIED", version)
	if tried := feeds.Load() - before; tried > 1 {
		t.Errorf("the feed has tried the stuck apiserver %d times more", tried)
	}
}

func TestCallersListAgainIfOnlyAStuckApiserverHasTheirVersion(t *testing.T) {
	t.Parallel()
	store, r := newMockStore(), newRig(t)
	store.put("services", "shop", "web", 10)
	stuck, restarted := r.apiserver(withStuckCache(new(atomic.Int64))), r.apiserver(store.apiserver())
	r.start(stuck, restarted)
	restarted.unready.Store(true)
	r.await(restarted, false)
	w := r.node().watch(allServices, firstVersion)
	r.awaitServed(store, 1)
	restarted.unready.Store(false)
	w.want(t, "END", 0)
	r.node().watch(allServices, firstVersion).want(t, "ERROR", 0)

	w = r.node().watch(allServices, store.version())
	w.want(t, "MODIFIED", store.put("services", "shop", "web", 10))
}

func TestRequestsLeaveAnApiserverWhosePodsAreLate(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	late, sound := r.apiserver(nil), r.apiserver(nil)
	late.lags.Store(true)
	r.start(late, sound)
	node := r.node()
	lateGetsSome := func() bool {
		before := late.served.Load()
		for range 40 {
			node.call("PATCH", "/api/v1/namespaces/shop/pods/web/status", "{}").want(t, 200)
		}
		return late.served.Load() > before
	}
	eventually(t, "no statuses at the late apiserver", func() bool { return !lateGetsSome() })
	sound.unready.Store(true)
	eventually(t, "statuses at the only apiserver", lateGetsSome)
	sound.unready.Store(false)
	r.await(sound, true)
	late.lags.Store(false)
	eventually(t, "statuses at the apiserver that has caught up", lateGetsSome)
}

func TestAWatchAtALateApiserverIsTakenOverAfterAnEvent(t *testing.T) {
	t.Parallel()
	store := newMockStore()
	serve := store.apiserver()
	first := store.put("services", "shop", "web", 10)
	var feedMayStart atomic.Bool
	r := before(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("X-Remote-User") != "":
			w.Header().Set("Content-Type", "application/json")
			_, _ = w.Write([]byte(namedEvent("MODIFIED", "web", first)))
			hang(w, r)
		case feedMayStart.Load():
			serve(w, r)
		default:
			w.WriteHeader(http.StatusTooManyRequests)
		}
	})
	w := r.node().watch(allServices, firstVersion)
	w.want(t, "MODIFIED", first)
	feedMayStart.Store(true)
	w.want(t, "MODIFIED", store.put("services", "shop", "web", 10))
}
