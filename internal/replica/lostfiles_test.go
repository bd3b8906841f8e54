package replica_test

import (
	"context"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func (s *testShard) removeFiles(r *topology.Replica, pattern string) {
	for _, name := range s.files(r, pattern) {
		s.must(os.RemoveAll(name))
	}
}

// strandLeader stops the followers, and leaves the leader an entry that it cannot commit.
func (s *testShard) strandLeader() *topology.Replica {
	lone := s.leader()
	for _, r := range s.replicas() {
		if r != lone {
			s.stop(r)
		}
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	body, _ := proto.Marshal(&etcdserverpb.PutRequest{Key: []byte("never committed")})
	s.client.Do(ctx, shardapi.OpPut, body, admission.Ticket{Level: admission.Normal, Cost: admission.Cost(len(body))})
	return lone
}

func TestAReplicaWithoutAQuorumReplacesItsLostFiles(t *testing.T) {
	for name, restarted := range map[string]bool{"running": false, "after a power cut": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startShard(t, roomy)
			s.mustPut("key", "value")
			lone := s.strandLeader()
			if restarted {
				s.cutPower()
				s.start(lone)
				s.await("its replay", func() bool { return s.statusOf(lone).Keys > 0 })
			}
			for _, pattern := range []string{"*.log", "*.snap", "*.log"} {
				s.removeFiles(lone, pattern)
				s.await("whole files", func() bool { return s.opensWhole(lone) })
			}
		})
	}
}

// Every disk is full, and the logs are deleted to make room. The states in memory are then the last copies.
func TestReplicasOnFullDisksKeepTheirStateUntilTheyCanSaveIt(t *testing.T) {
	for name, waiting := range map[string]bool{"serving": false, "waiting for room": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startShard(t, roomy)
			s.serveAdmins()
			s.mustPut("key", "value")
			for _, r := range s.replicas() {
				s.await(r.ID+" to have the key", func() bool { return s.statusOf(r).Keys == 1 })
				s.disk(r).noSnapshots.Store(true)
			}
			if waiting {
				s.cutPower()
				for _, r := range s.replicas() {
					s.disk(r).noWrites.Store(true)
					s.start(r)
				}
				for _, r := range s.replicas() {
					s.await(r.ID+" to replay its log", func() bool { return s.admin(r, http.MethodGet, "/keys-without-room").Body.String() == "1" })
				}
			}
			for _, r := range s.replicas() {
				s.removeFiles(r, "*.log")
			}
			for _, r := range s.replicas() { // so it acknowledges nothing that it cannot store
				s.await(r.ID+" to drop out", func() bool {
					status := s.statusOf(r)
					return status.LogClosed && strings.Contains(status.Waiting, "missing")
				})
			}
			for _, r := range s.replicas() {
				s.disk(r).noSnapshots.Store(false)
				s.disk(r).noWrites.Store(false)
			}
			s.awaitReady(s.replicas()...)
			s.wantValue("value")
		})
	}
}

func TestReplicasThatStopJustAfterLosingTheirFilesSaveTheirState(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.mustPut("key", "value")
	for _, r := range s.replicas() {
		s.removeFiles(r, "*")
		s.stop(r)
	}
	for _, r := range s.replicas() {
		s.start(r)
	}
	s.awaitReady(s.replicas()...)
	s.wantValue("value")
}

// No compaction comes, so the snapshot would wait for over 10 s.
func TestLostFilesAreReplacedWhileALeanSnapshotWaits(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.mustPut("key", "value")
	r := s.replicas()[0]
	saving := func() bool {
		return slices.ContainsFunc(s.files(r, "*.tmp"), func(name string) bool { return !strings.HasSuffix(name, "0.tmp") }) // which would be a segment
	}
	var compactedAt time.Time
	for mib := 0; !saving(); mib++ {
		if mib == 200 {
			t.Fatal("no snapshot has begun")
		}
		if time.Since(compactedAt) > 20*time.Second { // no snapshot is lean once the history is old
			s.beginHistoryAgain()
			compactedAt = time.Now()
		}
		s.churn()
		time.Sleep(100 * time.Millisecond) // to spare the disk
	}
	s.removeFiles(r, "*.log")
	s.await("whole files", func() bool { return s.opensWhole(r) })
	if _, waited := s.said.Load(r.ID + ": a snapshot will need its history"); waited {
		t.Error("it first waited for the compaction")
	}
}

// beginHistoryAgain compacts all history, and makes a little more.
func (s *testShard) beginHistoryAgain() {
	revision := s.statusOf(s.leader()).Revision
	body, _ := proto.Marshal(&etcdserverpb.CompactionRequest{Revision: revision})
	s.await("a compaction", func() bool {
		s.client.Do(s.t.Context(), shardapi.OpCompact, body, admission.Ticket{Level: admission.Normal, Cost: admission.Cost(len(body))})
		return s.statusOf(s.leader()).CompactRevision >= revision
	})
	for range 10 {
		s.mustPut("key", "value")
	}
}
