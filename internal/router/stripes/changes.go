package stripes

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The shard's changes are its stripes' changes, merged up to the revision through which all have been heard.
// The ordering group's frontier says which stripes have changed at all, so one that is quiet is
// not asked, and one that is down holds nothing up once its last changes have been read.

const (
	// A source has one read under way, and the slowest holds up the merge. So each reads ahead by pagesAhead
	// pages, within its share of bytesAhead.
	pagesAhead       = 2
	bytesAhead       = 32 << 20
	leastSourceBytes = 128 << 10
	// Each changed stripe costs a request. So when the frontier shows several, the tail pauses this long for each
	// beyond the first, and the next requests each bring more changes.
	frontierPause = 500 * time.Microsecond
	maxDues       = 1024
	// A tail that has answered goes on reading for this long, for a request that continues it.
	tailRest    = time.Second
	mostResting = 2 // resting tails of catch-up reads
	// A request that does not ask to wait still waits this long for a stripe that does not answer, and for as long as it takes for one that does.
	longestCatchUp = 5 * time.Second
)

// A tail reads the changes to some ranges from all stripes, ahead of those that it has handed out.
type tail struct {
	client  *Client
	request shardapi.ChangesRequest // From is the first revision that has not been handed out
	bulk    bool
	stop    context.CancelFunc
	expiry  *time.Timer
	news    signal
	// A stripe may send its share of the largest revision. Sources that need more take turns, each with the room that is left.
	largeTurn sync.Mutex

	mu       sync.Mutex
	frontier shardapi.Frontier // zero until the first is known
	sources  []*source
}

// A source holds the changes that a tail has read from one stripe.
type source struct {
	number  int
	through int64 // events is complete from the tail's From through this revision
	events  []event
	bytes   int
	dues    []due          // ascending, and each beyond through
	failure shardapi.Reply // unless OK, why the stripe cannot go past through
	silent  bool           // the stripe did not answer its last read
	work    signal
}

// A due comes from the frontier: as of revision, a stripe's latest change was at last. Once a source
// has read through last, it is complete through revision.
type due struct{ last, revision int64 }

type event struct {
	revision int64
	key, raw []byte
}

type signal chan struct{}

func (s signal) send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (c *Client) readFrontier(ctx context.Context, q shardclient.Read) (shardapi.Frontier, shardapi.Reply) {
	reply := c.order.Read(ctx, shardclient.Read{Op: shardapi.OpFrontier, Linearizable: q.Linearizable, MinRevision: q.MinRevision})
	f, err := shardapi.ParseFrontier(reply.Body)
	if reply.Code == shardapi.OK && (err != nil || len(f.Last) != len(c.stripes)) {
		return f, malformed
	}
	return f, reply
}

// readChanges returns a single reply as soon as it has events, even if the request has Follow set.
func (c *Client) readChanges(ctx context.Context, q shardclient.Read) shardapi.Reply {
	request, err := shardapi.ParseChangesRequest(bytes.Clone(q.Body))
	if err != nil {
		return malformed
	}
	if q.Linearizable {
		f, reply := c.readFrontier(ctx, q)
		if q.MinRevision = f.Revision; reply.Code != shardapi.OK {
			return reply
		} else if request.From > f.Revision && request.Wait == 0 {
			return shardapi.Reply{Revision: f.Revision, Body: shardapi.Changes{Through: f.Revision, Compacted: f.Compacted}.Append(nil)}
		}
	}
	t := c.resting.take(request, q.Bulk)
	if t == nil {
		t = c.newTail(request, q)
	}
	reply := t.await(ctx, request, q.MinRevision)
	over := q.Bulk && t.request.From > q.MinRevision
	if reply.Code == shardapi.OK && !over || reply.Code == shardapi.NoLeader || reply.Code == shardapi.ResponseTooLarge {
		c.resting.put(t) // after a failure the same request comes again, and must not start from nothing
	} else {
		t.stop()
	}
	return reply
}

// restingTails are those that have answered lately, oldest first.
type restingTails struct {
	mu    sync.Mutex
	tails []*tail
}

// take returns the tail that a request continues, or nil.
func (r *restingTails) take(request shardapi.ChangesRequest, bulk bool) *tail {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.tails, func(t *tail) bool { return t.bulk == bulk && t.continuedBy(request) })
	if i < 0 {
		return nil
	}
	t := r.tails[i]
	if r.tails = slices.Delete(r.tails, i, i+1); !t.expiry.Stop() {
		return nil
	}
	return t
}

