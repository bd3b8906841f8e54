package quota

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

const (
	// UsualCost covers the write of any ordinary Lease. Only what a write costs beyond it is rationed.
	UsualCost = 1<<10 + admission.WorkCost

	// A flow that has asked for at most this cost in about the last second is modest. It does not wait behind greedy flows.
	modestRation = 64 << 10

	rationPerSecond = 16 << 20 // in cost; a few percent of a shard's time
	rationBurst     = time.Second / 8

	// A write of twice the cost holds up twice as many renewals, each twice as long. So its turn is longer
	// by its own length for each surchargeCost, up to mostSurcharge times.
	surchargeCost, mostSurcharge = 1 << 20, 2

	// Other flows wait for at most mostSharedTurn of one write's turn, so that one write does not get them refused.
	// Its own flow waits for all of it, up to mostOwnTurn.
	mostSharedTurn, mostOwnTurn = admission.MaxWait * 2 / 3, time.Minute
)

// A Ration spaces out the costly writes of a critical shard. A fair queue would let them have all the time
// that renewals leave, and each renewal would then wait for one, in the shard and in the watch of all leases.
// It is safe for concurrent use.
type Ration struct {
	routers int
	epoch   time.Time
	asked   tally

	mu             sync.Mutex
	random         *rand.Rand
	modest, greedy time.Time                    // until when each kind of flow has used up its ration
	indebted       map[admission.Flow]time.Time // the same for each flow whose last turn was too long to share
}

// NewRation returns one router's Ration. The given number of routers share the rate equally.
func NewRation(routers int, seed uint64) *Ration {
	return &Ration{routers: routers, indebted: map[admission.Flow]time.Time{}, epoch: time.Now(), asked: tally{span: time.Second}, random: rand.New(rand.NewPCG(seed, 0))}
}

// Turn returns how long a write must wait. If that is over longest, it reports false and returns a retry hint instead.
func (r *Ration) Turn(now time.Time, t admission.Ticket, longest time.Duration) (wait time.Duration, ok bool) {
	excess, busyUntil := float64(t.Cost-UsualCost), &r.greedy
	if r.asked.addWithin(now.Sub(r.epoch), t.Flow, excess, modestRation) {
		busyUntil = &r.modest
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if earliest := now.Add(-rationBurst); busyUntil.Before(earliest) {
		*busyUntil = earliest
	}
	if wait = max(busyUntil.Sub(now), r.indebted[t.Flow].Sub(now), 0); wait > max(min(longest, admission.MaxWait), 0) {
		return admission.Hint(time.Second), false
	}
	seconds := excess * (1 + min(excess/surchargeCost, mostSurcharge)) * float64(r.routers) / rationPerSecond
	// Turns vary in length. Routers that a flood reached together would otherwise send their writes together ever after.
	turn := time.Duration(min(seconds*(0.5+r.random.Float64()), mostOwnTurn.Seconds()) * float64(time.Second))
	if turn > mostSharedTurn {
		maps.DeleteFunc(r.indebted, func(_ admission.Flow, until time.Time) bool { return until.Before(now) })
		r.indebted[t.Flow] = now.Add(wait + turn)
	}
	*busyUntil = busyUntil.Add(min(turn, mostSharedTurn))
	return wait, true
}
