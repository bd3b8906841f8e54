package replica_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestALongReplayIsShortenedBeforeItIsNeeded(t *testing.T) {
	s := startShard(t, 8<<20)
	s.mustPut("key", "value")
	leader := s.leader()
	follower := s.replicas()[leader.RaftID%3]
	isShort := func() bool { return s.admin(follower, http.MethodPost, "/shorten-replay").Body.String() == "true\n" }
	sizes := func() (all int64) {
		for _, r := range s.replicas() {
			if r != follower {
				all += s.statusOf(r).SnapshotBytes
			}
		}
		return all
	}
	revision := s.get("key").Header.Revision
	for _, r := range s.replicas() {
		s.await("the write", func() bool { return s.statusOf(r).Revision >= revision })
		s.admin(r, http.MethodPost, "/lengthen-replay")
	}
	founded := s.statusOf(follower).SnapshotBytes
	s.await("a snapshot on request", isShort)
	if s.statusOf(follower).SnapshotBytes <= founded {
		t.Error("it is ready to restart with its first snapshot")
	}

	before := sizes()
	s.wipe(follower)
	s.start(follower)
	s.awaitReady(follower)
	if sizes() <= before || s.statusOf(follower).SnapshotBytes <= founded {
		t.Error("an empty replica was sent the first snapshot")
	}
}

func TestABulkReplicaShortensALongReplayUnasked(t *testing.T) {
	s := startShardOfClass(t, 8<<20, topology.Bulk)
	follower := s.replicas()[s.leader().RaftID%3]
	s.disk(follower).free.Store(1 << 40)
	founded := s.statusOf(follower).SnapshotBytes
	hasSaved := func() bool { return s.statusOf(follower).SnapshotBytes > founded }
	s.mustPut("key", "value")
	s.await("the write", func() bool { return s.statusOf(follower).Keys == 1 })
	s.admin(follower, http.MethodPost, "/lengthen-replay")
	time.Sleep(3 * time.Second) // it looks every second whether a snapshot is due
	var whole error
	if !hasSaved() {
		whole = errors.New("it has only its first snapshot, though its log took two minutes to run")
	}
	s.await("a snapshot on request", func() bool {
		s.admin(follower, http.MethodPost, "/shorten-replay")
		return hasSaved()
	})
	knownbug.Shows(t, "a bulk replica that crashes late in a flood replays its whole log", whole)
}
