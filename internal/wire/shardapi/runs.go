package shardapi

import (
	"time"

	"example.com/keyspace.git/internal/wire/codec"
)

// A Run is what a shard knows of the latest run of a command that moves keys.
type Run struct {
	Number  uint64 // a Step with a lower one is refused
	Outcome string // what the last cutover recorded, for later runs
	// LapsesAt, unless it is 0, is when by the shard's clock its fences lift and the run is superseded.
	LapsesAt time.Duration
}

// Append appends the run's encoding to b.
func (r Run) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendBytes(codec.AppendUint(b, r.Number), r.Outcome), int64(r.LapsesAt))
}

// ReadRun reads what Run.Append wrote.
func ReadRun(r *codec.Reader) Run {
	return Run{Number: r.Uint(), Outcome: string(r.Bytes()), LapsesAt: time.Duration(r.Int())}
}

// A Step is a write of a move that holds only if no later run has made one.
type Step struct {
	Run uint64
	// Op is OpFence, OpFreeze, OpBeginLoad, OpLoad, OpEndLoad or OpLeap, or 0 to do no more than supersede earlier runs.
	Op Op
	// Lapse, for OpFence and OpFreeze, is how long the shard's fences last unless a later one confirms them. At 0 they stay.
	// With no Op, fences that will lapse do so no sooner than this.
	Lapse time.Duration
	// Outcome, unless it is empty, becomes the Run's.
	Outcome string
	Body    []byte
}

// Append appends the step's encoding to b. Body runs to the end of the message.
func (s Step) Append(b []byte) []byte {
	b = codec.AppendInt(append(codec.AppendUint(b, s.Run), byte(s.Op)), int64(s.Lapse))
	return append(codec.AppendBytes(b, s.Outcome), s.Body...)
}

// ParseStep decodes what Step.Append wrote.
func ParseStep(b []byte) (Step, error) {
	r := codec.NewReader(b)
	s := Step{Run: r.Uint(), Op: Op(r.Byte()), Lapse: time.Duration(r.Int()), Outcome: string(r.Bytes()), Body: r.Rest()}
	return s, r.Err()
}

// A Leap takes a shard to a later revision, and drops its history.
type Leap struct {
	// It goes at least to where a restore at Epoch, in Unix seconds, would begin, and at least Gap beyond both Past and its own revision.
	Epoch     uint64
	Past, Gap int64
}

// Append appends the leap's encoding to b.
func (l Leap) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendInt(codec.AppendUint(b, l.Epoch), l.Past), l.Gap)
}

// ParseLeap decodes what Leap.Append wrote.
func ParseLeap(b []byte) (Leap, error) {
	r := codec.NewReader(b)
	l := Leap{Epoch: r.Uint(), Past: r.Int(), Gap: r.Int()}
	return l, r.Err()
}
