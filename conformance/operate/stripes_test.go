package operate

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

const eventPrefix = "/registry/events/"

func list(t *testing.T, client *clientv3.Client, prefix string) *clientv3.GetResponse {
	t.Helper()
	got, err := client.Get(patient(t), prefix, clientv3.WithPrefix())
	check(t, err)
	return got
}

func eventLayout(setting string) string {
	return fmt.Sprintf("shards: [{name: events, replicas: 1, %s}, {name: default, replicas: 1}]", setting)
}

// Each cluster is restored from a backup of the one before.
func TestRestoreDealsKeysToAnyNumberOfStripes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: eventLayout("stripes: 2")})
	lease, err := c.Client("").Grant(patient(t), 3600)
	check(t, err)
	for i, client := 0, c.Client(""); i < 60; i++ {
		_, err := client.Put(patient(t), fmt.Sprint(eventPrefix, "ns", i%7, "/", i), strings.Repeat(fmt.Sprint(i), 100), clientv3.WithLease(lease.ID*clientv3.LeaseID(i%2)))
		check(t, err)
	}
	want := list(t, c.Client(""), eventPrefix)
	for _, layout := range []string{"stripes: 3", "stripes: 3", "stripes: 2", "stripes: 1", "stripes: 2"} {
		dir := filepath.Join(t.TempDir(), "backup")
		run(t, c, "backup", dir, "--dir", c.Dir)
		run(t, c, "verify", dir)
		c.Stop()
		c = harness.Start(t, harness.Options{Config: eventLayout(layout), Args: []string{"--restore", dir}})
		got := list(t, c.Client("events"), eventPrefix)
		if fmt.Sprint(got.Kvs) != fmt.Sprint(want.Kvs) || got.Header.Revision < want.Header.Revision+1_000_000_000 {
			t.Fatalf("with %s, got at revision %d\n%v\nwant\n%v", layout, got.Header.Revision, got.Kvs, want.Kvs)
		}
		want = got
	}
	_, err = c.Client("").Revoke(patient(t), lease.ID)
	check(t, err)
	c.WaitFor("the lease's keys to go", func(adminapi.Status) bool { return list(t, c.Client("events"), eventPrefix).Count == 30 })
}

func TestARestoreRefusesANewNameForAStripedShard(t *testing.T) {
	t.Parallel()
	const layout = "shards: [{name: %s, prefixes: [/a/], replicas: 1, stripes: %d}, {name: default, replicas: 1}]"
	c, dir := harness.Start(t, harness.Options{Config: fmt.Sprintf(layout, "a", 2)}), filepath.Join(t.TempDir(), "backup")
	run(t, c, "backup", dir, "--dir", c.Dir)
	c.Stop()
	for _, stripes := range []int{1, 2} {
		c = harness.New(t, harness.Options{Config: fmt.Sprintf(layout, "b", stripes), Args: []string{"--restore", dir}})
		refused(t, c, "has no shard b", c.UpArgs()...)
	}
}

// One client writes its keys in turn, so a backup of one moment has no gap among them.
func TestBackupOfStripesIsOfOneMoment(t *testing.T) {
	t.Parallel()
	const config = "shards: [{name: default, stripes: 3}]"
	c := harness.Start(t, harness.Options{Config: config})
	client, dir, done := c.Client(""), filepath.Join(t.TempDir(), "backup"), make(chan struct{})
	put(t, client, "n/000000", "v")
	var load errgroup.Group
	load.Go(func() (err error) {
		for n := 1; err == nil; n++ {
			select {
			case <-done:
				return nil
			default:
				_, err = client.Put(t.Context(), fmt.Sprintf("n/%06d", n), "v")
			}
		}
		return err
	})
	before := list(t, client, "n/").Count
	run(t, c, "backup", dir, "--dir", c.Dir)
	close(done)
	check(t, load.Wait())
	c.Stop()
	restored := harness.Start(t, harness.Options{Config: config, Args: []string{"--restore", dir}})
	got := list(t, restored.Client(""), "n/")
	if last := string(got.Kvs[got.Count-1].Key); got.Count < before || last != fmt.Sprintf("n/%06d", got.Count-1) {
		t.Errorf("the backup has %d keys up to %s, and there were %d before it", got.Count, last, before)
	}
	run(t, restored, "check", "--dir", restored.Dir)
}

