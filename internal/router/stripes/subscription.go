package stripes

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A stripe pushes its changes to the tail that serves the router's feed, so no request comes between a commit and its watchers.
// It also pushes to one that catches up in the feed's place, which would otherwise get only its source's room in each round trip.
//
// Flow control is the connection's. While a source is full, the router does not read the connection that fills it, and the replica
// then builds no more pages for that router. Nothing else waits for that connection, at either end.

const (
	// A stripe that has not changed for this long is no longer followed, so that it can doze. The frontier tells of its next change.
	quietAfter = 2 * time.Second
	// A source that stays full for this long ends its subscription, since the merge is probably waiting for a stripe that is down.
	longestFull = time.Second
)

// A subscription is one read in which a stripe pushes pages.
//
// Invariant: a page counts only while its subscription is the source's. A page does not say where it starts, so one
// that cannot be used ends the subscription, and the next read starts after the last page that counted.
type subscription struct {
	end   context.CancelFunc
	urges urges
	room  signal // events have been handed out
}

// subscribe takes pages until the stripe ends the read. It reports false if the read failed.
func (t *tail) subscribe(ctx context.Context, l *source, q shardclient.Read) bool {
	ctx, end := context.WithCancel(ctx)
	defer end()
	s := &subscription{end: end, urges: make(urges, 1), room: make(signal, 1)}
	t.mu.Lock()
	l.subscription = s
	t.mu.Unlock()

	q.Urges = s.urges
	q.Partial = func(reply shardapi.Reply, recycle func()) {
		if t.takePushed(ctx, l, s, reply, recycle) {
			t.awaitRoom(ctx, l, s)
		}
	}
	reply, buffer := t.client.stripes[l.number].Borrow(ctx, q)
	taken := t.takePushed(ctx, l, s, reply, buffer.Recycle)

	t.mu.Lock()
	defer t.mu.Unlock()
	l.subscription = nil
	return taken
}

// takePushed adds a page to its source, and reports whether it counted.
func (t *tail) takePushed(ctx context.Context, l *source, s *subscription, reply shardapi.Reply, recycle func()) bool {
	page, reply := t.client.parsePage(ctx, l.number, reply, recycle)
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.subscription != s {
		return false
	}
	if reply.Code != shardapi.OK {
		l.subscription = nil
		s.end()
		return false
	}
	t.addLocked(l, page)
	return true
}

// awaitRoom holds up the stripe's connection while the source is full.
func (t *tail) awaitRoom(ctx context.Context, l *source, s *subscription) {
	for t.isFull(l) {
		select {
		case <-s.room:
		case <-ctx.Done():
			return
		case <-time.After(longestFull):
			s.end()
			return
		}
	}
}

func (t *tail) isFull(l *source) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return l.bytes >= t.aheadBytes
}

// urgeAfter is longer than a page usually takes to follow its frontier, or a frontier its page.
const urgeAfter = 10 * time.Millisecond

// awaitsPushLocked reports whether some replica has yet to send what the router knows to exist.
func (t *tail) awaitsPushLocked(minRevision int64) bool {
	for _, l := range t.sources {
		if len(l.dues) > 0 {
			return true
		}
	}
	return max(t.heard, minRevision) > t.frontier.Revision
}

// urge has those replicas catch up, or else be replaced. A stripe that takes no writes hears of a range delete, or of a lease's end, only when it is asked.
func (t *tail) urge(minRevision int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.sources {
		if len(l.dues) > 0 && l.subscription != nil && l.bytes < t.aheadBytes {
			l.subscription.urges.send(l.dues[0].last)
		}
	}
	if max(t.heard, minRevision) > t.frontier.Revision {
		t.client.frontiers.urges.send(t.frontier.Revision + 1)
	}
}
