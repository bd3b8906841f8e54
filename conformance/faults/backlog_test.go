package faults

import (
	"crypto/rand"
	"fmt"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	switches "example.com/keyspace.git/internal/replica/faults"
)

func (s *stage) putRandom(client *clientv3.Client, name string, bytes int) {
	value := make([]byte, bytes)
	_, _ = rand.Read(value) // it never fails
	s.eventually("a put succeeds", func() bool {
		return s.putWithin(5*time.Second, client, fmt.Sprintf("/registry/%s/%s", s.shard, name), string(value)) == nil
	})
}

// failOverToABacklog has the last of the cast miss what its disk needs 20 s to take, and kills the first as it returns.
// A put must be acknowledged before that follower has half of it.
func (s *stage) failOverToABacklog(client *clientv3.Client, cast []string) {
	const missedBytes = 20 * switches.SlowWriteRate
	had := s.replica(cast[2]).Bytes
	s.flip(cast[2], switches.SlowWrite)
	s.signal(syscall.SIGSTOP, cast[2])
	for i := range missedBytes >> 20 {
		s.putRandom(client, fmt.Sprint("ballast/", i), 1<<20)
	}
	s.kill(cast[0])
	s.signal(syscall.SIGCONT, cast[2])
	began := time.Now()
	s.putRandom(client, "ballast/last", 1)
	s.t.Logf("serving again after %v", time.Since(began))
	if has := s.replica(cast[2]).Bytes - had; has > missedBytes/2 {
		s.t.Errorf("the put waited until the follower had %d bytes", has)
	}
}

func TestFailoverNeedsAFollowerThatMissedAFlood(t *testing.T) {
	play(t, layout{shard: "events"}, func(s *stage) {
		cast := s.cast()
		s.failOverToABacklog(s.Client(s.shard), cast)
		s.kill(cast[2]) // it starts again with its gap
		s.flip(cast[2])
		s.start(cast[2])
		s.serves()
		s.start(cast[0])
	})
}

// The follower's peers lose their disks while it is filling its gap.
func TestOverrideChoosesAReplicaWithAGap(t *testing.T) {
	t.Parallel()
	s := newStage(t, layout{shard: "events"})
	client := s.Client(s.shard)
	s.putRandom(client, "kept", 1)
	kept := func() (revision int64) {
		s.eventually("a get succeeds", func() bool {
			got, err := client.Get(t.Context(), "/registry/events/kept")
			if err == nil && got.Count == 1 {
				revision = got.Kvs[0].ModRevision
			}
			return err == nil
		})
		return revision
	}
	cast, revision := s.cast(), kept()
	s.eventually("the follower has it", func() bool { return s.replica(cast[2]).Revision >= revision })
	s.failOverToABacklog(client, cast)
	s.load.Abandon()
	s.kill(cast[1])
	s.flip(cast[2])
	emptyDisk.prepare(s, cast[1])()
	s.start(cast[1])
	s.saysItWaits(cast[1], cast[0])
	if out, err := s.Run("recover", "--dir", s.Dir, "--shard", s.shard, "--accept-data-loss"); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if now := kept(); now != revision {
		t.Errorf("the key from before the gap has revision %d, want %d", now, revision)
	}
}

// One survivor has the entries of the other's gap, and that one has a write from after it.
func TestARecoveryKeepsWhatFollowsAGapThatASurvivorCanFill(t *testing.T) {
	t.Parallel()
	s := newStage(t, layout{shard: "events"})
	client, cast := s.Client(s.shard), s.cast()
	s.failOverToABacklog(client, cast)
	s.load.Abandon()
	s.kill(cast[1])
	emptyDisk.prepare(s, cast[1])()
	s.reboot(cast[0])
	s.start(cast[1], cast[0])
	args := []string{"recover", "--dir", s.Dir, "--shard", s.shard, "--accept-data-loss"}
	first := s.Spawn(append([]string{s.Executable}, args...)...)
	time.Sleep(5 * time.Second) // in which a command that did not wait for the gap would choose the other log
	s.flip(cast[2])
	_ = first.Wait() // it may have run out of patience
	s.eventually("the recovery succeeds", func() bool { _, err := s.Run(args...); return err == nil })
	s.eventually("a get succeeds", func() bool {
		got, err := client.Get(t.Context(), "/registry/events/ballast/last")
		if err == nil && got.Count != 1 {
			t.Error("an acknowledged write is gone, though the survivors had the whole log through it")
		}
		return err == nil
	})
}
