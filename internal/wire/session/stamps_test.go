package session

import (
	"testing"
	"time"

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
