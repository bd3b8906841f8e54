package shardapi

import (
	"time"

	"example.com/keyspace.git/internal/wire/codec"
)

// A TTL lease belongs to the shard that granted it, its home. Any other shard with its keys holds a part of it.
// Package leaseparts has the protocol, and this file its messages.

// Only the default shard grants the IDs in this range. So no other shard's own lease can be taken for a part of one.
const (
	FirstDefaultShardsID = 0x7b5e * DefaultShardsIDs
	DefaultShardsIDs     = 1 << 48
)

// IsDefaultShardsID reports whether only the default shard grants a lease ID.
func IsDefaultShardsID(id int64) bool { return id&^(DefaultShardsIDs-1) == FirstDefaultShardsID }

// Routers add these fields to etcd's requests about leases.
const (
	// ExceptField of a revoke has the StripeSet to which its AtOnceField does not apply. Only routers of cluster version 10 set it.
	ExceptField = 8
	// AtOnceField of a revoke, if it is set, gives the lease's end its revision in stripes that are away too. From cluster version 11, every end has that.
	AtOnceField = 9
	// GrantField of a revoke, unless it is 0, is one more than the LeaseFacts.Grant that the lease must have.
	GrantField = 10
	// FactsField, if it is set, asks for the LeaseFacts in that field of the reply to a revoke, keep-alive or TimeToLive.
	// Entries from before there were parts lack it, and keep their rules.
	FactsField = 11
	// KeysAtField of an OpLeaseTimeToLive, if it is set, is the revision at which to list the lease's keys.
	KeysAtField = 12
	// ServingField of an OpLeaseTimeToLive, if it is set, asks for Fenced from a shard that is loading, whose leases do not have their time yet.
	ServingField = 14
)

// A LeasePart is a home's record of the part that another shard holds of its lease.
type LeasePart struct {
	ID     int64
	Number uint64 // given by the holder, which never gives it again
	Shard  string // the holder
}

// FirstPartNumber is above the numbers in earlier releases' records.
const FirstPartNumber = 1 << 63

// Append appends the record's encoding to b. A list of records is their concatenation.
func (p LeasePart) Append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendInt(b, p.ID), p.Number), p.Shard)
}

// ReadLeasePart reads what LeasePart.Append wrote.
func ReadLeasePart(r *codec.Reader) LeasePart {
	return LeasePart{ID: r.Int(), Number: r.Uint(), Shard: string(r.Bytes())}
}

// ParseLeaseParts decodes a list of records.
func ParseLeaseParts(b []byte) (parts []LeasePart, err error) {
	r := codec.NewReader(b)
	for r.Len() > 0 && r.Err() == nil {
		parts = append(parts, ReadLeasePart(&r))
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	return parts, nil
}

// A PartChange is the body of each step in a part's life. The list of operations says which fields each reads.
type PartChange struct {
	LeasePart
	Replaces     uint64 // the Number of the part or record that this one takes the place of
	Home         string
	Grant, Since uint64 // as in LeaseFacts
	Epoch        uint64
	TTL          int64
	Left         time.Duration
	After        int64  // as in LeaseFacts
	ListedAt     uint64 // likewise; only in logs of cluster version 10
	Unrenewable  bool
	AtOnce       bool      // as AtOnceField
	Except       StripeSet // as ExceptField
	Dated        bool      // a listing takes a serial; only in logs of cluster version 10
}

// Append appends the change's encoding to b.
func (c PartChange) Append(b []byte) []byte {
	b = codec.AppendBytes(codec.AppendUint(c.LeasePart.Append(b), c.Replaces), c.Home)
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, c.Grant), c.Since), c.Epoch)
	b = codec.AppendInt(codec.AppendInt(codec.AppendInt(b, c.TTL), int64(c.Left)), c.After)
	b = codec.AppendBool(codec.AppendBool(codec.AppendUint(b, c.ListedAt), c.Unrenewable), c.AtOnce)
	if b = codec.AppendBool(b, c.Dated); c.Except != "" {
		b = codec.AppendBytes(b, string(c.Except))
	}
	return b
}

