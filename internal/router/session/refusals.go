package session

import (
	"sync/atomic"

	"example.com/keyspace.git/internal/cluster/admission"
)

// refusals remembers which flows have been refused since the queue last moved.
type refusals struct {
	round  atomic.Uint32
	before [509]atomic.Uint32 // by flow: one more than the round of its last refusal
}

func (r *refusals) of(flow admission.Flow) *atomic.Uint32 {
	return &r.before[uint64(flow)%uint64(len(r.before))]
}

func (r *refusals) add(flow admission.Flow) { r.of(flow).Store(r.round.Load() + 1) }

func (r *refusals) forget() { r.round.Add(1) }

// Refusing reports whether a flow's next write is likely to be refused, and so is not worth
// packing. Under overload most are. It may be called beside any other method.
func (w *Writer) Refusing(flow admission.Flow) bool {
	return w.refusals.of(flow).Load() == w.refusals.round.Load()+1
}
