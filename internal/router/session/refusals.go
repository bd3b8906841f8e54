package session

import (
	"sync/atomic"

	"example.com/keyspace.git/internal/cluster/admission"
)

// refusalRounds is how many times the queue may move before a flow's refusal is forgotten.
const refusalRounds = 32

// refusals guesses whose writes will be refused, without the lock.
type refusals struct {
	round atomic.Uint32
	// One more than the round of the last refusal: of any flow, and by flow. A crowd's flows share the slots.
	last   atomic.Uint32
	byFlow [509]atomic.Uint32
}

func (r *refusals) of(flow admission.Flow) *atomic.Uint32 {
	return &r.byFlow[uint64(flow)%uint64(len(r.byFlow))]
}

func (r *refusals) add(flow admission.Flow) {
	now := r.round.Load() + 1
	r.last.Store(now)
	r.of(flow).Store(now)
}

func (r *refusals) forget() { r.round.Add(1) }

// Refusing reports whether a flow's next write is likely to be refused, and so is not worth
// packing yet. Under overload most are. It may be called beside any other method.
func (w *Writer) Refusing(flow admission.Flow) bool {
	r := &w.refusals
	now, refused := r.round.Load()+1, r.of(flow).Load()
	return r.last.Load() == now && refused != 0 && now-refused < refusalRounds
}