// ParsePartChange decodes what PartChange.Append wrote.
func ParsePartChange(b []byte) (PartChange, error) {
	r := codec.NewReader(b)
	c := PartChange{
		LeasePart: ReadLeasePart(&r), Replaces: r.Uint(), Home: string(r.Bytes()),
		Grant: r.Uint(), Since: r.Uint(), Epoch: r.Uint(), TTL: r.Int(), Left: time.Duration(r.Int()),
	}
	if r.Len() > 0 { // since cluster version 10
		c.After = r.Int()
	}
	if r.Len() > 0 {
		c.ListedAt, c.Unrenewable = r.Uint(), r.Bool()
	}
	c.AtOnce = r.Len() > 0 && r.Bool()
	if c.Dated = r.Len() > 0 && r.Bool(); r.Len() > 0 {
		c.Except = StripeSet(r.Bytes())
	}
	return c, r.Err()
}

// A LeaseKind says what a shard has under a lease's ID.
type LeaseKind uint8

// The kinds.
const (
	NoLease     LeaseKind = iota
	WholeLease            // its own
	OpenPart              // which takes keys
	ClosedPart            // which has yet to hear that its home lists it
	UntimedPart           // whose home and time it does not know: an earlier release made it, or only its stripes remembered it
)

// A PartFate says what has become of the part with some number.
type PartFate uint8

// The fates.
const (
	PartLost  PartFate = iota // the shard knows nothing of it, as after a restore or a recovery
	PartHeld                  // the other facts describe it
	PartEnded                 // it has expired or been revoked
)

// LeaseFacts are all that a shard knows of a lease's ID, apart from keys.
type LeaseFacts struct {
	ID      int64
	Kind    LeaseKind
	Grant   uint64 // the home's serial, which tells two grants of one ID apart
	TTL     int64
	Left    time.Duration
	Granter int64  // stands for the identity of the client that granted it, or is 0
	After   int64  // a key that is no newer than this revision had an earlier lease with the ID
	Intent  uint64 // the name of the one that a Revoke has recorded, or 0
	// Decider is the part whose end decides that Revoke, unless that is this one, or the home decides.
	Decider LeasePart
	Decides bool // this part does
	Keyless bool // the shard is sure that none of its keys has the lease; only OpLeaseFacts says so

	// Of a part. With NoLease, Grant, Number, Home and GrantedAt are those of the last that expired, if the shard remembers one.
	Fate      PartFate // of the one that was asked about
	Number    uint64
	Home      string
	GrantedAt int64  // the After of its lease, or 0 if that is not known
	ListedAt  uint64 // the home's LastSerial when the part was listed or later, or 0 if that is not known
	// Forgot has the latest ListedAt of the expired parts that the shard no longer remembers, for each epoch of the home that was named.
	Forgot []uint64

	// Of a home. Parts may outlast the lease, until a Revoke has reached them.
	Parts    []LeasePart
	Unlisted bool   // the shard has been restored or recovered, so there may be other parts
	Since    uint64 // a part with a lower Grant is of an earlier lease
	Epoch    uint64
	// LastSerial grows with each grant, listing, restore and recovery, so it dates listings.
	LastSerial  uint64
	Lost        []LostDates // under cluster version 10, since all the lease's parts were last known to be listed
	Unrenewable bool        // it is from before a loss of writes in this shard; a part says so too
}

// LostDates are those of the listings that one restore or recovery may have lost. They end with an epoch.
type LostDates struct{ From, Before uint64 }

// Has reports whether a date is one of them.
func (d LostDates) Has(date uint64) bool { return d.From <= date && date < d.Before }

// Append appends their encoding to b.
func (d LostDates) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(b, d.From), d.Before)
}

func readLostDates(r *codec.Reader) LostDates { return LostDates{r.Uint(), r.Uint()} }

// Append appends the facts' encoding to b.
func (f LeaseFacts) Append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendUint(append(codec.AppendInt(b, f.ID), byte(f.Kind)), f.Grant), f.TTL)
	b = codec.AppendInt(codec.AppendInt(codec.AppendInt(b, int64(f.Left)), f.Granter), f.After)
	b = codec.AppendBytes(codec.AppendUint(append(b, byte(f.Fate)), f.Number), f.Home)
	b = codec.AppendUint(codec.AppendUint(codec.AppendBool(appendList(b, f.Parts), f.Unlisted), f.Since), f.Epoch)
	b = f.Decider.Append(codec.AppendInt(codec.AppendUint(b, f.Intent), f.GrantedAt))
	b = codec.AppendUint(codec.AppendUint(codec.AppendBool(codec.AppendBool(b, f.Decides), f.Keyless), f.ListedAt), uint64(len(f.Forgot)))
	for _, date := range f.Forgot {
		b = codec.AppendUint(b, date)
	}
	return codec.AppendBool(appendList(codec.AppendUint(b, f.LastSerial), f.Lost), f.Unrenewable)
}

