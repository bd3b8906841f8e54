// Package room bounds the memory and the files that callers can make the gateway hold. Whatever would hold some first takes
// the most that it could come to hold, and is refused if that is not free.
package room

import (
	"sync"
	"sync/atomic"
)

// mostUrgentBytes is many times what a node's renewals hold, and so little that no few accounts can fill the last eighth.
const mostUrgentBytes = 1 << 20

// A Use is what room is taken for.
type Use int

// Every use but Request can last long or come in crowds, and so has a part of the room that it cannot pass.
const (
	Request     Use = iota // that is soon over
	Watch                  // that is open
	UnreadWatch            // what a watch has brought, and its caller has yet to take
	WaitingList            // a list's request
	ListAnswer             // the part of a list's answer that is on its way
	uses
)

// sixteenths are those parts. They come to three quarters, so they always leave an eighth for Requests, beside the urgent ones' eighth.
var sixteenths = [uses]int64{Request: 16, Watch: 8, UnreadWatch: 1, WaitingList: 1, ListAnswer: 2}

// A Room is safe for concurrent use.
type Room struct {
	size, mostFiles int64
	files           atomic.Int64
	taken           atomic.Int64
	takenFor        [uses]atomic.Int64
	ledgers         [256]ledger
}

// A ledger has some of the accounts that hold room.
type ledger struct {
	mu   sync.Mutex
	held map[uint64]holding
}

type holding struct {
	bytes, urgentBytes int64
	bytesFor           [uses]int64
}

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
	Use          Use
	Bytes, Files int64
	// An account's first few Urgent claims may use the last eighth, whatever else it holds.
	Urgent bool
}

// Take reports whether there was room. No account gets more than a quarter of the bytes, beside its first urgent claims.
// Nor does one that has a quarter of a use's part get more of that, or it could keep all others from listing.
func (r *Room) Take(c Claim) bool {
	all, files, own := r.add(c, 1)
	fits := all <= r.size-r.size/8 && own.bytes <= r.size/4 || c.Urgent && own.urgentBytes <= mostUrgentBytes && all <= r.size
	if c.Use != Request {
		heldBefore := own.bytesFor[c.Use] - c.Bytes // since one claim can be over a quarter of a small part
		fits = fits && r.takenFor[c.Use].Load() <= r.part(c.Use) && heldBefore < r.part(c.Use)/4
	}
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
	own.bytesFor[c.Use] += sign * c.Bytes
	if own.bytes += sign * c.Bytes; c.Urgent {
		own.urgentBytes += sign * c.Bytes
	}
	if l.held[c.Account] = own; own.bytes == 0 {
		delete(l.held, c.Account)
	}
	r.takenFor[c.Use].Add(sign * c.Bytes)
	return r.taken.Add(sign * c.Bytes), r.files.Add(sign * c.Files), own
}

// Count adds memory that has a bound of its own, or takes it away again.
func (r *Room) Count(bytes int64) { r.taken.Add(bytes) }

// Full returns the part that is taken.
func (r *Room) Full() float64 { return float64(r.taken.Load()) / float64(r.size) }

// FullOfWatches returns how much is taken of the part for watches.
func (r *Room) FullOfWatches() float64 {
	return float64(r.takenFor[Watch].Load()) / float64(r.part(Watch))
}

func (r *Room) part(use Use) int64 { return r.size * sixteenths[use] / 16 }
