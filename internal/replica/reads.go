package replica

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/held"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/rounds"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/threads"
)

// catchUpWithin is how long a read waits for its MinRevision before it is sent elsewhere.
const catchUpWithin = 100 * time.Millisecond

// A small request can have a huge answer, so a connection builds and holds only this many at a time.
const (
	maxQuickAnswers = 16 // of one key or one batch of gets each
	maxOtherAnswers = 4
)

// A large read that has run for bulkTurn lets the waiting ones go first.
const bulkTurn = 10 * time.Millisecond

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// bulkReaders returns how many large reads run at once. The other cores are left to writes.
func bulkReaders() int { return max(1, threads.Most()/2) }

// A reader serves the reads of one connection.
type reader struct {
	*core
	conn    *link.Conn
	claim   *claim
	bulk    bool
	feeds   bool
	open    openReads
	settled settledReads
	omitter held.Omitter

	quickAnswers, otherAnswers chan struct{} // a slot for each that is being built or waits for room

	latestPoll atomic.Uint64 // the ID of the newest request for changes that is not linearizable
}

// A question is a read, and the context in which its router awaits it. It gets one last answer even after that.
type question struct {
	shardapi.ReadRequest
	ctx context.Context

	// These are set only for a read that settles its own keys alone.
	passed     map[string]bool              // see state.Asker
	pull       *rounds.Round[shardapi.Code] // a stripe's question to the ordering group
	pulledAt   time.Duration                // when it asked for that
	runThrough uint64                       // see proposer.KeyReadOutcome
}

func (c *core) serveReads(conn *link.Conn, purpose link.Purpose, cl *claim) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	r := &reader{
		core: c, conn: conn, claim: cl, bulk: purpose == link.Bulk, feeds: purpose == link.Feed, open: openReads{ctx: ctx, cancels: map[uint64]context.CancelFunc{}},
		quickAnswers: make(chan struct{}, maxQuickAnswers), otherAnswers: make(chan struct{}, maxOtherAnswers),
	}
	if purpose == link.Feed && conn.Remote() {
		c.farFeeds.Add(1)
		defer c.farFeeds.Add(-1)
	}
	var linearizable []question // those that came together share one barrier
	for {
		kind, payload, err := conn.Receive()
		if err != nil {
			return
		}
		q, err := r.take(kind, payload)
		if c.stripe != nil && q.Op != 0 {
			c.stripe.rouseFor(q.ReadRequest)
		}
		switch {
		case err != nil:
			return
		case kind == shardapi.FrameCancel || kind == shardapi.FrameOffers:
		case q.Op == shardapi.OpKeepHistory:
			c.keepHistory()
			r.reply(q, shardapi.Reply{})
		case q.Op == shardapi.OpVouch && c.vouches(q.Reign):
			r.reply(q, shardapi.Reply{})
		case q.Op == shardapi.OpVouch:
			r.reply(q, shardapi.Reply{Code: shardapi.Resend})
		case !q.Linearizable:
			r.start(q, c.readable.Load())
		case q.ByKey && r.startByKey(q):
		case q.Reign.Leader == c.self.RaftID && c.vouches(q.Reign):
			r.start(q, true)
		case q.ByKey && q.Op == shardapi.OpFrontier && r.settlesByKey():
			r.startUnlessLate(q)
		default:
			q.Body = bytes.Clone(q.Body)
			linearizable = append(linearizable, q)
		}
		if !conn.More() {
			r.startAfterWrites(linearizable)
			linearizable = nil
			conn.Flush()
		}
	}
}

// take opens the read that a frame brings, calls off the one that it names, or notes its offers.
func (r *reader) take(kind link.Kind, payload []byte) (q question, err error) {
	if kind == shardapi.FrameCancel {
		id := codec.NewReader(payload)
		r.open.end(id.Uint())
		return q, id.Err()
	}
	if kind == shardapi.FrameOffers && r.feeds && r.sharesEdits() {
		return q, nil // one router of many has too few of the values to be worth their fingerprints
	} else if kind == shardapi.FrameOffers {
		return q, r.omitter.Offered(payload)
	}
	q.ReadRequest, err = shardapi.ParseReadRequest(payload)
	if kind == shardapi.FrameKeyRead {
		q.ByKey, q.Body = true, bytes.Clone(q.Body)
	}
	if q.ctx = r.open.ctx; !r.isQuick(q.Op) {
		q.ctx = r.open.begin(q.ID)
	}
	return q, err
}

func (r *reader) startAfterWrites(group []question) {
	if len(group) == 0 {
		return
	}
	calls := 0
	for _, q := range group {
		calls += q.Calls()
	}
	r.readAfterWrites(calls, func(ok bool) {
		for _, q := range group {
			r.startSoon(settledRead{question: q, allowed: ok})
		}
	})
}

// startSettled answers a quick read in place, leaving the caller to flush, and gives any other a goroutine.
func (r *reader) startSettled(q question, allowed bool) {
	switch {
	case !allowed:
		r.reply(q, shardapi.Reply{Code: shardapi.Resend})
	case q.Op == shardapi.OpChanges:
		r.startChanges(q)
	case q.Op == shardapi.OpFrontier && len(q.Body) > 0:
		r.startFrontiers(q)
	case r.isQuick(q.Op) && (r.stripe == nil || !q.Linearizable) && q.MinRevision <= r.store.Load().Stats().Revision:
		r.answer(q)
	default:
		q.Body = bytes.Clone(q.Body)
		go func() {
			r.answerInTime(q)
			r.conn.Flush()
		}()
	}
}

