package faults

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// farFromHome starts a cluster whose pod shard is the only one that s.delay keeps from the default shard.
func farFromHome(t *testing.T, stripes string) (*stage, *clientv3.Client) {
	s := besideHomes(t, "shards: [{name: pods, "+stripes+"replicas: 1}, {name: default, replicas: 1}]", []string{"default-1"}, []string{"pods-1"})
	client := s.Client("")
	_, err := putLeased(t.Context(), client, "/registry/pods/ns/lasting", 600)
	s.must(err)
	return s, client
}

func putLeased(ctx context.Context, client *clientv3.Client, key string, ttl int64) (clientv3.LeaseID, error) {
	lease, err := client.Grant(ctx, ttl)
	if err != nil {
		return 0, err
	}
	_, err = client.Put(ctx, key, "", clientv3.WithLease(lease.ID))
	return lease.ID, err
}

func TestASlowHomeFailsNoReadOfStripes(t *testing.T) {
	s, client := farFromHome(t, "stripes: 4, ")
	s.delay(255 * time.Millisecond)
	var reading errgroup.Group
	for range 30 {
		reading.Go(func() error {
			_, err := pb.NewKVClient(client.ActiveConnection()).Range(t.Context(), &pb.RangeRequest{Key: []byte("/registry/pods/"), RangeEnd: []byte("/registry/pods0")})
			return err
		})
		time.Sleep(100 * time.Millisecond)
	}
	s.must(reading.Wait())
	began := time.Now()
	for range 20 {
		_, err := client.Get(t.Context(), "/registry/pods/ns/lasting")
		s.must(err)
	}
	if took := time.Since(began); took > 10*time.Second {
		t.Errorf("20 more reads took %v, though none should wait", took)
	}
}

func TestAReadSettlesARevokeWhileLeasesKeepEnding(t *testing.T) {
	const delay = 52 * time.Millisecond
	s, client := farFromHome(t, "")
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	var expiring sync.WaitGroup
	defer expiring.Wait()
	defer stop()
	expiring.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			_, _ = putLeased(ctx, client, fmt.Sprint("/registry/pods/ns/brief", i), 2) // one more or less does not matter
			time.Sleep(50 * time.Millisecond)
		}
	})
	time.Sleep(2 * time.Second)
	s.delay(delay)
	for try := range 8 {
		key := fmt.Sprint("/registry/pods/ns/p", try)
		id, err := putLeased(ctx, client, key, 600)
		s.must(err)
		revoking, cancel := context.WithCancel(ctx)
		time.AfterFunc(time.Duration(try)*time.Millisecond, cancel)
		_, _ = pb.NewLeaseClient(client.ActiveConnection()).LeaseRevoke(revoking, &pb.LeaseRevokeRequest{ID: int64(id)}) // the reads tell
		got, err := client.Get(ctx, key)
		s.must(err)
		s.expectSettled(client, id, key, got.Count > 0)
	}
}