func TestRecoverOfStripesMakesClientsRelist(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: leases, stripes: 2}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client := c.Client("leases")
	loseTwo := func(groups ...string) {
		for _, group := range groups {
			run(t, c, "move-leader", group+"-3", "--dir", c.Dir)
			c.Kill(group+"-1", group+"-2")
			check(t, os.RemoveAll(filepath.Join(c.Dir, "data", group+"-1")))
			check(t, os.RemoveAll(filepath.Join(c.Dir, "data", group+"-2")))
			c.Restart(group+"-1", group+"-2")
		}
	}
	recovers := func(seen int64, keys int64) {
		t.Helper()
		run(t, c, "recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir)
		c.WaitReady()
		if got := list(t, client, leaseKey).Count; got != keys {
			t.Errorf("%d keys are left of %d", got, keys)
		}
		mustRelist(t, client, seen)
		put(t, client, leaseKey+"0", "again")
		run(t, c, "check", "--dir", c.Dir)
	}
	for i := range 10 {
		put(t, client, fmt.Sprint(leaseKey, i), "v")
	}
	seen := list(t, client, leaseKey).Header.Revision
	loseTwo("leases-s0")
	recovers(seen, 10)

	seen = list(t, client, leaseKey).Header.Revision
	loseTwo("leases")
	refused(t, c, "each would also restart", "recover", "--shard", "leases", "--dir", c.Dir)
	recovers(seen, 10)

	seen = list(t, client, leaseKey).Header.Revision
	loseTwo("leases", "leases-s0", "leases-s1")
	recovers(seen, 10)
}

func TestRecoverOfStripesGoesOnWithoutAReplicaThatHangs(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: leases, stripes: 2}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client := c.Client("leases")
	for i := range 10 {
		put(t, client, fmt.Sprint(leaseKey, i), "old")
	}
	seen := list(t, client, leaseKey).Header.Revision
	const hung = "leases-s1-1" // it will wake as a leader
	for _, leader := range []string{"leases-3", hung} {
		run(t, c, "move-leader", leader, "--dir", c.Dir)
	}
	c.Pause(hung)
	c.Kill("leases-1", "leases-2")
	check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "leases-2")))
	c.Restart("leases-2")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if out, err := exec.CommandContext(ctx, c.Executable, "recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir).CombinedOutput(); err != nil {
		c.Resume(hung)
		t.Fatalf("recover gave %v:\n%s", err, out)
	}
	c.Resume(hung)
	c.Restart("leases-1")
	c.WaitReady()
	if got := list(t, client, leaseKey).Count; got != 10 {
		t.Errorf("%d keys are left of 10", got)
	}
	mustRelist(t, client, seen)
	run(t, c, "check", "--dir", c.Dir)
}

func TestRecoverOfALoneOrderingReplicaKeepsTheKeys(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: leases, stripes: 2, replicas: 1}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client := c.Client("leases")
	for i := range 10 {
		put(t, client, fmt.Sprint(leaseKey, i), "v")
	}
	seen := list(t, client, leaseKey).Header.Revision
	c.Kill("leases-1")
	check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "leases-1")))
	c.Restart("leases-1")
	run(t, c, "recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir)
	c.WaitReady()
	if got := list(t, client, leaseKey).Count; got != 10 {
		t.Errorf("%d keys are left of 10", got)
	}
	mustRelist(t, client, seen)
}

