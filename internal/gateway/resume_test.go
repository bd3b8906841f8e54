package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes/scheme"

	"example.com/keyspace.git/internal/gateway/watchstream"
)

const resumableWatch = "/api/v1/pods?allowWatchBookmarks=true&resourceVersion=1&timeoutSeconds=600&watch=true"

func podEvent(version, padding int) string {
	return fmt.Sprintf(`{"type":"MODIFIED","object":{"metadata":{"resourceVersion":"%d"},"spec":"%s"}}`+"\n", version, strings.Repeat("a", padding))
}

// everChanging serves a node's watch of a pod that changes ten times a second. It pauses in the middle of each event.
func everChanging(padding int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.Header.Get("X-Remote-User"), "system:node:") || r.Header.Get("Accept-Encoding") != "" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		for version := must(strconv.Atoi(r.URL.Query().Get("resourceVersion"))) + 1; r.Context().Err() == nil; version++ {
			event := podEvent(version, padding)
			fmt.Fprint(w, event[:len(event)-20])
			w.(http.Flusher).Flush()
			time.Sleep(100 * time.Millisecond)
			fmt.Fprint(w, event[len(event)-20:])
		}
	}
}

// unbrokenWatches fails the test unless each watch brings every event of everChanging once, until the test ends. It returns a way to wait for more from each.
func (r *rig) unbrokenWatches(t *testing.T, count, padding int) (awaitMore func()) {
	var reading sync.WaitGroup
	t.Cleanup(reading.Wait)
	node, versions := r.nodeNumber(0), make([]atomic.Int64, count)
	for i := range versions {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+r.address+resumableWatch, nil))
		request.Header.Set("Accept-Encoding", "gzip")
		body := must(node.RoundTrip(request)).Body //nolint:bodyclose // it is, below
		reading.Go(func() {
			defer body.Close()
			lines := bufio.NewReader(body)
			for version := 2; ; version++ {
				line, err := lines.ReadString('\n')
				if line != podEvent(version, padding) {
					if t.Context().Err() == nil {
						t.Errorf("in place of version %d, a watch brought %.100q and %v", version, line, err)
					}
					return
				}
				versions[i].Store(int64(version))
			}
		})
	}
	return func() {
		for i := range versions {
			before := versions[i].Load()
			soon(t, "a watch to go on", func() bool { return versions[i].Load() > before+1 || t.Failed() })
		}
	}
}

func TestAWatchOutlastsItsAPIServer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		padding int
		fault   func(*testing.T, *apiserver)
	}{
		"that dies":                 {100, func(_ *testing.T, a *apiserver) { a.kill() }},
		"that dies in a huge event": {1 << 20, func(_ *testing.T, a *apiserver) { a.kill() }},
		"that loses the store":      {100, func(_ *testing.T, a *apiserver) { a.lacksStore.Store(true) }},
		"that freezes": {100, func(t *testing.T, a *apiserver) {
			a.frozen.Lock()
			t.Cleanup(a.frozen.Unlock)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const watches = 3
			r := newRig(t)
			a, b := r.apiserver(everChanging(c.padding)), r.apiserver(everChanging(c.padding))
			r.start(a, b)
			b.unready.Store(true)
			r.await(b, false)
			awaitMore := r.unbrokenWatches(t, watches, c.padding)
			awaitMore()
			c.fault(t, a)
			b.unready.Store(false)
			soon(t, "the watches to resume", func() bool { return r.apiservers.Servers()[1].Watches() == watches || t.Failed() })
			awaitMore()
		})
	}
}

func TestAWatchEndsIfItsCallerHasLostTheRightWhenItResumes(t *testing.T) {
	t.Parallel()
	var asked atomic.Int64
	r := before(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if asked.Add(1) > 1 {
			w.WriteHeader(http.StatusForbidden)
		}
		fmt.Fprint(w, podEvent(2, 0))
		w.(http.Flusher).Flush()
	})
	got := r.node().call("GET", resumableWatch, "").want(t, 200)
	if got.body != podEvent(2, 0) || asked.Load() != 2 {
		t.Errorf("the caller got %q from %d requests", got.body, asked.Load())
	}
	eventually(t, "all to be given back", func() bool { return r.handler.room.Full() == 0 })
}

