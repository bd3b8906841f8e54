package operate

import (
	"context"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
)

// foundWithOrphan founds a cluster of one shard on a, b and c. It returns a client of a router on another machine, and a function
// that leaves that router without its supervisor.
func foundWithOrphan(t *testing.T) (f *fleet, client *clientv3.Client, orphan func() *harness.Process) {
	f = newFleet(t)
	f.edit(small, "shards: [{name: default, stripes: 1}]\n")
	f.foundWithEdge("[{name: main, unified: true, routers: 1, machines: [edge]}]")
	router, client, _ := f.firstRouter()
	return f, client, func() *harness.Process {
		argv := harness.Find(f.statusOn("edge"), router.ID).Argv
		f.stop("edge")
		return f.Spawn(argv...)
	}
}

func TestARouterThatSleptThroughTheFirstStripesCatchesUpAlone(t *testing.T) {
	t.Parallel()
	f, client, orphan := foundWithOrphan(t)
	router := orphan()
	f.waitUntil("the router", func() bool { return listening(client.Endpoints()[0]) })
	lease, err := client.Grant(patient(t), 600)
	check(t, err)
	const keys = 5
	for i := range keys {
		_, err := client.Put(patient(t), fmt.Sprint(sales, i), "", clientv3.WithLease(lease.ID))
		check(t, err)
	}
	router.Signal(syscall.SIGSTOP)
	f.wantStripes(2)
	f.change("apply")
	router.Signal(syscall.SIGCONT)
	f.waitUntil("the router to list the lease's keys", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		got, err := client.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys())
		if err == nil && len(got.Keys) != keys {
			t.Fatalf("it says that the lease has %d of its %d keys", len(got.Keys), keys)
		}
		return err == nil
	})
	put(t, client, sales+"a", "after")
}

// A supervisor leaves its routers to a command that runs, though that command may be a later one than they have missed.
func TestARouterThatMissedASplitCatchesUpThoughItsMachineReturnsDuringACommand(t *testing.T) {
	t.Parallel()
	f, victim, endpoint := splitFleet(t)
	var others []string
	for _, m := range f.file().Machines {
		if m.Name != victim {
			others = append(others, m.Name)
		}
	}
	f.wipe(victim)
	admin, err := host.OpenDir(filepath.Join(f.Dir, others[0]))
	check(t, err)
	defer admin.Close()
	hold, err := admin.Catalog().Hold(patient(t), "export")
	check(t, err)
	defer hold.Close()
	resume := f.pauseSupervisors(others...)
	f.start(victim)
	for _, r := range f.statusOn(victim).Routers {
		if r.Machine == victim {
			f.Spawn(r.Argv...)
		}
	}
	f.waitUntil("the router with the old file", func() bool { return listening(endpoint) })
	resume()
	f.waitReadyOn(victim, 3)
	expect(t, f.Dial(nil, endpoint), sales+"a", "before")
}

const twoLanes = "[{name: main, unified: true, routers: 1, machines: [edge]}, {name: own, shards: [default], routers: 1, machines: [edge]}]"

func TestARevokeReachesAShardThatHasGotStripesAndThatItsRouterDoesNotServe(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit(small, "shards: [{name: events, stripes: 1}]\n")
	unified := f.Dial(nil, f.foundWithEdge(twoLanes).Endpoints...)
	own := f.Dial(nil, f.file().Router("own-a").Ports[0].Address)
	f.edit("stripes: 1", "stripes: 2")
	f.change("apply")
	for _, name := range []string{"a", "b", "c"} {
		f.stop(name)
		f.start(name)
		f.waitReady()
	}
	const key = "/registry/events/shop/a"
	lease, err := own.Grant(patient(t), 600)
	check(t, err)
	f.waitUntil("a put on the lease", func() bool {
		_, err := unified.Put(patient(t), key, "", clientv3.WithLease(lease.ID))
		return err == nil
	})
	_, err = own.Revoke(patient(t), lease.ID)
	check(t, err)
	if got, err := unified.Get(patient(t), key); err != nil || got.Count > 0 {
		t.Errorf("after the Revoke, a get gave %v, %v", got, err)
	}
}

func TestALaneListsALeasesKeysAfterASplitOfAShardThatItDoesNotServe(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit(small, "shards: [{name: events, stripes: 1}]\nadmission: {rules: [{prefix: /kept/, verbs: [delete], deny: true}]}\n")
	unified := f.Dial(nil, f.foundWithEdge(twoLanes).Endpoints...)
	for _, split := range [][]string{{sales, "sales"}, {"/registry/events/shop/", "shop"}} {
		run(t, f.Cluster, "split", split[0], split[1], "--no-kubernetes", "--dir", filepath.Join(f.Dir, "a"))
	}
	own := f.Dial(nil, f.file().Router("own-a").Ports[0].Address)
	lease, err := own.Grant(patient(t), 600)
	check(t, err)
	for _, key := range []string{sales + "a", "/registry/events/shop/a"} {
		_, err := unified.Put(patient(t), key, "", clientv3.WithLease(lease.ID))
		check(t, err)
	}
	if got, err := own.TimeToLive(patient(t), lease.ID, clientv3.WithAttachedKeys()); err != nil || len(got.Keys) != 1 {
		t.Errorf("listing the keys of the port's shards gave %v, %v", got, err)
	}
	_, err = own.Revoke(patient(t), lease.ID)
	check(t, err)
}