func TestRecoverOfAStripeRepeatsTheDeletesThatItsSurvivorMissed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: leases, stripes: 2}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client, ctx := c.Client("leases"), t.Context()
	lease, err := client.Grant(ctx, 3600)
	check(t, err)
	for i := range 10 {
		put(t, client, fmt.Sprint(leaseKey, "/deleted/", i), "v")
		put(t, client, fmt.Sprint(leaseKey, "/kept/", i), "v")
		_, err = client.Put(ctx, fmt.Sprint(leaseKey, "/leased/", i), "v", clientv3.WithLease(lease.ID))
		check(t, err)
	}
	run(t, c, "move-leader", "leases-s0-3", "--dir", c.Dir)
	run(t, c, "move-leader", "leases-s0-1", "--dir", c.Dir)
	c.Kill("leases-s0-3")

	_, err = client.Revoke(ctx, lease.ID)
	check(t, err)
	_, err = pb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: int64(lease.ID), TTL: 3600})
	check(t, err)
	_, err = client.Delete(ctx, leaseKey+"/deleted/", clientv3.WithPrefix())
	check(t, err)
	for range 6 { // more than is kept once every replica has them
		_, err = client.Delete(ctx, leaseKey+strings.Repeat("x", 128<<10), clientv3.WithPrefix())
		check(t, err)
		put(t, client, leaseKey+"/kept/0", "v")
	}
	time.Sleep(time.Second) // for the stripe to log them, and report that

	c.Kill("leases-s0-1", "leases-s0-2")
	check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "leases-s0-1")))
	check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "leases-s0-2")))
	c.Restart("leases-s0-1", "leases-s0-2", "leases-s0-3")
	run(t, c, "recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir)
	c.WaitReady()
	if all, kept := list(t, client, leaseKey).Count, list(t, client, leaseKey+"/kept/").Count; all != 10 || kept != 10 {
		t.Errorf("the shard has %d keys, and %d of the 10 that were not deleted", all, kept)
	}
}

func TestRecoverRefusesAStripesReplicaThatMissedAForgottenDelete(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: leases, stripes: 2}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client := c.Client("leases")
	put(t, client, leaseKey, "v")
	run(t, c, "move-leader", "leases-s0-3", "--dir", c.Dir)
	run(t, c, "move-leader", "leases-s0-1", "--dir", c.Dir)
	c.Kill("leases-s0-3")
	deleted := func() bool {
		_, err := client.Delete(t.Context(), leaseKey+strings.Repeat("x", 128<<10), clientv3.WithPrefix())
		return err == nil
	}
	for range 36 { // 9 MiB, with their ends
		if !deleted() { // it is refused while a stripe is slow to log the earlier ones
			c.WaitFor("a range delete", func(adminapi.Status) bool { return deleted() })
		}
	}
	c.Kill("leases-s0-1", "leases-s0-2")
	check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "leases-s0-1")))
	check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "leases-s0-2")))
	c.Restart("leases-s0-1", "leases-s0-2", "leases-s0-3")
	if out, err := c.Run("recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir); err == nil || !strings.Contains(out, "--shard leases-s0 --from leases-s0-3") {
		t.Fatalf("recover: %v\n%s", err, out)
	}
	run(t, c, "recover", "--shard", "leases-s0", "--from", "leases-s0-3", "--accept-data-loss", "--dir", c.Dir)
	c.WaitReady()
	put(t, client, leaseKey, "later")
}

func TestRecoverOfAnOrderingGroupRunsNoWriteThatAReadHasSettled(t *testing.T) {
	t.Parallel()
	t.Run("its survivor knows of the read", func(t *testing.T) { recoverOrderAfterASettlingRead(t, false) })
	t.Run("its survivor missed the read", func(t *testing.T) { recoverOrderAfterASettlingRead(t, true) })
}

