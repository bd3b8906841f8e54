package replica_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const roomy = 1 << 30

func TestWritesRunExactlyOnceAcrossLeaderChanges(t *testing.T) {
	s := startShard(t, roomy)
	var stop atomic.Bool
	var writers sync.WaitGroup
	acknowledged := make([]atomic.Int64, 16)
	for i := range acknowledged {
		writers.Go(func() {
			for !stop.Load() {
				if reply := s.put(fmt.Sprint("key-", i), nil); reply.Code != shardapi.OK {
					t.Errorf("a write failed with code %d", reply.Code)
					return
				}
				acknowledged[i].Add(1)
			}
		})
	}
	for range 4 {
		before := acknowledged[0].Load()
		s.await("writes to flow", func() bool { return t.Failed() || acknowledged[0].Load() > before+10 })
		leader := s.leader()
		s.stop(leader)
		s.start(leader)
		s.awaitReady(s.replicas()...)
	}
	stop.Store(true)
	writers.Wait()
	for i := range acknowledged {
		if got, want := s.get(fmt.Sprint("key-", i)).GetKvs()[0].GetVersion(), acknowledged[i].Load(); got != want {
			t.Errorf("key %d was written %d times and acknowledged %d times", i, got, want)
		}
	}
}

func TestWipedReplicaRebuildsFromASnapshotAndCanLead(t *testing.T) {
	s := startShard(t, 8<<20) // too little for the history, so that a snapshot frees the log
	value, random := make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
	for range 60 {
		_, _ = random.Read(value)
		s.put("key", value)
	}
	leader := s.leader()
	s.await("a snapshot", func() bool {
		names, _ := filepath.Glob(filepath.Join(s.dataDir(leader), "*.snap"))
		return len(names) > 0 && !strings.HasSuffix(names[len(names)-1], "0001.snap")
	})
	wiped := s.replicas()[leader.RaftID%3]
	s.wipe(wiped)
	s.start(wiped)
	s.awaitReady(wiped)

	s.await("the rebuilt replica to lead", func() bool {
		s.admin(s.leader(), http.MethodPost, "/handover?to="+wiped.ID)
		return s.leader() == wiped
	})
	if kv := s.get("key").GetKvs()[0]; kv.GetVersion() != 60 || !bytes.Equal(kv.GetValue(), value) {
		t.Errorf("the rebuilt replica has version %d", kv.GetVersion())
	}
}

func TestShardThatLostAMajorityWaitsForTheOperator(t *testing.T) {
	s := startShard(t, roomy)
	written := s.put("key", []byte("kept"))
	survivor := s.leader()
	for _, r := range s.replicas() {
		if r != survivor {
			s.wipe(r)
		}
	}
	for _, r := range s.replicas() {
		if r != survivor {
			s.start(r)
		}
	}
	s.await("the shard to say why it is down", func() bool {
		return strings.Contains(s.admin(s.replicas()[survivor.RaftID%3], http.MethodGet, "/readyz").Body.String(), "2 of 3 replicas have lost data")
	})
	s.await("the client to lose the leader", func() bool { return s.client.View().Leader == 0 })
	if reply := s.put("refused", nil); reply.Code != shardapi.NoLeader {
		t.Errorf("a write to a shard that is down got code %d", reply.Code)
	}

	if w := s.admin(survivor, http.MethodPost, "/force?epoch=1800000000"); w.Code != http.StatusOK {
		t.Fatal(w.Body)
	}
	s.awaitReady(s.replicas()...)
	got := s.get("key")
	if string(got.GetKvs()[0].GetValue()) != "kept" || got.GetHeader().GetRevision() < written.Revision+1<<32 {
		t.Errorf("after the override: %v", got)
	}
	if len(s.get("refused").GetKvs()) != 0 {
		t.Error("a refused write was applied")
	}
	if reply := s.put("key", nil); reply.Code != shardapi.OK {
		t.Errorf("a write after the override got code %d", reply.Code)
	}
}

func TestLeaderRefusesForeignKeysAndWritesPastItsBudget(t *testing.T) {
	s := startShard(t, 1<<20)
	if reply := s.put("/registry/pods/ns/pod", nil); reply.Code != shardapi.WrongKey {
		t.Errorf("another shard's key got code %d", reply.Code)
	}
	var key string
	for i := 0; ; i++ {
		key = fmt.Sprint("/registry/secrets/greedy/", i)
		reply := s.put(key, make([]byte, 64<<10))
		if reply.Code == shardapi.NoSpace {
			break
		}
		if reply.Code != shardapi.OK || i > 16 {
			t.Fatalf("write %d got code %d", i, reply.Code)
		}
	}
	if len(s.get(key).GetKvs()) != 0 {
		t.Error("a refused write was applied")
	}
	for _, key := range []string{"/registry/secrets/quiet/one", "compact_rev_key"} {
		if reply := s.put(key, []byte("1")); reply.Code != shardapi.OK {
			t.Errorf("%s got code %d", key, reply.Code)
		}
	}
}

func TestShardGrowsToFiveReplicasAndSurvivesLosingTwo(t *testing.T) {
	s := startShard(t, roomy)
	s.put("key", []byte("kept"))
	s.relist(5)
	founders := s.replicas()[:3]
	s.await("five voters", func() bool {
		return slices.ContainsFunc(s.replicas(), func(r *topology.Replica) bool {
			var report roster.Report
			if json.Unmarshal(s.admin(r, http.MethodGet, "/members?shard=default").Body.Bytes(), &report) != nil {
				return false
			}
			step := roster.Next(r.Shard.Wanted, report)
			order, err := json.Marshal(step)
			s.must(err)
			s.running[r].admin.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/members", strings.NewReader(string(order))))
			return step.Action == roster.Done
		})
	})
	s.awaitReady(s.replicas()...)

	var check replica.Check
	s.must(json.Unmarshal(s.admin(s.leader(), http.MethodPost, "/check").Body.Bytes(), &check))
	if len(check.Replicas) != 5 || len(check.Differing) != 0 || check.Replicas[4].Hash != check.Replicas[0].Hash {
		t.Errorf("the check found %+v", check)
	}

	s.stop(founders[0])
	s.stop(founders[1])
	s.leader()
	if reply := s.put("other", nil); reply.Code != shardapi.OK || string(s.get("key").GetKvs()[0].GetValue()) != "kept" {
		t.Errorf("with three of five, a write got code %d", reply.Code)
	}
}
