package replica

import (
	"bytes"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// catchUpWithin is how long a read waits for its MinRevision before it is sent elsewhere.
const catchUpWithin = 100 * time.Millisecond

// A small request can have a huge answer, so a connection builds and holds only this many at a time.
const (
	maxQuickAnswers = 16 // of one key each
	maxOtherAnswers = 4
)

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// bulkReaders returns how many large reads run at once. The other cores are left to writes.
func bulkReaders() int { return max(1, runtime.GOMAXPROCS(0)/2) }

// A reader serves the reads of one connection.
type reader struct {
	*core
	conn  *link.Conn
	claim *claim
	bulk  bool

	quickAnswers, otherAnswers chan struct{} // a slot for each that is being built or waits for room

	latestPoll atomic.Uint64 // the ID of the newest request for changes that is not linearizable
}

func (c *core) serveReads(conn *link.Conn, purpose link.Purpose, cl *claim) {
	r := &reader{
		core: c, conn: conn, claim: cl, bulk: purpose == link.Bulk,
		quickAnswers: make(chan struct{}, maxQuickAnswers), otherAnswers: make(chan struct{}, maxOtherAnswers),
	}
	var linearizable []shardapi.ReadRequest // those that came together share one barrier
	for {
		_, payload, err := conn.Receive()
		if err != nil {
			return
		}
		q, err := shardapi.ParseReadRequest(payload)
		if err != nil {
			return
		}
		switch {
		case q.Op == shardapi.OpVouch && c.vouches(q.Reign):
			r.reply(q, shardapi.Reply{})
		case q.Op == shardapi.OpVouch:
			r.reply(q, shardapi.Reply{Code: shardapi.Resend})
		case !q.Linearizable:
			r.start(q, c.readable.Load())
		case q.Reign.Leader == c.self.RaftID && c.vouches(q.Reign):
			r.start(q, true)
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

func (r *reader) startAfterWrites(group []shardapi.ReadRequest) {
	if len(group) == 0 {
		return
	}
	r.readAfterWrites(func(ok bool) {
		go func() {
			for _, q := range group {
				r.start(q, ok)
			}
			r.conn.Flush()
		}()
	})
}

// start answers a quick read in place, leaving the caller to flush, and gives any other a goroutine.
func (r *reader) start(q shardapi.ReadRequest, allowed bool) {
	switch {
	case !allowed:
		r.reply(q, shardapi.Reply{Code: shardapi.Resend})
	case q.Op == shardapi.OpChanges:
		r.startChanges(q)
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
	return !r.bulk && (op == shardapi.OpRange || op == shardapi.OpRevision)
}

func (r *reader) answerInTime(q shardapi.ReadRequest) {
	if r.inTime(q) {
		r.answer(q)
	}
}

// inTime waits for the read's MinRevision, and sends the read elsewhere if that does not come soon.
func (r *reader) inTime(q shardapi.ReadRequest) bool {
	reached := (r.stripe == nil || r.stripe.catchUp(q)) &&
		(r.awaitRevision(q.MinRevision, catchUpWithin, r.conn.Closed()) || q.Op == shardapi.OpFrontier)
	if !reached {
		r.reply(q, shardapi.Reply{Code: shardapi.Resend})
	}
	return reached
}

func (r *reader) answer(q shardapi.ReadRequest) {
	paged := r.bulk && q.Op.AnswersWithPage() // whose size is bounded, and which must not be refused halfway through a list
	r.read(state.Asker{MostWork: r.mostWork(q), PricesValues: r.self.Shard.Class.Policy().RationsWork && !paged, Dictionaries: q.Dictionaries}, q.Op, q.Body, func(reply shardapi.Reply) {
		body := reply.Body
		reply.Body = nil
		_ = r.conn.QueueLarge(shardapi.FrameReadAnswer, shardapi.ReadAnswer{ID: q.ID, Reply: reply}.Append, body) // as in reply
	})
}

// mostWork keeps a read that was taken for cheap from holding up the others on its connection.
func (r *reader) mostWork(q shardapi.ReadRequest) int64 {
	switch {
	case !q.Cheap:
		return 0
	case r.bulk:
		return 4 * shardapi.PageBytes // a page of the smallest keys
	}
	return state.CheapReadWork
}

// read lends use the state's reply, unless the connection closes before its turn.
func (r *reader) read(asker state.Asker, op shardapi.Op, body []byte, use func(shardapi.Reply)) (ok bool) {
	slots := r.otherAnswers
	if r.isQuick(op) {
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
	reply := r.build(asker, op, body, *buf)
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

func (r *reader) build(asker state.Asker, op shardapi.Op, body, buf []byte) shardapi.Reply {
	if r.bulk {
		r.bulkReads <- struct{}{}
		defer func() { <-r.bulkReads }()
	}
	reply := r.store.Load().ReadFor(asker, op, body, buf)
	if op == shardapi.OpRevisionAge && reply.Code == shardapi.OK && !r.isTrueAge(reply.Body) {
		return shardapi.Reply{Code: shardapi.Compacted}
	}
	return reply
}

// isTrueAge reports whether an age on the shard's clock, which leaves outages out, is one in real time too.
func (c *core) isTrueAge(body []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	age, err := shardapi.ParseAge(body)
	return err == nil && time.Duration(age) <= c.proposer.clock.Unbroken()
}

func (r *reader) reply(q shardapi.ReadRequest, reply shardapi.Reply) {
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
