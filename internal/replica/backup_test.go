package replica_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// copyState returns a replica's state as a backup would take it.
func (s *testShard) copyState(from *topology.Replica) []byte {
	s.t.Helper()
	var mark replica.Mark
	s.await("the leader's index", func() bool {
		answer := s.admin(s.leader(), http.MethodGet, "/index")
		return answer.Code == http.StatusOK && json.Unmarshal(answer.Body.Bytes(), &mark) == nil
	})
	server := httptest.NewServer(s.running[from].admin)
	defer server.Close()
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, server.URL+"/state?"+mark.Query(), nil)
	s.must(err)
	response, err := server.Client().Do(request)
	s.must(err)
	defer func() { _ = response.Body.Close() }()
	body := bufio.NewReader(response.Body)
	_, err = body.ReadString('\n')
	s.must(err)
	saved, err := io.ReadAll(s2.NewReader(body))
	s.must(err)
	return saved
}

func (s *testShard) restore(r *topology.Replica, saved []byte) {
	s.wipe(r)
	s.must(replica.FoundFrom(s.cluster, r.ID, s.dataDir(r), 7, func(w io.Writer) error {
		_, err := w.Write(saved)
		return err
	}))
	s.start(r)
}

func TestABackupFromAFollowerHoldsWritesThatTookNoRevision(t *testing.T) {
	t.Parallel()
	s := startShard(t, 1<<30)
	for id := range int64(5) {
		body, _ := proto.Marshal(&etcdserverpb.LeaseGrantRequest{ID: id + 1, TTL: 600})
		if reply := s.client.Do(t.Context(), shardapi.OpLeaseGrant, body, admission.Ticket{Level: admission.Normal, Cost: 1}); reply.Code != shardapi.OK {
			t.Fatalf("grant: code %d", reply.Code)
		}
		store, err := state.Restore(bytes.NewReader(s.copyState(s.replicas()[id%3])))
		s.must(err)
		if got := store.Stats().Leases; got != id+1 {
			t.Errorf("the backup has %d TTL leases of %d", got, id+1)
		}
		store.Close()
	}

	leader := s.leader()
	for _, r := range s.replicas() {
		if r != leader {
			s.stop(r)
		}
	}
	if answer := s.admin(leader, http.MethodGet, "/index"); answer.Code == http.StatusOK {
		t.Errorf("a leader without a majority vouched for index %s", answer.Body)
	}
}

func TestABackupOverrulesAShardOnlyFromAMajority(t *testing.T) {
	t.Parallel()
	s := startShard(t, 1<<30)
	all := s.replicas()
	holds := func(want string) {
		t.Helper()
		if got := s.get("key").Kvs; len(got) != 1 || string(got[0].Value) != want {
			t.Fatalf("the key is %v, want %q", got, want)
		}
	}
	s.put("key", []byte("saved"))
	saved := s.copyState(all[0])
	s.put("key", []byte("later"))

	for _, r := range all {
		s.stop(r)
	}
	s.restore(all[0], saved)
	s.start(all[1])
	s.start(all[2])
	s.await("the restored replica to say why it waits", func() bool {
		return strings.Contains(s.admin(all[0], http.MethodGet, "/readyz").Body.String(), "restored from a backup, unlike")
	})
	s.awaitReady(all[1:]...)
	holds("later")

	s.restore(all[1], saved)
	s.awaitReady(all...)
	holds("saved")
}
