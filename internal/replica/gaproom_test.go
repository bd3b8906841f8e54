package replica_test

import "testing"

func TestAFollowerFillsAGapThatIsLargerThanItsDisk(t *testing.T) {
	t.Parallel()
	const backlogMiB, roomBytes, mostReserved = 200, 120 << 20, 512 << 20
	s := startShard(t, roomy)
	s.mustPut("key", "old")
	late := s.follower()
	s.stop(late)
	for _, r := range s.replicas() {
		s.disk(r).noSnapshots.Store(r != late) // so that they keep the backlog
	}
	for range backlogMiB {
		s.churn()
	}
	leader := s.leader()
	for _, r := range s.replicas() {
		if r != leader && r != late {
			goal := s.statusOf(leader).Applied + 2 // the leader must hear that a quorum holds the backlog
			s.await(r.ID+" to keep up", func() bool { return s.statusOf(r).Applied >= goal })
			s.stop(r)
		}
	}
	reserved := int64(mostReserved * late.Shard.Class.Policy().DiskLeft)
	s.disk(late).free.Store(reserved + roomBytes)
	s.start(late)
	s.await("the gap to be filled", func() bool {
		status := s.statusOf(late)
		if status.DiskBytes >= backlogMiB<<20 {
			t.Fatalf("it keeps %d MiB, and has room for %d", status.DiskBytes>>20, roomBytes>>20)
		}
		s.disk(late).free.Store(reserved + roomBytes - status.DiskBytes)
		return status.Healthy
	})
	s.mustPut("key", "value")
	s.wantValue("value")
}
