package stripes

import (
	"context"
	"math"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/held"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// This is how a tail reads ahead from the stripes.

const (
	// The slowest source holds up the merge, and one that catches up has a single read under way. So each reads ahead by pagesAhead
	// pages, within its share of bytesAhead. A page has only 50 changes of pods.
	pagesAhead       = 10
	bytesAhead       = 32 << 20
	leastSourceBytes = 128 << 10
	maxDues          = 1024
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

	subscription *subscription // nil unless the stripe is pushing
	changed      int64         // the stripe's latest change, by the frontier
	changedAt    time.Time     // when the tail heard of that
}

// A loan is a block with the events of some revisions.
type loan struct {
	block         *shardapi.Block
	from, through int64
}

// A stripePage is a stripe's reply, with its events in order.
type stripePage struct {
	events  []event
	through int64
	block   *shardapi.Block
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
			t.sources = append(t.sources, &source{number: number, through: request.From - 1, changed: request.From - 1, work: make(signal, 1)})
		}
	}
	request.Wait, request.Follow, request.RevisionBytes = 0, false, maxWholeBytes/max(len(t.sources), 1)
	t.mostAheadBytes = max(min(min(request.MaxBytes, math.MaxInt32)*pagesAhead, max(bytesAhead/max(len(t.sources), 1), leastSourceBytes)), 1)
	t.aheadBytes = max(min(request.MaxBytes, t.mostAheadBytes), 1)
	for _, l := range t.sources {
		go t.fill(ctx, l, request, q.Fed.Part(len(t.sources)))
	}
	c.frontiers.join(ctx, t)
	return t
}

func (t *tail) takeFrontier(f shardapi.Frontier) {
	defer t.news.send()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.sources {
		l.expect(due{f.Last[l.number], f.Revision})
	}
	t.frontier = f
}

func (l *source) expect(d due) {
	if d.last > l.changed {
		l.changed, l.changedAt = d.last, time.Now()
	}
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

// holdThrough holds and appends the blocks that have the source's events through a revision.
func (l *source) holdThrough(revision int64, blocks []*shardapi.Block) []*shardapi.Block {
	if len(l.events) == 0 || l.events[0].revision > revision {
		return blocks
	}
	for _, loan := range l.loans {
		if loan.from > revision {
			break
		}
		blocks = append(blocks, loan.block.Hold())
	}
	return blocks
}

// dropThrough lets go of the events that have been handed out.
func (l *source) dropThrough(revision int64) {
	if taken := upTo(l.events, revision); len(taken) > 0 {
		if l.events, l.bytes = l.events[len(taken):], l.bytes-bytesOf(taken); len(l.events) == 0 {
			l.events = nil
		}
		l.work.send()
		if l.subscription != nil {
			l.subscription.room.send()
		}
	}
	for ; len(l.loans) > 0 && l.loans[0].through <= revision; l.loans = slices.Delete(l.loans, 0, 1) {
		l.loans[0].block.Release()
	}
}

// fill reads a stripe whenever its source has room, and the stripe is known to have changed or is likely to.
// After a subscription fails, it asks for one page. That read tries other replicas, and says if none will do.
func (t *tail) fill(ctx context.Context, l *source, request shardapi.ChangesRequest, values *held.Fed) {
	for pushFailed := false; ctx.Err() == nil; {
		q := shardclient.Read{Op: shardapi.OpChanges, Bulk: t.bulk, ForFeed: t.forFeed.Load(), Fed: values}
		next := request
		next.Follow = t.follows.Load() && !pushFailed
		if !t.prepare(l, &next, &q) {
			select {
			case <-l.work:
			case <-ctx.Done():
			}
			continue
		}
		if next.Follow {
			pushFailed = !t.subscribe(ctx, l, q)
			continue
		}
		pushFailed = false
		reply, buffer := t.client.stripes[l.number].Borrow(ctx, q)
		if reply.Code == shardapi.ResponseTooLarge && len(t.sources) > 1 {
			if !t.fillLarge(ctx, l, q, next) {
				return
			}
		} else if !t.take(ctx, l, reply, buffer.Recycle) {
			return
		}
	}
}

// prepare completes a source's next read, or reports false if it needs none yet.
func (t *tail) prepare(l *source, request *shardapi.ChangesRequest, q *shardclient.Read) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	wanted := len(l.dues) > 0 || request.Follow && time.Since(l.changedAt) < quietAfter
	if !wanted || l.bytes >= t.aheadBytes {
		return false
	}
	if len(l.dues) > 0 {
		q.MinRevision = l.dues[0].last
	}
	request.From = l.through + 1
	if request.Follow {
		request.Wait, request.MaxBytes = followFor, min(request.MaxBytes, t.aheadBytes)
	} else {
		request.MaxBytes = t.aheadBytes
	}
	q.Body = request.Append(nil)
	return true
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
	return t.take(ctx, l, t.client.stripes[l.number].Read(ctx, q), func() {})
}

// take adds a stripe's only reply to its source. It reports false if the reply was a failure that will last.
func (t *tail) take(ctx context.Context, l *source, reply shardapi.Reply, recycle func()) bool {
	page, reply := t.client.parsePage(ctx, l.number, reply, recycle)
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
	l.silent = silent
	switch {
	case silent:
	case reply.Code != shardapi.OK:
		l.failure = reply
		return false
	default:
		t.addLocked(l, page)
	}
	return true
}

// parsePage returns a stripe's page with OK, or else why there is none.
func (c *Client) parsePage(ctx context.Context, stripe int, reply shardapi.Reply, recycle func()) (stripePage, shardapi.Reply) {
	if reply.Code != shardapi.OK {
		return stripePage{}, reply
	}
	changes, events, err := parseChanges(reply.Body)
	if err != nil {
		return stripePage{}, malformed
	}
	return stripePage{events, changes.Through, shardapi.NewBlock(reply.Body, recycle)}, c.rank(ctx, stripe, events)
}

// addLocked takes the page that follows the source's last.
func (t *tail) addLocked(l *source, page stripePage) {
	l.silent = false
	t.client.silent[l.number].Store(false)
	if n := len(page.events); n > 0 {
		l.events, l.bytes = append(l.events, page.events...), l.bytes+bytesOf(page.events)
		l.loans = append(l.loans, loan{page.block, page.events[0].revision, page.events[n-1].revision})
	}
	l.reach(page.through)
	t.heard = max(t.heard, page.through)
	t.news.send()
}
