package faults

import (
	"testing"
	"time"
)

// The routers still hear the leader's beacons, and only their writes are held.
func TestWritesGoOnWhenTheLeaderCannotHearItsRouters(t *testing.T) {
	play(t, layout{proxied: true}, func(s *stage) {
		leader, began := s.leader(), time.Now()
		s.drop(s.routers, []string{leader})
		s.eventually("another replica leads", func() bool { return s.leader() != leader })
		if took := time.Since(began); took > time.Second {
			s.t.Errorf("leadership moved after %v", took)
		} else {
			s.t.Logf("leadership moved after %v", took)
		}
		s.servesEverywhere()
		s.heal()
	})
}
