package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

// The ordering group's one survivor has missed two grants and a revoke, which its stripes all know of.
func TestOrderingGroupGetsItsLeasesBackFromItsStripes(t *testing.T) {
	t.Parallel()
	config := "shards: [{name: events, stripes: 2}, {name: default, replicas: 1}]"
	s := &stage{t: t, Cluster: harness.Start(t, harness.Options{Config: config, Args: []string{"--no-restart"}})}
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	own, unified := s.Client("events"), s.Client("")
	lease := func(client *clientv3.Client) clientv3.LeaseID {
		granted, err := client.Grant(ctx, 600)
		s.must(err)
		for i := range 10 {
			_, err := client.Put(ctx, fmt.Sprint("/registry/events/", granted.ID, "/", i), "v", clientv3.WithLease(granted.ID))
			s.must(err)
		}
		return granted.ID
	}
	revoke := func(client *clientv3.Client, id clientv3.LeaseID, left int64) {
		t.Helper()
		_, err := client.Revoke(ctx, id)
		s.must(err)
		got, err := own.Get(ctx, "/registry/events/", clientv3.WithPrefix())
		if s.must(err); got.Count != left {
			t.Fatalf("%d keys are left, want %d", got.Count, left)
		}
	}
	ended := lease(own)
	s.Kill("events-3")
	s.Leader("events")
	revoke(own, ended, 0)
	lives, parted := lease(own), lease(unified)
	s.Kill("events-1", "events-2")
	for _, id := range []string{"events-1", "events-2"} {
		s.must(os.RemoveAll(filepath.Join(s.Dir, "data", id)))
	}
	s.Restart("events-1", "events-2", "events-3")
	if out, err := s.Run("recover", "--shard", "events", "--accept-data-loss", "--dir", s.Dir); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	left, err := own.TimeToLive(ctx, ended)
	if s.must(err); left.TTL != -1 {
		t.Errorf("a revoked lease is back, for %d s", left.TTL)
	}
	revoke(own, lives, 10)
	revoke(unified, parted, 0)
}
