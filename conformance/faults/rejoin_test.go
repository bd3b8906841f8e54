package faults

import (
	"strings"
	"testing"

	switches "example.com/keyspace.git/internal/replica/faults"
)

// A replica that is back from a reboot can take long to apply its log. The shard must
// be able to lose its leader meanwhile, and no client may be shown that replica's old state.
func TestLeaderIsLostWhileARebootedReplicaReplays(t *testing.T) {
	t.Parallel()
	for _, shard := range []string{"leases", "events"} {
		t.Run(shard, func(t *testing.T) {
			play(t, layout{shard: shard, long: true}, func(s *stage) {
				slow := s.cast()[2]
				proofs := func() int { return strings.Count(s.Log(slow), "voting again") }
				s.kill(slow)
				s.reboot(slow)
				s.serves()
				before := proofs()
				s.flip(slow, switches.HangApply)
				s.start(slow)
				s.eventually(slow+" votes again", func() bool { return proofs() > before })
				leader := s.leader()
				s.kill(leader)
				s.serves()
				s.flip(slow)
				s.start(leader)
			})
		})
	}
}
