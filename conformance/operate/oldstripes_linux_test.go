package operate

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// c is away for a change of stripes, and hears of it from the machine with the routers once a and b have lost their disks.
func TestASurvivorThatMissedAChangeOfStripesKeepsItsKeys(t *testing.T) {
	t.Parallel()
	for _, stripes := range []int{1, 2} {
		t.Run(fmt.Sprint("from ", stripes), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t)
			f.edit(small, fmt.Sprintf("shards: [{name: default, stripes: %d}]\n%s", stripes, edgeLane))
			f.edit("machines:\n", "machines:\n  - {name: edge, address: 127.0.0.1, runs: routers}\n")
			run(t, f.Cluster, "plan", f.ConfigFile)
			for _, name := range []string{"a", "b", "c", "edge"} {
				f.start(name, "--init")
			}
			client := f.Dial(nil, f.waitReady().Endpoints...)
			stir(t, client, rand.New(rand.NewPCG(7, 8)), 0)
			want, _ := liveKeys(t, client, "/a/")
			release := f.holdSwitch(client, 3)
			f.change("check")
			f.stop("c")
			release()
			f.waitUntil("the change to end", func() bool { return len(f.fileOn("edge").Restriping()) == 0 })
			f.wipe("a", "b")
			f.startEach([]string{"c", "a", "b"})
			f.waitUntil("c to hear of that", func() bool { return len(f.fileOn("c").Restriping()) == 0 })
			f.awaitReplicasOn("c", "a", "b")

			refused(t, f.Cluster, "back to its old stripes, repeat with", "recover", "--shard", "default", "--config", f.ConfigFile)
			f.change("recover", "--shard", "default", "--accept-data-loss")
			release() // the alarm is in the recovered log
			got, _ := liveKeys(t, client, "/a/")
			sameKeys(t, "after the recovery", got, want)

			f.waitReadyOn("edge", 1)
			write(t, f.ConfigFile, read(t, filepath.Join(f.Dir, "edge", "cluster.yaml")))
			f.edit(fmt.Sprint("stripes: ", stripes), "stripes: 3")
			f.change("apply")
			got, _ = liveKeys(t, client, "/a/")
			sameKeys(t, "after the change is made again", got, want)
		})
	}
}

func TestANewStripeThatIsLostAtTheSwitchCopiesFromTheOldOnes(t *testing.T) {
	t.Parallel()
	loseANewStripeAtTheSwitch(t, false)
}

func TestANewStripeThatIsLostAtTheSwitchCopiesAnewAfterACompaction(t *testing.T) {
	t.Parallel()
	loseANewStripeAtTheSwitch(t, true)
}

// dropHistory returns once no stripe that serves can give a mirror the changes before a revision.
func (f *fleet) dropHistory(client *clientv3.Client, file *topology.Cluster, revision int64) {
	_, err := client.Compact(patient(f.t), revision)
	check(f.t, err)
	read := shardclient.Read{Op: shardapi.OpMirrorRead, Body: shardapi.MirrorRead{From: revision - 1, Stripes: 1}.Append(nil)}
	for _, stripe := range file.Default().Stripes {
		old := shardclient.ForCommand(file, stripe, nil)
		f.waitUntil("the history to go", func() bool { return old.Read(patient(f.t), read).Code == shardapi.Compacted })
		old.Close()
	}
}

func loseANewStripeAtTheSwitch(t *testing.T, compact bool) {
	f := foundStriped(t, 2)
	client := f.Dial(nil, f.waitReady().Endpoints...)
	dice := rand.New(rand.NewPCG(9, 10))
	stir(t, client, dice, 0)
	release := f.holdSwitch(client, 3)
	file, admin := f.fileOn("a"), f.admin()
	lost := file.Default().Spares[0]
	for _, r := range lost.Replicas {
		f.waitUntil(r.ID+" to have keys", func() bool {
			var s replica.Status
			return admin.Get(patient(t), r.AdminAddress, "/status", &s) == nil && s.Keys > 0
		})
	}
	f.stopEach([]string{"b", "c"})
	for _, r := range lost.Replicas {
		if r.Machine.Name != "a" {
			check(t, os.RemoveAll(filepath.Join(f.Dir, r.Machine.Name, "data", r.ID)))
		}
	}
	f.startEach([]string{"b", "c"})
	order := shardclient.ForCommand(file, file.Default(), nil)
	defer order.Close()
	tellUntil := func(op shardapi.Op, body []byte, code shardapi.Code) {
		f.waitUntil("the ordering group", func() bool {
			return order.Do(patient(t), op, body, admission.Ticket{Level: admission.System, Cost: 1}).Code == code
		})
	}
	// The survivor's last note can arrive at any time. A fence around unused keys holds the switch as the alarm did, but lets writes in.
	unused := shardapi.KeyRange{Start: []byte("/y/"), End: []byte("/z/")}
	tellUntil(shardapi.OpFence, shardapi.Fence{Keys: unused, Level: shardapi.NoAccess}.Append(nil), shardapi.OK)
	release()
	var lease *clientv3.LeaseGrantResponse
	var err error
	f.waitUntil("a lease", func() bool { lease, err = client.Grant(patient(t), 3600); return err == nil })
	f.waitUntil("the old stripes", func() bool { _, err = client.Get(patient(t), "/a/", clientv3.WithPrefix()); return err == nil })
	stir(t, client, dice, lease.ID)
	want, revision := liveKeys(t, client, "/a/")
	if compact {
		f.dropHistory(client, file, revision)
	}
	tellUntil(shardapi.OpFence, shardapi.Fence{Keys: unused, Level: shardapi.Open}.Append(nil), shardapi.OK)
	level := shardapi.MirrorNote{Edition: lost.Edition, Stripe: lost.Stripe, Kept: -1, Through: revision}
	tellUntil(shardapi.OpNoteMirror, level.Append(nil), shardapi.Superseded) // as if the stripe had been level just before it was lost, so the shard switches

	f.change("recover", "--shard", "default", "--accept-data-loss")
	f.change("apply")
	got, _ := liveKeys(t, client, "/a/")
	sameKeys(t, "after the recovery", got, want)
	stir(t, client, dice, lease.ID)
	_, err = client.Revoke(patient(t), lease.ID)
	check(t, err)
	for _, kv := range list(t, client, "/a/").Kvs {
		if kv.Lease != 0 {
			t.Errorf("%s has outlasted its lease", kv.Key)
		}
	}
	f.change("check")
}
