package replica_test

import (
	"net/http"
	"testing"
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
