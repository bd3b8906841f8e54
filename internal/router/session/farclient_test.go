package session

import (
	"errors"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAFarClientWhoseWriteReadsOvertakeHearsOfItInTime(t *testing.T) {
	const trip, timeout = 600 * time.Millisecond, 4 * time.Second
	s := newRecallScene(trip)
	write, start := aPut(patientCaller{presence.Tie{Line: s}}), s.now
	write.Deadline = time.Time{}.Add(start + timeout)
	s.w.Submit(write, nil, s.now)
	for len(s.w.ended)+len(s.attempts) == 0 {
		if s.pass(time.Millisecond); (s.now-start)%(trip/2) == 0 {
			s.w.Recalled(s, shardapi.Stamp(s.now), s.now)
		}
		if s.now-s.probedAt == trip {
			s.clientAnswers()
		}
	}
	var broken error
	if len(s.attempts) == 0 {
		broken = errors.New("the write was never sent")
		if code, took := s.w.ended[0].Reply.Code, s.now-start; code != shardapi.Refused || took+trip >= timeout {
			t.Errorf("it ended as %v after %v", code, took)
		}
	}
	knownbug.Shows(t, "reads starve the writes of a far client", broken)
}
