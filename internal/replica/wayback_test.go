package replica_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

// putMiB writes so many values that do not pack, to a number of keys in turn.
func (s *testShard) putMiB(count, keys int) {
	value, random := make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
	for i := range count {
		_, _ = random.Read(value)
		s.mustPut(fmt.Sprint(i%keys), string(value))
	}
}

// awaitLevel waits until a replica has applied more than the leader has now, and the leader has heard so.
func (s *testShard) awaitLevel(r *topology.Replica) {
	goal := s.statusOf(s.leader()).Applied + 2
	s.await(r.ID+" to keep up", func() bool { return s.statusOf(r).Applied >= goal })
}

func TestAFollowerThatAwaitsASnapshotCatchesUpAfterItsGapOnceItIsNeeded(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.serveAdmins()
	stays, other, late := s.replicas()[0], s.replicas()[1], s.replicas()[2]
	s.disk(stays).slowSnapshots.Store(true)
	defer s.disk(stays).slowSnapshots.Store(false)
	s.disk(late).size.Store(64 << 20)
	s.disk(late).free.Store(24 << 20)
	for _, missedMiB := range []int{48, 12, 6} { // it leaps twice, and the last is too little for that
		s.stop(late)
		if s.running[other] == nil {
			s.start(other)
		}
		for range missedMiB {
			s.churn()
		}
		s.awaitLevel(stays)
		s.awaitLevel(other)
		s.stop(other)
		s.start(late)
		s.mustPut("/registry/things/quiet/a", "v")
	}
}

func TestAFollowerReturnsThoughTheUsualHistoryNeverFitsOnItsDisk(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.serveAdmins()
	late := s.follower()
	s.stop(late)
	s.putMiB(48, 2)
	s.disk(late).size.Store(40 << 20)
	s.start(late)
	s.awaitLevel(late)
}

func TestAFollowerReturnsThoughItsOwnFilesLeaveNoRoomForASnapshot(t *testing.T) {
	for name, freeBytes := range map[string]int64{"nor for its log": 1 << 20, "and the leader has dropped the log": 6 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const keys = 8
			s := startShard(t, roomy)
			s.serveAdmins()
			full := s.replicas()[2]
			s.disk(full).noSnapshots.Store(true)
			s.putMiB(keys, keys)
			for range 32 {
				s.churn()
			}
			s.awaitLevel(full)
			files := s.statusOf(full).DiskBytes
			s.stop(full)
			s.mustPut("key", "value")
			missed := s.statusOf(s.leader()).Applied
			s.await("the peers to drop the log", func() bool {
				return !slices.ContainsFunc(s.replicas()[:2], func(peer *topology.Replica) bool {
					if s.statusOf(peer).FirstIndex > missed {
						return false
					}
					s.admin(peer, http.MethodPost, fmt.Sprint("/decline-log?after=", missed))
					return true
				})
			})
			s.disk(full).size.Store(files + freeBytes)
			s.disk(full).noSnapshots.Store(false)
			s.start(full)
			s.awaitLevel(full)
			if got, old := s.statusOf(full).Keys, s.files(full, "*.old"); got != keys+1 || len(old) > 0 {
				t.Errorf("it has %d keys, and has set %v aside", got, old)
			}
		})
	}
}
