package shardapi

import (
	"time"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/wire/codec"
)

// The kinds of link frame, on a write connection, that carry an Unreached to a replica and a Present back.
const (
	FrameUnreached = 32
	FramePresent   = 33
)

// Unreached holds the replicas that a router does not hear from, each as the bit of its ID.
type Unreached uint64

// RollCall, the Unreached that names nobody, asks for a Present.
const RollCall Unreached = 0

// Has reports whether a replica is among them.
func (u Unreached) Has(id uint64) bool { return u&Only(id) != 0 }

// Only returns the Unreached that names one replica.
func Only(id uint64) Unreached { return Unreached(roster.Bit(id)) }

// Append appends the encoding to b.
func (u Unreached) Append(b []byte) []byte { return codec.AppendUint(b, uint64(u)) }

// A Complaint is what a FrameUnreached carries. A replica of fa530fa4 reads only its first field, and such a router sends only that.
type Complaint struct {
	Unreached Unreached
	Cut       Unreached // those of them to which no new connection opens either
}

// Append appends the encoding to b.
func (c Complaint) Append(b []byte) []byte { return c.Cut.Append(c.Unreached.Append(b)) }

// ParseComplaint decodes what Complaint.Append or Unreached.Append wrote.
func ParseComplaint(b []byte) (Complaint, error) {
	r := codec.NewReader(b)
	c := Complaint{Unreached: Unreached(r.Uint())}
	if r.Len() > 0 {
		c.Cut = Unreached(r.Uint())
	}
	return c, r.Err()
}

// Present answers a RollCall.
type Present struct {
	Slack time.Duration // how much longer than on prompt machines the replica would now wait for a silent leader
}

// Append appends the encoding to b.
func (p Present) Append(b []byte) []byte { return codec.AppendUint(b, uint64(p.Slack)) }

// ParsePresent decodes what Present.Append wrote.
func ParsePresent(b []byte) (Present, error) {
	r := codec.NewReader(b)
	return Present{time.Duration(r.Uint())}, r.Err()
}
