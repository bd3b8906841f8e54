package fanout

import (
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A watch is stalled while its next change may be in a stripe that does not answer. The other stripes go on
// storing writes, so its silence would pass for calm. After stallLimit it is ended with "no leader".
//
// That is the one error which clientv3 hands to its caller and which leaves the watch's revision good to resume from.
// "Compacted" would be untrue, and would send every client to a list that needs the same stripe.

const (
	// An apiserver whose watch ends may list afresh, so the limit is well past a failover, or a restart of all of a stripe's replicas.
	stallLimit      = 30 * time.Second
	stallCheckEvery = 2 * time.Second
)

// A stripedSource is a Source of which a part can be down.
type stripedSource interface {
	// Stalled reports whether a range's changes need a stripe that is not answering.
	Stalled(shardapi.KeyRange) bool
}

// stalled reports whether an interest needs a stripe that is down. It must then share no read with others.
func (h *Hub) stalled(in *interest) bool {
	source, striped := h.options.Source.(stripedSource)
	return striped && source.Stalled(cover{in.name.span}.ranges()[0])
}

// stalledOnlyTogether reports whether a read for all these interests needs a stripe that is down, though none of them does.
// A shared read makes a range of a long key, or of two keys that touch, and a range needs every stripe.
func (h *Hub) stalledOnlyTogether(interests []*interest) bool {
	source, striped := h.options.Source.(stripedSource)
	return striped && source.Stalled(shardapi.KeyRange{}) && !slices.ContainsFunc(interests, h.stalled) && slices.ContainsFunc(rangesOf(interests), source.Stalled)
}

// A stall says since when a watcher has waited for a revision.
type stall struct {
	next  int64
	since time.Time
}

func (s stall) overdue() bool { return s.next != 0 && time.Since(s.since) >= stallLimit }

func (h *Hub) watchStalls(ctx context.Context, source stripedSource) {
	for pause.For(ctx, stallCheckEvery) {
		if source.Stalled(shardapi.KeyRange{}) || len(h.stalls) > 0 { // only this goroutine writes stalls
			raise(stalledTooLong, h.noteStalls())
		}
	}
}

// noteStalls brings Hub.stalls up to date, and returns the streams of those that are overdue.
func (h *Hub) noteStalls() []*stream {
	leaderless := h.leaderless() && !h.options.Source.View().Followed
	h.mu.Lock()
	defer h.mu.Unlock()
	if leaderless { // so no stripe stores anything
		h.stalls = nil
		return nil
	}
	stalls, overdue := map[*watcher]stall{}, map[*stream]bool{}
	for in := range h.interests.all() {
		stalled := h.stalled(in)
		for _, w := range in.watchers {
			switch next, before := h.awaitedLocked(w), h.stalls[w]; {
			case next == 0 || w.mayBeOfProxy: // the proxy would swallow the error, and never watch again
			case next == before.next:
				if stalls[w] = before; stalled && before.overdue() {
					overdue[w.stream] = true
				}
			case stalled:
				stalls[w] = stall{next, time.Now()}
			}
		}
	}
	h.stalls = stalls
	return slices.Collect(maps.Keys(overdue))
}

// awaitedLocked returns the revision that the shard has and that w waits for the hub to read, or 0.
func (h *Hub) awaitedLocked(w *watcher) int64 {
	switch next := max(w.next, h.head+1); {
	case w.place == lagging:
		return w.next
	case w.place == parked && next <= h.due:
		return next
	}
	return 0
}

func (h *Hub) stalledTooLong(w *watcher) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.stalls[w].overdue() && h.stalls[w].next == h.awaitedLocked(w)
}

// endStalled ends the whole stream, since only that gives clientv3's caller an error. If the stream has other
// watches and does not require a leader, it cancels the stalled ones alone, unless the library would hide that.
func (s *stream) endStalled() (aborted bool) {
	stalled := slices.DeleteFunc(slices.Collect(maps.Values(s.watchers)), func(w *watcher) bool { return !w.hub.stalledTooLong(w) })
	if len(stalled) > 0 && (len(stalled) == len(s.watchers) || s.conn.RequiresLeader() || !s.client.Dialect.reportsCancellation()) {
		s.conn.Abort(rpctypes.ErrGRPCNoLeader)
		return true
	}
	for _, w := range stalled {
		s.drop(w)
		s.send(response{hub: w.hub, id: w.id, canceled: true, reason: rpctypes.ErrNoLeader.Error()})
	}
	return false
}
