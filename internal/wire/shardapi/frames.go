package shardapi

import (
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/packing"
)

// The kinds of link frame between a router and a replica.
const (
	FrameWrite       = iota + 1 // WriteRequest
	FrameWriteAnswer            // WriteAnswer
	FrameRead                   // ReadRequest
	FrameReadAnswer             // ReadAnswer
	FrameBeacon                 // Beacon
	FrameDemand                 // Demand
	FrameGrant                  // Grant
	FramePiece                  // Piece
	FrameLastPiece              // the WriteAnswer that follows Pieces, with the rest of the body
	FrameCancel                 // the varint ID of a ReadRequest that nobody awaits any more. It is still answered, perhaps with Resend
)

// A WriteRequest is one attempt to have a command appended.
type WriteRequest struct {
	// Term and AppendBy bind the attempt to one leader and to a time on that
	// leader's own clock. Outside them it is not appended, which is why a later
	// read settles a write that timed out.
	Term     uint64
	AppendBy time.Duration
	// A Tied write is a client's, which was still waiting after its router had heard of Stamp.
	Tied        bool
	Stamp       Stamp
	Permit      Permit // in a striped shard, where Stamp serves only the reads of single keys
	Cost        int    // against the router's credit
	InDoubt     bool   // an earlier attempt may have been appended
	Command     Command
	Regular     bool        // it is the renewal of a key that renews as a node does
	Reservation Reservation // zero before cluster version 11
}

// Append appends the request's encoding to b.
func (w WriteRequest) Append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendUint(b, w.Term), int64(w.AppendBy))
	b = w.Permit.Append(w.Stamp.Append(codec.AppendBool(b, w.Tied)))
	b = w.Command.Append(codec.AppendBool(codec.AppendInt(b, int64(w.Cost)), w.InDoubt))
	if w.Reservation != (Reservation{}) {
		return w.Reservation.append(codec.AppendBool(b, w.Regular))
	}
	if w.Regular {
		b = codec.AppendBool(b, true)
	}
	return b
}

// ParseWriteRequest decodes what WriteRequest.Append wrote.
func ParseWriteRequest(b []byte) (WriteRequest, error) {
	r := codec.NewReader(b)
	w := WriteRequest{Term: r.Uint(), AppendBy: time.Duration(r.Int()), Tied: r.Bool(), Stamp: Stamp(r.Int()), Permit: ReadPermit(&r)}
	w.Cost, w.InDoubt, w.Command = int(r.Int()), r.Bool(), ReadCommand(&r)
	w.Regular = r.Len() > 0 && r.Bool()
	if r.Len() > 0 {
		w.Reservation = readReservation(&r)
	}
	return w, r.Err()
}

// A WriteAnswer answers the attempt that was made for Seq in Term.
type WriteAnswer struct {
	Seq, Term uint64
	// BeforeLog says that a replica's checks refused this attempt. Whatever its code, that says nothing of any other attempt.
	BeforeLog bool
	// Settled is set if the write is a swap that failed, and Reply is that of a read by key under this stamp.
	// It travels as RetryAfter, which an OK has no use for. So a router of fa530fa4 ignores it, and reads again.
	Settled Stamp
	Reply   Reply
}

// Append appends the answer's encoding to b.
func (a WriteAnswer) Append(b []byte) []byte {
	if a.Reply.Code == OK {
		a.Reply.RetryAfter = time.Duration(a.Settled)
	}
	return a.Reply.Append(codec.AppendBool(codec.AppendUint(codec.AppendUint(b, a.Seq), a.Term), a.BeforeLog))
}

// ParseWriteAnswer decodes what WriteAnswer.Append wrote.
func ParseWriteAnswer(b []byte) (WriteAnswer, error) {
	r := codec.NewReader(b)
	a := WriteAnswer{Seq: r.Uint(), Term: r.Uint(), BeforeLog: r.Bool(), Reply: ReadReply(&r)}
	if a.Reply.Code == OK {
		a.Settled, a.Reply.RetryAfter = Stamp(a.Reply.RetryAfter), 0
	}
	return a, r.Err()
}

