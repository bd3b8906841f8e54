package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const leasedEvent = "/registry/events/ns/leased"

var keysByHolder = map[string]string{"pods": podKey, "events": leasedEvent}

func leaseWith(t *testing.T, client *clientv3.Client, key string) clientv3.LeaseID {
	id := grant(t, client, 600)
	put(t, client, key, "", clientv3.WithLease(id))
	return id
}

// revokeOnce is a Revoke that the client does not repeat.
func revokeOnce(ctx context.Context, client *clientv3.Client, id clientv3.LeaseID) error {
	_, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: int64(id)})
	return err
}

func TestTheRevisionOfAnyReadSettlesACanceledRevoke(t *testing.T) {
	client := startSealedEvents(t).Client("")
	for _, prefix := range keysByHolder {
		found := map[string]clientv3.LeaseID{}
		for i := range 60 {
			key := fmt.Sprint(prefix, i)
			id := leaseWith(t, client, key)
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(time.Duration(i)*100*time.Microsecond, cancel)
			_ = revokeOnce(ctx, client, id) // the reads tell
			revision := get(t, client, prefix+"-other").Header.Revision
			if get(t, client, key, clientv3.WithRev(revision)).Count > 0 {
				found[key] = id
			}
		}
		for key, id := range found {
			if left, err := client.TimeToLive(within(t), id); err != nil || left.TTL == -1 {
				t.Errorf("a read found %s, and the revoke was applied all the same: %v", key, err)
			}
		}
	}
}

// The Revoke's last step comes after the reads, or while they wait, or before them. Its router then dies.
func TestTheRevisionOfAnyReadSettlesARevokeThatIsHeldUp(t *testing.T) {
	cluster := startSealedEvents(t)
	client := cluster.Client("")
	const keys = 8 // some are in each stripe
	var holders errgroup.Group
	for holder, prefix := range keysByHolder {
		holders.Go(func() error {
			for _, heldUp := range []time.Duration{0, 2 * shardapi.SealYouth, time.Hour} {
				id, leased := grant(t, client, 600), fmt.Sprint(prefix, "/", heldUp, "/")
				for i := range keys {
					put(t, client, fmt.Sprint(leased, i), "", clientv3.WithLease(id))
				}
				revoke, revisions := cluster.seal(id, holder), make(chan int64, keys)
				var reading sync.WaitGroup
				for i := range keys {
					reading.Go(func() { revisions <- get(t, client, fmt.Sprint(prefix, "-other", i)).Header.Revision })
				}
				for began := time.Now(); len(revisions) < keys && time.Since(began) < heldUp && !t.Failed(); {
					time.Sleep(10 * time.Millisecond)
				}
				revoked := revoke() == shardapi.OK
				reading.Wait()
				close(revisions)
				for revision := range revisions {
					if left := get(t, client, leased, clientv3.WithPrefix(), clientv3.WithRev(revision)).Count; revoked && left > 0 || !revoked && left < keys {
						return fmt.Errorf("%s has %d keys at a read's revision. Revoked: %v", leased, left, revoked)
					}
				}
			}
			return nil
		})
	}
	must(t, holders.Wait())
}

func TestEventsAreListedThoughTheDefaultShardStopsInARevoke(t *testing.T) {
	cluster := startSealedEvents(t)
	sealCopy, _ := cluster.sealOwner(leaseWith(t, cluster.Client(""), leasedEvent), "events")
	events := cluster.Client("events")
	get(t, events, "/registry/events/", clientv3.WithPrefix())
	cluster.Pause("default-1")
	defer cluster.Resume("default-1")
	sealCopy()
	get(t, events, "/registry/events/", clientv3.WithPrefix(), clientv3.WithSerializable())
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := events.Get(ctx, "/registry/events/", clientv3.WithPrefix())
	knownbug.Shows(t, "a Revoke in doubt stops the reads of its keys", err)
}

func TestADeadRoutersSealsGoByThemselves(t *testing.T) {
	cluster := startSealedEvents(t)
	client := cluster.Client("")
	ids, revokes := map[string]clientv3.LeaseID{}, map[string]func() shardapi.Code{}
	for holder, key := range keysByHolder {
		ids[holder] = leaseWith(t, client, key)
		revokes[holder] = cluster.seal(ids[holder], holder)
	}
	for holder, id := range ids {
		eventually(t, "the seal to go", func() bool { return cluster.sealOf(holder, id) == 0 })
		if code := revokes[holder](); code != shardapi.LeaseChanged {
			t.Errorf("the late revoke gave code %d", code)
		}
	}
	cluster.Pause("default-1")
	defer cluster.Resume("default-1")
	for _, key := range keysByHolder {
		if get(t, client, key, clientv3.WithPrefix()).Count != 1 {
			t.Errorf("%s is gone", key)
		}
	}
}

