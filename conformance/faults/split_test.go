package faults

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/trust"
)

// leftBehind reads the default shard's history, which no port serves for keys that have moved. dir is a machine's.
func leftBehind(dir string) func(context.Context, string, int64, int64) ([]*clientv3.Event, error) {
	return func(ctx context.Context, prefix string, from, compacted int64) (events []*clientv3.Event, err error) {
		cluster, err := topology.Load(filepath.Join(dir, "cluster.yaml"))
		if err != nil {
			return nil, err
		}
		store, err := trust.Open(cluster.Machines[0].TLS)
		if err != nil {
			return nil, err
		}
		old := livecopy.Connect(cluster, cluster.Default(), store)
		defer old.Client.Close()
		keys := etcdwire.KeyRange([]byte(prefix), []byte(clientv3.GetPrefixRangeEnd(prefix)))
		copied := compacted - 1<<30 // the new shard starts that far on
		for from <= copied {
			request := shardapi.ChangesRequest{From: from, Ranges: []shardapi.KeyRange{keys}, PrevKV: true, MaxBytes: shardapi.PageBytes}
			reply, err := old.Read(ctx, shardclient.Read{Op: shardapi.OpChanges, Body: request.Append(nil)})
			if err != nil {
				return nil, err
			}
			var page pb.WatchResponse
			changes, err := shardapi.ParseChanges(reply.Body)
			if err == nil {
				err = proto.Unmarshal(changes.Events, &page)
			}
			if err != nil {
				return nil, err
			}
			events, from = append(events, page.Events...), changes.Through+1
		}
		return slices.DeleteFunc(events, func(e *clientv3.Event) bool { return e.Kv.ModRevision > copied }), nil
	}
}

func TestKeysKeepEveryPromiseWhileASplitMovesThem(t *testing.T) {
	t.Parallel()
	s := &stage{t: t, layout: layout{shard: "moved"}, stopFlood: func() {}, Cluster: harness.Start(t, harness.Options{Config: "shards: [default]"})}
	var err error
	s.load, err = workload.Start(workload.Options{
		Endpoints: s.Endpoints("default"), Prefix: "/moves/", Renewals: *rate, Seed: *seed, KeepHistory: true, LeftBehind: leftBehind(s.Dir),
	})
	s.must(err)
	t.Cleanup(s.load.Abandon)
	time.Sleep(2 * time.Second) // until leases have begun to expire
	if out, err := s.Run("split", "/moves/", "moved", "--dir", s.Dir); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	s.serves()
	s.check()
}
