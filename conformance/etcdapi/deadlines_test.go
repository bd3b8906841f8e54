package etcdapi

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"example.com/keyspace.git/conformance/harness"
)

func TestAShortDeadlineIsNotTakenForAnOutage(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	conn, err := grpc.NewClient(cluster.Endpoints("")[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	kv, key := pb.NewKVClient(conn), []byte(defaultKey)
	first, err := kv.Put(within(t), &pb.PutRequest{Key: key})
	must(t, err)

	leaderless, bare := 0, 0
	for i := range 4000 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1+i/2%40)*25*time.Microsecond)
		var trailer metadata.MD
		if i%2 == 0 {
			_, err = kv.Put(ctx, &pb.PutRequest{Key: key}, grpc.Trailer(&trailer))
		} else {
			_, err = kv.Range(ctx, &pb.RangeRequest{Key: key}, grpc.Trailer(&trailer))
		}
		cancel()
		if err = rpctypes.Error(err); errors.Is(err, rpctypes.ErrNoLeader) {
			leaderless++
		} else if errors.Is(err, rpctypes.ErrTooManyRequests) && len(trailer.Get("retry-after-ms")) == 0 {
			bare++
		}
	}
	last, err := kv.Put(within(t), &pb.PutRequest{Key: key})
	must(t, err)
	if leaderless > 0 && last.Header.RaftTerm == first.Header.RaftTerm {
		t.Errorf("%d calls were told that there was no leader", leaderless)
	}
	if bare > 0 {
		t.Errorf("%d calls were refused with no retry-after-ms", bare)
	}
}

func TestALeasedPutsShortDeadlineIsNotTakenForAnOutage(t *testing.T) {
	t.Parallel()
	client := harness.Start(t, harness.Options{Config: "shards: [{name: pods, replicas: 1}, {name: default, replicas: 1}]"}).Client("")
	const id = 7 // a chosen ID, for which each put takes steps in both shards
	must(t, grantID(within(t), client, id, 600))
	terms := func() uint64 {
		return get(t, client, podKey).Header.RaftTerm + get(t, client, defaultKey).Header.RaftTerm
	}
	before, leaderless := terms(), 0
	for i := range 4000 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1+i%40)*25*time.Microsecond)
		_, err := pb.NewKVClient(client.ActiveConnection()).Put(ctx, &pb.PutRequest{Key: []byte(podKey), Lease: id})
		if cancel(); errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) {
			leaderless++
		}
	}
	if leaderless > 0 && terms() == before {
		t.Errorf("%d puts were told that there was no leader", leaderless)
	}
}
