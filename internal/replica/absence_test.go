package replica_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func (s *testShard) truncation(r *topology.Replica) (t replica.Truncation) {
	s.must(json.NewDecoder(s.admin(r, "GET", "/truncation").Body).Decode(&t))
	return t
}

// The leader stops as the follower returns, so the log must come from a replica that only followed meanwhile.
func TestAFollowerThatWasAwayIsSentTheLessOfLogAndSnapshot(t *testing.T) {
	for name, c := range map[string]struct {
		storedMiB    int
		wantSnapshot bool
	}{"a large state": {48, false}, "a small state": {0, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startShard(t, roomy)
			value, random := make([]byte, 1<<20), rand.NewChaCha8([32]byte{1})
			for i := range c.storedMiB {
				_, _ = random.Read(value)
				s.await("a large put", func() bool { return s.put(fmt.Sprint("large-", i), value).Code == shardapi.OK })
			}
			away, others := s.replicas()[2], s.replicas()[:2] // the first two save snapshots soonest
			s.mustPut("key", "old")
			revision := s.get("key").Header.Revision
			s.await("the follower to catch up", func() bool { return s.statusOf(away).Revision >= revision })
			reached := s.statusOf(away).Applied
			for _, r := range others {
				s.await(r.ID+" to hear how far it has come", func() bool { return s.truncation(r).Common >= reached })
			}
			s.stop(away)
			said := func(r *topology.Replica, what string) bool {
				_, ok := s.said.Load(r.ID + ": " + what)
				return ok
			}
			for range 12 + c.storedMiB/4 { // just enough for a snapshot to fall due
				s.churn()
			}
			s.await("snapshots", func() bool { return said(others[0], "saved a snapshot") && said(others[1], "saved a snapshot") })
			if c.wantSnapshot {
				// A write beside the first snapshot lands in the first segment, which then stays until a second covers it.
				for _, r := range others {
					s.said.Delete(r.ID + ": saved a snapshot")
				}
				for range 12 {
					s.churn()
				}
				s.await("second snapshots", func() bool { return said(others[0], "saved a snapshot") && said(others[1], "saved a snapshot") })
			}
			saved := max(s.statusOf(others[0]).Applied, s.statusOf(others[1]).Applied)
			for _, r := range others {
				s.await(r.ID+" to drop the log that nobody needs", func() bool { return s.truncation(r).Recent > saved })
			}

			s.mustPut("key", "value")
			leader := s.leader()
			s.stop(leader)
			s.start(away)
			s.awaitReady(away)
			s.wantValue("value")
			if c.wantSnapshot { // the sender says so only after the receipt
				s.await("a snapshot to be sent", func() bool { return said(others[leader.RaftID%2], "sent a snapshot") })
			}
			if sent := said(others[leader.RaftID%2], "sent a snapshot"); sent != c.wantSnapshot {
				t.Errorf("a snapshot was sent: %v, want %v", sent, c.wantSnapshot)
			}
		})
	}
}
