package quota

import (
	"math"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

const (
	roomTurns = 4
	// A payer is quiet if, in about the last second, it has written less than quietBytes and less than
	// one part in quietParts of Room.Quiet.
	quietBytes, quietParts = 512 << 10, 32
	// However little room is open, renewals that are not regular may write renewalBytes a second, which is twice
	// what 60,000 nodes do. On a disk that is nearly full they get one part in renewalParts of what is left.
	renewalBytes, renewalParts = 8 << 20, 16
	// A payer is busy if it has asked for more TTL leases than this in about ten seconds.
	busyGrants = 100
)

// A Room is what is left for the history and the log that writes leave behind. Both figures may be negative.
type Room struct {
	Open  int64 // to any writer
	Quiet int64 // to quiet ones, which is more
}

// Turnover shares out the space for history and log. Every write takes some until it is compacted, even one that
// adds no key. A payer is the flow that a write is billed to.
//
// A payer may write, in about a second, roomTurns times the room that is left. So as the room shrinks
// the heaviest is held back first, and all heavy ones end up alike.
type Turnover struct{ written, granted tally }

// NewTurnover returns a Turnover in which nobody has written.
func NewTurnover() *Turnover {
	return &Turnover{written: tally{span: time.Second}, granted: tally{span: 10 * time.Second}}
}

// Ample reports whether no writer could run short, so that none need ask.
func (r Room) Ample() bool { return r.Open > 1<<30 }

// ForRenewals returns the room for renewals that may be a flood's, or those of nodes that a router has yet to know.
// disk is the room on the disk alone.
func (r Room) ForRenewals(disk Room) Room {
	r.Open = max(r.Open, min(renewalBytes, disk.Quiet/renewalParts)/roomTurns)
	return r
}

// Allow says whether a payer may write so many bytes, and counts them if so.
func (t *Turnover) Allow(now time.Duration, payer admission.Flow, bytes int64, room Room) (retryAfter time.Duration, ok bool) {
	most := max(roomTurns*room.Open, min(room.Quiet/quietParts, quietBytes))
	if !t.written.addWithin(now, payer, float64(bytes), float64(most)) {
		return admission.Hint(time.Second), false
	}
	return 0, true
}

// AsksForLease counts a payer's request for a TTL lease, and reports whether it makes many.
func (t *Turnover) AsksForLease(now time.Duration, payer admission.Flow) (busy bool) {
	t.granted.addWithin(now, payer, 1, math.Inf(1))
	return !t.granted.addWithin(now, payer, 0, busyGrants)
}

// A tally keeps a decaying sum for each payer. Payers whose hashes collide share one.
type tally struct {
	span time.Duration

	mu   sync.Mutex
	sums [1 << 14]fadingSum
}

type fadingSum struct {
	sum float64
	at  time.Duration
}

// addWithin adds to a payer's sum, unless that would then be over most.
func (t *tally) addWithin(now time.Duration, payer admission.Flow, amount, most float64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := &t.sums[payer%admission.Flow(len(t.sums))]
	if now-s.at > t.span/64 {
		s.sum, s.at = s.sum*math.Exp(-float64(now-s.at)/float64(t.span)), now
	}
	if s.sum+amount > most {
		return false
	}
	s.sum += amount
	return true
}
