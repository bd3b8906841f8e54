package faults

import (
	"syscall"
	"testing"
	"time"

	switches "example.com/keyspace.git/internal/replica/faults"
)

// A follower misses a flood that its disk needs 8 s to take, and the leader dies as it returns.
func TestFailoverNeedsAFollowerThatMissedAFlood(t *testing.T) {
	play(t, layout{shard: "events"}, func(s *stage) {
		absent := s.cast()[2]
		s.flip(absent, switches.SlowWrite)
		s.signal(syscall.SIGSTOP, absent)
		s.pour(switches.SlowWriteRate*2, 4*time.Second)
		leader, killedAt := s.leader(), s.load.Now()
		s.kill(leader)
		s.signal(syscall.SIGCONT, absent)
		s.serves()
		if took := s.load.Now() - killedAt; took > 4*time.Second {
			s.t.Errorf("the shard took %v to serve again", took)
		}
		s.flip(absent)
		s.start(leader)
	})
}
