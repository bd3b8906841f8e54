package etcdapi

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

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

// fillMemory observes an election that has a leader, until the port has less than a megabyte left for that client.
func fillMemory(t *testing.T, c *clientv3.Client, name string) {
	t.Helper()
	for _, padding := range []int{1_000_000, 30_000} {
		request := &v3electionpb.LeaderRequest{Name: []byte(name)}
		request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 4, protowire.BytesType), make([]byte, padding)))
		var err error
		for err == nil {
			var changes v3electionpb.Election_ObserveClient
			if changes, err = elections(c).Observe(t.Context(), request); err == nil {
				_, err = changes.Recv()
			}
		}
		expectStatus(t, err, codes.ResourceExhausted)
	}
}

func TestACampaignThatStandsIsNotRefusedForMemory(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]"})
	endpoint := cluster.Endpoints("")[0]
	client, crowded := cluster.Dial(nil, endpoint), cluster.Dial(nil, endpoint)
	_, err := campaign(within(t), client, "other", grant(t, client, 600))
	must(t, err)
	won, err := campaign(within(t), client, "e", grant(t, client, 600))
	must(t, err)
	var waiting errgroup.Group
	lease := grant(t, client, 600)
	patient, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	waiting.Go(func() error {
		_, err := campaign(patient, crowded, "e", lease)
		return err
	})
	eventually(t, "a second in line", func() bool { return inLine(t, client, "e") == 2 })
	fillMemory(t, crowded, "other")
	_, err = elections(client).Proclaim(within(t), &v3electionpb.ProclaimRequest{Leader: won, Value: make([]byte, 1_400_000)})
	must(t, err)
	_, err = elections(client).Resign(within(t), &v3electionpb.ResignRequest{Leader: won})
	must(t, err)
	context.AfterFunc(within(t), giveUp)
	if err := waiting.Wait(); err != nil {
		t.Errorf("a campaign that was in line is told %v", err)
	}
}
