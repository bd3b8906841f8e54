package admission

import (
	"math/bits"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
)

// A tenant's requests fall into flows by kind, so that a flood of one kind does not shed the others.
// These are offsets to its Flow. Package access adds 1 for deletes.
const (
	renewalFlow = 2
	costlyFlow  = 4
	regularFlow = 8
)

// RenewalBytes bounds the request of a renewal.
const RenewalBytes = 2 << 10

// ForRenewal returns the ticket of a small update of a critical key. interval is the time since a regular key's last, or 0.
// Regular keys have a flow for each power of two in what they ask a second, so those that ask more than a node do not share its flow.
func (t Ticket) ForRenewal(interval time.Duration) Ticket {
	if t.Flow, t.Regular = t.Flow+renewalFlow, interval > 0; t.Regular {
		t.Flow += regularFlow * Flow(1+bits.Len(uint(float64(t.Cost)/interval.Seconds())))
	}
	return t
}

// regularShares keeps most of a shard for regular keys, though one tenant's flood makes several flows. It cannot starve those, since such keys are bounded in number and pace.
const regularShares = 16

func (t Ticket) shares() int64 {
	if t.Regular {
		return regularShares
	}
	return 1
}

// Costly returns the ticket of a request for which its shard has estimated the given extra work.
// Such a request is moved out of the reserved levels.
func (t Ticket) Costly(work int) Ticket {
	return Ticket{Level: max(t.Level, High), Flow: t.Flow + costlyFlow, Cost: t.Cost + work}
}

// IsRenewal reports whether a request of the given size, with the ticket that the rules gave it, is a renewal.
func IsRenewal(t Ticket, r *etcdwire.Request, size int) bool {
	return t.Level == Critical && size <= RenewalBytes && r.Swaps()
}
