package gateway

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
)

// watchAs is for a program whose HTTP client asks for gzip, as client-go does.
func (r *rig) watchAs(agent, path string, after int) (w watchReader, gzipped bool) {
	c := r.node()
	c.DisableCompression = false
	uri := fmt.Sprintf("%s&watch=true&allowWatchBookmarks=true&resourceVersion=%d", path, after)
	response := must(c.RoundTrip(c.request("GET", uri, nil, "User-Agent: "+agent))) //nolint:bodyclose // the caller's
	return watchReader{bufio.NewReader(response.Body), response.Body}, response.Uncompressed
}

func TestLargeResourcesAreGzippedForANodesPrograms(t *testing.T) {
	t.Parallel()
	const proxy = "kube-proxy/v1.34.3"
	store := newMockStore()
	r := before(t, store.apiserver())
	first := store.put("services", "shop", "web", 100<<10)
	watchers := []watchReader{r.node().watch(allServices, first)}
	r.awaitServed(store, 1)
	add := func(agent, path string, after int, wantsGzip bool) watchReader {
		w, gzipped := r.watchAs(agent, path, after)
		if gzipped != wantsGzip {
			t.Errorf("%s for %s: gzipped is %v", path, agent, gzipped)
		}
		watchers = append(watchers, w)
		return w
	}
	add(proxy, allServices, first, true)
	add("okhttp/4", allServices, first, false)
	add(proxy, allServices, firstVersion, true).want(t, "MODIFIED", first)
	add(proxy, allServices, 0, true).want(t, "ADDED", first)
	initial := add(proxy, allServices+withInitials, 0, true)
	initial.want(t, "ADDED", first)
	initial.want(t, "BOOKMARK", first)

	last := first
	for _, bytes := range []int{0, 10, 13 << 10, 32 << 10, 300 << 10} { // each is read before the next exists
		last = store.put("services", "shop", "web", bytes)
		for _, w := range watchers {
			w.want(t, "MODIFIED", last)
		}
	}
	brief, gzipped := r.watchAs(proxy, allServices+"&timeoutSeconds=2", last)
	if !gzipped {
		t.Error("a watch with a timeout is not gzipped")
	}
	brief.want(t, "BOOKMARK", last)
	brief.want(t, "END", 0)
	for _, w := range watchers {
		w.Close()
	}
	r.awaitServed(store, 0)
	eventually(t, "the watches' room", func() bool { return r.handler.room.FullOfWatches() == 0 && r.handler.watches.open.Load() == 0 })
}

// The feed could go on from the caller's version, but has neither the objects nor the bookmark that ends them.
func TestAWatchThatGetsNoSnapshotStillGetsItsInitialEvents(t *testing.T) {
	t.Parallel()
	store := newMockStore()
	apiserver := store.apiserver()
	r := before(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Remote-User") == "" && r.URL.Query().Has("sendInitialEvents") {
			w.WriteHeader(http.StatusTooManyRequests)
			return
		}
		apiserver(w, r)
	})
	version := store.put("services", "shop", "web", 10)
	defer r.node().watch(allServices, version).Close()
	r.awaitServed(store, 1)
	w, _ := r.watchAs("kube-proxy/v1.34.3", allServices+withInitials, version)
	defer w.Close()
	later := store.put("services", "shop", "web", 10)
	w.want(t, "BOOKMARK", version)
	w.want(t, "MODIFIED", later)
}