func recoverOrderAfterASettlingRead(t *testing.T, missed bool) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: leases, stripes: 2}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client := c.Dial(nil, c.Endpoints("leases")[0]) // one router, since a first write needs the ordering group to open its session
	order, stripe := []string{"leases-1", "leases-2", "leases-3"}, []string{"leases-s0-1", "leases-s0-2", "leases-s0-3"}
	var keys [2]string // by stripe
	for i := 0; keys[0] == "" || keys[1] == ""; i++ {
		key := fmt.Sprint(leaseKey, i, "/") // a get of such a key settles the writes of all others
		keys[topology.StripeOf([]byte(key), 2)] = key
		put(t, client, key, "old")
	}
	run(t, c, "move-leader", order[2], "--dir", c.Dir)
	c.Kill(order...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := client.Put(ctx, keys[0], "settled"); err == nil {
		t.Fatal("a put needs no ordering group")
	}
	c.Kill(stripe...)
	if c.Restart(order[:2]...); !missed {
		c.Restart(order[2])
	}
	c.WaitFor("a get in the other stripe", func(adminapi.Status) bool {
		_, err := client.Get(t.Context(), keys[1])
		return err == nil
	})

	restarted := slices.Concat(stripe, order[:2])
	if missed { // the other stripe must have it on disk
		witnesses := []string{"leases-s1-1", "leases-s1-2", "leases-s1-3"}
		c.Kill(witnesses...)
		restarted = slices.Concat(restarted, witnesses, order[2:])
	} else {
		run(t, c, "move-leader", order[2], "--dir", c.Dir)
	}
	c.Kill(order[:2]...)
	for _, id := range order[:2] {
		check(t, os.RemoveAll(filepath.Join(c.Dir, "data", id)))
	}
	c.Restart(restarted...)
	c.WaitFor("the stripe to have a leader", func(status adminapi.Status) bool {
		return slices.ContainsFunc(harness.Shard(status, "leases").Replicas[:3], func(r adminapi.ReplicaStatus) bool { return r.Role == "leader" })
	})
	run(t, c, "recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir)
	c.WaitReady()
	for _, kv := range list(t, client, leaseKey).Kvs {
		if string(kv.Value) != "old" {
			t.Errorf("%s has the value %s", kv.Key, kv.Value)
		}
	}
	put(t, client, keys[0], "later")
}

// The survivors of the ordering group and of the second stripe have missed the delete, and the first stripe has only its repeat.
func TestRecoverRefusesADeleteThatAStripeHasOnlyAsARepeat(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: leases, stripes: 2}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}})
	client := c.Client("leases")
	for i := range 10 {
		put(t, client, fmt.Sprint(leaseKey, i), "v")
	}
	run(t, c, "check", "--dir", c.Dir)
	c.Kill("leases-3", "leases-s0-3", "leases-s1-3")
	c.WaitFor("the range delete", func(adminapi.Status) bool {
		_, err := client.Delete(patient(t), leaseKey, clientv3.WithPrefix())
		return err == nil
	})
	loseMost := func(group string) {
		c.Kill(group+"-1", group+"-2")
		check(t, os.RemoveAll(filepath.Join(c.Dir, "data", group+"-1")))
		check(t, os.RemoveAll(filepath.Join(c.Dir, "data", group+"-2")))
		c.Restart(group+"-1", group+"-2", group+"-3")
		awaitOpenLogs(c, group+"-1", group+"-2", group+"-3")
	}
	loseMost("leases-s0")
	run(t, c, "recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir)
	if left := list(t, client, leaseKey).Count; left != 0 {
		t.Fatalf("%d keys are back after the first recovery", left)
	}
	loseMost("leases")
	loseMost("leases-s1")
	refused(t, c, "--shard leases --from leases-3", "recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir)

	run(t, c, "recover", "--shard", "leases", "--from", "leases-3", "--accept-data-loss", "--dir", c.Dir)
	c.WaitFor("the range delete to be repeated", func(adminapi.Status) bool {
		_, err := client.Delete(patient(t), leaseKey, clientv3.WithPrefix())
		return err == nil
	})
	put(t, client, leaseKey+"later", "v")
	if left := list(t, client, leaseKey).Count; left != 1 {
		t.Errorf("there are %d keys after following the advice and putting one", left)
	}
}
