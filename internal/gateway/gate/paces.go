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
	requestCost = 512

	paceSlots = 1 << 20
	halfLife  = 4 * time.Second
	// A pace is 0 for up to 3 recent requests, and one more for each eightfold of that.
	paceCount = 4
)

var seed = maphash.MakeSeed()

// paces counts each account's recent requests in each namespace, and divides a namespace's share among a flow for each pace that it has.
// So a rollout on every node gets one share, where a flow for each node would give it all of them. And a node that floods a namespace
// does not share a flow with those that seldom write there.
type paces struct {
	counts [paceSlots]stamped      // by namespace and account. Those that share a slot only look faster than they are
	seen   [paceSlots >> 4]stamped // by namespace: a bit for each pace in this era, and above those the last era's
}

// A stamped value knows in which era it was set. An era is one halfLife.
type stamped struct{ both atomic.Uint32 }

func (s *stamped) get(era uint16) (value, age uint16) {
	both := s.both.Load()
	return uint16(both), era - uint16(both>>16)
}

// set may lose a race with another, which is no matter.
func (s *stamped) set(era, value uint16) {
	if both := uint32(era)<<16 | uint32(value); both != s.both.Load() {
		s.both.Store(both)
	}
}

// ticket has take judge a request's ticket, and counts the request if take reports that it has dealt with it.
func (p *paces) ticket(now time.Duration, level admission.Level, namespace string, account uint64, take func(admission.Ticket) bool) bool {
	tenant, era := maphash.String(seed, namespace), uint16(now/halfLife)
	counts, seens := &p.counts[(tenant^account)%paceSlots], &p.seen[tenant%uint64(len(p.seen))]
	count, age := counts.get(era)
	count = min(count>>age, math.MaxUint16-1) + 1
	pace := min(bits.Len16(count)/3, paceCount-1)
	seen, age := seens.get(era)
	seen = (seen<<(paceCount*min(age, 2)) | 1<<pace) % (1 << (2 * paceCount))
	flows := bits.OnesCount16((seen | seen>>paceCount) % (1 << paceCount))
	if !take(admission.Ticket{Level: level, Flow: admission.Flow(tenant) + admission.Flow(pace), Cost: requestCost * flows}) {
		return false
	}
	counts.set(era, count)
	seens.set(era, seen)
	return true
}
