package upstream

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/wire/pause"
)

// recallAfter is how long requests stay at an apiserver that is less healthy than another. It may still answer pings, as it does when it is cut off
// from the store, so nothing else would end them. Other kinds have a timeout at the apiserver, or are streams that do not need the store.
var recallAfter = [apicall.Kinds]time.Duration{apicall.Lease: 2 * time.Second, apicall.Event: 2 * time.Second, apicall.Watch: 10 * time.Second}

// A recall cancels the requests that have begun since it was last made.
type recall struct {
	mu     sync.Mutex
	next   context.Context // or nil
	cancel context.CancelFunc
	since  time.Time // when the cause began, or zero. Only keep uses it
}

func (r *recall) add(cancel func()) (over func() bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == nil {
		r.next, r.cancel = context.WithCancel(context.Background())
	}
	return context.AfterFunc(r.next, cancel)
}

// keep makes the recall whenever there has been cause for so long.
func (r *recall) keep(cause bool, after time.Duration) {
	switch now := time.Now(); {
	case !cause:
		r.since = time.Time{}
	case r.since.IsZero():
		r.since = now
	case now.Sub(r.since) > after:
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.next != nil {
			r.cancel()
		}
		r.next, r.since = nil, time.Time{}
	}
}

func (s *Set) keepRecalling(ctx context.Context) {
	for pause.For(ctx, probeEvery/2) {
		for _, server := range s.servers {
			for kind, after := range recallAfter {
				cause := after > 0 && slices.ContainsFunc(s.servers, func(o *Server) bool {
					return o.takes(apicall.Kind(kind)) && o.Ready() && HealthiestFirst(o, server) < 0
				})
				if apicall.Kind(kind) == apicall.Lease && server.health.Load() == silent && server.owed[kind].SilentFor(probeTimeout) {
					after = 0 // it has frozen, and a kubelet repeats a renewal as soon as it has failed
				}
				if apicall.Kind(kind) == apicall.Watch && server.health.Load() == lateCache {
					after = s.podChurn.lateRecall(time.Now(), after)
				}
				server.recalls[kind].keep(cause, after)
			}
			server.loneWatches.keep(server.health.Load() == silent, recallAfter[apicall.Watch])
		}
	}
}