// PieceBytes is the size past which the answer to a write is sent in pieces.
const PieceBytes = 64 << 10

// A Piece is the next bytes of the body of a large answer. Other frames may come between its pieces, but no other answer's pieces.
type Piece struct {
	Seq  uint64
	Body []byte
}

// Append appends the piece's encoding to b.
func (p Piece) Append(b []byte) []byte { return append(codec.AppendUint(b, p.Seq), p.Body...) }

// ParsePiece decodes what Piece.Append wrote.
func ParsePiece(b []byte) (Piece, error) {
	r := codec.NewReader(b)
	p := Piece{Seq: r.Uint(), Body: r.Rest()}
	return p, r.Err()
}

// A ReadRequest asks one replica for one read.
type ReadRequest struct {
	ID           uint64
	Op           Op
	Linearizable bool
	ByKey        bool // it travels as a FrameKeyRead
	Cheap        bool // if it is not, the answer is Underpriced
	MinRevision  int64
	// Reign is what OpVouch asks about. On a linearizable read it says that the
	// router is asking the followers, so a leader that vouches for it need not.
	Reign Reign
	// Dictionaries are those that the router holds, with which values may be sent packed.
	Dictionaries []packing.ID
	Held         *Held // nil if every value must be sent
	Body         []byte
}

// Calls returns how many clients' calls the request stands for.
func (q ReadRequest) Calls() (n int) {
	if q.Op != OpGets {
		return 1
	}
	for keys := codec.NewReader(q.Body); keys.Len() > 0; n++ {
		keys.Bytes()
	}
	return n
}

// A Reign is one leader's term, under one version of the roster, which has so many voters. The zero Reign is nobody's.
type Reign struct {
	History, Term, Leader, Roster uint64
	Voters                        int
}

// VouchesNeeded returns how many other voters make a majority with the leader.
func (r Reign) VouchesNeeded() int { return r.Voters / 2 }

// Append appends the request's encoding to b.
func (q ReadRequest) Append(b []byte) []byte {
	b = codec.AppendUint(b, uint64(len(q.Dictionaries)))
	for _, id := range q.Dictionaries {
		b = codec.AppendUint(b, uint64(id))
	}
	b = codec.AppendBool(codec.AppendBool(append(codec.AppendUint(b, q.ID), byte(q.Op)), q.Linearizable), q.Cheap)
	b = codec.AppendUint(codec.AppendUint(codec.AppendInt(b, q.MinRevision), q.Reign.History), q.Reign.Term)
	b = codec.AppendInt(codec.AppendUint(codec.AppendUint(b, q.Reign.Leader), q.Reign.Roster), int64(q.Reign.Voters))
	return append(q.Held.append(b), q.Body...)
}

// ParseReadRequest decodes what ReadRequest.Append wrote.
func ParseReadRequest(b []byte) (ReadRequest, error) {
	r := codec.NewReader(b)
	var dictionaries []packing.ID
	for range r.Count() {
		dictionaries = append(dictionaries, packing.ID(r.Uint()))
	}
	q := ReadRequest{
		Dictionaries: dictionaries,
		ID:           r.Uint(), Op: Op(r.Byte()), Linearizable: r.Bool(), Cheap: r.Bool(), MinRevision: r.Int(),
		Reign: Reign{History: r.Uint(), Term: r.Uint(), Leader: r.Uint(), Roster: r.Uint(), Voters: int(r.Int())}, Held: readHeld(&r), Body: r.Rest(),
	}
	return q, r.Err()
}

// A ReadAnswer answers the ReadRequest with the same ID.
type ReadAnswer struct {
	ID    uint64
	Reply Reply
}

// Append appends the answer's encoding to b.
func (a ReadAnswer) Append(b []byte) []byte { return a.Reply.Append(codec.AppendUint(b, a.ID)) }

// ParseReadAnswer decodes what ReadAnswer.Append wrote.
func ParseReadAnswer(b []byte) (ReadAnswer, error) {
	r := codec.NewReader(b)
	a := ReadAnswer{ID: r.Uint(), Reply: ReadReply(&r)}
	return a, r.Err()
}

