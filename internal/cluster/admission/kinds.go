package admission

import (
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// A tenant's requests fall into flows by kind, so that a flood of one kind does not shed the others.
// Its deletes are at 1: see Classify.
const (
	renewalFlow = 2
	costlyFlow  = 4
)

// RenewalBytes bounds the request of a renewal.
const RenewalBytes = 2 << 10

// ForRenewal returns the ticket of a small update of a critical key that exists.
func (t Ticket) ForRenewal() Ticket {
	t.Flow += renewalFlow
	return t
}

// Costly returns the ticket of a request that its shard has priced at so much more work.
// It leaves the levels that have room set aside.
func (t Ticket) Costly(work int) Ticket {
	return Ticket{Level: max(t.Level, High), Flow: t.Flow + costlyFlow, Cost: t.Cost + work}
}

// IsRenewal reports whether a request of the given size, with the ticket that the rules gave it, is a renewal.
func IsRenewal(t Ticket, r *etcdwire.Request, size int) bool {
	return t.Level == Critical && size <= RenewalBytes && r.Swaps()
}
