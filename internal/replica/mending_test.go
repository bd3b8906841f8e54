package replica_test

import (
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAFullReplicaWhoseDirectoryIsRemovedIsRebuilt(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	full := s.follower()
	s.disk(full).noWrites.Store(true)
	s.churn()
	s.await("it to wait for room", func() bool { return strings.Contains(s.statusOf(full).Waiting, ".tmp: no space") })
	s.await("its directory to go", func() bool { return os.RemoveAll(s.dataDir(full)) == nil })
	s.disk(full).noWrites.Store(false)
	s.awaitReady(full)
}

func TestALeaderWithASpoiltSectorKeepsItsDataWhileItRebuildsAPeer(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.mustPut("key", "value")
	wiped, leader := s.follower(), s.leader()
	s.wipe(wiped)
	value := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for i := range 36 { // more than the log caches, and all live, so that no snapshot is due
		s.await("a large put", func() bool { return s.put(strings.Repeat("k", i+1), value).Code == shardapi.OK })
	}
	segment, err := os.OpenFile(s.files(leader, "*.log")[0], os.O_WRONLY, 0)
	s.must(err)
	_, err = segment.WriteAt([]byte("spoilt"), 512<<10)
	s.must(err)
	s.must(segment.Close())
	s.start(wiped)
	s.awaitReady(s.replicas()...)
	s.wantValue("value")
	if old := s.files(leader, "*.old"); len(old) > 0 {
		t.Errorf("%v were set aside", old)
	}
}

func TestAnUnreadableFileKeepsNoShardDownAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.serveAdmins()
	s.mustPut("key", "value")
	bad := s.follower()
	s.cutPower()
	s.disk(bad).unreadable.Store(&s.files(bad, "*.log")[0])
	for _, r := range s.replicas() {
		s.start(r)
	}
	s.awaitReady(s.replicas()...)
	s.wantValue("value")
}

// The unreadable file may be all that is left of a write that the wiped replica acknowledged.
func TestAnUnreadableFileIsKeptWhileAPeerHasLostData(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.serveAdmins()
	behind, wiped, bad := s.replicas()[0], s.replicas()[1], s.replicas()[2]
	s.stop(behind)
	s.mustPut("key", "value")
	s.cutPower()
	s.wipe(wiped)
	s.disk(bad).unreadable.Store(&s.files(bad, "*.log")[0])
	for _, r := range s.replicas() {
		s.start(r)
	}
	time.Sleep(12 * time.Second)
	s.disk(bad).unreadable.Store(nil)
	s.awaitReady(s.replicas()...)
	s.wantValue("value")
}
