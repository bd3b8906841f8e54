package shardapi

import (
	"cmp"

	"example.com/keyspace.git/internal/wire/codec"
)

// A striped shard keeps the rule at Stamp with permits, so that a read need not ask every stripe.
//
// Invariant: if a write's caller gave up before a linearizable read reached the ordering group's leader, the write has
// a revision no later than the read's, or never gets one.
//
// That leader gives permits to the routers that write, and every write to any of the shard's groups carries one. A router uses
// a permit only for a caller that was still waiting after the permit had come. Before the leader answers a read, it sends all
// holders a later permit, and each releases the read once every write that it sent under an earlier one is accounted for:
//
//   - its caller has shown that it was still waiting, so the read owes it nothing; or
//   - it has been answered, and the leader's state has reached that revision; or
//   - the router names its permit as abandoned.
//
// Before the read goes on, the leader commits a floor above every permit that is abandoned, or whose holder is silent or gone.
// A new leader's first command is a floor above all permits of its predecessors. The ordering group has a stripe skip any entry
// with a permit below the floor, and routers send those writes again if their callers still wait. So while nothing fails and
// nobody gives up, a read takes no commit, and waits for no write.

// A holder that has lost a packet would still make every read wait, and a floor is too dear to raise at once. So a router asks
// for its frontier with a FrameKeyRead. If that waits only for holders that are overdue, it is answered HoldersLate, with a permit
// that is later than the read. The router then settles the writes under earlier permits by itself:
//
//  1. It sends each stripe's leader an OpBar with that permit. The leader bars those writes from its queue,
//     and answers as it would a get: once all that it had taken have run.
//  2. It then sends the ordering group's leader one, which does the same if it issued the permit.
//
// A bar skips no entry, and the punctual holders have later permits already, so only the late ones send anything again.
// It lasts for one reign, since a router probes its clients anew for the next leader. If a stripe is slow, the router also waits for the holders.

// OpBar is a FrameKeyRead with a Permit. A stripe replies as to OpRevision, and the ordering group as to OpFrontier.
const OpBar Op = 107

// HoldersLate is decided between replica and router only. Reply.Body is a Permit.
const HoldersLate Code = 97

// The kinds of link frame, on a write connection to an ordering group, that carry a Permit to a router and a Release back.
const (
	FramePermit  = 40
	FrameRelease = 41
)

// A Permit is a Stamp of the ordering group's leader in an epoch and term. A write with the zero Permit needs none.
type Permit struct {
	Epoch, Term uint64
	Stamp       Stamp
}

// IsZero reports whether p is no permit.
func (p Permit) IsZero() bool { return p == Permit{} }

// Before reports whether p was issued before q.
func (p Permit) Before(q Permit) bool {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Term, q.Term), cmp.Compare(p.Stamp, q.Stamp)) < 0
}

// VoidAt reports whether a floor rules out the writes that carry p.
func (p Permit) VoidAt(floor Permit) bool { return !p.IsZero() && p.Before(floor) }

// Append appends the permit's encoding to b.
func (p Permit) Append(b []byte) []byte {
	if b = p.Stamp.Append(b); p.Stamp == 0 {
		return b
	}
	return codec.AppendUint(codec.AppendUint(b, p.Epoch), p.Term)
}

// ReadPermit reads what Permit.Append wrote.
func ReadPermit(r *codec.Reader) (p Permit) {
	if p.Stamp = Stamp(r.Int()); p.Stamp != 0 {
		p.Epoch, p.Term = r.Uint(), r.Uint()
	}
	return p
}

// ParsePermit decodes what Permit.Append wrote.
func ParsePermit(b []byte) (Permit, error) {
	r := codec.NewReader(b)
	p := ReadPermit(&r)
	return p, r.Err()
}

// A Release is all that a router has to tell the leader that gives it permits.
type Release struct {
	// It has had the permits through Heard, and has accounted for its writes under those before Released.
	Heard, Released Stamp
	Revision        int64  // the highest of its answered writes
	Abandoned       Permit // the latest under which it has sent a write whose outcome it will not wait for
	Keeps           bool   // it may go on writing, and so needs the next permits
	Asks            bool   // it has no permit that it can use
	Starving        bool   // as in a Hold
}

// Append appends the release's encoding to b.
func (l Release) Append(b []byte) []byte {
	b = l.Abandoned.Append(codec.AppendInt(l.Released.Append(l.Heard.Append(b)), l.Revision))
	return codec.AppendBool(codec.AppendBool(codec.AppendBool(b, l.Keeps), l.Asks), l.Starving)
}

// ParseRelease decodes what Release.Append wrote.
func ParseRelease(b []byte) (Release, error) {
	r := codec.NewReader(b)
	l := Release{Heard: Stamp(r.Int()), Released: Stamp(r.Int()), Revision: r.Int(), Abandoned: ReadPermit(&r), Keeps: r.Bool(), Asks: r.Bool()}
	l.Starving = r.Len() > 0 && r.Bool()
	return l, r.Err()
}

// A Floor is the earliest permit that is still good. Places says, for each stripe, which entries had their revisions when it was raised.
type Floor struct {
	Permit Permit
	Places []Mark
}

// Append appends the floor's encoding to b.
func (f Floor) Append(b []byte) []byte { return appendList(f.Permit.Append(b), f.Places) }

// ReadFloor reads what Floor.Append wrote.
func ReadFloor(r *codec.Reader) Floor {
	return Floor{Permit: ReadPermit(r), Places: readList(r, ReadMark)}
}

// A PermittedEntry is the stripe's entry At, which follows the one Before. Permit is the earliest that its writes carry.
type PermittedEntry struct {
	Before, At Mark
	Permit     Permit
}

// Append appends the entry's encoding to b.
func (e PermittedEntry) Append(b []byte) []byte {
	return e.Permit.Append(e.At.Append(e.Before.Append(b)))
}

// ReadPermittedEntry reads what PermittedEntry.Append wrote.
func ReadPermittedEntry(r *codec.Reader) PermittedEntry {
	return PermittedEntry{Before: ReadMark(r), At: ReadMark(r), Permit: ReadPermit(r)}
}
