package replica_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// The values are rewritten, and compacted within seconds, until the leader has saved a snapshot without their history.
func TestReplicasRestartAndRebuildFromALeanSnapshot(t *testing.T) {
	s := startShard(t, 8<<20)
	value, random := make([]byte, 512<<10), rand.NewChaCha8([32]byte{})
	writes := int64(0)
	for !savedLean(s.dataDir(s.leader())) {
		if writes == 600 {
			t.Fatal("the leader saves no lean snapshot")
		}
		_, _ = random.Read(value)
		s.put("key", value)
		writes++
		// A put that fails adds to the log and not to the history, so a snapshot falls due sooner.
		failing, _ := proto.Marshal(&etcdserverpb.PutRequest{Key: []byte("key"), Value: value, Lease: 1})
		s.client.Do(t.Context(), shardapi.OpPut, failing, admission.Ticket{Level: admission.Normal, Cost: admission.Cost(len(failing))})
		time.Sleep(100 * time.Millisecond) // to spare the disk
	}
	restarted, wiped := s.leader(), s.replicas()[s.leader().RaftID%3]
	s.wipe(wiped)
	s.start(wiped)
	s.awaitReady(wiped)
	s.stop(restarted)
	s.start(restarted)
	s.awaitReady(s.replicas()...)

	var check replica.Check
	s.await("the replicas' hashes", func() bool {
		answer := s.admin(s.leader(), http.MethodPost, "/check")
		return json.Unmarshal(answer.Body.Bytes(), &check) == nil && !strings.Contains(answer.Body.String(), "problem")
	})
	if kv := s.get("key").GetKvs()[0]; len(check.Differing) > 0 || kv.GetVersion() != writes || !bytes.Equal(kv.GetValue(), value) {
		t.Errorf("version %d after %d writes, and %+v", kv.GetVersion(), writes, check)
	}
}

func TestACopyHasNoVoteUntilAllReplicasWereAlike(t *testing.T) {
	s := startShard(t, 8<<20)
	s.serveAdmins()
	s.put("key", []byte("value"))
	wiped := s.replicas()[s.leader().RaftID%3]
	s.wipe(wiped)
	s.start(wiped)
	s.awaitReady(wiped)
	s.stop(wiped)
	s.start(wiped)
	s.awaitReady(s.replicas()...)
	expectCopy := func(when string, want bool) {
		var status replica.Status
		s.must(json.Unmarshal(s.admin(wiped, http.MethodGet, "/status").Body.Bytes(), &status))
		if status.Copied != want {
			t.Errorf("%s, copied is %v", when, status.Copied)
		}
	}
	expectCopy("after a restart", true)
	s.admin(wiped, http.MethodPost, "/compared?applied=0")
	expectCopy("after a comparison from before the snapshot", true)
	s.await("the replicas' hashes", func() bool {
		answer := s.admin(s.leader(), http.MethodPost, "/check")
		return answer.Code == http.StatusOK && !strings.Contains(answer.Body.String(), "problem")
	})
	expectCopy("after a comparison", false)
}

// savedLean finds the state's format and lean bytes, which compression leaves as they are.
func savedLean(dir string) bool {
	names, _ := filepath.Glob(filepath.Join(dir, "*.snap"))
	if len(names) == 0 {
		return false
	}
	snapshot, _ := os.ReadFile(names[len(names)-1])
	return bytes.Contains(snapshot, append([]byte("keyspace state\n"), byte(version.Oldest.Format()), 1))
}

// A start checks the snapshot only as it loads it.
func TestReplicaRebuildsAfterFindingItsSnapshotDamaged(t *testing.T) {
	s := startShard(t, 8<<20)
	s.put("key", []byte("value"))
	damaged := s.leader()
	s.stop(damaged)
	names, _ := filepath.Glob(filepath.Join(s.dataDir(damaged), "*.snap"))
	snapshot, err := os.ReadFile(names[0])
	s.must(err)
	snapshot[len(snapshot)-10]++
	s.must(os.WriteFile(names[0], snapshot, 0o600))
	s.start(damaged)
	s.awaitReady(damaged)
	if old, _ := filepath.Glob(filepath.Join(s.dataDir(damaged), "*.old")); len(old) == 0 || string(s.get("key").GetKvs()[0].GetValue()) != "value" {
		t.Errorf("it set aside %v", old)
	}
}