// A Beacon is a replica's account of itself. Each router gets one several times
// a second, and at once when the replica's role changes.
type Beacon struct {
	History            uint64 // replicas that differ in it do not hold the same data
	Term, Index        uint64
	Serving            bool          // it leads in Term, and takes writes and linearizable reads
	Readable           bool          // it takes other reads
	Healthy            bool          // it is applying new entries, which get revisions if it leads a stripe
	LinkTaken          bool          // by the log, which it relays, or which it leads and cannot send fast enough
	LinkCritical       bool          // a critical shard is led from its machine
	Clock              time.Duration // the process's monotonic clock, for WriteRequest.AppendBy
	Revision           int64
	Bytes, BudgetBytes int64
	SentPerSecond      int64         // the bytes that its whole machine sends
	Dictionary         packing.ID    // to pack values with, or 0
	Dictionaries       uint64        // the Sum of all that it holds
	SilentFor          time.Duration // how long it has been waiting for this router's next bytes
	Roster             uint64        // the version of its roster
	Voters             int           // in that roster
	Voteless           bool          // it is joining or leaving the group
	Stalled            bool          // it leads a stripe that has run no entry for seconds
	Dozing             bool          // the next beacon may take DozeFor longer than usual
	Epoch              uint64        // of its History
	HasEpoch           bool          // an earlier release's beacon has none
	Stamp              Stamp         // 0 unless it leads, and a read of single keys settles only those
}

// DozeFor is how much further apart a stripe's beacons and reports are while nobody uses it.
const DozeFor = time.Second

// Append appends the beacon's encoding to b.
func (n Beacon) Append(b []byte) []byte {
	b = codec.AppendBool(codec.AppendInt(codec.AppendUint(b, n.Roster), int64(n.Voters)), n.Voteless)
	b = codec.AppendBool(codec.AppendBool(b, n.Stalled), n.LinkCritical)
	b = codec.AppendBool(b, n.Dozing)
	b = codec.AppendInt(codec.AppendUint(codec.AppendUint(b, uint64(n.Dictionary)), n.Dictionaries), int64(n.SilentFor))
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, n.History), n.Term), n.Index)
	b = codec.AppendBool(codec.AppendBool(codec.AppendBool(codec.AppendBool(b, n.Serving), n.Readable), n.Healthy), n.LinkTaken)
	b = codec.AppendInt(codec.AppendInt(b, int64(n.Clock)), n.SentPerSecond)
	if b = codec.AppendInt(codec.AppendInt(codec.AppendInt(b, n.Revision), n.Bytes), n.BudgetBytes); n.HasEpoch {
		b = codec.AppendUint(b, n.Epoch)
	}
	if n.HasEpoch && n.Stamp != 0 {
		b = n.Stamp.Append(b)
	}
	return b
}

// ParseBeacon decodes what Beacon.Append wrote.
func ParseBeacon(b []byte) (Beacon, error) {
	r := codec.NewReader(b)
	n := Beacon{
		Roster: r.Uint(), Voters: int(r.Int()), Voteless: r.Bool(), Stalled: r.Bool(), LinkCritical: r.Bool(), Dozing: r.Bool(),
		Dictionary: packing.ID(r.Uint()), Dictionaries: r.Uint(), SilentFor: time.Duration(r.Int()),
		History: r.Uint(), Term: r.Uint(), Index: r.Uint(),
		Serving: r.Bool(), Readable: r.Bool(), Healthy: r.Bool(), LinkTaken: r.Bool(),
		Clock: time.Duration(r.Int()), SentPerSecond: r.Int(),
		Revision: r.Int(), Bytes: r.Int(), BudgetBytes: r.Int(),
	}
	if n.HasEpoch = r.Len() > 0; n.HasEpoch {
		n.Epoch = r.Uint()
	}
	if r.Len() > 0 {
		n.Stamp = Stamp(r.Int())
	}
	return n, r.Err()
}
