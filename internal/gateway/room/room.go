// Package room bounds the memory and the files that callers can make the gateway hold. Whatever would hold some first takes
// the most that it could come to hold, and is refused if that is not free.
package room

import "sync/atomic"

const accountSlots = 1 << 16

// A Room is safe for concurrent use.
type Room struct {
	size, mostFiles int64
	files           atomic.Int64
	taken           atomic.Int64
	accounts        [1 + accountSlots]atomic.Int64 // the first is account 0's alone
}

// New returns a room of the given bytes and open files.
func New(size, files int64) *Room { return &Room{size: size, mostFiles: files} }

// A Claim is an amount of room, and whom it is for.
type Claim struct {
	Account      uint64
	Bytes, Files int64
	// Urgent claims may use the last eighth.
	Urgent bool
}

// Take reports whether there was room. No account gets more than a quarter of the bytes.
func (r *Room) Take(c Claim) bool {
	most := r.size
	if !c.Urgent {
		most -= r.size / 8
	}
	if all, own, files := r.taken.Add(c.Bytes), r.account(c).Add(c.Bytes), r.files.Add(c.Files); all > most || own > r.size/4 || c.Files > 0 && files > r.mostFiles {
		r.Give(c)
		return false
	}
	return true
}

// Give returns what Take granted.
func (r *Room) Give(c Claim) {
	r.taken.Add(-c.Bytes)
	r.files.Add(-c.Files)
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
