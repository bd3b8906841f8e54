package proposer

import (
	"bytes"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A swap that fails is a read, and must settle the writes of its keys. The leader holds its answer back and reads again,
// which spares the router a second trip. That read is like a KeyRead which began when the swap arrived, and which the swap's own
// commit has confirmed. If anything is in its way, the router gets the first answer, and reads by itself.

// A FailedSwap is a client's Txn whose compares failed, which wrote nothing, and which names only single keys.
type FailedSwap struct {
	from     *Router
	first    shardapi.WriteAnswer
	txn      []byte // without its success branch
	keys     [][]byte
	arrived  shardapi.Stamp
	giveUpAt time.Duration
	awaits   uint64 // once it is marked: see openKeys.latestOf

	marked, settled bool
}

// holdIfFailedSwap reports whether it has kept the reply to the i-th write.
func (b *Batch) holdIfFailedSwap(i int, reply shardapi.Reply) bool {
	w := &b.writes[i]
	if w.arrived == 0 || w.op != shardapi.OpTxn || !w.tied || !isSmallFailure(reply) {
		return false
	}
	offset := 0
	for j := range i {
		offset += b.writes[j].size
	}
	r := codec.NewReader(b.commands[offset:])
	command := shardapi.ReadCommand(&r)
	var request etcdwire.Request
	if request.ParseCommand(&command) != nil || request.HasGuards || request.Reading() != etcdwire.ReadsIfFails || !request.NamesSingleKeys() {
		return false
	}
	reply.Body = bytes.Clone(reply.Body)
	s := &FailedSwap{from: w.from, first: shardapi.WriteAnswer{Seq: w.seq, Term: b.term, Reply: reply}, txn: etcdwire.WithoutSuccess(command.Body), arrived: w.arrived}
	for _, span := range request.Spans() {
		s.keys = append(s.keys, bytes.Clone(span.Key))
	}
	b.failedSwaps = append(b.failedSwaps, s)
	return true
}

func isSmallFailure(reply shardapi.Reply) bool {
	return reply.Code == shardapi.OK && len(reply.Body) <= shardapi.PieceBytes && !etcdwire.Succeeded(reply.Body)
}

// takeFailedSwaps takes those of a batch that has run. Each still uses its router's credit, so it waits for
// a reservation only for twice as long as it has taken so far.
func (p *Proposer) takeFailedSwaps(b *Batch, now time.Duration) {
	for _, s := range b.failedSwaps {
		if s.giveUpAt = now + 2*(now-b.receivedAt); b.term == p.term && p.serving && p.permits == nil {
			p.keyReads.failedSwaps = append(p.keyReads.failedSwaps, s)
		} else {
			s.end(false)
		}
	}
}

// settleFailedSwaps marks their keys, and lets each go once the writes of those that were taken until then have run.
// A write that left its reservation after the swap had arrived will come with a later stamp anyway.
func (p *Proposer) settleFailedSwaps(now time.Duration) {
	k := &p.keyReads
	k.failedSwaps = slices.DeleteFunc(k.failedSwaps, func(s *FailedSwap) bool {
		if !s.marked && !slices.ContainsFunc(s.keys, func(key []byte) bool { return k.reservations.coverSinceBefore(key, s.arrived) }) {
			for _, key := range s.keys {
				k.marks.mark(hashOf(key), s.arrived)
			}
			s.marked, s.awaits = true, k.open.latestOf(s.keys)
		}
		switch {
		case s.marked && !p.tracksOpenKeys():
			k.gathered = append(k.gathered, p.countReads(1, s.end))
		case s.marked && k.open.ran >= s.awaits:
			s.end(true)
		case !s.marked && now >= s.giveUpAt:
			s.end(false)
		default:
			return false
		}
		return true
	})
}

func (s *FailedSwap) end(settled bool) {
	s.settled = settled
	s.from.Reread(s)
}

// Answer queues the swap's answer, until the next flush. read runs a shardapi.OpReadTxn on the state. It needs no lock.
func (s *FailedSwap) Answer(read func(txn []byte) shardapi.Reply) {
	answer := s.first
	if s.settled {
		if reply := read(s.txn); isSmallFailure(reply) {
			answer.Reply, answer.Settled = reply, s.arrived
		}
	}
	s.from.Conn.Queue(shardapi.FrameWriteAnswer, answer.Append)
}