func (r *reader) isQuick(op shardapi.Op) bool {
	return !r.bulk && (op == shardapi.OpGets || op == shardapi.OpRange || op == shardapi.OpRevision)
}

func (r *reader) answerInTime(q question) {
	if r.inTime(q) {
		r.answer(q)
	}
}

// inTime waits for the read's MinRevision, and sends the read elsewhere if that does not come soon.
func (r *reader) inTime(q question) bool {
	reached := (r.stripe == nil || r.stripe.catchUp(q)) &&
		(r.awaitRevision(q.MinRevision, catchUpWithin, q.ctx.Done()) || q.Op == shardapi.OpFrontier)
	if !reached {
		r.reply(q, shardapi.Reply{Code: shardapi.Resend})
	}
	return reached
}

func (r *reader) answer(q question) {
	// A page's size is bounded, and it must not be refused halfway through a list.
	pricesValues := !r.bulk || r.self.Shard.Class.Policy().RationsWork && !q.Op.AnswersWithPage()
	r.read(q, state.Asker{MostWork: r.mostWork(q), PricesValues: pricesValues, Linearizable: q.Linearizable, Passed: q.passed, Dictionaries: q.Dictionaries}, func(reply shardapi.Reply) {
		r.replyLarge(q, reply)
	})
}

// replyLarge is reply for a read's only answer. A large one is neither copied nor compressed.
func (r *reader) replyLarge(q question, reply shardapi.Reply) {
	r.finish(q)
	body := reply.Body
	reply.Body = nil
	_ = r.conn.QueueLarge(shardapi.FrameReadAnswer, shardapi.ReadAnswer{ID: q.ID, Reply: reply}.Append, body) // as in reply
}

// mostWork keeps a read that was taken for cheap from holding up the others on its connection.
func (r *reader) mostWork(q question) int64 {
	switch {
	case !q.Cheap:
		return 0
	case r.bulk:
		return 4 * shardapi.PageBytes // a page of the smallest keys
	}
	return state.CheapReadWork
}

// read lends use the state's reply, unless the connection closes before its turn.
func (r *reader) read(q question, asker state.Asker, use func(shardapi.Reply)) (ok bool) {
	slots := r.otherAnswers
	if r.isQuick(q.Op) {
		slots = r.quickAnswers
	}
	slots <- struct{}{}
	defer func() { <-slots }()
	select {
	case <-r.conn.Closed():
		return false
	default:
	}
	buf := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(buf)
	reply := r.build(q, asker, *buf)
	if !r.honours(r.claim) {
		r.conn.Close()
		return false
	}
	use(reply)
	if size := cap(reply.Body); size > cap(*buf) && size <= 8*shardapi.PageBytes {
		*buf = reply.Body
	}
	return true
}

// build does no more work once the router has called the read off.
func (r *reader) build(q question, asker state.Asker, buf []byte) shardapi.Reply {
	if r.bulk {
		threads.Widen()
		r.bulkReads <- struct{}{}
		defer func() { <-r.bulkReads }()
	}
	if q.ctx.Err() != nil || r.comparer.suspended() && q.Op != shardapi.OpHashCheckpoint {
		return shardapi.Reply{Code: shardapi.Resend}
	}
	if !r.isQuick(q.Op) {
		asker.GoesOn = r.betweenSteps(q.ctx)
	}
	asker.Omit = r.omitter.For(q.Held)
	reply := r.store.Load().ReadFor(asker, q.Op, q.Body, buf)
	if q.Op == shardapi.OpRevisionAge && reply.Code == shardapi.OK && !r.isTrueAge(reply.Body) {
		return shardapi.Reply{Code: shardapi.Compacted}
	}
	return reply
}

// betweenSteps returns the Asker.GoesOn of a read that is beginning.
func (r *reader) betweenSteps(ctx context.Context) func() bool {
	turnBegan := r.now()
	return func() bool {
		if r.bulk && r.now()-turnBegan > bulkTurn {
			<-r.bulkReads
			r.bulkReads <- struct{}{}
			turnBegan = r.now()
		}
		return ctx.Err() == nil
	}
}

// isTrueAge reports whether an age on the shard's clock, which leaves outages out, is one in real time too.
func (c *core) isTrueAge(body []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	age, err := shardapi.ParseAge(body)
	return err == nil && time.Duration(age) <= c.proposer.clock.Unbroken()
}

// finish is for a read that is getting its last answer.
func (r *reader) finish(q question) {
	if !r.isQuick(q.Op) {
		r.open.end(q.ID)
	}
}

func (r *reader) reply(q question, reply shardapi.Reply) {
	if reply.Code != shardapi.Partial {
		r.finish(q)
	}
	_ = r.conn.QueuePaced(shardapi.FrameReadAnswer, shardapi.ReadAnswer{ID: q.ID, Reply: reply}.Append) // fails only if the router has gone
}

// awaitRevision reports whether the state has reached a revision, waiting up to limit for that.
func (c *core) awaitRevision(revision int64, limit time.Duration, cancel <-chan struct{}) bool {
	store := c.store.Load()
	if store.Stats().Revision >= revision {
		return true
	}
	timeout := time.NewTimer(limit)
	defer timeout.Stop()
	select {
	case <-store.Changed(revision - 1):
	case <-timeout.C:
	case <-cancel:
	}
	return store.Stats().Revision >= revision
}
