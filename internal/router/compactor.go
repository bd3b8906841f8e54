package router

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// kube-apiserver's compactor swaps its key by version, and reads it if that fails. It panics if the key has gone, as it has after
// a restore from a backup that is older than the key. So the router first creates a missing key, just as another apiserver's first round would.

// expectsCompactionKey reports whether a request is the swap of a compactor that has seen its key.
func expectsCompactionKey(r *etcdwire.Request) bool {
	if len(r.Compares) != 1 || string(r.Compares[0].Key) != topology.CompactionKey || len(r.Ops) != 3 || r.Ops[0].Else != 2 {
		return false
	}
	compare, put, get := &r.Compares[0], &r.Ops[1], &r.Ops[2]
	return compare.Target == pb.Compare_VERSION && compare.Result == pb.Compare_EQUAL && compare.Number > 0 &&
		put.Kind == etcdwire.Put && string(put.Key) == topology.CompactionKey && get.Kind == etcdwire.Range
}

func (w *write) createCompactionKeyThenSend() {
	ctx, cancel := context.WithDeadline(w.call.Context(), w.deadline())
	defer cancel()
	s, key := w.claim.shard, []byte(topology.CompactionKey)
	create, err := proto.Marshal(&pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: []byte("0")}}}},
	})
	if err == nil {
		err = errorOf(s.client.Do(ctx, shardapi.OpTxn, create, w.claim.ticket))
	}
	if o := s.notInDoubt(err); o.code == shardapi.OK {
		w.send(shardapi.OpTxn, w.call.Body())
	} else {
		w.claim.fail(w.call, o)
	}
}
