package session

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAWriteCarriesNoStampThatCameAfterItsProbe(t *testing.T) {
	s := newRecallScene(0)
	s.w.HearStamp(s, 1, 5, s.now)
	s.submit()
	s.pass(time.Millisecond)
	s.w.HearStamp(s, 1, 7, s.now)
	if s.clientAnswers(); s.last().Stamp != 5 {
		t.Errorf("it carries %d", s.last().Stamp)
	}
}

func TestThinnedMarksNeverRunAhead(t *testing.T) {
	const last = 20 * mostMarks
	var heard marks
	for i := 1; i <= last; i++ {
		heard.add(mark{shardapi.Stamp(i), time.Duration(i)})
	}
	for i := 1; i <= last; i++ {
		got := int(heard.latestAt(time.Duration(i)))
		if got > i || got < i && i > last-mostMarks/2 {
			t.Fatalf("at %d the latest is %d", i, got)
		}
	}
}

func TestAWriteWaitsForAProbeAfterAnotherRoutersReadOfItsKey(t *testing.T) {
	for name, c := range map[string]struct {
		clientTrip time.Duration
		term       uint64
		waits      bool
	}{
		"a near client":            {time.Millisecond, 1, true},
		"a far client":             {2 * leastPatience, 1, false},
		"a read of another leader": {time.Millisecond, 2, false},
	} {
		s := newRecallScene(c.clientTrip)
		s.submit()
		s.pass(c.clientTrip)
		s.clientAnswers()
		s.pass(time.Millisecond)

		read := shardapi.ReadStamp{Term: c.term, Stamp: 7}
		s.w.HearStamp(s, read.Term, read.Stamp, s.now)
		s.w.SubmitAll([]Submission{{Write: aPut(patientCaller{presence.Tie{Line: s}}), Read: read}}, s.now)
		if waited := len(s.attempts) == 1; waited != c.waits || s.last().Stamp != 0 {
			t.Fatalf("%s: before a new probe there were attempts %+v", name, s.attempts)
		}
		if !c.waits {
			continue
		}
		s.clientAnswers()
		if len(s.attempts) != 2 || s.last().Stamp != read.Stamp {
			t.Errorf("%s: after it there were attempts %+v", name, s.attempts)
		}
	}
}