func (r *restingTails) put(t *tail) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t.expiry = time.AfterFunc(tailRest, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.dropLocked(t)
	})
	alike := slices.DeleteFunc(slices.Clone(r.tails), func(other *tail) bool { return other.bulk != t.bulk })
	if len(alike) >= mostResting || len(alike) > 0 && !t.bulk { // a router has one feed, so it needs one such tail
		r.dropLocked(alike[0])
	}
	r.tails = append(r.tails, t)
}

func (r *restingTails) dropLocked(t *tail) {
	r.tails = slices.DeleteFunc(r.tails, func(other *tail) bool { return other == t })
	t.stop()
}

func (t *tail) continuedBy(r shardapi.ChangesRequest) bool {
	return r.From == t.request.From && r.PrevKV == t.request.PrevKV && slices.EqualFunc(r.Ranges, t.request.Ranges, func(a, b shardapi.KeyRange) bool {
		return bytes.Equal(a.Start, b.Start) && bytes.Equal(a.End, b.End)
	})
}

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
	t := &tail{client: c, request: request, bulk: q.Bulk, stop: stop, news: make(signal, 1)}
	for number := range c.stripes {
		if slices.ContainsFunc(request.Ranges, func(r shardapi.KeyRange) bool { return c.mayHave(number, r) }) {
			t.sources = append(t.sources, &source{number: number, through: request.From - 1, work: make(signal, 1)})
		}
	}
	request.Wait, request.Follow, request.RevisionBytes = 0, false, maxWholeBytes/max(len(t.sources), 1)
	request.MaxBytes = max(min(min(request.MaxBytes, math.MaxInt32)*pagesAhead, max(bytesAhead/max(len(t.sources), 1), leastSourceBytes)), 1)
	for _, l := range t.sources {
		go t.fill(ctx, l, request)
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
			pause.For(ctx, time.Duration(changed-1)*frontierPause)
		}
	}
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

