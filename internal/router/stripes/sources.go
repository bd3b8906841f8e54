package stripes

import (
	"context"
	"math"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/held"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// This is how a tail reads ahead from the stripes.

const (
	// A source has one read under way, and the slowest holds up the merge. So each reads ahead by pagesAhead
	// pages, within its share of bytesAhead. A page has only 50 changes of pods.
	pagesAhead       = 10
	bytesAhead       = 32 << 20
	leastSourceBytes = 128 << 10
	// Each changed stripe costs a request. So when the frontier shows several, the tail pauses this long for each
	// beyond the first, and the next requests each bring more changes.
	frontierPause, longestPause = 500 * time.Microsecond, 20 * time.Millisecond
	maxDues                     = 1024
)

// A source holds the changes that a tail has read from one stripe.
type source struct {
	number  int
	through int64 // events is complete from the tail's From through this revision
	events  []event
	bytes   int
	loans   []loan         // in which events are, oldest first
	dues    []due          // ascending, and each beyond through
	failure shardapi.Reply // unless OK, why the stripe cannot go past through
	silent  bool           // the stripe did not answer its last read
	work    signal
}

// A loan is a buffer with events through a revision.
type loan struct {
	buffer  *link.Buffer
	through int64
}

// A due comes from the frontier: as of revision, a stripe's latest change was at last. Once a source
// has read through last, it is complete through revision.
type due struct{ last, revision int64 }

func (c *Client) mayHave(stripe int, r shardapi.KeyRange) bool {
	return !isOneKey(r.Start, r.End) || topology.StripeOf(r.Start, len(c.stripes)) == stripe
}

// Stalled reports whether a range's changes need a stripe that is not answering.
func (c *Client) Stalled(r shardapi.KeyRange) bool {
	for number := range c.silent {
		if c.silent[number].Load() && c.mayHave(number, r) {
			return true
		}
	}
	return false
}

func (c *Client) newTail(request shardapi.ChangesRequest, q shardclient.Read) *tail {
	ctx, stop := context.WithCancel(c.ctx)
	t := &tail{client: c, request: request, bulk: q.Bulk, holds: q.Fed != nil, stop: stop, news: make(signal, 1)}
	for number := range c.stripes {
		if slices.ContainsFunc(request.Ranges, func(r shardapi.KeyRange) bool { return c.mayHave(number, r) }) {
			t.sources = append(t.sources, &source{number: number, through: request.From - 1, work: make(signal, 1)})
		}
	}
	request.Wait, request.Follow, request.RevisionBytes = 0, false, maxWholeBytes/max(len(t.sources), 1)
	t.mostAheadBytes = max(min(min(request.MaxBytes, math.MaxInt32)*pagesAhead, max(bytesAhead/max(len(t.sources), 1), leastSourceBytes)), 1)
	t.aheadBytes = max(min(request.MaxBytes, t.mostAheadBytes), 1)
	for _, l := range t.sources {
		go t.fill(ctx, l, request, q.Fed.Part(len(t.sources)))
	}
	go t.followFrontier(ctx, q.MinRevision)
	return t
}

func (t *tail) followFrontier(ctx context.Context, wanted int64) {
	for ctx.Err() == nil {
		f, reply := t.client.readFrontier(ctx, shardclient.Read{MinRevision: wanted})
		if reply.Code != shardapi.OK {
			pause.For(ctx, retryPause)
			continue
		}
		changed := 0
		t.mu.Lock()
		if f.Revision >= t.frontier.Revision {
			for _, l := range t.sources {
				if l.expect(due{f.Last[l.number], f.Revision}); t.frontier.Revision > 0 && f.Last[l.number] > t.frontier.Revision {
					changed++
				}
			}
			t.frontier, wanted = f, f.Revision+1
		}
		t.mu.Unlock()
		if t.news.send(); changed > 1 {
			pause.For(ctx, max(min(time.Duration(changed-1)*frontierPause, longestPause), t.client.paceFor(changed)))
		}
	}
}

// paceFor returns the stripes' pace if a quarter of them have changed, or more, and less if fewer have.
func (c *Client) paceFor(changed int) time.Duration {
	return time.Duration(c.pace.Load()) * time.Duration(min(4*changed, len(c.stripes))) / time.Duration(len(c.stripes))
}

func (l *source) expect(d due) {
	if n := len(l.dues); n == maxDues || n > 0 && l.dues[n-1].last == d.last {
		l.dues = l.dues[:n-1]
	}
	l.dues = append(l.dues, d)
	if l.reach(l.through); len(l.dues) > 0 {
		l.work.send()
	}
}

func (l *source) reach(through int64) {
	for l.through = max(l.through, through); len(l.dues) > 0 && l.dues[0].last <= l.through; l.dues = l.dues[1:] {
		l.through = max(l.through, l.dues[0].revision)
	}
}

// dropThrough lets go of the events that have been handed out.
func (l *source) dropThrough(revision int64) {
	if taken := upTo(l.events, revision); len(taken) > 0 {
		if l.events, l.bytes = l.events[len(taken):], l.bytes-bytesOf(taken); len(l.events) == 0 {
			l.events = nil
		}
		l.work.send()
	}
	for ; len(l.loans) > 0 && l.loans[0].through <= revision; l.loans = slices.Delete(l.loans, 0, 1) {
		l.loans[0].buffer.Recycle()
	}
}

// fill reads a stripe whenever it is known to have changed, and its source has room.
func (t *tail) fill(ctx context.Context, l *source, request shardapi.ChangesRequest, values *held.Fed) {
	for ctx.Err() == nil {
		q := shardclient.Read{Op: shardapi.OpChanges, Bulk: t.bulk, ForFeed: t.forFeed.Load(), Fed: values}
		t.mu.Lock()
		if len(l.dues) > 0 && l.bytes < t.aheadBytes {
			request.From, request.MaxBytes, q.MinRevision = l.through+1, t.aheadBytes, l.dues[0].last
			q.Body = request.Append(nil)
		}
		t.mu.Unlock()
		if q.Body == nil {
			select {
			case <-l.work:
			case <-ctx.Done():
			}
			continue
		}
		reply, buffer := t.client.stripes[l.number].Borrow(ctx, q)
		if reply.Code == shardapi.ResponseTooLarge && len(t.sources) > 1 {
			if !t.fillLarge(ctx, l, q, request) {
				return
			}
		} else if !t.take(ctx, l, reply, buffer) {
			return
		}
	}
}

// fillLarge asks again for a revision that is larger than the source's share. It reports what take does.
func (t *tail) fillLarge(ctx context.Context, l *source, q shardclient.Read, request shardapi.ChangesRequest) bool {
	t.largeTurn.Lock()
	defer t.largeTurn.Unlock()
	room := maxWholeBytes
	t.mu.Lock()
	for _, other := range t.sources {
		room -= bytesAt(other.events, request.From)
	}
	t.mu.Unlock()
	request.MaxBytes, request.RevisionBytes = 1, max(room, 1)
	q.Body = request.Append(nil)
	return t.take(ctx, l, t.client.stripes[l.number].Read(ctx, q), nil)
}

// take adds a stripe's reply to its source. It reports false if the reply was a failure that will last.
func (t *tail) take(ctx context.Context, l *source, reply shardapi.Reply, buffer *link.Buffer) bool {
	var changes shardapi.Changes
	var events []event
	if reply.Code == shardapi.OK {
		var err error
		if changes, events, err = parseChanges(reply.Body); err != nil {
			reply = malformed
		} else {
			reply = t.client.rank(ctx, l.number, events)
		}
	}
	silent := reply.Code == shardapi.NoLeader || reply.Code == shardapi.Refused || reply.Code == shardapi.Resend
	if ctx.Err() == nil {
		t.client.silent[l.number].Store(silent)
	}
	if silent {
		defer pause.For(ctx, retryPause)
	}
	defer t.news.send()
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.silent = silent; silent {
		return true
	} else if reply.Code != shardapi.OK {
		l.failure = reply
		return false
	}
	l.events, l.bytes = append(l.events, events...), l.bytes+len(changes.Events)
	if len(events) > 0 {
		l.loans = append(l.loans, loan{buffer, events[len(events)-1].revision})
	}
	l.reach(changes.Through)
	return true
}
