package shardapi

import (
	"time"

	"example.com/keyspace.git/internal/wire/codec"
)

// A linearizable read that names only single keys settles only the writes of those keys, and so recalls nobody.
//
// Invariant: if a write's client gave up before such a read of one of its keys began, the write has a revision
// no later than the read's, or never gets one.
//
// The leader of the group that has the key notes a Stamp for it when the read arrives, and answers once all the clients' writes
// that it had taken have run. It takes a later write of that key only under that stamp or a later one. A write that names
// no single keys, such as a range delete or a Revoke, needs the stamp of the latest read of any key.
// A router learns of stamps from the answers to such reads, from beacons, and from the other routers of its machine.
// Each write carries the latest that the router had heard of when the probe left which its client has last answered.
//
// By that rule alone, reads of a key could starve its writers. So a write that is overtaken leaves a reservation on its keys:
// reads of those keys wait until it has come again, or for as long as its router has asked. No other read waits.
//
// On a striped shard such a read goes to its stripe's leader. That asks the ordering group for its directives with a read of the
// same kind, which names no key and stands for any. So it settles the ordering group's own writes, and waits for no permit.

// The kinds of link frame on a read connection, from cluster version 11.
const (
	FrameKeyRead   = 36 // a linearizable ReadRequest that need settle only its own keys. A replica may settle more
	FrameReadStamp = 37 // ReadStamp, ahead of the answer to such a read
)

// A ReadStamp is a Stamp, with the reign of the leader that issued it.
type ReadStamp struct {
	History, Term uint64
	Stamp         Stamp
}

// Append appends the stamp's encoding to b.
func (s ReadStamp) Append(b []byte) []byte {
	return s.Stamp.Append(codec.AppendUint(codec.AppendUint(b, s.History), s.Term))
}

// ParseReadStamp decodes what ReadStamp.Append wrote.
func ParseReadStamp(b []byte) (ReadStamp, error) {
	r := codec.NewReader(b)
	s := ReadStamp{History: r.Uint(), Term: r.Uint(), Stamp: Stamp(r.Int())}
	return s, r.Err()
}

// A Reservation is an attempt's part in that rule.
type Reservation struct {
	For     time.Duration // how long reads of its keys should wait for the next attempt, if one of them has overtaken this one
	Redeems Stamp         // of the reservation that an earlier attempt has left, or 0
}

func (c Reservation) append(b []byte) []byte {
	return c.Redeems.Append(codec.AppendInt(b, c.For.Milliseconds()))
}

func readReservation(r *codec.Reader) Reservation {
	return Reservation{For: time.Duration(r.Int()) * time.Millisecond, Redeems: Stamp(r.Int())}
}

// An Overtaking is the body of a reply with the code Overtaken. The next attempt needs its Stamp.
type Overtaking struct {
	Stamp Stamp
	ByKey bool // only this write needs the stamp, which also names its reservation
}

// Append appends the overtaking's encoding to b.
func (o Overtaking) Append(b []byte) []byte {
	if b = o.Stamp.Append(b); o.ByKey {
		b = codec.AppendBool(b, true)
	}
	return b
}

// ParseOvertaking decodes what Overtaking.Append wrote.
func ParseOvertaking(b []byte) (Overtaking, error) {
	r := codec.NewReader(b)
	o := Overtaking{Stamp: Stamp(r.Int())}
	o.ByKey = r.Len() > 0 && r.Bool()
	return o, r.Err()
}

// MayChangeKeys reports whether a read of a key could show a write of this kind. That is assumed of any new kind.
func (op Op) MayChangeKeys() bool {
	switch op {
	case OpOpenSession, OpCompact, OpLeaseGrant, OpLeaseKeepAlive, OpPartMake, OpPartList, OpPartRenew:
		return false
	default:
		return true
	}
}
