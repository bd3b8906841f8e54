package served

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	firstVersion = 10
	modelStep    = 250 * time.Millisecond
)

var errDead = errors.New("the apiserver is dead")

// A modelStore has the history of one resource. Its version also moves without events, as other resources change.
type modelStore struct {
	mu      sync.Mutex // which also guards the apiservers
	version uint64
	events  []modelEvent
}

type modelEvent struct {
	version uint64
	frame   string
	at      time.Time
}

func modelFrame(kind watch.EventType, name, version uint64) string {
	return fmt.Sprintf(`{"type":%q,"object":{"metadata":{"name":"o%d","resourceVersion":"%d"}}}`+"\n", kind, name, version)
}

// change gives one version to so many events, which are deletions if they are several.
func (s *modelStore) change(events int) {
	s.version++
	kind := watch.Modified
	if events > 1 {
		kind = watch.Deleted
	}
	for i := range events {
		s.events = append(s.events, modelEvent{s.version, modelFrame(kind, uint64(i), s.version), time.Now()})
	}
}

// firstAfter returns the index of the first event after a version.
func (s *modelStore) firstAfter(version uint64) (i int) {
	for i = len(s.events); i > 0 && s.events[i-1].version > version; i-- {
	}
	return i
}

type ailment int

const (
	sound    ailment = iota
	late             // its cache stands still, and it stays ready
	mute             // its cache is current, and its watches bring nothing
	refusing         // every watch
	dead             // until it restarts, with no history
	ailments
)

// A modelAPIServer sends a bookmark 2 s before a watch's timeout, and holds a consistent read for its cache, as k8s.io/apiserver's cacher does.
type modelAPIServer struct {
	*modelStore
	ailment        ailment
	oldest, cached uint64
	uncached       bool // it has no watch cache
	before131      bool // a consistent read passes its cache by, which moves only with events
	restarts       int
	readTakes      time.Duration
}

func (a *modelAPIServer) Ready() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.ailment != dead
}

func (a *modelAPIServer) cacheLocked() uint64 {
	switch {
	case a.ailment == late:
	case !a.before131:
		a.cached = a.version
	case len(a.events) > 0:
		a.cached = max(a.cached, a.events[len(a.events)-1].version)
	}
	return a.cached
}

// await returns the version of the cache once that has come to the store's, or at once if the read names one.
func (a *modelAPIServer) await(ctx context.Context, query url.Values) (uint64, error) {
	a.mu.Lock()
	cached, stored, ailment, passesBy := a.cacheLocked(), a.version, a.ailment, a.before131
	a.mu.Unlock()
	switch {
	case ailment == dead:
		return 0, errDead
	case passesBy && !query.Has("resourceVersion"):
		return stored, nil
	case ailment == late && !query.Has("resourceVersion"):
		<-ctx.Done()
		return 0, ctx.Err()
	}
	return cached, nil
}

func (a *modelAPIServer) Ask(ctx context.Context, _, path, _ string, _ []byte, answer any) error {
	uri, _ := url.Parse(path)
	version, err := a.await(ctx, uri.Query())
	if err != nil {
		return err
	}
	if !uri.Query().Has("resourceVersion") && !pause.For(ctx, a.readTakes) {
		return ctx.Err()
	}
	return json.Unmarshal(fmt.Appendf(nil, `{"metadata":{"resourceVersion":"%d"}}`, version), answer)
}

func (a *modelAPIServer) Get(ctx context.Context, path, _, _ string) (*http.Response, error) {
	uri, _ := url.Parse(path)
	query := uri.Query()
	version, err := a.await(ctx, query)
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ailment == refusing {
		return nil, &upstream.StatusError{Code: http.StatusTooManyRequests}
	}
	from, _ := strconv.ParseUint(query.Get("resourceVersion"), 10, 64)
	seconds, _ := strconv.Atoi(query.Get("timeoutSeconds"))
	body, w := io.Pipe()
	send := func() error { return a.watch(ctx, w, from, time.Duration(seconds)*time.Second) }
	sendOnly := func(text string) func() error {
		return func() error { _, err := io.WriteString(w, text); return err }
	}
	switch {
	case !query.Has("watch"):
		send = sendOnly(fmt.Sprint("a list at ", version))
	case from < a.oldest && !a.uncached:
		send = sendOnly(fmt.Sprintf(`{"type":"ERROR","object":{"message":"too old resource version: %d (%d)"}}`+"\n", from, a.oldest))
	}
	go func() { w.CloseWithError(send()) }()
	return &http.Response{Header: http.Header{"Content-Type": {"application/json"}}, Body: body}, nil
}

// watch sends few events in each step, so that it can end among those of one version.
func (a *modelAPIServer) watch(ctx context.Context, w io.Writer, from uint64, length time.Duration) error {
	const eventsPerStep = 4
	a.mu.Lock()
	next, restarts, owesBookmark := a.firstAfter(from), a.restarts, !a.uncached
	a.mu.Unlock()
	for began := time.Now(); time.Since(began) < length; {
		a.mu.Lock()
		frames, cached, gone := "", a.cacheLocked(), a.ailment == dead || a.restarts != restarts
		if a.ailment != mute {
			end := max(next, a.firstAfter(cached))
			for n := 0; n < eventsPerStep && next < end; n, next = n+1, next+1 {
				frames += a.events[next].frame
			}
			if owesBookmark && next == end && cached > from && time.Since(began) >= length-2*time.Second {
				frames, owesBookmark = frames+modelFrame(watch.Bookmark, 0, cached), false
			}
		}
		a.mu.Unlock()
		if gone {
			return errDead
		}
		if _, err := io.WriteString(w, frames); err != nil {
			return err
		}
		if !pause.For(ctx, modelStep) {
			return ctx.Err()
		}
	}
	return nil
}
