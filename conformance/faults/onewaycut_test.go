package faults

import (
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// The routers still hear the leader's beacons, and only their writes are held.
func TestWritesGoOnWhenTheLeaderCannotHearItsRouters(t *testing.T) {
	play(t, layout{proxied: true}, func(s *stage) {
		leader, began := s.leader(), time.Now()
		s.drop(s.routers, []string{leader})
		s.eventually("another replica leads", func() bool { return s.leader() != leader })
		var slow error
		if took := time.Since(began); took > time.Second {
			slow = fmt.Errorf("leadership moved after %v", took)
		}
		s.servesEverywhere()
		s.heal()
		knownbug.MayShow(s.t, "a cut that passes a leader's beacons is noticed late", slow)
	})
}
