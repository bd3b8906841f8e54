package replica_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func TestALongReplayIsShortenedBeforeItIsNeeded(t *testing.T) {
	s := startShard(t, 8<<20)
	s.mustPut("key", "value")
	leader := s.leader()
	follower := s.replicas()[leader.RaftID%3]
	isShort := func() bool { return s.admin(follower, http.MethodPost, "/shorten-replay").Body.String() == "true\n" }
	sizes := func() (all int64) {
		for _, r := range s.replicas() {
			if r != follower {
				all += s.statusOf(r).SnapshotBytes
			}
		}
		return all
	}
	revision := s.get("key").Header.Revision
	for _, r := range s.replicas() {
		s.await("the write", func() bool { return s.statusOf(r).Revision >= revision })
		s.admin(r, http.MethodPost, "/lengthen-replay")
	}
	founded := s.statusOf(follower).SnapshotBytes
	s.await("a snapshot on request", isShort)
	if s.statusOf(follower).SnapshotBytes <= founded {
		t.Error("it is ready to restart with its first snapshot")
	}

	before := sizes()
	s.wipe(follower)
	s.start(follower)
	s.awaitReady(follower)
	if sizes() <= before || s.statusOf(follower).SnapshotBytes <= founded {
		t.Error("an empty replica was sent the first snapshot")
	}
}

// floodWithNewKeys writes until ctx ends, and returns how many keys were acknowledged.
func (s *testShard) floodWithNewKeys(ctx context.Context, client *shardclient.Client) (acknowledged int64) {
	const keysEach = 10
	for ctx.Err() == nil {
		var txn etcdserverpb.TxnRequest
		for range keysEach {
			put := &etcdserverpb.PutRequest{Key: fmt.Appendf(nil, "%x", rand.Uint64())}
			txn.Success = append(txn.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}})
		}
		body, _ := proto.Marshal(&txn)
		reply := client.Do(ctx, shardapi.OpTxn, body, admission.Ticket{Level: admission.Normal, Cost: admission.Cost(len(body))})
		if reply.Code == shardapi.OK {
			acknowledged += keysEach
		}
	}
	return acknowledged
}

func TestABulkReplicaShortensALongReplayUnasked(t *testing.T) {
	s := startShardOfClass(t, 8<<30, topology.Bulk)
	for _, r := range s.replicas() {
		s.disk(r).free.Store(1 << 40)
	}
	founded := s.statusOf(s.leader()).SnapshotBytes
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var acknowledged atomic.Int64
	var flood sync.WaitGroup
	for client, i := s.client, 0; i < 2; i++ {
		flood.Go(func() { acknowledged.Add(s.floodWithNewKeys(ctx, client)) })
	}
	for _, r := range s.replicas() {
		s.await("the flood", func() bool { return s.statusOf(r).Keys > 0 })
		s.admin(r, http.MethodPost, "/lengthen-replay")
	}
	for _, r := range s.replicas() {
		s.await(r.ID+"'s snapshot", func() bool { return s.statusOf(r).SnapshotBytes > founded })
	}
	s.cutPower()
	stop()
	flood.Wait()
	for _, r := range s.replicas() {
		s.start(r)
	}
	s.awaitReady(s.replicas()...)
	s.mustPut("after", "the cut")
	if keys := s.statusOf(s.leader()).Keys; keys < acknowledged.Load() {
		t.Errorf("the shard has %d keys, and %d were acknowledged", keys, acknowledged.Load())
	}
}
