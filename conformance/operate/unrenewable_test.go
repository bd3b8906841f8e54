package operate

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func isUnrenewable(err error) bool {
	return status.Code(err) == codes.FailedPrecondition && strings.Contains(err.Error(), "grant a new one")
}

func (c chosenLeases) expectUnrenewable(id clientv3.LeaseID) {
	c.t.Helper()
	if renewed, err := c.client.KeepAliveOnce(patient(c.t), id); !isUnrenewable(err) {
		c.t.Errorf("a keep-alive of lease %d gave %v, %v", id, renewed, err)
	}
}

func (c chosenLeases) expectRenewable(id clientv3.LeaseID) {
	c.t.Helper()
	_, err := c.client.KeepAliveOnce(patient(c.t), id)
	check(c.t, err)
}

func TestALeaseIsLeftToExpireAfterARecovery(t *testing.T) {
	for _, shard := range []string{"default", "leases"} { // its home, and a shard with a part
		t.Run(shard, func(t *testing.T) {
			const listed, lost, later = 1, 2, 3
			c := startChosenLeases(t, "shards: [leases, default]")
			check(t, c.grant(patient(t), listed))
			check(t, c.grant(patient(t), lost))
			check(t, c.put(patient(t), "old", listed))
			c.leaveBehind(shard)
			check(t, c.put(patient(t), "old", lost))
			c.recoverFromBehind(shard)
			list(t, c.client, leaseKey) // the router has found the leaders
			list(t, c.client, "/in/default")

			check(t, c.grant(patient(t), later))
			for _, id := range []clientv3.LeaseID{listed, lost, later} {
				check(t, c.put(patient(t), "new", id))
			}
			c.expectRenewable(later)
			c.expectListed(listed, 2)
			for _, id := range []clientv3.LeaseID{listed, lost} {
				c.expectUnrenewable(id)
				c.expectKeys("new", id, 1)
				check(t, c.revoke(patient(t), id))
				c.expectKeys("old", id, 0)
				c.expectKeys("new", id, 0)
			}
		})
	}
}

// clientv3 renews all its leases on one stream, which the old one's refusals must not end.
func TestARestoredLeaseEndsOnlyItsOwnSession(t *testing.T) {
	const config = "shards: [{name: default, replicas: 1}]"
	const old = 1
	c := startChosenLeases(t, config)
	check(t, c.grant(patient(t), old))
	c = c.restored(config)
	lease, err := c.client.Grant(patient(t), 60)
	check(t, err)
	refused, err := c.client.KeepAlive(t.Context(), old)
	check(t, err)
	renewed, err := c.client.KeepAlive(t.Context(), lease.ID)
	check(t, err)
	if <-renewed == nil {
		t.Error("the new lease's session has ended")
	}
	if answer := <-refused; answer != nil {
		t.Errorf("the restored lease was renewed: %v", answer)
	}
}

// The recovery loses the holder's key, and its client is still within its TTL.
func TestALeaseFromBeforeARecoveryWinsNoLock(t *testing.T) {
	for shard, name := range map[string]string{"default": "/lock", "leases": leaseKey} {
		t.Run(shard, func(t *testing.T) {
			const waiter, later = 1, 2
			c := startChosenLeases(t, "shards: [leases, default]")
			locks, elections := v3lockpb.NewLockClient(c.client.ActiveConnection()), v3electionpb.NewElectionClient(c.client.ActiveConnection())
			lock := func(ctx context.Context, id int64) error {
				_, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(name), Lease: id})
				return err
			}
			check(t, c.grant(patient(t), waiter))
			c.putKey(name+"-other", waiter)
			c.leaveBehind(shard)
			check(t, lock(patient(t), 0))
			c.recoverFromBehind(shard)
			check(t, c.hasKeys(name+"/", 0))

			if err := lock(patient(t), waiter); !isUnrenewable(err) {
				t.Errorf("a Lock with the old lease gave %v", err)
			}
			if _, err := elections.Campaign(patient(t), &v3electionpb.CampaignRequest{Name: []byte(name), Lease: waiter}); !isUnrenewable(err) {
				t.Errorf("a Campaign with the old lease gave %v", err)
			}
			check(t, c.hasKeys(name+"/", 0))
			check(t, c.grant(patient(t), later))
			check(t, lock(patient(t), later))
		})
	}
}

func (c chosenLeases) lock(name string, id clientv3.LeaseID) error {
	_, err := v3lockpb.NewLockClient(c.client.ActiveConnection()).Lock(patient(c.t), &v3lockpb.LockRequest{Name: []byte(name), Lease: int64(id)})
	return err
}

