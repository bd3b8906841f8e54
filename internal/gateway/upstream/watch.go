package upstream

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/gateway/resume"
)

// resumingPerAPIServer is how many watches may wait for each ready apiserver's answer while they resume. A Lease then waits behind no more than those.
const resumingPerAPIServer = 8

// Resumptions describes the watches that resume.
func (s *Set) Resumptions() resume.Stats { return s.resuming.Stats() }

func (s *Set) seatsForResuming() int {
	return resumingPerAPIServer * max(1, s.CountReady())
}

// followLocked puts a resume.Watch between the apiservers' answers and the Receiver.
func (r *Relay) followLocked() {
	hold := r.Hold
	if hold == nil {
		hold = func(int) bool { return true }
	}
	r.watch = &resume.Watch{Options: resume.Options{
		URI: r.Head.URI, Source: (*watchSource)(r), Queue: &r.set.resuming, Urgent: r.Caller.Node, Caller: r.Receiver, Hold: hold,
	}}
	r.answers = r.watch
}

// A watchSource is a Relay as its resume.Watch uses it.
type watchSource Relay

func (r *watchSource) Ask(uri string, longestHistory bool) {
	r.mu.Lock()
	r.call, r.interrupted = nil, false
	r.mu.Unlock()
	r.inquiry.uri, r.inquiry.asked, r.tried, r.unbegun = uri, nil, nil, 0
	var server *Server
	if longestHistory {
		server = r.otherWithMostWatches()
	} else if r.OtherReady() { // since the probes may not yet know why the last one has ended the watch
		server = r.set.choose(r.Kind, r.Caller, []*Server{r.Server})
	}
	if server == nil {
		(*Relay)(r).startAtFittest()
	} else {
		(*Relay)(r).startAt(server)
	}
}

// otherWithMostWatches returns the ready apiserver that has likely run for longest, other than the last, or nil.
func (r *watchSource) otherWithMostWatches() (best *Server) {
	for _, o := range r.set.servers {
		if o != r.Server && o.General && o.Ready() && (best == nil || o.Watches() > best.Watches()) {
			best = o
		}
	}
	return best
}

// OtherReturning goes by the apiserver that was last asked. If that has long been ready, the others' trouble is their own, and may last.
func (r *watchSource) OtherReturning() bool {
	const together = 5 * time.Second
	troubledAt := r.Server.troubledAt.Load()
	return troubledAt != nil && time.Since(*troubledAt) < together &&
		slices.ContainsFunc(r.set.servers, func(o *Server) bool { return o != r.Server && o.General && !o.start.underWay() })
}

func (r *watchSource) Interrupt()       { (*Relay)(r).interrupt() }
func (r *watchSource) Stop()            { (*Relay)(r).stop() }
func (r *watchSource) Widen(bytes int)  { (*Relay)(r).widenCall(bytes) }
func (r *watchSource) Ready() bool      { return r.Server.Ready() }
func (r *watchSource) OtherReady() bool { return r.otherWithMostWatches() != nil }
func (r *watchSource) Shedding() bool   { return r.Server.watches.surplus.Load() > 0 }
func (r *watchSource) Shed() bool       { return r.Server.watches.surplus.Add(-1) >= 0 }
