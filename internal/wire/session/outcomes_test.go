package session

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A recordingConn keeps the attempts that it is given.
type recordingConn struct {
	deafConn
	attempts []shardapi.WriteRequest
}

func (c *recordingConn) Queue(kind link.Kind, payload func([]byte) []byte) {
	if kind == shardapi.FrameWrite {
		attempt, _ := shardapi.ParseWriteRequest(payload(nil))
		c.attempts = append(c.attempts, attempt)
	}
}

func (c *recordingConn) last() shardapi.WriteRequest { return c.attempts[len(c.attempts)-1] }

// lead has w follow a new leader.
func lead(w *Writer, term uint64) *recordingConn {
	conn := new(recordingConn)
	w.Follow(Leader{Conn: conn, Term: term, Clock: new(PeerClock)}, 0, quorumGrace)
	return conn
}

// answer says that the last attempt was applied.
func (c *recordingConn) answer(w *Writer, now time.Duration) {
	w.Answered(c, shardapi.WriteAnswer{Seq: c.last().Command.Seq, Term: c.last().Term}, now)
	w.Pump(now)
}

func aPut(caller Caller) *Write {
	return &Write{Op: shardapi.OpPut, Ticket: admission.Ticket{Level: admission.Normal, Cost: 1}, Caller: caller}
}

func TestADeposedLeadersRefusalIsNoOutcome(t *testing.T) {
	for _, followsItAgain := range []bool{false, true} {
		w := NewWriter(Options{}, 0)
		w.session = 1
		old := lead(w, 1)
		w.Submit(aPut(patientCaller{}), nil, 0)
		next := lead(w, 2)
		if followsItAgain {
			w.Follow(Leader{Conn: old, Term: 1, Clock: new(PeerClock)}, 0, quorumGrace)
		}
		w.Answered(old, shardapi.WriteAnswer{Seq: 1, Term: 1, BeforeLog: true, Reply: shardapi.Reply{Code: shardapi.ResponseTooLarge}}, 0)
		next.answer(w, 0)
		if len(w.ended) != 1 || w.ended[0].Reply.Code != shardapi.OK {
			t.Errorf("a write that was applied ended as %+v", w.ended)
		}
	}
}

func TestAnIdleWriterOpensANewSessionBeforeItWrites(t *testing.T) {
	ids := uint64(0)
	w := NewWriter(Options{NewID: func() uint64 { ids += 4; return ids }}, 0)
	conn := lead(w, 1)
	sessionAt := func(now time.Duration) uint64 {
		if w.Submit(aPut(patientCaller{}), nil, now); conn.last().Command.Op == shardapi.OpOpenSession {
			conn.answer(w, now)
		}
		conn.answer(w, now)
		return conn.last().Command.Session
	}
	first, now := sessionAt(0), time.Duration(0)
	for now < 2*shardapi.SessionIdleLimit {
		if now += time.Minute; sessionAt(now) != first {
			t.Fatalf("a session that was in use was left after %v", now)
		}
	}
	if sessionAt(now+shardapi.SessionIdleLimit) == first {
		t.Error("a write went out in a session that the state has forgotten")
	}
}

func TestSlowRoundTripsDoNotExcuseASilentClient(t *testing.T) {
	s := newRecallScene(0)
	s.submit()
	s.clientAnswers()
	s.w.trips = roundTrips{last: 3 * time.Second, before: 3 * time.Second}
	s.pass(time.Second)
	if s.submit(); len(s.attempts) != 1 {
		t.Error("a write was sent for a client that was last heard from a second ago")
	}
}

func TestWritesPassALargeAnswerThatIsArriving(t *testing.T) {
	w := NewWriter(Options{}, 0)
	w.session = 1
	conn, large := lead(w, 1), aPut(patientCaller{})
	large.Ticket.Cost = 30 << 20
	w.Submit(large, nil, 0)
	if w.Submit(aPut(patientCaller{}), nil, 0); len(conn.attempts) != 1 {
		t.Fatal("the large write did not use up the credit")
	}
	w.Arriving(1)
	if w.Pump(0); len(conn.attempts) != 2 {
		t.Fatal("the small write waits for the whole answer")
	}
	conn.answer(w, 0)
	if w.Answered(conn, shardapi.WriteAnswer{Seq: 1, Term: 1}, 0); w.outstanding != 0 {
		t.Errorf("with both answered, %d is outstanding", w.outstanding)
	}
}
