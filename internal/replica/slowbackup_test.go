package replica_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestASlowBackupEndsBeforeItFillsAFollower(t *testing.T) {
	const keys, budget = 24, 32 << 20 // more than sockets hold
	s := startShard(t, budget)
	value := make([]byte, 1<<20)
	store := func(i int) (reply shardapi.Reply) {
		rand.Read(value)
		s.await("room for a put", func() bool {
			reply = s.put(fmt.Sprint("key-", i%keys), value)
			return reply.Code == shardapi.OK
		})
		return reply
	}
	for i := range keys {
		store(i)
	}
	follower := s.replicas()[0]
	if follower == s.leader() {
		follower = s.replicas()[1]
	}
	var mark replica.Mark
	s.must(json.Unmarshal(s.admin(s.leader(), http.MethodGet, "/index").Body.Bytes(), &mark))
	server := httptest.NewServer(s.running[follower].admin)
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/state?"+mark.Query(), nil)
	s.must(err)
	response, err := server.Client().Do(request)
	s.must(err)
	defer func() { _ = response.Body.Close() }()

	for i := range 140 { // MiB, of which history may hold about 105
		body, _ := proto.Marshal(&etcdserverpb.CompactionRequest{Revision: store(i).Revision})
		s.client.Do(t.Context(), shardapi.OpCompact, body, admission.Ticket{Level: admission.System, Cost: 1})
	}
	if n, err := io.Copy(io.Discard, response.Body); err == nil {
		t.Errorf("the follower kept all history for a backup of %d MiB", n>>20)
	}
	s.copyState(follower)
}
