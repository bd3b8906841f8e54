package faults

import (
	"testing"
	"time"
)

// The routers still hear the leader's beacons, and only their writes are held. While one router's writes keep the leader busy,
// the other would learn nothing from its beacons' pace, until the leader hung up on it after 4 s of silence.
func TestWritesGoOnWhenTheLeaderCannotHearItsRouters(t *testing.T) {
	play(t, layout{proxied: true}, func(s *stage) {
		for _, unheard := range [][]string{s.routers[:1], s.routers} {
			leader, began := s.leader(), time.Now()
			s.drop(unheard, []string{leader})
			s.eventually("another replica leads", func() bool { return s.leader() != leader })
			took := time.Since(began)
			if s.t.Logf("leadership moved after %v", took); took > time.Second {
				s.t.Errorf("it stayed for %v with a replica that could not hear %v", took, unheard)
			}
			s.servesEverywhere()
			s.heal()
			s.servesEverywhere()
		}
	})
}
