package shardapi

import "example.com/keyspace.git/internal/wire/codec"

// A LeaseHorizon says which TTL leases a stripe may have forgotten: those that were Granted before a revision, and have no key there.
// The zero value allows none. One stripe keeps each lease even so, for a recovery of the ordering group to learn whether it lives.
type LeaseHorizon struct {
	Before  int64
	Stripes int
}

// Keeper returns the stripe that never forgets a lease. Stored states depend on it, so it can never change.
func (h LeaseHorizon) Keeper(id int64) int {
	var room [10]byte
	return StripeOf(codec.AppendInt(room[:0], id), max(h.Stripes, 1))
}

// Append appends the horizon's encoding to b.
func (h LeaseHorizon) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendInt(b, h.Before), int64(h.Stripes))
}

// ReadLeaseHorizon reads what LeaseHorizon.Append wrote.
func ReadLeaseHorizon(r *codec.Reader) LeaseHorizon {
	return LeaseHorizon{Before: r.Int(), Stripes: int(r.Int())}
}

// AppendLeaseIDs appends a list's encoding to b.
func AppendLeaseIDs(b []byte, ids []int64) []byte {
	b = codec.AppendUint(b, uint64(len(ids)))
	for _, id := range ids {
		b = codec.AppendInt(b, id)
	}
	return b
}

// ReadLeaseIDs reads what AppendLeaseIDs wrote.
func ReadLeaseIDs(r *codec.Reader) []int64 { return readList(r, (*codec.Reader).Int) }
