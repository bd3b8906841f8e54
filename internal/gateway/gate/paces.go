package gate

import (
	"hash/maphash"
	"math"
	"math/bits"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

const (
	// requestCost is the same for all, since an apiserver's work hardly depends on an Event's size.
	requestCost = 1 << 10

	paceSlots = 1 << 20
	halfLife  = 4 * time.Second
	// A pace is 0 for up to 3 recent requests, and one more for each eightfold of that, up to fastestPace.
	fastestPace = 3
)

var seed = maphash.MakeSeed()

// paces counts each account's recent requests in each namespace, and gives a namespace one flow for each pace.
// So a rollout on every node gets a few turns, where a flow for each node would give it all of them. And a node that floods a namespace
// does not share a flow with those that seldom write there.
//
// A slot has the number of its last half-life above its count. Pairs that share a slot only look faster than they are.
type paces [paceSlots]atomic.Uint32

// A pace is one slot as it will be once a request is counted.
type pace struct {
	tenant      uint64
	slot        *atomic.Uint32
	era, recent uint16
}

func (p *paces) of(now time.Duration, namespace string, account uint64) pace {
	tenant := maphash.String(seed, namespace)
	slot := &p[(tenant^account)%paceSlots]
	was, era := slot.Load(), uint16(now/halfLife)
	return pace{tenant, slot, era, min(uint16(was)>>(era-uint16(was>>16)), math.MaxUint16-1) + 1}
}

// count may lose a race with another, which is no matter.
func (p pace) count() { p.slot.Store(uint32(p.era)<<16 | uint32(p.recent)) }

func (p pace) ticket(level admission.Level) admission.Ticket {
	return admission.Ticket{Level: level, Flow: admission.Flow(p.tenant) + admission.Flow(min(bits.Len16(p.recent)/3, fastestPace)), Cost: requestCost}
}
