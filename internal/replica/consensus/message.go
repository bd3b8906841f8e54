package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/codec"
)

// A Position is a place in a log.
type Position struct{ Term, Index uint64 }

func positionOf(e *raftpb.Entry) Position { return Position{Term: e.GetTerm(), Index: e.GetIndex()} }

// Before reports whether a log that ends at p is less current than one that ends at q.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || (p.Term == q.Term && p.Index < q.Index)
}

// A Message goes from one replica to another. At most one of its fields from Raft on is set.
type Message struct {
	From        uint64
	History     wal.History
	Applied     uint64
	AppliedTerm uint64 // of that entry
	Held        uint64 // the index through which its disk alone would give the state
	QuorumHeld  uint64 // the highest that it knows a quorum to have Held
	Proven      bool
	BehindGap   bool
	Idle        bool // the sender leads, and beats slowly
	Drowsy      bool // the sender dozes, or would if its leader did

	DiskTicks, ApplyTicks int           // the ages of the sender's oldest jobs
	Lateness              int           // see Node.Late
	Slowness              Slowness      // of a follower's machine. It must be 0 for a peer from before cluster version 11
	Distance              time.Duration // its round trip to a quorum, or 0 if that is not known
	Unreached             Set           // replicas that its routers cannot reach
	Mileages              Mileages

	Raft     *raftpb.Message
	Report   *Report
	Welcome  *Welcome
	Seal     *SealRequest
	Leap     *Leap
	Missed   *Missed
	Fill     []*raftpb.Entry // the first of those that were Missed
	Tail     *raftpb.Message // an append from nobody; see tail.go
	Resigned uint64          // the term in which the sender has stopped leading
	Roll     uint64          // asks the receiver to answer with this as Present; see roll.go
	Present  uint64
}

// A Report says what a replica holds. One that is unproven, or has heard a stranger, sends its own to ask for the others'.
type Report struct {
	Nonce   uint64 // names the sender's start
	Answers uint64 // the asker's nonce, or 0 in a question
	AskedAt int    // the asker's tick
	Term    uint64
	Last    Position

	Roster     roster.Roster // the last that its log knows to be committed
	NextVoters []uint64      // those with which its log ends

	Origin, Token uint64 // see wal.Lineage
	Kept          uint64 // the token of the asker's seal, or 0

	Silent, Proven, Lost, Forced, Leads bool
	Led                                 bool // it leads, or follows a leader
}

// A Welcome lets the replica that started with Nonce take entries from Term on.
type Welcome struct{ Nonce, Term uint64 }

// A Leap lets a follower go on from a committed entry without those before it. See gap.go.
type Leap struct {
	Term, Roster uint64 // the leader's, and the version of the roster at To
	To           Position
	Members      roster.Roster // that roster; empty before leapsOverChanges
}

// Missed asks for the entries of a gap.
type Missed struct {
	After   uint64
	Through Position
}

const (
	plainMessage = iota
	raftMessage
	reportMessage
	welcomeMessage
	sealMessage
	leapMessage
	missedMessage
	fillMessage
	mileagesPrefix // and then one of the others
	tailMessage
	slownessPrefix // and then one of the others
)

// Append appends the message's encoding to b.
func (m Message) Append(b []byte) []byte {
	b = appendFlags(appendUints(b, m.From, m.History.Epoch, m.History.ID, m.Applied, m.AppliedTerm, m.Held, m.QuorumHeld, uint64(m.DiskTicks), uint64(m.ApplyTicks), uint64(m.Lateness), uint64(m.Distance.Microseconds()), uint64(m.Unreached)), m.Proven, m.BehindGap, m.Idle, m.Drowsy)
	if m.Slowness > 0 {
		b = codec.AppendUint(append(b, slownessPrefix), uint64(m.Slowness))
	}
	if len(m.Mileages) > 0 {
		b = m.Mileages.append(append(b, mileagesPrefix))
	}
	switch {
	case m.Raft != nil:
		b, _ = proto.MarshalOptions{}.MarshalAppend(append(b, raftMessage), m.Raft) // it has no required or string field to fail on
		return b
	case m.Report != nil:
		r := m.Report
		b = appendUints(append(b, reportMessage), r.Nonce, r.Answers, uint64(r.AskedAt), r.Term, r.Last.Term, r.Last.Index, r.Origin, r.Token, r.Kept)
		b = appendFlags(b, r.Silent, r.Proven, r.Lost, r.Forced, r.Leads, r.Led)
		return r.Roster.Append(appendUints(codec.AppendUint(b, uint64(len(r.NextVoters))), r.NextVoters...))
	case m.Welcome != nil:
		return appendUints(append(b, welcomeMessage), m.Welcome.Nonce, m.Welcome.Term)
	case m.Seal != nil:
		return appendUints(append(b, sealMessage), m.Seal.Nonce, m.Seal.LedTerm, m.Seal.Roster, m.Seal.Token)
	case m.Leap != nil:
		if b = appendUints(append(b, leapMessage), m.Leap.Term, m.Leap.Roster, m.Leap.To.Term, m.Leap.To.Index); len(m.Leap.Members.Members) == 0 {
			return b
		}
		return m.Leap.Members.Append(b)
	case m.Missed != nil:
		return appendUints(append(b, missedMessage), m.Missed.After, m.Missed.Through.Term, m.Missed.Through.Index)
	case m.Tail != nil:
		b, _ = proto.MarshalOptions{}.MarshalAppend(append(b, tailMessage), m.Tail)
		return b
	case len(m.Fill) > 0:
		b, _ = proto.MarshalOptions{}.MarshalAppend(append(b, fillMessage), &raftpb.Message{Entries: m.Fill})
		return b
	default:
		return appendUints(append(b, plainMessage), m.Resigned, m.Roll, m.Present)
	}
}

