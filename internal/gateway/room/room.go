// Package room bounds the memory and the files that callers can make the gateway hold. Whatever would hold some first takes
// the most that it could come to hold, and is refused if that is not free.
package room

import (
	"sync"
	"sync/atomic"
)

// mostUrgentBytes is many times what a node's renewals hold, and so little that no few accounts can fill the last eighth.
const mostUrgentBytes = 1 << 20

// A Room is safe for concurrent use.
type Room struct {
	size, mostFiles int64
	files           atomic.Int64
	taken           atomic.Int64
	ledgers         [256]ledger
}

// A ledger has some of the accounts that hold room.
type ledger struct {
	mu   sync.Mutex
	held map[uint64]holding
}

type holding struct{ bytes, urgentBytes int64 }

// New returns a room of the given bytes and open files.
func New(size, files int64) *Room {
	r := &Room{size: size, mostFiles: files}
	for i := range r.ledgers {
		r.ledgers[i].held = map[uint64]holding{}
	}
	return r
}

// A Claim is an amount of room, and whom it is for.
type Claim struct {
	Account      uint64
	Bytes, Files int64
	// An account's first few Urgent claims may use the last eighth, whatever else it holds.
	Urgent bool
}

// Take reports whether there was room. No account gets more than a quarter of the bytes, beside its first urgent claims.
func (r *Room) Take(c Claim) bool {
	all, files, own := r.add(c, 1)
	fits := all <= r.size-r.size/8 && own.bytes <= r.size/4 || c.Urgent && own.urgentBytes <= mostUrgentBytes && all <= r.size
	if !fits || c.Files > 0 && files > r.mostFiles {
		r.Give(c)
		return false
	}
	return true
}

// Give returns what Take granted.
func (r *Room) Give(c Claim) { r.add(c, -1) }

func (r *Room) add(c Claim, sign int64) (all, files int64, own holding) {
	l := &r.ledgers[c.Account%uint64(len(r.ledgers))]
	l.mu.Lock()
	defer l.mu.Unlock()
	own = l.held[c.Account]
	if own.bytes += sign * c.Bytes; c.Urgent {
		own.urgentBytes += sign * c.Bytes
	}
	if l.held[c.Account] = own; own.bytes == 0 {
		delete(l.held, c.Account)
	}
	return r.taken.Add(sign * c.Bytes), r.files.Add(sign * c.Files), own
}

// Full returns the part that is taken.
func (r *Room) Full() float64 { return float64(r.taken.Load()) / float64(r.size) }
