package etcdapi

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/conformance/harness"
)

func TestObserversThatDoNotReadTakeLittleMemory(t *testing.T) {
	const observers, values, valueBytes = 40, 300, 64 << 10
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]"})
	endpoint := cluster.Endpoints("")[0]
	client := cluster.Dial(nil, endpoint)
	won, err := campaign(within(t), client, "e", grant(t, client, 600))
	must(t, err)
	narrow, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	must(t, err)
	defer narrow.Close()
	var last v3electionpb.Election_ObserveClient
	for range observers {
		last, err = v3electionpb.NewElectionClient(narrow).Observe(within(t), &v3electionpb.LeaderRequest{Name: []byte("e")})
		must(t, err)
		_, err = last.Recv()
		must(t, err)
	}
	for i := range values {
		_, err := elections(client).Proclaim(within(t), &v3electionpb.ProclaimRequest{Leader: won, Value: bytes.Repeat([]byte{byte(i)}, valueBytes)})
		must(t, err)
	}
	for i := range values {
		if seen, err := last.Recv(); err != nil || seen.Kv.Value[0] != byte(i) {
			t.Fatalf("an observer that reads at last does not get value %d: %v", i, err)
		}
	}
	if peak := peakBytes(t, harness.Find(cluster.Status(), "main-a").PID); peak > observers*values*valueBytes/2 {
		t.Errorf("the router took %d MiB", peak>>20)
	}
}

func TestObserversOfLongNamesAreRefusedPastThePortsMemory(t *testing.T) {
	const observers = 150
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]"})
	client := cluster.Dial(nil, cluster.Endpoints("")[0])
	request := &v3electionpb.LeaderRequest{Name: bytes.Repeat([]byte("n"), 1_000_000)}
	var refused atomic.Int64
	var observing sync.WaitGroup
	for range observers {
		changes, err := elections(client).Observe(within(t), request)
		must(t, err)
		observing.Go(func() {
			if _, err := changes.Recv(); status.Code(err) == codes.ResourceExhausted {
				refused.Add(1)
			}
		})
	}
	eventually(t, "a refusal", func() bool { return refused.Load() > 0 })
	must(t, client.Close())
	observing.Wait()
	handOver(t, cluster.Dial(nil, cluster.Endpoints("")[0]), "afterwards")
}