// fill reads a stripe whenever it is known to have changed, and its source has room.
func (t *tail) fill(ctx context.Context, l *source, request shardapi.ChangesRequest) {
	for ctx.Err() == nil {
		q := shardclient.Read{Op: shardapi.OpChanges, Bulk: t.bulk}
		t.mu.Lock()
		if len(l.dues) > 0 && l.bytes < request.MaxBytes {
			request.From, q.MinRevision = l.through+1, l.dues[0].last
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
		reply := t.client.stripes[l.number].Read(ctx, q)
		if reply.Code == shardapi.ResponseTooLarge && len(t.sources) > 1 {
			if !t.fillLarge(ctx, l, q, request) {
				return
			}
		} else if !t.take(ctx, l, reply) {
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
	return t.take(ctx, l, t.client.stripes[l.number].Read(ctx, q))
}

// take adds a stripe's reply to its source. It reports false if the reply was a failure that will last.
func (t *tail) take(ctx context.Context, l *source, reply shardapi.Reply) bool {
	silent := reply.Code == shardapi.NoLeader || reply.Code == shardapi.Refused || reply.Code == shardapi.Resend
	if ctx.Err() == nil {
		t.client.silent[l.number].Store(silent)
	}
	if silent {
		defer pause.For(ctx, retryPause)
	}
	var changes shardapi.Changes
	var events []event
	if reply.Code == shardapi.OK {
		var err error
		if changes, events, err = parseChanges(reply.Body); err != nil {
			reply = malformed
		}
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
	l.reach(changes.Through)
	return true
}

func parseChanges(body []byte) (changes shardapi.Changes, events []event, err error) {
	changes, err = shardapi.ParseChanges(body)
	for rest := changes.Events; err == nil && len(rest) > 0; {
		var e etcdwire.Event
		if e, rest, err = etcdwire.NextEvent(rest); err == nil {
			if events == nil {
				events = make([]event, 0, min(len(changes.Events)/len(e.Raw), 1<<14)+1)
			}
			events = append(events, event{e.Revision, e.Key, e.Raw})
		}
	}
	return changes, events, err
}

// await answers once there are events, or when the request's wait is over. A request without Follow is also
// answered when revisions pass with no event. A request with no wait is answered on reaching minRevision.
func (t *tail) await(ctx context.Context, request shardapi.ChangesRequest, minRevision int64) shardapi.Reply {
	wait := request.Wait
	timeout := time.NewTimer(cmp.Or(wait, longestCatchUp))
	defer timeout.Stop()
	for late := false; ; {
		t.mu.Lock()
		through, lists, size := t.readyLocked()
		f, failure := t.frontier, t.failureLocked()
		stuck := slices.ContainsFunc(t.sources, func(l *source) bool { return l.failure.Code != shardapi.OK })
		reading := slices.ContainsFunc(t.sources, func(l *source) bool { return len(l.dues) > 0 && l.through < t.request.From && !l.silent })
		t.mu.Unlock()
		moved := through >= t.request.From && (late || stuck || wait > 0 && !request.Follow)
		caughtUp := wait == 0 && through >= max(minRevision, min(t.request.From, f.Revision))
		switch {
		case f.Revision > 0 && failure.Code == shardapi.OK && (size > 0 || moved || caughtUp || late && wait > 0):
			body, through, fits := encodeChanges(lists, min(size, request.MaxBytes, maxWholeBytes/2), shardapi.Changes{Through: through, Compacted: f.Compacted})
			if !fits && through < t.request.From {
				return shardapi.Reply{Code: shardapi.ResponseTooLarge, Revision: f.Revision}
			}
			t.handOut(through)
			return shardapi.Reply{Revision: f.Revision, Body: body}
		case failure.Code != shardapi.OK:
			return failure
		case late && !reading:
			return shardapi.Reply{Code: shardapi.NoLeader}
		}
		select {
		case <-t.news:
		case <-timeout.C:
			late = true
		case <-ctx.Done():
			return shardapi.Reply{Code: shardapi.NoLeader}
		}
	}
}

// compareEvents puts the keys of a revision that several stripes share in order, as etcd deletes them.
func compareEvents(a, b *event) int {
	if a.revision != b.revision {
		return cmp.Compare(a.revision, b.revision)
	}
	return bytes.Compare(a.key, b.key)
}

// readyLocked returns the revision through which every source has been heard, and each source's events up to there.
func (t *tail) readyLocked() (through int64, lists [][]event, size int) {
	through = t.frontier.Revision
	for _, l := range t.sources {
		through = min(through, l.through)
	}
	for _, l := range t.sources {
		list := upTo(l.events, through)
		lists, size = append(lists, list), size+bytesOf(list)
	}
	return through, lists, size
}

func bytesOf(events []event) (size int) {
	for i := range events {
		size += len(events[i].raw)
	}
	return size
}

// bytesAt returns the size of one revision's events.
func bytesAt(events []event, revision int64) int {
	return bytesOf(upTo(events, revision)[len(upTo(events, revision-1)):])
}

// encodeChanges merges the events, and ends early with the revision that reaches maxBytes, or
// before one that does not fit in a reply. It returns the last revision that it has covered.
func encodeChanges(lists [][]event, maxBytes int, changes shardapi.Changes) (body []byte, through int64, fits bool) {
	const headBytes, slack = 2 * binary.MaxVarintLen64, 4 << 10
	body = make([]byte, headBytes, headBytes+maxBytes+min(maxBytes, slack))
	last, lastBegan, fits := int64(0), headBytes, true
	for e := range merged(slices.Clone(lists), compareEvents) {
		if e.revision > last {
			if last, lastBegan = e.revision, len(body); len(body)-headBytes >= max(maxBytes, 1) {
				changes.Through = last - 1
				break
			}
		}
		if len(e.raw) > cap(body)-len(body) {
			size := 0
			for _, list := range lists {
				size += bytesAt(list, last)
			}
			if fits = size <= maxWholeBytes; !fits {
				body, changes.Through = body[:lastBegan], last-1
				break
			}
			body = slices.Grow(body, lastBegan+size-len(body))
		}
		body = append(body, e.raw...)
	}
	head := changes.Append(nil)
	body = body[headBytes-len(head):]
	copy(body, head)
	return body, changes.Through, fits
}

func (t *tail) handOut(through int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.request.From = max(t.request.From, through+1)
	for _, l := range t.sources {
		if taken := upTo(l.events, through); len(taken) > 0 {
			if l.events, l.bytes = l.events[len(taken):], l.bytes-bytesOf(taken); len(l.events) == 0 {
				l.events = nil
			}
			l.work.send()
		}
	}
}

func upTo(events []event, revision int64) []event {
	return events[:sort.Search(len(events), func(i int) bool { return events[i].revision > revision })]
}

// failureLocked returns why the next revision cannot be handed out, or OK.
func (t *tail) failureLocked() shardapi.Reply {
	if t.request.From < t.frontier.Kept && t.frontier.Revision > 0 {
		return shardapi.Reply{Code: shardapi.Compacted, Revision: t.frontier.Revision, Body: codec.AppendInt(nil, t.frontier.Compacted)}
	}
	for _, l := range t.sources {
		if l.failure.Code != shardapi.OK && l.through < t.request.From {
			return l.failure
		}
	}
	return shardapi.Reply{}
}