func appendUints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = codec.AppendUint(b, v)
	}
	return b
}

func appendFlags(b []byte, flags ...bool) []byte {
	for _, flag := range flags {
		b = codec.AppendBool(b, flag)
	}
	return b
}

// ParseMessage decodes what Message.Append wrote. The result does not alias b.
func ParseMessage(b []byte) (Message, error) {
	r := codec.NewReader(b)
	m := Message{
		From: r.Uint(), History: wal.History{Epoch: r.Uint(), ID: r.Uint()}, Applied: r.Uint(), AppliedTerm: r.Uint(), Held: r.Uint(), QuorumHeld: r.Uint(),
		DiskTicks: int(r.Uint()), ApplyTicks: int(r.Uint()), Lateness: int(r.Uint()),
		Distance: time.Duration(r.Uint()) * time.Microsecond, Unreached: Set(r.Uint()), Proven: r.Bool(), BehindGap: r.Bool(), Idle: r.Bool(), Drowsy: r.Bool(),
	}
	kind := r.Byte()
	if kind == slownessPrefix {
		m.Slowness, kind = Slowness(r.Uint()), r.Byte()
	}
	if kind == mileagesPrefix {
		m.Mileages, kind = readMileages(&r), r.Byte()
	}
	switch kind {
	case plainMessage:
		m.Resigned, m.Roll, m.Present = r.Uint(), r.Uint(), r.Uint()
	case raftMessage:
		m.Raft = &raftpb.Message{}
		if err := proto.Unmarshal(r.Rest(), m.Raft); err != nil {
			return Message{}, err
		}
	case reportMessage:
		m.Report = &Report{
			Nonce: r.Uint(), Answers: r.Uint(), AskedAt: int(r.Uint()), Term: r.Uint(), Last: Position{Term: r.Uint(), Index: r.Uint()},
			Origin: r.Uint(), Token: r.Uint(), Kept: r.Uint(),
			Silent: r.Bool(), Proven: r.Bool(), Lost: r.Bool(), Forced: r.Bool(), Leads: r.Bool(), Led: r.Bool(),
		}
		for range r.Count() {
			m.Report.NextVoters = append(m.Report.NextVoters, r.Uint())
		}
		var err error
		if m.Report.Roster, err = roster.Parse(r.Rest()); err != nil {
			return Message{}, err
		}
	case welcomeMessage:
		m.Welcome = &Welcome{Nonce: r.Uint(), Term: r.Uint()}
	case sealMessage:
		m.Seal = &SealRequest{Nonce: r.Uint(), LedTerm: r.Uint(), Roster: r.Uint(), Token: r.Uint()}
	case leapMessage:
		m.Leap = &Leap{Term: r.Uint(), Roster: r.Uint(), To: Position{Term: r.Uint(), Index: r.Uint()}}
		if r.Len() > 0 {
			var err error
			if m.Leap.Members, err = roster.Parse(r.Rest()); err != nil {
				return Message{}, err
			}
		}
	case missedMessage:
		m.Missed = &Missed{After: r.Uint(), Through: Position{Term: r.Uint(), Index: r.Uint()}}
	case tailMessage:
		m.Tail = &raftpb.Message{}
		if err := proto.Unmarshal(r.Rest(), m.Tail); err != nil {
			return Message{}, err
		}
	case fillMessage:
		carrier := &raftpb.Message{}
		if err := proto.Unmarshal(r.Rest(), carrier); err != nil {
			return Message{}, err
		}
		m.Fill = carrier.GetEntries()
	default:
		return Message{}, fmt.Errorf("%w: kind %d", codec.ErrMalformed, kind)
	}
	return m, r.Err()
}
