package session

import (
	"errors"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// writeBesideReads has a new recall follow each release, until a write is sent or ends. Its client answers pings after trip.
// It returns how long that took, and for how much of it reads were held.
func (s *recallScene) writeBesideReads(trip, timeout time.Duration) (took, held time.Duration) {
	write, start, done := aPut(patientCaller{presence.Tie{Line: s}}), s.now, len(s.w.ended)+len(s.attempts)
	write.Deadline = time.Time{}.Add(start + timeout)
	s.w.Submit(write, nil, s.now)
	for len(s.w.ended)+len(s.attempts) == done {
		if s.pass(time.Millisecond); len(s.holds) == 0 || s.released() {
			s.w.Recalled(s, shardapi.Stamp(s.now), s.now)
		} else {
			held += time.Millisecond
		}
		if s.now-s.probedAt == trip {
			s.clientAnswers()
		}
	}
	if len(s.attempts) > 0 {
		s.w.Answered(s, shardapi.WriteAnswer{Seq: s.last().Command.Seq, Term: 1}, s.now)
	}
	return s.now - start, held
}

func TestAFarClientAndReadsTakeTurns(t *testing.T) {
	for _, trip := range []time.Duration{600 * time.Millisecond, 1900 * time.Millisecond} {
		s := newRecallScene(trip)
		for sent := 1; sent <= 3; sent++ {
			if took, held := s.writeBesideReads(trip, MaxWait); len(s.attempts) != sent || took > 2*trip || held > trip {
				t.Fatalf("at %v there were %d attempts after %v, and reads were held for %v", trip, len(s.attempts), took, held)
			}
		}
	}
}

// As one that is short of CPU does, it answers each ping after a time that the last says little of.
func TestAClientThatBecomesSlowStillWrites(t *testing.T) {
	s := newRecallScene(time.Millisecond)
	for i, ms := range []int{900, 5, 300, 1500, 40, 700} {
		trip := time.Duration(ms) * time.Millisecond
		if took, _ := s.writeBesideReads(trip, MaxWait); len(s.attempts) != i+1 || took > 2*trip {
			t.Fatalf("at %v there were %d attempts after %v", trip, len(s.attempts), took)
		}
	}
}

func TestAFarClientWhoseWriteReadsOvertakeHearsOfItInTime(t *testing.T) {
	const trip, timeout = mostPatience + 100*time.Millisecond, 6 * time.Second
	s := newRecallScene(trip)
	took, held := s.writeBesideReads(trip, timeout)
	var broken error
	if len(s.attempts) == 0 {
		broken = errors.New("the write was never sent")
		if code := s.w.ended[0].Reply.Code; code != shardapi.Refused || took+trip >= timeout || held > 0 {
			t.Errorf("it ended as %v after %v, and reads were held for %v", code, took, held)
		}
	}
	knownbug.Shows(t, "reads starve the writes of a client over 2 s away", broken)
}

func TestARecallWaitsForOneAnswerOfASlowClientAndALaterRecallForTheNext(t *testing.T) {
	const trip = 1500 * time.Millisecond
	s := newRecallScene(trip)
	other := &recallScene{now: s.now, seen: s.seen}
	for i, line := range []*recallScene{s, other} {
		write := aPut(patientCaller{presence.Tie{Line: line}})
		line.now = s.now
		s.w.Submit(write, nil, s.now)
		s.w.clients.miss(&write.progress)
		s.pass(trip / 6)
		s.w.Recalled(s, shardapi.Stamp(i+1), s.now)
		s.pass(trip / 3)
	}
	if s.clientAnswers(); s.holds[len(s.holds)-1] != (shardapi.Hold{Stamp: 1, More: true}) || len(s.attempts) != 1 {
		t.Fatalf("after the first client's answer there were holds %v and %d attempts", s.holds, len(s.attempts))
	}
	s.pass(trip / 2)
	other.now = s.now
	if other.clientAnswers(); s.holds[len(s.holds)-1] != (shardapi.Hold{Stamp: 2}) || len(s.attempts) != 2 || s.last().Stamp != 1 {
		t.Errorf("after the second's there were holds %v and attempts %+v", s.holds, s.attempts)
	}
}

func TestALeaderHearsOfAWriteThatWaitsForAFarClient(t *testing.T) {
	for trip, want := range map[time.Duration]int{0: 1, time.Millisecond: 0, time.Second: 1} {
		s := newRecallScene(trip)
		s.pass(2 * time.Second)
		s.w.Submit(aPut(patientCaller{presence.Tie{Line: s}}), nil, s.now)
		if len(s.attempts) > 0 || len(s.holds) != want || want > 0 && s.holds[0] != (shardapi.Hold{More: true}) {
			t.Errorf("at %v there were holds %v and %d attempts", trip, s.holds, len(s.attempts))
		}
	}
}
