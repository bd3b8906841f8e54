// Package room bounds the memory that callers can make the gateway hold. Whatever would hold some first takes
// the most that it could come to hold, and is refused if that is not free.
package room

import "sync/atomic"

const accountSlots = 1 << 16

// A Room is safe for concurrent use.
type Room struct {
	size     int64
	taken    atomic.Int64
	accounts [1 + accountSlots]atomic.Int64 // the first is account 0's alone
}

// New returns a room of the given bytes.
func New(size int64) *Room { return &Room{size: size} }

// A Claim is an amount of room, and whom it is for.
type Claim struct {
	Account uint64
	Bytes   int64
	// Urgent claims may use the last eighth.
	Urgent bool
}

// Take reports whether there was room. No account gets more than a quarter.
func (r *Room) Take(c Claim) bool {
	most := r.size
	if !c.Urgent {
		most -= r.size / 8
	}
	if all, own := r.taken.Add(c.Bytes), r.account(c).Add(c.Bytes); all > most || own > r.size/4 {
		r.Give(c)
		return false
	}
	return true
}

// Give returns what Take granted.
func (r *Room) Give(c Claim) {
	r.taken.Add(-c.Bytes)
	r.account(c).Add(-c.Bytes)
}

func (r *Room) account(c Claim) *atomic.Int64 {
	if c.Account == 0 {
		return &r.accounts[0]
	}
	return &r.accounts[1+c.Account%accountSlots]
}

// Full returns the part that is taken.
func (r *Room) Full() float64 { return float64(r.taken.Load()) / float64(r.size) }
