package session

import (
	"errors"
	"fmt"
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

// Only a linearizable read would stop this write. The Get of a swap that fails is not one.
func TestAQuietConnectionsWriteIsNotSentAfterItsDeadline(t *testing.T) {
	const trip, timeout = 50 * time.Millisecond, 62 * time.Millisecond
	s := newRecallScene(trip)
	write := aPut(patientCaller{presence.Tie{Line: s, EarliestDeadline: time.Time{}.Add(timeout)}}) // last pinged a minute ago
	write.Deadline = time.Time{}.Add(s.now + timeout)
	gaveUpAt := s.now - trip/2 + timeout
	s.w.Submit(write, nil, s.now)
	s.pass(trip)
	s.clientAnswers()
	var broken error
	if len(s.attempts) > 0 && s.now > gaveUpAt {
		broken = fmt.Errorf("it was sent %v after its client's deadline", s.now-gaveUpAt)
	}
	knownbug.Shows(t, "a failed swap does not settle a write that passed its deadline", broken)
}