func TestWatchesMoveToAnAPIServerThatHasReturned(t *testing.T) {
	t.Parallel()
	const watches = 40
	r := newRig(t)
	old, returning := r.apiserver(everChanging(0)), r.apiserver(everChanging(0))
	r.start(old, returning)
	returning.unready.Store(true)
	r.await(returning, false)
	r.unbrokenWatches(t, watches, 0)
	eventually(t, "the watches to begin", func() bool { return old.served.Load() == watches })
	returning.unready.Store(false)
	soon(t, "them to even out", func() bool { return r.apiservers.Servers()[1].Watches() >= watches/2-3 })
	if moved := old.served.Load() + returning.served.Load() - watches; moved > watches*3/4 {
		t.Errorf("%d were moved", moved)
	}
}

func TestAWatchThatIsTooOldForOneAPIServerGoesToAnother(t *testing.T) {
	t.Parallel()
	for _, mediaType := range []string{runtime.ContentTypeJSON, runtime.ContentTypeProtobuf} {
		info, _ := runtime.SerializerInfoForMediaType(scheme.Codecs.SupportedMediaTypes(), mediaType)
		encoding, _ := watchstream.EncodingOf(mediaType)
		frame := func(kind watch.EventType, object runtime.Object) string {
			encoded := must(runtime.Encode(scheme.Codecs.EncoderForVersion(info.Serializer, core.SchemeGroupVersion), object))
			if encoding == watchstream.JSON {
				encoded = encoded[:len(encoded)-1] // its line break
			}
			return string(encoding.AppendFrame(nil, kind, encoded))
		}
		expiry, events := frame(watch.Error, &apierrors.NewResourceExpired("too old resource version: 1 (2)").ErrStatus), frame(watch.Deleted, &core.Pod{})
		restarted := func(w http.ResponseWriter, _ *http.Request) {
			w.(http.Flusher).Flush()
			_, _ = io.WriteString(w, expiry)
		}
		for what, c := range map[string]struct {
			other http.HandlerFunc
			want  string
		}{
			"has the history": {func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, events) }, events},
			"lacks it too":    {restarted, expiry},
			"refuses":         {func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", http.StatusForbidden) }, expiry},
			"refuses bare":    {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }, expiry},
			"fails":           {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, expiry},
			"compresses": {func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Encoding", "gzip")
				fmt.Fprint(w, "packed")
			}, expiry},
		} {
			var asked atomic.Int64
			serve := func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Content-Type", mediaType)
				if asked.Add(1) == 1 {
					restarted(w, r)
				} else {
					c.other(w, r)
				}
			}
			r := newRig(t)
			a, b := r.apiserver(serve), r.apiserver(serve)
			got := r.start(a, b).node().call("GET", resumableWatch, "").want(t, 200)
			if got.body != c.want || a.served.Load() != 1 || b.served.Load() != 1 {
				t.Errorf("in %s, if the other %s, the caller got %q after %d tries", mediaType, what, got.body, asked.Load())
			}
			eventually(t, "all to be given back", func() bool {
				return r.handler.room.Full() == 0 && r.apiservers.Servers()[0].Watches() == 0 && r.apiservers.Servers()[1].Watches() == 0
			})
		}
	}
}

// After a freeze of all apiservers, the first to answer may be one that restarted after the watch's last event.
func TestAWatchThatIsTooOldForTheFirstAPIServerToReturnWaitsForTheNext(t *testing.T) {
	t.Parallel()
	store, r := newMockStore(), newRig(t)
	serveOld, broken := store.apiserver(), make(chan struct{})
	var watches atomic.Int64
	old := r.apiserver(func(w http.ResponseWriter, r *http.Request) {
		if watches.Add(1) > 1 {
			serveOld(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.(http.Flusher).Flush()
		<-broken
	})
	store.put("services", "shop", "web", 10)
	young := r.apiserver(store.apiserver())
	r.start(old, young)
	young.unready.Store(true)
	r.await(young, false)
	pods := r.node().watch("/api/v1/pods?timeoutSeconds=600", firstVersion)
	old.frozen.Lock()
	eventually(t, "the old apiserver to be the worse", func() bool { return r.apiservers.Servers()[0].Health() < r.apiservers.Servers()[1].Health() })
	close(broken)
	eventually(t, "the young apiserver's refusal", func() bool { return young.served.Load() > 0 && store.watchesOf(nodeA) == 0 })
	old.frozen.Unlock()
	pods.want(t, "MODIFIED", store.put("pods", "shop", "web", 10))
}
