package replica_test

import (
	"math/rand/v2"
	"net/http"
	"testing"
)

// A peer on a full disk asks again from the same place, since its log cannot grow.
func TestALeaderSavesAnotherSnapshotForAFullPeerOnceItsStateHasShrunk(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.serveAdmins()
	value := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	snapshotAfterAsking := func() int64 {
		s.admin(s.leader(), http.MethodPost, "/decline-log?after=1")
		return s.statusOf(s.leader()).SnapshotBytes
	}
	s.mustPut("key", string(value))
	s.await("a snapshot with the value", func() bool { return snapshotAfterAsking() > 1<<20 })
	s.mustPut("key", string(value[:700<<10]))
	s.beginHistoryAgain()
	s.await("a snapshot with a smaller one", func() bool { return snapshotAfterAsking() < 800<<10 })
}
