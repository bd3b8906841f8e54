package replica_test

import (
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func TestPagesThatWereCalledOffAreNotBuilt(t *testing.T) {
	const reads = 400
	s := startShard(t, roomy)
	written := s.put("key", make([]byte, 1<<20))
	body, _ := proto.Marshal(&etcdserverpb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
	leader := s.leader()
	conn, err := link.Dial(t.Context(), leader.Address, nil, link.Hello{Cluster: s.cluster.ID, Shard: leader.Shard.Name, To: leader.RaftID, Purpose: link.Bulk})
	s.must(err)
	defer conn.Close()
	for id := range uint64(reads) {
		conn.Queue(shardapi.FrameRead, shardapi.ReadRequest{ID: id, Op: shardapi.OpRange, Cheap: true, MinRevision: written.Revision, Body: body}.Append)
		conn.Queue(shardapi.FrameCancel, func(b []byte) []byte { return codec.AppendUint(b, id) })
	}
	conn.Flush()
	built := 0
	for range reads {
		_, payload, err := conn.Receive()
		s.must(err)
		if len(payload) > 1<<20 {
			built++
		}
	}
	if built > reads/2 {
		t.Errorf("%d of %d pages were sent", built, reads)
	}
}

func TestALargeGetIsPricedOnAnyShard(t *testing.T) {
	s := startShard(t, roomy)
	s.put("large", make([]byte, 1<<20))
	s.put("small", make([]byte, 1<<10))
	for key, want := range map[string]shardapi.Code{"large": shardapi.Underpriced, "small": shardapi.OK} {
		body, _ := proto.Marshal(&etcdserverpb.RangeRequest{Key: []byte(key)})
		if got := s.client.Read(t.Context(), shardclient.Read{Op: shardapi.OpRange, Body: body, Linearizable: true, Cheap: true}).Code; got != want {
			t.Errorf("a get of the %s value got code %d", key, got)
		}
	}
}
