package faults

import (
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	switches "example.com/keyspace.git/internal/replica/faults"
)

func TestStatusNamesASickReplicaAndOneThatIsCutOff(t *testing.T) {
	play(t, layout{proxied: true}, func(s *stage) {
		s.seamlessly(func() {
			sick := s.leader()
			s.flip(sick, switches.SlowSync)
			s.eventually("status names the slow disk", func() bool {
				r := s.replica(sick)
				return r.Role != "leader" && strings.Contains(r.Problem, "its disk is slower")
			})
			s.flip(sick)
			s.eventually("it is well again", func() bool { return s.replica(sick).Problem == "" })

			lone := s.cast()[1]
			s.separate([]string{lone}, s.members)
			s.eventually("status counts two replicas", func() bool {
				r := s.replica(lone)
				return !r.Voting() && strings.Contains(r.Problem, "cannot talk to")
			})
			if shard := harness.Shard(s.Status(), s.shard); !shard.Healthy {
				s.t.Errorf("the other two are %+v", shard)
			}
			s.heal()
		})
	})
}

// The followers reach both sides, so Raft sees nothing wrong.
var cutFromRouters = cut("cut-from-routers", func(s *stage, victim []string) { s.separate(victim, s.routers) })

func TestLeadershipSettlesWhereBothRoutersReach(t *testing.T) {
	play(t, layout{proxied: true}, func(s *stage) {
		s.seamlessly(func() {
			cast := s.cast()
			s.separate(cast[1:2], s.routers[1:])
			time.Sleep(1500 * time.Millisecond)
			s.separate(cast[:1], s.routers[:1])
			s.eventually("the third replica leads", func() bool { return s.leader() == cast[2] })
			s.servesEverywhere()
			s.heal()
		})
	})
}
