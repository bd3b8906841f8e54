package shardapi

import (
	"time"

	"example.com/keyspace.git/internal/wire/codec"
)

// A Command is one write as it stands in the log.
//
// A session numbers its commands from 1, and the state runs each number at most
// once however often it is appended. Session 0 is the leader's own, and is not checked.
type Command struct {
	Session uint64
	Seq     uint64
	Floor   uint64 // the session awaits no answer below this number, so none below it may run
	Op      Op
	// Unaffordable marks a later attempt that the leader has no space for, or must refuse for its compares. It gets an earlier attempt's outcome, or else OverBudget.
	Unaffordable bool
	Body         []byte
	// Packed, unless it is empty, is the value of Body's first put, in the form of package packing.
	Packed []byte
}

// SessionIdleLimit is how long the state keeps a session that has no commands.
const SessionIdleLimit = 10 * time.Minute

// ResendWithin is how long a router may go on sending a command.
const ResendWithin = 7 * time.Second

// SessionID makes a session's ID of a random number.
func SessionID(random uint64) uint64 { return max(random&^3, 4) }

// HoldsHistory reports whether a session's replies keep the history that they are rebuilt from. Sessions in older logs do not: their IDs are odd.
func HoldsHistory(session uint64) bool { return session&1 == 0 }

// NamesLoans reports whether a session's puts have a Loan whenever they mean another shard's lease, unless IsDefaultShardsID tells.
// Sessions in older logs do not: no ID of theirs is a multiple of 4.
func NamesLoans(session uint64) bool { return session != 0 && session&3 == 0 }

// These are set in the byte of a command's Op, since no write's number has them.
const (
	hasPacked      = 0x80 // Packed follows the body
	isUnaffordable = 0x40
)

// Append appends the command's encoding to b.
func (c Command) Append(b []byte) []byte { return append(c.AppendHead(b), c.Packed...) }

// AppendHead is Append without the bytes of Packed.
func (c Command) AppendHead(b []byte) []byte {
	b = codec.AppendUint(b, c.Session)
	b = codec.AppendUint(b, c.Seq)
	b = codec.AppendUint(b, c.Seq-c.Floor)
	if c.Unaffordable {
		c.Op |= isUnaffordable
	}
	if len(c.Packed) == 0 {
		return codec.AppendBytes(append(b, byte(c.Op)), c.Body)
	}
	return codec.AppendUint(codec.AppendBytes(append(b, byte(c.Op)|hasPacked), c.Body), uint64(len(c.Packed)))
}

// ReadCommand reads what Command.Append wrote.
func ReadCommand(r *codec.Reader) Command { return ReadSplitCommand(r, r) }

// ReadSplitCommand reads what Command.AppendHead wrote, and takes Packed from another Reader.
func ReadSplitCommand(r, packed *codec.Reader) Command {
	c := Command{Session: r.Uint(), Seq: r.Uint()}
	c.Floor = c.Seq - r.Uint()
	op := Op(r.Byte())
	c.Op, c.Unaffordable = op&^isUnaffordable, op&isUnaffordable != 0
	if c.Body = r.Bytes(); c.Op&hasPacked != 0 {
		c.Op, c.Packed = c.Op&^hasPacked, packed.Take(r.Uint())
	}
	return c
}

// CostlyWork is the Work from which a request is not left in the queue of its tenant's cheap ones.
const CostlyWork = 16 << 10

// A Reply answers a write or a read.
type Reply struct {
	Code       Code
	Revision   int64         // the shard's revision, for the response header
	RetryAfter time.Duration // with Refused and NoSpace
	// Work is what the operation took beyond its own request, as the number of bytes that cost as much
	// to handle: keys scanned, copied and deleted, and the reply. With Underpriced, it is what it would take.
	Work int
	Body []byte
	// Pieces, unless it is nil, has the events that Body lacks. It is never sent.
	Pieces *Pieces
}

// Append appends the reply's encoding to b. The body runs to the end of the message.
func (p Reply) Append(b []byte) []byte {
	b = codec.AppendInt(append(b, byte(p.Code)), p.Revision)
	return append(codec.AppendInt(codec.AppendInt(b, int64(p.RetryAfter)), int64(p.Work)), p.Body...)
}

// ReadReply reads what Reply.Append wrote.
func ReadReply(r *codec.Reader) Reply {
	return Reply{Code: Code(r.Byte()), Revision: r.Int(), RetryAfter: time.Duration(r.Int()), Work: int(r.Int()), Body: r.Rest()}
}