func TestADeadStripeStopsNoRevoke(t *testing.T) {
	cluster := startSealedEvents(t)
	client := cluster.Client("")
	const keys = 16 // some are in each stripe
	id := leaseWith(t, client, defaultKey)
	for i := range keys {
		put(t, client, fmt.Sprint(leasedEvent, i), "", clientv3.WithLease(id))
	}
	replicas := harness.Shard(cluster.Status(), "events").Replicas
	stripe := replicas[len(replicas)-1].ID
	cluster.Pause(stripe)
	time.Sleep(2 * time.Second) // until it counts as away
	if must(t, revokeOnce(within(t), client, id)); get(t, client, defaultKey).Count > 0 {
		t.Error("the lock outlives the revoke")
	}
	cluster.Resume(stripe)
	if left := get(t, client, leasedEvent, clientv3.WithPrefix()).Count; left > 0 {
		t.Errorf("%d events outlive the revoke", left)
	}
}

func TestARevokeUnderTheCorruptAlarmIsRefusedAndStopsNoRead(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 2, replicas: 1}, {name: pods, replicas: 1}, {name: default, replicas: 1}]"})
	client := cluster.Client("")
	for holder, key := range keysByHolder {
		id := leaseWith(t, client, key)
		_, err := changeAlarm(t, cluster.Client(holder), pb.AlarmRequest_ACTIVATE, pb.AlarmType_CORRUPT, 1)
		must(t, err)
		if err := revokeOnce(within(t), client, id); !errors.Is(err, rpctypes.ErrGRPCCorrupt) {
			t.Fatalf("revoking a lease with a key in %s: %v", holder, err)
		}
		if get(t, client, key, clientv3.WithPrefix()).Count != 1 {
			t.Errorf("%s is gone", key)
		}
	}
}

// The Revoke has 7 s, and each of its steps that waits for the client can take two pings.
func TestReadersDoNotStarveAFarClientsRevoke(t *testing.T) {
	t.Parallel()
	must(t, revokeBesideReaders(t, "{name: pods, replicas: 1}", 700*time.Millisecond, podKey))
}

func TestReadersDoNotStarveAFarClientsFirstRevokeOverClasses(t *testing.T) {
	t.Parallel()
	err := revokeBesideReaders(t, "{name: events, replicas: 1}, {name: pods, replicas: 1}", 1300*time.Millisecond, eventKey, podKey)
	knownbug.MayShow(t, "a far client's Revoke is refused if it is its connection's first write", err)
}

// revokeBesideReaders returns the outcome of a new connection's Revoke of a lease with some keys, which are read meanwhile.
func revokeBesideReaders(t *testing.T, shards string, ping time.Duration, keys ...string) error {
	cluster := harness.Start(t, harness.Options{Config: "shards: [" + shards + ", {name: default, replicas: 1}]"})
	near := cluster.Client("")
	far, line := dialHeld(t, cluster, cluster.Endpoints("")[0])
	id := grant(t, near, 600)
	for _, key := range keys {
		put(t, near, key, "", clientv3.WithLease(id))
	}
	get(t, far, defaultKey)
	line.lag.Store(int64(ping))
	ctx, stop := context.WithCancel(t.Context())
	var reading sync.WaitGroup
	defer reading.Wait()
	defer stop()
	for _, key := range append([]string{defaultKey}, keys...) {
		reading.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_, _ = near.Get(ctx, key) // only to get in the way
			}
		})
	}
	revoking, cancel := context.WithTimeout(ctx, 7*time.Second)
	defer cancel()
	err := revokeOnce(revoking, far, id)
	for _, key := range keys {
		if err == nil && get(t, near, key).Count > 0 {
			t.Error("the key outlives the revoke")
		}
	}
	return err
}

func TestThreeHoldersRecoverFromARevokeThatOneOfThemMissed(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: leases, replicas: 1}, {name: pods, replicas: 1}, {name: events, replicas: 1}, {name: default, replicas: 1}]"})
	client := cluster.Client("")
	id, keys := grant(t, client, 600), []string{leaseKey, podKey, leasedEvent}
	for _, key := range keys {
		put(t, client, key, "", clientv3.WithLease(id))
	}
	cluster.Pause("events-1")
	err := revokeOnce(within(t), client, id)
	if cluster.Resume("events-1"); err == nil {
		t.Fatal("a lease was revoked while a shard with its key was down")
	}
	for _, key := range keys {
		eventually(t, key+" to be served", func() bool {
			got, err := client.Get(within(t), key)
			return err == nil && got.Count == 1
		})
	}
	_, err = client.Revoke(within(t), id)
	must(t, err)
	for _, key := range keys {
		if get(t, client, key).Count > 0 {
			t.Errorf("%s outlives the revoke", key)
		}
	}
}
