package replica

import (
	"slices"
	"sync"
	"time"

	"keyspace/internal/shardapi"
)

// A batch is the writes that become one entry.
type batch struct {
	commands []byte
	writes   []pendingWrite // one for each command
	term     uint64
	cost     int
	demand   *shardapi.Demand // that came with them, while they are one router's

	// receivedAt is that of the first write.
	receivedAt, proposedAt, committedAt time.Duration

	// reads arrived after these writes, and start once they are in the log.
	reads []func(ok bool)

	index uint64 // set when proposed
}

type pendingWrite struct {
	from     *router // nil for the leader's own
	seq      uint64
	op       shardapi.Op
	appendBy time.Duration
	size     int // of its command
	cost     int
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

func newBatch() *batch { return batchPool.Get().(*batch) }

func (b *batch) reset() {
	clear(b.writes)
	*b = batch{commands: b.commands[:0], writes: b.writes[:0]}
}

func (b *batch) release() {
	b.reset()
	batchPool.Put(b)
}

func (b *batch) add(from *router, w shardapi.WriteRequest) {
	start := len(b.commands)
	b.commands = w.Command.Append(b.commands)
	b.writes = append(b.writes, pendingWrite{from: from, seq: w.Command.Seq, op: w.Command.Op, appendBy: w.AppendBy, size: len(b.commands) - start, cost: w.Cost})
	b.term = w.Term
	b.cost += w.Cost
}

func (b *batch) absorb(other *batch) {
	b.commands = append(b.commands, other.commands...)
	b.writes = append(b.writes, other.writes...)
	b.cost += other.cost
}

// dropAbandoned takes out the writes that are past their time or whose router
// has gone. Their clients may have been told so, and a read may have settled them.
func (b *batch) dropAbandoned(now time.Duration) {
	routers := b.routers()
	gone := slices.DeleteFunc(slices.Clone(routers), func(r *router) bool { return !r.conn.HungUp() })
	kept, read, written := b.writes[:0], 0, 0
	for _, w := range b.writes {
		if w.from != nil && (now > w.appendBy || slices.Contains(gone, w.from)) {
			w.from.answer(w.seq, b.term, shardapi.Reply{Code: shardapi.Resend})
			w.from.conn.Flush()
			b.cost -= w.cost
		} else {
			if read != written {
				copy(b.commands[written:], b.commands[read:read+w.size])
			}
			kept, written = append(kept, w), written+w.size
		}
		read += w.size
	}
	b.writes, b.commands = kept, b.commands[:written]
}

// turnAway answers all of a batch that was never proposed.
func (b *batch) turnAway(reply shardapi.Reply) {
	for i := range b.writes {
		b.answer(i, reply)
	}
	b.flush()
	for _, done := range b.reads {
		done(false)
	}
}

// answer queues the reply to the i-th write until flush.
func (b *batch) answer(i int, reply shardapi.Reply) {
	if w := b.writes[i]; w.from != nil {
		w.from.answer(w.seq, b.term, reply)
	}
}

// flushTo is flush for the router of the i-th write alone.
func (b *batch) flushTo(i int) {
	if from := b.writes[i].from; from != nil {
		from.conn.Flush()
	}
}

func (b *batch) flush() {
	for _, r := range b.routers() {
		r.conn.Flush()
	}
}

func (b *batch) routers() []*router {
	var routers []*router
	var last *router
	for _, w := range b.writes {
		if w.from != last && w.from != nil && !slices.Contains(routers, w.from) {
			routers = append(routers, w.from)
		}
		last = w.from
	}
	return routers
}
