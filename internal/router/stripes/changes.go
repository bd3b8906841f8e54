package stripes

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/cpuload"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// The shard's changes are its stripes' changes, merged up to the revision through which all have been heard.
// The ordering group's frontier says which stripes have changed at all, so one that is quiet is
// not asked, and one that is down holds nothing up once its last changes have been read.
// The frontier is pushed (frontier.go). So are the changes for the router's feed, or for what stands in for it (subscription.go). Others are asked for.

// A request that does not ask to wait still waits this long for a stripe that does not answer, and for as long as it takes for one that does.
const longestCatchUp = 5 * time.Second

// A merged page costs something for each stripe. So while CPU is short, after one with events of several, the next
// gathers for this long for each beyond the first, or for as long as the shard's class gathers, if that is more.
const gatherPerStripe, longestGathering = 500 * time.Microsecond, 20 * time.Millisecond

// A tail reads the changes to some ranges from all stripes, ahead of those that it has handed out.
type tail struct {
	client  *Client
	request shardapi.ChangesRequest // From is the first revision that has not been handed out
	bulk    bool
	holds   bool        // its sources hold values
	forFeed atomic.Bool // as its latest read was
	follows atomic.Bool // it has served a read that follows, or one that stands in for a feed, so its stripes push
	stop    context.CancelFunc
	expiry  *time.Timer
	news    signal
	// A stripe may send its share of the largest revision. Sources that need more take turns, each with the room that is left.
	largeTurn sync.Mutex

	mu       sync.Mutex
	frontier shardapi.Frontier // zero until the first is known
	sources  []*source
	heard    int64 // the highest revision through which a stripe has sent changes
	// Each source reads aheadBytes ahead. That doubles with each page, since most reads of history are not continued.
	aheadBytes, mostAheadBytes int
}

type signal chan struct{}

func (s signal) send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// readChanges returns as soon as it has events, unless the request follows and the read takes partial replies.
func (c *Client) readChanges(ctx context.Context, q shardclient.Read) mergedPage {
	request, err := shardapi.ParseChangesRequest(bytes.Clone(q.Body))
	if err != nil {
		return mergedPage{Reply: malformed}
	}
	if q.Linearizable {
		f, reply := c.readSettledFrontier(ctx)
		if q.MinRevision = f.Revision; reply.Code != shardapi.OK {
			return mergedPage{Reply: reply}
		} else if request.From > f.Revision && request.Wait == 0 {
			return mergedPage{Reply: shardapi.Reply{Revision: f.Revision, Body: shardapi.Changes{Through: f.Revision, Compacted: f.Compacted}.Append(nil)}}
		}
	}
	t := c.resting.take(request, q)
	if t == nil {
		t = c.newTail(request, q)
	}
	t.forFeed.Store(q.ForFeed)
	if request.Follow || q.ForFeed {
		t.follows.Store(true)
	}
	reply := t.follow(ctx, request, q)
	over := q.Bulk && t.request.From > q.MinRevision
	if reply.Code == shardapi.OK && !over || reply.Code == shardapi.NoLeader || reply.Code == shardapi.ResponseTooLarge {
		c.resting.put(t) // after a failure the same request comes again, and must not start from nothing
	} else {
		t.stop()
	}
	return reply
}

// follow is await, but passes on pages as partial replies for as long as the request waits.
func (t *tail) follow(ctx context.Context, request shardapi.ChangesRequest, q shardclient.Read) mergedPage {
	for deadline := time.Now().Add(request.Wait); ; {
		page := t.await(ctx, request, q)
		began := time.Now()
		request.Wait = deadline.Sub(began)
		if page.Code != shardapi.OK || !request.Follow || q.Partial == nil || request.Wait <= 0 || ctx.Err() != nil {
			return page
		}
		q.Partial(page.Reply, page.buffer.Recycle)
		if page.gatherFor > 0 {
			pause.For(ctx, page.gatherFor-time.Since(began))
		}
	}
}

// A mergedPage is a tail's reply, and the buffer that its body is in.
type mergedPage struct {
	shardapi.Reply
	buffer    *link.Buffer
	gatherFor time.Duration // before the next page
}

