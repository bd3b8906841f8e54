package session

import (
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/warm"
)

const (
	// MaxWait is the longest that a write waits for its outcome, as in etcd.
	MaxWait = shardapi.ResendWithin

	// A write is last offered a little before its deadline, so that a refusal
	// still reaches its caller in time: a tenth of its time, up to this.
	maxDeadlineMargin = 50 * time.Millisecond
)

// A Caller waits for a write.
type Caller interface {
	// Tie says whose the write is.
	Tie() presence.Tie
	// Canceled reports whether the caller has gone. Such a write is not sent again.
	Canceled() bool
	// Done is called exactly once, and must not block. The reply's body is valid during the call only.
	Done(shardapi.Reply)
}

// A Write is one write on its way to the shard. The Writer is finished with it,
// and with its Body, when it has ended. It may then be submitted again.
type Write struct {
	Op       shardapi.Op
	Body     []byte
	Put      Put       // the first in Body, if that has been parsed already
	Deadline time.Time // zero for none
	Began    time.Time // when MaxWait began to count, or zero for at Submit
	Ticket   admission.Ticket
	Caller   Caller

	progress progress
}

// A Put is a key and its value, as parts of a write's body.
type Put struct{ Key, Value []byte }

// FirstPut returns the zero Put for a request that has none.
func FirstPut(r *etcdwire.Request) Put {
	if put := r.FirstPut(); put != nil {
		return Put{put.Key, put.Value}
	}
	return Put{}
}

// Warm prepares for these answers, whose writes have left the cache since they were sent.
func (w *Writer) Warm(answers []shardapi.WriteAnswer) {
	for i := range answers {
		if write := w.find(answers[i].Seq); write != nil {
			warm.Object(write)
		}
	}
}

// progress is how far a Write has got. Times are on the Writer's clock.
type progress struct {
	tie      presence.Tie
	unsentOf *client // set while a tied write has no attempt under way
	place    admission.Place
	entry    entry // in the Docket, whose lock guards its changes

	sendBy, answerBy time.Duration
	// surelyWantedUntil is sendBy for the earliest deadline that the caller can have.
	surelyWantedUntil time.Duration
	// appendableUntil is when the last of its unanswered attempts runs out.
	appendableUntil time.Duration
	session, seq    uint64
	credit          int     // its part of the outstanding cost
	packed          *Packed // nil for a write that goes as it is

	// conn and term name the attempt that awaits its answer. conn is nil if there is none.
	conn   Conn
	term   uint64
	sentAt time.Duration

	roundTrip   time.Duration // of its last attempt
	reservation leftReservation
	overtakings int // by reads of more than single keys

	parked  bool // it has had its turn in the queue, and then waited to hear from its caller
	missed  bool // a read has overtaken it, or an answer of its caller's was of no use to it
	inDoubt bool // an earlier attempt was given up without an answer
	settled bool // see Write.Settled
}

// command returns a numbered write as it is sent.
func (w *Write) command(floor uint64) shardapi.Command {
	p := &w.progress
	c := shardapi.Command{Session: p.session, Seq: p.seq, Floor: floor, Op: w.Op, Body: w.Body}
	if p.packed != nil {
		c.Body, c.Packed = p.packed.Body, p.packed.Value
	}
	return c
}

// Packed is a write's body without its value, and that value packed.
type Packed struct{ Body, Value []byte }

var packedPool warm.Pool[Packed]

// NewPacked returns buffers to pack into. Submit takes them over.
func NewPacked() *Packed {
	p := packedPool.Get()
	warm.Room(p.Body[:0], len(p.Body))
	warm.Room(p.Value[:0], len(p.Value))
	return p
}

// Recycle gives the buffers back.
func (p *Packed) Recycle() {
	const keptBytes = 16 << 10
	if p != nil && cap(p.Body)+cap(p.Value) <= keptBytes {
		packedPool.Put(p)
	}
}
