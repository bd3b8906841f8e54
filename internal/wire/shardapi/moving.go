package shardapi

import (
	"slices"

	"time"

	"example.com/keyspace.git/internal/wire/codec"
)

// A FenceLevel says what a fence refuses.
type FenceLevel uint8

// The levels of a fence.
const (
	Open     FenceLevel = iota // nothing: lifts the fence that has the same range
	NoWrites                   // a request that may put or delete one of its keys
	NoAccess                   // a request that names one of its keys
	Leaving                    // the same, and the end of a lease deletes none of its keys until it is lifted
)

// A Fence stops the use of keys that are moving to another store. One around
// all keys also stops every change to a lease, and expiry.
type Fence struct {
	Keys  KeyRange
	Level FenceLevel
}

// Append appends the fence's encoding to b.
func (f Fence) Append(b []byte) []byte {
	return append(codec.AppendBytes(codec.AppendBytes(b, f.Keys.Start), f.Keys.End), byte(f.Level))
}

// ReadFence reads what Fence.Append wrote.
func ReadFence(r *codec.Reader) Fence {
	return Fence{Keys: KeyRange{Start: r.Bytes(), End: r.Bytes()}, Level: FenceLevel(r.Byte())}
}

// SplitLoad names the load of every split. An import names its own after its etcds.
const SplitLoad = "split"

// A MoveState is what keeps clients out of a shard: the load and fences of a move of keys, and any alarms.
type MoveState struct {
	Load       string // the name of the shard's load, if it has had one
	Loading    bool   // the load has not ended, so the shard serves no client and expires nothing
	Fences     []Fence
	Advisories Advisories `json:",omitempty"`
	Run        Run        `json:"-"`
	// Opening says that a striped shard's load has ended in its ordering group, and not yet in every stripe.
	Opening bool `json:"-"`
	// UnsureCreates are only in the reply to OpMoveState.
	UnsureCreates UnsureCreates `json:"-"`
}

// MovedOut reports whether an export has cut over, after which the shard serves none of its keys.
func (m MoveState) MovedOut() bool {
	return slices.ContainsFunc(m.Fences, func(f Fence) bool { return f.Level == NoAccess && len(f.Keys.Start)+len(f.Keys.End) == 0 })
}

// Append appends the reply to OpMoveState.
func (m MoveState) Append(b []byte) []byte {
	return m.UnsureCreates.AppendLast(codec.AppendBool(m.Run.Append(m.AppendGates(b)), m.Opening))
}

// AppendGates appends the load, fences and advisories to b.
func (m MoveState) AppendGates(b []byte) []byte {
	b = codec.AppendUint(codec.AppendBool(codec.AppendBytes(b, m.Load), m.Loading), uint64(len(m.Fences)+len(m.Advisories)))
	for _, f := range m.Fences {
		b = f.Append(b)
	}
	for _, advisory := range m.Advisories {
		b = codec.AppendUint(Fence{Level: advisoryLevel + FenceLevel(advisory.Kind)}.Append(b), advisory.Member)
	}
	return b
}

// ReadGates reads what MoveState.AppendGates wrote.
func ReadGates(r *codec.Reader) MoveState {
	m := MoveState{Load: string(r.Bytes()), Loading: r.Bool()}
	for range r.Count() {
		if f := ReadFence(r); f.Level > advisoryLevel {
			m.Advisories = append(m.Advisories, Advisory{AdvisoryKind(f.Level - advisoryLevel), r.Uint()})
		} else {
			m.Fences = append(m.Fences, f)
		}
	}
	return m
}

// ParseMoveState decodes the reply to OpMoveState.
func ParseMoveState(b []byte) (MoveState, error) {
	r := codec.NewReader(b)
	m := ReadGates(&r)
	m.Run, m.Opening, m.UnsureCreates = ReadRun(&r), r.Bool(), ReadUnsureCreates(&r)
	return m, r.Err()
}

// A LoadedLease is a TTL lease as another store had it.
type LoadedLease struct {
	ID, TTL   int64 // TTL is in seconds
	Remaining time.Duration
}

// A Load is a batch of another store's content. It sets the leases and then the keys, all or none.
type Load struct {
	Leases []LoadedLease
	// KVs is RangeResponse's kvs field, tags included. Each key keeps its
	// revisions, version and lease. One with no version is deleted.
	KVs []byte
}

// Append appends the batch's encoding to b. KVs runs to the end of the message.
func (l Load) Append(b []byte) []byte {
	b = codec.AppendUint(b, uint64(len(l.Leases)))
	for _, lease := range l.Leases {
		b = codec.AppendInt(codec.AppendInt(codec.AppendInt(b, lease.ID), lease.TTL), int64(lease.Remaining))
	}
	return append(b, l.KVs...)
}

// ParseLoad decodes what Load.Append wrote.
func ParseLoad(b []byte) (Load, error) {
	r := codec.NewReader(b)
	l := Load{Leases: make([]LoadedLease, r.Count())}
	for i := range l.Leases {
		l.Leases[i] = LoadedLease{ID: r.Int(), TTL: r.Int(), Remaining: time.Duration(r.Int())}
	}
	l.KVs = r.Rest()
	return l, r.Err()
}

// An OwnLease is a TTL lease that a shard times.
type OwnLease struct {
	ID, TTL   int64
	Remaining time.Duration // or less, since the shard's clock moves only with its entries
	Loaded    bool          // it came in a load, and was not granted here
}

// Append appends the lease's encoding to b.
func (l OwnLease) Append(b []byte) []byte {
	return codec.AppendBool(codec.AppendInt(codec.AppendInt(codec.AppendInt(b, l.ID), l.TTL), int64(l.Remaining)), l.Loaded)
}

// ParseOwnLeases decodes the reply to OpOwnLeases, by ID.
func ParseOwnLeases(b []byte) (map[int64]OwnLease, error) {
	r, leases := codec.NewReader(b), map[int64]OwnLease{}
	for r.Len() > 0 {
		l := OwnLease{ID: r.Int(), TTL: r.Int(), Remaining: time.Duration(r.Int()), Loaded: r.Bool()}
		leases[l.ID] = l
	}
	return leases, r.Err()
}
