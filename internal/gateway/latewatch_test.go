package gateway

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestAForwardedWatchLeavesAnApiserverWhoseCacheIsStuck(t *testing.T) {
	t.Parallel()
	const ownPods = "/api/v1/pods?timeoutSeconds=600&fieldSelector=spec.nodeName%3Da"
	store, r := newMockStore(), newRig(t)
	stuck, sound := r.apiserver(withStuckCache(new(atomic.Int64))), r.apiserver(store.apiserver())
	stuck.lags.Store(true)
	r.start(stuck, sound)
	sound.unready.Store(true)
	r.await(sound, false)
	w := r.node().connected().watch(ownPods, firstVersion)
	defer w.Close()
	sound.unready.Store(false)
	version := store.put("pods", "shop", "web", 10)
	other := r.slowNode(1).connected()
	eventually(t, "new requests to avoid the stuck apiserver", func() bool {
		for range 40 {
			if other.call("GET", otherPath, "").status != http.StatusOK {
				return false
			}
		}
		return true
	})

	news := make(chan string, 1)
	go func() { news <- w.end() }()
	var silent error
	select {
	case kind := <-news:
		if kind != "MODIFIED" && kind != "END" {
			t.Errorf("the watch brings %s in place of version %d", kind, version)
		}
	case <-time.After(2 * time.Second):
		silent = errors.New("it is open and lacks a change, though the gateway knows of a current apiserver")
	}
	knownbug.Shows(t, "a forwarded watch is as late as its apiserver", silent)
}
