package shardapi

import (
	"bytes"

	"example.com/keyspace.git/internal/wire/codec"
)

// A MirrorPlace is how far a mirror has come. The keys that it has copied have every change before Next, and may have those at Next.
type MirrorPlace struct {
	Steps, Begun int64  // how many it has taken, and how many of those were a BeginMirror
	Next         int64  // 0 until it has begun
	Cursor       []byte // it has copied the keys before this one, or all if it is empty
	NextLease    int64  // it has copied the TTL leases below this ID, or all if it is Leased
	Leased       bool
	Exact        bool // its revisions are the shard's. Until then they only number its own steps
	Level        bool // its last step read changes, and all that were asked for
}

// Append appends the place's encoding to b.
func (p MirrorPlace) Append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendInt(codec.AppendInt(b, p.Steps), p.Begun), p.Next)
	b = codec.AppendBool(codec.AppendInt(b, p.NextLease), p.Leased)
	return codec.AppendBool(codec.AppendBool(codec.AppendBytes(b, p.Cursor), p.Exact), p.Level)
}

// ReadMirrorPlace reads what MirrorPlace.Append wrote, into memory of its own.
func ReadMirrorPlace(r *codec.Reader) MirrorPlace {
	return MirrorPlace{Steps: r.Int(), Begun: r.Int(), Next: r.Int(), NextLease: r.Int(), Leased: r.Bool(), Cursor: bytes.Clone(r.Bytes()), Exact: r.Bool(), Level: r.Bool()}
}

// A MirrorStepKind says what a MirrorStep does. The numbers are stored.
type MirrorStepKind uint8

// The kinds of step.
const (
	BeginMirror  MirrorStepKind = iota + 1 // drop all that it has copied
	LoadMirror                             // take KVs as they are, with no history
	ReplayMirror                           // write each of KVs in its own revision
	OpenMirror                             // the same, and then be a stripe
	LeaseMirror                            // copy the leases in KVs, which is a LeasePage
)

// A MirrorStep takes a mirror to its next place. It is Superseded unless the mirror is at From.
type MirrorStep struct {
	Kind      MirrorStepKind
	From, To  MirrorPlace
	Compacted int64  // the shard's
	KVs       []byte // as in a Load
}

// Append appends the step's encoding to b. KVs runs to the end of the message.
func (s MirrorStep) Append(b []byte) []byte {
	return append(codec.AppendInt(s.To.Append(s.From.Append(append(b, byte(s.Kind)))), s.Compacted), s.KVs...)
}

// ParseMirrorStep decodes what MirrorStep.Append wrote.
func ParseMirrorStep(b []byte) (MirrorStep, error) {
	r := codec.NewReader(b)
	s := MirrorStep{Kind: MirrorStepKind(r.Byte()), From: ReadMirrorPlace(&r), To: ReadMirrorPlace(&r), Compacted: r.Int(), KVs: r.Rest()}
	return s, r.Err()
}

// A MirrorRead asks for those of a range's keys that one of so many stripes is to have.
type MirrorRead struct {
	Stripe, Stripes int
	Keys            KeyRange
	// It asks for their changes from From through Through or, if that is 0, for the keys as they were at From.
	From, Through int64
	MaxBytes      int // the reply ends with the key or the revision that reaches this size
	RevisionBytes int // it ends before a revision whose changes are larger
}

// Append appends the request's encoding to b.
func (q MirrorRead) Append(b []byte) []byte {
	b = q.Keys.Append(codec.AppendInt(codec.AppendInt(b, int64(q.Stripe)), int64(q.Stripes)))
	b = codec.AppendInt(codec.AppendInt(b, q.From), q.Through)
	return codec.AppendInt(codec.AppendInt(b, int64(q.MaxBytes)), int64(q.RevisionBytes))
}

// ParseMirrorRead decodes what MirrorRead.Append wrote.
func ParseMirrorRead(b []byte) (MirrorRead, error) {
	r := codec.NewReader(b)
	q := MirrorRead{Stripe: int(r.Int()), Stripes: int(r.Int()), Keys: ReadKeyRange(&r), From: r.Int(), Through: r.Int(), MaxBytes: int(r.Int()), RevisionBytes: int(r.Int())}
	return q, r.Err()
}

// A MirrorPage answers a MirrorRead.
type MirrorPage struct {
	Through int64  // of changes: the last revision that it covers
	Next    []byte // of keys: the first that it does not cover, unless it covers all
	KVs     []byte // as in a Load
}

// Append appends the page's encoding to b.
func (p MirrorPage) Append(b []byte) []byte {
	return append(codec.AppendBytes(codec.AppendInt(b, p.Through), p.Next), p.KVs...)
}

// ParseMirrorPage decodes what MirrorPage.Append wrote.
func ParseMirrorPage(b []byte) (MirrorPage, error) {
	r := codec.NewReader(b)
	p := MirrorPage{Through: r.Int(), Next: r.Bytes(), KVs: r.Rest()}
	return p, r.Err()
}

// A LeasesRead asks for the TTL leases from an ID on. It is Superseded unless the Edition is planned.
type LeasesRead struct {
	Edition Edition
	From    int64
	Most    int
}

// Append appends the request's encoding to b.
func (q LeasesRead) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendInt(q.Edition.Append(b), q.From), int64(q.Most))
}

// ParseLeasesRead decodes what LeasesRead.Append wrote.
func ParseLeasesRead(b []byte) (LeasesRead, error) {
	r := codec.NewReader(b)
	q := LeasesRead{Edition: ReadEdition(&r), From: r.Int(), Most: int(r.Int())}
	return q, r.Err()
}

// A LeasePage has leases in the order of their IDs.
type LeasePage struct {
	Leases []LeaseTTL
	More   bool
	// UnsureCreates are the shard's. They change only in a recovery, after which a mirror begins anew.
	UnsureCreates UnsureCreates
}

// Append appends the page's encoding to b.
func (p LeasePage) Append(b []byte) []byte {
	return p.UnsureCreates.AppendLast(appendList(codec.AppendBool(b, p.More), p.Leases))
}

// ParseLeasePage decodes what LeasePage.Append wrote.
func ParseLeasePage(b []byte) (LeasePage, error) {
	r := codec.NewReader(b)
	p := LeasePage{More: r.Bool(), Leases: readList(&r, readLeaseTTL), UnsureCreates: ReadUnsureCreates(&r)}
	if p.More && len(p.Leases) == 0 {
		return p, codec.ErrMalformed
	}
	return p, r.Err()
}
