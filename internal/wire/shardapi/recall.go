package shardapi

import (
	"time"

	"example.com/keyspace.git/internal/wire/codec"
)

// A linearizable read must not miss a write whose client had given up before the read began, and then be followed by it.
// So a leader stamps its reads, and takes a client's write only if that client was still waiting when the latest had arrived:
// the router must have heard of the stamp, and then had an answer from the client. No clocks are compared.
//
// By that rule alone, reads could starve writes. So before it lets reads go on, the leader sends their stamp to the routers that
// are writing, and each holds the reads until the writes that it has are sent, or will pass under the new stamp.

// The kinds of link frame, on a write connection, that carry a Stamp to a router and a Hold back.
const (
	FrameRecall = 34
	FrameHold   = 35
)

// Overtaken is decided before the log, between replica and shard client only: a read has gone on since the write's client was
// last heard from. Reply.Body is an Overtaking, or empty if the write's permit is below the floor.
const Overtaken Code = 96

// LargeWrite is the size from which a write may itself be what makes its router late for a read.
const LargeWrite = 32 << 10

// LongestHold bounds Hold.For.
const LongestHold = 2 * time.Second

// A Stamp names the linearizable reads that had reached a leader by a time on its own clock.
type Stamp time.Duration

// Append appends the stamp's encoding to b.
func (s Stamp) Append(b []byte) []byte { return codec.AppendInt(b, int64(s)) }

// ParseStamp decodes what Stamp.Append wrote.
func ParseStamp(b []byte) (Stamp, error) {
	r := codec.NewReader(b)
	s := Stamp(r.Int())
	return s, r.Err()
}

// A Hold answers a recall at once. Unless its For is 0, another follows within that time, whose For is.
// One with no Stamp answers none, and is sent for its More.
type Hold struct {
	Stamp Stamp
	For   time.Duration // how long the reads should wait
	More  bool          // writes still wait for their clients, so the router wants the next recall too
	// Starving says that reads keep overtaking one of its writes, so they should wait for this router even if it is late.
	Starving bool
}

// Append appends the hold's encoding to b.
func (h Hold) Append(b []byte) []byte {
	return codec.AppendBool(codec.AppendBool(codec.AppendInt(h.Stamp.Append(b), int64(h.For)), h.More), h.Starving)
}

// ParseHold decodes what Hold.Append wrote.
func ParseHold(b []byte) (Hold, error) {
	r := codec.NewReader(b)
	h := Hold{Stamp: Stamp(r.Int()), For: time.Duration(r.Int()), More: r.Bool()}
	h.Starving = r.Len() > 0 && r.Bool()
	return h, r.Err()
}
