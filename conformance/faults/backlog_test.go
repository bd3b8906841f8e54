package faults

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	switches "example.com/keyspace.git/internal/replica/faults"
	"example.com/keyspace.git/internal/testkit/knownbug"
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
		var broken error
		if took := s.load.Now() - killedAt; took > 4*time.Second {
			broken = fmt.Errorf("the shard took %v to serve again", took)
		}
		knownbug.MayShow(s.t, "a failover waits for a follower that is far behind", broken)
		s.flip(absent)
		s.start(leader)
	})
}
