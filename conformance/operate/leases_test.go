package operate

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/wire/pause"
)

func awaitCount(t *testing.T, client *clientv3.Client, prefix string, want int64) {
	t.Helper()
	for ctx := patient(t); ; time.Sleep(10 * time.Millisecond) {
		got, err := client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if check(t, err); got.Count == want {
			return
		}
	}
}

// shortTTL is one that a test can wait out, and that a busy machine still renews in time.
const shortTTL = 10

// keepAlive renews a lease until the test ends, or stop is called.
func keepAlive(t *testing.T, client *clientv3.Client, id clientv3.LeaseID) (stop func()) {
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		for pause.For(ctx, 500*time.Millisecond) {
			_, _ = client.KeepAliveOnce(ctx, id) // the keys tell
		}
	}()
	return stop
}

func TestPartsEndWithNoUnifiedRouter(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: twoShards, Args: []string{"--no-restart"}})
	client := c.Client("")
	var writers errgroup.Group
	writers.SetLimit(64)
	for i := range 3000 { // more than one entry ends
		writers.Go(func() error {
			lease, err := client.Grant(t.Context(), 5)
			if err == nil {
				_, err = client.Put(t.Context(), fmt.Sprint(leaseKey, i), "", clientv3.WithLease(lease.ID))
			}
			return err
		})
	}
	check(t, writers.Wait())
	c.Kill("main-a", "main-b", c.Leader("leases"))
	c.Leader("leases")
	awaitCount(t, c.Client("leases"), leaseKey, 0)
}

// The default shard is restored from an earlier moment than the lease shard, as a recovery also leaves it.
func TestPartsThatTheirHomeHasLostFollowTheirLeases(t *testing.T) {
	t.Parallel()
	const kept, grantedAgain = 1, 3
	lost := []clientv3.LeaseID{math.MinInt64, 2, math.MaxInt64}
	c := harness.Start(t, harness.Options{Config: twoShards})
	client, earlier, later := c.Client(""), filepath.Join(t.TempDir(), "earlier"), filepath.Join(t.TempDir(), "later")
	grant := func(id, ttl int64) {
		_, err := clientv3.RetryLeaseClient(client).LeaseGrant(patient(t), &pb.LeaseGrantRequest{ID: id, TTL: ttl})
		check(t, err)
	}
	grant(kept, 3600)
	grant(grantedAgain, 3600)
	run(t, c, "backup", earlier, "--dir", c.Dir)
	_, err := client.Revoke(patient(t), grantedAgain)
	check(t, err)
	for _, id := range lost {
		grant(int64(id), shortTTL)
		keepAlive(t, client, id)
	}
	grant(grantedAgain, 3600)
	for _, id := range append(lost, kept, grantedAgain) {
		_, err := client.Put(patient(t), fmt.Sprint(leaseKey, id), "v", clientv3.WithLease(id))
		check(t, err)
	}
	run(t, c, "backup", later, "--dir", c.Dir)
	c.Stop()

	var was, now backup.Manifest
	check(t, json.Unmarshal([]byte(read(t, filepath.Join(earlier, "manifest.json"))), &was))
	check(t, json.Unmarshal([]byte(read(t, filepath.Join(later, "manifest.json"))), &now))
	if now.Shards[1].Name != "default" {
		t.Fatalf("the home was not the last to be saved: %v", now.Shards)
	}
	now.Shards[1] = was.Shards[1]
	mixed, err := json.Marshal(now)
	check(t, err)
	write(t, filepath.Join(later, "manifest.json"), string(mixed))
	check(t, os.Rename(filepath.Join(earlier, "default.state"), filepath.Join(later, "default.state")))

	client = harness.Start(t, harness.Options{Config: twoShards, Args: []string{"--restore", later}}).Client("")
	for _, id := range lost {
		awaitCount(t, client, fmt.Sprint(leaseKey, id), 0)
	}
	for _, id := range []clientv3.LeaseID{kept, grantedAgain} {
		awaitRecord(t, client, id)
		expect(t, client, fmt.Sprint(leaseKey, id), "v")
	}
	_, err = client.Revoke(patient(t), kept)
	check(t, err)
	awaitCount(t, client, leaseKey, 1)
	_, err = client.Revoke(patient(t), grantedAgain)
	check(t, err)
	awaitCount(t, client, leaseKey, 0)
}

func TestARecoveryOfTheHomeEndsOnlyTheLeasesThatItLost(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: twoShards, Args: []string{"--no-restart"}})
	client := c.Client("")
	putLeased := func(key string, lease clientv3.LeaseID) {
		_, err := client.Put(patient(t), leaseKey+key, "v", clientv3.WithLease(lease))
		check(t, err)
	}
	kept, err := client.Grant(patient(t), 3600)
	check(t, err)
	put(t, client, "after the grant", "")
	run(t, c, "check", "default", "--dir", c.Dir) // so every replica has the grant

	// What follows never reaches default-3, from whose log the shard is recovered.
	c.Kill("default-3")
	lost, err := client.Grant(patient(t), shortTTL)
	check(t, err)
	putLeased("kept", kept.ID)
	putLeased("lost", lost.ID)
	c.Kill("default-1", "default-2")
	check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "default-2")))
	c.Restart("default-2", "default-3")
	run(t, c, "recover", "--shard", "default", "--accept-data-loss", "--dir", c.Dir)

	awaitCount(t, client, leaseKey+"lost", 0)
	awaitRecord(t, client, kept.ID)
	expect(t, client, leaseKey+"kept", "v")
}

// awaitRecord waits for a lease to list its one key, which it does only once the key's part is on record.
func awaitRecord(t *testing.T, client *clientv3.Client, id clientv3.LeaseID) {
	t.Helper()
	for ctx := patient(t); ; time.Sleep(10 * time.Millisecond) {
		left, err := client.TimeToLive(ctx, id, clientv3.WithAttachedKeys())
		if check(t, err); len(left.Keys) == 1 {
			return
		}
	}
}