// The lock's shard gets its part of the lease only after the restore.
func TestALeaseFromBeforeARestoreWinsNoLockAndLeadsNoElection(t *testing.T) {
	const config = "shards: [{name: app, prefixes: [/app/], replicas: 1}, {name: default, replicas: 1}]"
	const waiter, candidate, later = 1, 2, 3
	c := startChosenLeases(t, config)
	check(t, c.grant(patient(t), waiter))
	check(t, c.grant(patient(t), candidate))
	c.putKey("/app/election/first", candidate)
	c = c.restored(config)
	check(t, c.grant(patient(t), later))
	if err := c.lock("/app/lock", waiter); !isUnrenewable(err) {
		t.Errorf("a Lock with the old lease gave %v", err)
	}
	check(t, c.hasKeys("/app/lock/", 0))
	check(t, c.lock("/app/lock", later))

	elections, election := v3electionpb.NewElectionClient(c.client.ActiveConnection()), &v3electionpb.LeaderRequest{Name: []byte("/app/election")}
	expectLeader := func(want string, wantCode codes.Code) {
		t.Helper()
		observing, err := elections.Observe(patient(t), election)
		check(t, err)
		for _, ask := range []func() (*v3electionpb.LeaderResponse, error){
			observing.Recv, func() (*v3electionpb.LeaderResponse, error) { return elections.Leader(patient(t), election) },
		} {
			if named, err := ask(); string(named.GetKv().GetKey()) != want || status.Code(err) != wantCode {
				t.Errorf("the leader is %v: %v", named, err)
			}
		}
	}
	c.putKey("/app/election/second", later)
	expectLeader("", codes.FailedPrecondition)
	check(t, c.revoke(patient(t), candidate))
	expectLeader("/app/election/second", codes.OK)
}

// The new shard has had no loss of its own, and no keep-alive has told the home of the old one's.
func TestALeaseFromBeforeARecoveryWinsNoLockAfterASplit(t *testing.T) {
	const waiter = 1
	c := startChosenLeases(t, "shards: [{name: app, prefixes: [/app/]}, {name: default, replicas: 1}]")
	check(t, c.grant(patient(t), waiter))
	c.putKey("/app/s/other", waiter)
	c.leaveBehind("app")
	check(t, c.lock("/app/s/lock", 0))
	c.recoverFromBehind("app")
	c.Restart("app-1")
	c.WaitReady()
	run(t, c.Cluster, "split", "/app/s/", "sales", "--no-kubernetes", "--replicas", "1", "--dir", c.Dir)
	if err := c.lock("/app/s/lock", waiter); !isUnrenewable(err) {
		t.Errorf("a Lock with the old lease gave %v", err)
	}
}

// startWithLostLease has a key whose lease the default shard has lost.
func startWithLostLease(t *testing.T, lost clientv3.LeaseID) chosenLeases {
	c := startChosenLeases(t, "shards: [{name: leases, replicas: 1}, default]")
	c.leaveBehind("default")
	list(t, c.client, "/in/default") // the router knows the leader
	check(t, c.grant(patient(t), lost))
	check(t, c.put(patient(t), "old", lost))
	c.recoverFromBehind("default")
	list(t, c.client, "/in/default")
	return c
}

func TestARevokeEndsTheKeysOfALeaseThatItsHomeHasLost(t *testing.T) {
	const lost = 1
	c := startWithLostLease(t, lost)
	if err := c.revoke(patient(t), lost); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		t.Errorf("the Revoke gave %v", err)
	}
	c.expectKeys("old", lost, 0)
}

func TestAnExportKeepsTheKeysOfALeaseThatItsHomeHasLost(t *testing.T) {
	const lost = 1
	c := startWithLostLease(t, lost)
	file := filepath.Join(t.TempDir(), "etcd.db")
	run(t, c.Cluster, "export", "--snapshot", file, "--cut-over", "--dir", c.Dir)
	if kvs := list(t, c.Dial(nil, c.RestoreEtcd(file)), leaseKey).Kvs; len(kvs) != 1 || kvs[0].Lease == 0 || kvs[0].Lease == lost {
		t.Errorf("the etcd has %v", kvs)
	}
}

func TestNoKeepAliveIsConfirmedOverKeysThatExpiredBeforeTheirOrderingGroupWasRecovered(t *testing.T) {
	c := startChosenLeases(t, "shards: [{name: events, stripes: 2}, {name: default, replicas: 1}]")
	c.leaveBehind("events")
	list(t, c.client, "/registry/events/") // the router knows the leader
	lease, err := c.client.Grant(patient(t), 15)
	check(t, err)
	key := fmt.Sprint("/registry/events/n/", lease.ID)
	c.putKey(key, lease.ID)
	c.Kill("default-1") // whose leases' time stands still
	c.WaitFor("the key to expire", func(adminapi.Status) bool { return c.hasKeys(key, 0) == nil })
	c.recoverFromBehind("events")
	c.Restart("default-1")
	list(t, c.client, "/registry/events/") // the router has found the leaders
	list(t, c.client, "/in/default")
	renewed, err := c.client.KeepAliveOnce(patient(t), lease.ID)
	if !isUnrenewable(err) && (err == nil || c.part("default", lease.ID).Kind != shardapi.NoLease) {
		t.Errorf("a keep-alive gave %v, %v", renewed, err)
	}
}