// gatheringAfter returns how long events should gather after a page that has all of these.
func (c *Client) gatheringAfter(lists [][]event) time.Duration {
	stripes, events := 0, 0
	for _, list := range lists {
		stripes, events = stripes+min(len(list), 1), events+len(list)
	}
	if events <= 1 { // writes do not overlap
		return 0
	}
	return max(c.feedGathering, cpuload.Now().Between(0, min(time.Duration(stripes-1)*gatherPerStripe, longestGathering)))
}

// await answers once revisions have passed, with events or without, or when the request's wait is over.
// A request with no wait is answered once there are events, or on reaching minRevision.
func (t *tail) await(ctx context.Context, request shardapi.ChangesRequest, q shardclient.Read) mergedPage {
	wait, minRevision := request.Wait, q.MinRevision
	timeout := time.NewTimer(cmp.Or(wait, longestCatchUp))
	defer timeout.Stop()
	var urge <-chan time.Time
	for late := false; ; {
		t.mu.Lock()
		through, lists, size := t.readyLocked()
		f, failure := t.frontier, t.failureLocked()
		stuck := slices.ContainsFunc(t.sources, func(l *source) bool { return l.failure.Code != shardapi.OK })
		reading := slices.ContainsFunc(t.sources, func(l *source) bool { return len(l.dues) > 0 && l.through < t.request.From && !l.silent })
		if urge == nil && size == 0 && t.awaitsPushLocked(minRevision) {
			urge = time.After(urgeAfter)
		}
		t.mu.Unlock()
		moved := through >= t.request.From && (late || stuck || wait > 0)
		caughtUp := wait == 0 && through >= max(minRevision, min(t.request.From, f.Revision))
		switch {
		case f.Revision > 0 && failure.Code == shardapi.OK && (size > 0 || moved || caughtUp || late && wait > 0):
			m := mergeEvents(lists, min(request.MaxBytes, maxWholeBytes/2), through)
			page := t.handOut(m, f, q.InPieces)
			if size < request.MaxBytes {
				page.gatherFor = t.client.gatheringAfter(lists)
			}
			return page
		case failure.Code != shardapi.OK:
			return mergedPage{Reply: failure}
		case late && !reading:
			return mergedPage{Reply: shardapi.Reply{Code: shardapi.NoLeader}}
		}
		select {
		case <-t.news:
		case <-urge:
			urge = nil
			t.urge(minRevision)
		case <-timeout.C:
			late = true
		case <-ctx.Done():
			return mergedPage{Reply: shardapi.Reply{Code: shardapi.NoLeader}}
		}
	}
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

// handOut makes a page of a merge, and moves the tail past it unless that fails.
func (t *tail) handOut(m merge, f shardapi.Frontier, inPieces bool) mergedPage {
	if !m.fits && m.through < t.request.From {
		return mergedPage{Reply: shardapi.Reply{Code: shardapi.ResponseTooLarge, Revision: f.Revision}}
	}
	page := mergedPage{Reply: shardapi.Reply{Revision: f.Revision, Body: shardapi.Changes{Through: m.through, Compacted: f.Compacted}.Append(nil)}}
	reorder := m.several != 0 && t.client.mayPrecedeStripes(m.several)
	// Pages that are asked for are many times as large as those that are pushed, and a piece would keep all of one.
	if inPieces && t.follows.Load() && !reorder {
		page.Pieces = &shardapi.Pieces{Events: m.pieces}
	} else if page.Body, page.buffer = m.join(page.Body); reorder && !t.client.restoreOrder(page.Body) {
		page.buffer.Recycle()
		return mergedPage{Reply: shardapi.Reply{Code: shardapi.NoLeader}}
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	t.request.From, t.aheadBytes = max(t.request.From, m.through+1), min(2*t.aheadBytes, t.mostAheadBytes)
	for _, l := range t.sources {
		if page.Pieces != nil {
			page.Pieces.Blocks = l.holdThrough(m.through, page.Pieces.Blocks)
		}
		l.dropThrough(m.through)
	}
	return page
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
