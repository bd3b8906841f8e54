package operate

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Earlier releases lent a lease to other shards as a copy with no timer.
func TestLeasesThatEarlierReleasesLentOpenWhole(t *testing.T) {
	t.Parallel()
	for release, stripes := range map[string]string{
		harness.FirstRelease: "", harness.SecondRelease: "stripes: 2, ", harness.ThirdRelease: "stripes: 2, ", harness.LastRelease: "stripes: 2, ",
	} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			config := "shards: [{name: leases, replicas: 1}, {name: events, " + stripes + "replicas: 1}, {name: default, replicas: 1}]"
			cluster := harness.New(t, harness.Options{Config: config, Args: []string{"--no-restart"}})
			current, dir := cluster.Executable, filepath.Join(t.TempDir(), "backup")
			cluster.Executable = harness.Release(t, release)
			cluster.Up()
			old := lend(chosenLeases{cluster, t, cluster.Client("")})
			stop := keepAlive(t, old.client, old.brief)
			run(t, cluster, "backup", dir, "--dir", cluster.Dir)
			if release == harness.LastRelease { // whose Revoke seals the lease in the other shards, and then waits for this one
				cluster.Pause("leases-1")
				go func(ctx context.Context) { _ = old.revoke(ctx, old.used) }(patient(t))
				time.Sleep(500 * time.Millisecond)
				cluster.Kill("main-a", "main-b")
			}
			cluster.KillAll()
			stop()
			check(t, old.client.Close())

			cluster.Executable = current
			cluster.Up()
			old.expectWholeIn(chosenLeases{cluster, t, cluster.Client("")}, chosenLeases.expectRenewable)
			restored := restoreChosenLeases(t, config, dir)
			old.expectWholeIn(restored, chosenLeases.expectUnrenewable)
			for _, client := range []*clientv3.Client{cluster.Client(""), restored.client} {
				for _, prefix := range lentPrefixes {
					awaitCount(t, client, fmt.Sprint(prefix, old.brief, "/"), 0)
				}
			}
		})
	}
}

var lentPrefixes = []string{"/registry/leases/", "/registry/events/", "/in/default/"}

// lentLeases have a key in each shard.
type lentLeases struct {
	chosenLeases
	brief, idle, used, chosen clientv3.LeaseID
}

func lend(c chosenLeases) lentLeases {
	l := lentLeases{chosenLeases: c, chosen: 7}
	check(c.t, c.grant(patient(c.t), l.chosen))
	for id, ttl := range map[*clientv3.LeaseID]int64{&l.brief: shortTTL, &l.idle: 1000, &l.used: 3600} {
		lease, err := c.client.Grant(patient(c.t), ttl)
		check(c.t, err)
		*id = lease.ID
	}
	for _, id := range []clientv3.LeaseID{l.brief, l.idle, l.used, l.chosen} {
		for _, prefix := range lentPrefixes {
			c.putKey(fmt.Sprint(prefix, id, "/old"), id)
		}
	}
	return l
}

func (l lentLeases) expectWholeIn(c chosenLeases, expectKeepAlive func(chosenLeases, clientv3.LeaseID)) {
	t := c.t
	for _, id := range []clientv3.LeaseID{l.used, l.chosen} {
		expectKeepAlive(c, id)
		for _, prefix := range lentPrefixes {
			c.putKey(fmt.Sprint(prefix, id, "/new"), id)
		}
		c.expectListed(id, 2*len(lentPrefixes))
		check(t, c.revoke(patient(t), id))
		for _, prefix := range lentPrefixes {
			check(t, c.hasKeys(fmt.Sprint(prefix, id, "/"), 0))
		}
		if err := c.put(patient(t), "late", id); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			t.Errorf("a put on the revoked lease gave %v", err)
		}
	}
	for i, shard := range []string{"leases", "events"} {
		c.WaitFor("an idle lease's timer in "+shard, func(adminapi.Status) bool { return c.part(shard, l.idle).Kind == shardapi.OpenPart })
		c.expectTTL(fmt.Sprint(lentPrefixes[i], l.idle, "/old"), 1000)
	}
}

// The last release that lent leases listed in the manifest those that ended between the saving of their keys and of their own shard.
func TestALeaseThatEndedInAnEarlierReleasesBackupKeepsItsKeysForItsTime(t *testing.T) {
	t.Parallel()
	const config, ttl = "shards: [{name: leases, replicas: 1}, {name: default, replicas: 1}]", 1000
	cluster := harness.New(t, harness.Options{Config: config})
	cluster.Executable = harness.Release(t, harness.LastRelease)
	cluster.Up()
	c := chosenLeases{cluster, t, cluster.Client("")}
	lease, err := c.client.Grant(patient(t), ttl)
	check(t, err)
	c.putKey(leaseKey, lease.ID)
	early, late := filepath.Join(t.TempDir(), "early"), filepath.Join(t.TempDir(), "late")
	run(t, cluster, "backup", early, "--dir", c.Dir)
	check(t, c.revoke(patient(t), lease.ID))
	run(t, cluster, "backup", late, "--dir", c.Dir)
	takeLastShardFrom(t, late, early)
	manifest := filepath.Join(early, "manifest.json")
	write(t, manifest, fmt.Sprintf(`{"ended_leases": [{"lender": "default", "id": %d, "serial": 1, "ttl": %d}], %s`, lease.ID, ttl, read(t, manifest)[1:]))
	restoreChosenLeases(t, config, early).expectTTL(leaseKey, ttl)
}
