package state

import (
	"io"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAValueThatIsSpoiltInMemoryNeverLeavesTheStore(t *testing.T) {
	key := []byte("key")
	for name, use := range map[string]func(*shard){
		"a range":    func(s *shard) { s.page(shardapi.OpRange, &pb.RangeRequest{Key: key}) },
		"a watch":    func(s *shard) { s.events(2) },
		"a snapshot": func(s *shard) { _, _ = s.Snapshot().WriteTo(io.Discard) },
		"prev_kv":    func(s *shard) { s.do(shardapi.OpPut, encode(&pb.PutRequest{Key: key, PrevKv: true}), shardapi.OK) },
		"a kept one": func(s *shard) { s.do(shardapi.OpPut, encode(&pb.PutRequest{Key: key, IgnoreValue: true}), shardapi.OK) },
	} {
		t.Run(name, func(t *testing.T) {
			s := *newShard(t)
			s.Store = New() // which is never closed, since the panic may leave it locked
			s.put(string(key), []byte("right"), 0)
			s.db.Latest(key).Value()[2] ^= 4
			defer func() {
				if why, _ := recover().(string); !strings.Contains(why, "spoilt in memory") {
					t.Errorf("the store did not stop for it: %q", why)
				}
			}()
			use(&s)
		})
	}
}
