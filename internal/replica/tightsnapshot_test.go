package replica_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"
)

// A disk that has room for no more log must not wait for more before it saves a smaller snapshot.
func TestATightDiskReplacesASnapshotThatHasBecomeTooLarge(t *testing.T) {
	t.Parallel()
	const keys = 12 // MiB, which is too little for a disk with room to act on
	s := startShard(t, roomy)
	r, value, random := s.follower(), make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
	s.disk(r).free.Store(1 << 40)
	for i := range keys {
		_, _ = random.Read(value)
		s.mustPut(fmt.Sprint(i), string(value))
	}
	s.await("it to have the keys", func() bool { return s.statusOf(r).Keys == keys })
	s.admin(r, http.MethodPost, "/lengthen-replay")
	s.await("a snapshot of them", func() bool {
		s.admin(r, http.MethodPost, "/shorten-replay")
		return s.statusOf(r).SnapshotBytes > keys<<20
	})
	for i := range keys {
		s.mustPut(fmt.Sprint(i), "small")
	}
	s.beginHistoryAgain()
	s.disk(r).free.Store(300 << 20)
	s.await("a small snapshot", func() bool {
		s.mustPut("key", "value") // for the compaction's grace to end; a minute of these is far less than 8 MiB
		time.Sleep(100 * time.Millisecond)
		return s.statusOf(r).SnapshotBytes < 1<<20
	})
}