// ParseLeaseFacts decodes what LeaseFacts.Append wrote.
func ParseLeaseFacts(b []byte) (LeaseFacts, error) {
	r := codec.NewReader(b)
	f := LeaseFacts{
		ID: r.Int(), Kind: LeaseKind(r.Byte()), Grant: r.Uint(), TTL: r.Int(), Left: time.Duration(r.Int()), Granter: r.Int(), After: r.Int(),
		Fate: PartFate(r.Byte()), Number: r.Uint(), Home: string(r.Bytes()),
		Parts: readList(&r, ReadLeasePart), Unlisted: r.Bool(), Since: r.Uint(), Epoch: r.Uint(),
	}
	if r.Len() > 0 { // since cluster version 10
		f.Intent, f.GrantedAt = r.Uint(), r.Int()
	}
	if r.Len() > 0 {
		f.Decider, f.Decides, f.Keyless = ReadLeasePart(&r), r.Bool(), r.Bool()
	}
	if r.Len() > 0 {
		f.ListedAt, f.Forgot = r.Uint(), readList(&r, (*codec.Reader).Uint)
		f.LastSerial, f.Lost, f.Unrenewable = r.Uint(), readList(&r, readLostDates), r.Bool()
	}
	return f, r.Err()
}

// Includes reports whether a part that has a lease's home and ID is of that lease, and not of an earlier grant.
//
// A recovered ordering group learns from its stripes when a lease was granted, but not its serial, so Since is then 0.
// A part that lacks that date is judged so that no key is deleted: it is the lease's if it lives, and not if it has expired.
func (f LeaseFacts) Includes(part LeaseFacts) bool {
	switch {
	case f.Since != 0 || f.After == 0:
		return part.Grant >= f.Since
	case part.GrantedAt == 0:
		return part.Kind != NoLease || part.Grant == f.Grant
	}
	return part.GrantedAt >= f.After
}

// PartIn returns the home's record of a shard's part. Its Number is 0 if there is none.
func (f LeaseFacts) PartIn(shard string) (part LeasePart, listed bool) {
	for _, p := range f.Parts {
		if p.Shard == shard {
			return p, true
		}
	}
	return LeasePart{ID: f.ID, Shard: shard}, false
}

// A Loan says that a write means another shard's lease by an ID. A put that names the ID gets LeaseExists
// if the shard has a lease of its own with it, and LeaseChanged if it has another part than the one that the router has checked.
// A put with no loan means the shard's own lease, and gets LeaseNotFound from a part: see NamesLoans.
type Loan struct {
	ID      int64
	AnyPart bool // only in earlier releases' entries
	Number  uint64
	// Before is above the revision at which the router saw the part, or is NoSuchLease. Stripes know no numbers, and go by this.
	Before int64
}

// NoSuchLease, in a Loan, says that the home has no lease with its ID.
const NoSuchLease = -1

// Append appends the loan's encoding to b.
func (l Loan) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendUint(codec.AppendBool(codec.AppendInt(b, l.ID), l.AnyPart), l.Number), l.Before)
}

// ReadLoan reads what Loan.Append wrote.
func ReadLoan(r *codec.Reader) Loan {
	return Loan{ID: r.Int(), AnyPart: r.Bool(), Number: r.Uint(), Before: r.Int()}
}

// NumberedAfter reports whether an earlier release would have given an untimed part that number, had it been of that grant.
func NumberedAfter(grant, number uint64) bool {
	return grant <= number && (number-grant)%FormerSerialSkip == 0
}

// FormerSerialSkip bounds the serials that earlier releases skipped at random, so that a serial's remainder by it tells two grants apart.
const FormerSerialSkip = 1 << 24
