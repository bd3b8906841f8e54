package shardapi

import (
	"time"

	"example.com/keyspace.git/internal/wire/codec"
)

// MaxEndedCopies is how many copies one reply to OpEndedLeases lists.
const MaxEndedCopies = 1024

// Only the default shard grants the IDs in this range. So no other shard's own lease can be taken for a copy of one.
const (
	FirstDefaultShardsID = 0x7b5e * DefaultShardsIDs
	DefaultShardsIDs     = 1 << 48
)

// IsDefaultShardsID reports whether only the default shard grants a lease ID.
func IsDefaultShardsID(id int64) bool { return id&^(DefaultShardsIDs-1) == FirstDefaultShardsID }

// AppendLeaseCopies appends a list of copies to b.
func AppendLeaseCopies(b []byte, copies ...LeaseCopy) []byte {
	for _, c := range copies {
		b = c.Append(b)
	}
	return b
}

// ParseLeaseCopies decodes what AppendLeaseCopies wrote.
func ParseLeaseCopies(b []byte) (copies []LeaseCopy, err error) {
	r := codec.NewReader(b)
	for r.Len() > 0 && r.Err() == nil {
		copies = append(copies, ReadLeaseCopy(&r))
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	return copies, nil
}

// A Loan says that a write means another shard's lease by an ID. A put that names the ID gets LeaseExists
// if the shard has a lease of its own with it, and LeaseChanged if it has another copy than the one that the router has checked.
// A put with no loan means the shard's own lease, and gets LeaseNotFound from a copy: see NamesLoans.
type Loan struct {
	ID      int64
	AnyCopy bool // the shard has one lender, so there is nothing to check
	Serial  uint64
	// Before is above the revision at which the router saw the copy, or is 0 if it saw none. Stripes know no serials, and go by this.
	Before int64
}

// Append appends the loan's encoding to b.
func (l Loan) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendUint(codec.AppendBool(codec.AppendInt(b, l.ID), l.AnyCopy), l.Serial), l.Before)
}

// ReadLoan reads what Loan.Append wrote.
func ReadLoan(r *codec.Reader) Loan {
	return Loan{ID: r.Int(), AnyCopy: r.Bool(), Serial: r.Uint(), Before: r.Int()}
}

// AuditsField of a grant, a revoke or an OpLeaseTimeToLive may hold a run of shards' names. In a shard that has been restored
// or recovered, the request then gets Unaudited unless the copies in each of them have been audited since.
const AuditsField = 15

// ServingField of an OpLeaseTimeToLive, if it is set, asks for Fenced from a shard that is loading, whose leases do not have their time yet.
const ServingField = 14

// SerialField of an OpLeaseTimeToLive, if it is set, asks for the lease's serial plus the shard's epoch in that field of the reply.
// That tells one grant of an ID from the next, and shows a recovery between two reads.
const SerialField = 13

// KeysAtField of an OpLeaseTimeToLive, if it is set, is the revision at which to list the lease's keys.
const KeysAtField = 12

// MostSeals is how many seals a LeaseSealed answer to a read lists. One with more is cut short, and stands for all the shard's.
const MostSeals = 64

// NoCopies, in place of a seal's number, makes a revoke fail if the lease has a copy.
const NoCopies = -1

const (
	// SealYouth is how long a replica holds the linearizable reads of other keys for a copy's seal. Then it leaves the wait to their routers.
	SealYouth = 500 * time.Millisecond
	// SealPatience is how long a seal is left to its revoke before others lift it: the time for one of two steps that wait for the client.
	SealPatience = ResendWithin / 2
)

// A LeaseSeal comes before a revoke. It keeps further keys off the lease, so that they can be checked against the access rules.
// In a holder it also stops linearizable reads, since that shard cannot tell whether the revoke has been applied.
//
// The owner numbers the seal, holders of copies are given that number, and the revoke names it. So the revoke fails once the owner's
// seal is lifted, which any OpLeaseShare does. A holder's is lifted only after that, and only if it still has the number that it had before.
type LeaseSeal struct {
	LeaseCopy // of which only the ID is set for the owner, and to lift a seal
	Number    int64
	// Former marks an earlier release's entry. No alarm refuses it, and any stripe that is away does.
	Former bool
}

// Append appends the seal's encoding to b.
func (s LeaseSeal) Append(b []byte) []byte {
	if b = codec.AppendInt(s.LeaseCopy.Append(b), s.Number); s.Former {
		return b
	}
	return append(b, 1)
}

// ParseLeaseSeal decodes what LeaseSeal.Append wrote.
func ParseLeaseSeal(b []byte) (LeaseSeal, error) {
	r := codec.NewReader(b)
	s := LeaseSeal{LeaseCopy: ReadLeaseCopy(&r), Number: r.Int()}
	s.Former = r.Len() == 0
	return s, r.Err()
}
