package operate

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

const (
	twoShards = "shards: [leases, default]"
	leaseKey  = "/registry/leases/kube-node-lease/n"
)

func TestMoveLeaderAndCheck(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: twoShards, Args: []string{"--no-restart"}})
	put(t, c.Client(""), leaseKey, "v")
	for _, id := range []string{"leases-1", "leases-2", "leases-2"} {
		run(t, c, "move-leader", id, "--dir", c.Dir)
		if leader := c.Leader("leases"); leader != id {
			t.Errorf("%s leads, and should be %s", leader, id)
		}
	}
	if out := run(t, c, "check", "--dir", c.Dir); strings.Count(out, ": hash ") != 6 {
		t.Errorf("check printed:\n%s", out)
	}
	c.Kill("leases-3")
	refused(t, c, "leases-3 could not be hashed", "check", "leases", "--dir", c.Dir)
	refused(t, c, "is ready to lead", "move-leader", "leases-3", "--dir", c.Dir)
}

func TestRecoverIsExplicitAndMakesClientsRelist(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: twoShards, Args: []string{"--no-restart"}})
	client := c.Client("leases")
	run(t, c, "move-leader", "leases-1", "--dir", c.Dir)
	put(t, client, leaseKey, "kept")
	if out := run(t, c, "recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir); !strings.Contains(out, "nothing to recover") {
		t.Fatalf("recover on a healthy shard printed:\n%s", out)
	}

	// The last write reaches leases-1 and leases-2 only. One of them then stays away, and the other is wiped.
	run(t, c, "move-leader", "leases-3", "--dir", c.Dir)
	expect(t, client, leaseKey, "kept")
	c.Kill("leases-3")
	lost, err := client.Put(patient(t), leaseKey, "lost")
	check(t, err)
	c.Kill("leases-1", "leases-2")
	check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "leases-2")))
	c.Restart("leases-2", "leases-3")

	refused(t, c, "--accept-data-loss", "recover", "--shard", "leases", "--dir", c.Dir)
	if harness.Shard(c.Status(), "leases").Healthy {
		t.Fatal("the shard came back without the write that it acknowledged")
	}
	run(t, c, "recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir)
	expect(t, client, leaseKey, "kept")
	mustRelist(t, client, lost.Header.Revision)

	// The absent replica returns with the abandoned history, and gives it up.
	c.Restart("leases-1")
	c.WaitReady()
	run(t, c, "check", "--dir", c.Dir)
	run(t, c, "move-leader", "leases-1", "--dir", c.Dir)
	expect(t, client, leaseKey, "kept")
}

func TestRecoverBeginsALoneReplicasLostShardEmpty(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [{name: leases, replicas: 1}, default]", Args: []string{"--no-restart"}})
	client, other := c.Client("leases"), c.Client("default")
	put(t, other, "other", "kept")
	for range 2 { // the second loss takes the first recovery's epoch with it
		lost, err := client.Put(patient(t), leaseKey, "lost")
		check(t, err)
		c.Kill("leases-1")
		check(t, os.RemoveAll(filepath.Join(c.Dir, "data", "leases-1")))
		c.Restart("leases-1")
		refused(t, c, "with no keys, repeat with --accept-data-loss", "recover", "--shard", "leases", "--dir", c.Dir)
		run(t, c, "recover", "--shard", "leases", "--accept-data-loss", "--dir", c.Dir)
		c.WaitReady()
		found, err := client.Get(patient(t), leaseKey)
		if check(t, err); found.Count != 0 {
			t.Errorf("the empty shard has %v", found.Kvs)
		}
		mustRelist(t, client, lost.Header.Revision)
	}
	put(t, client, leaseKey, "kept")
	c.Kill("leases-1")
	c.Restart("leases-1")
	c.WaitReady()
	expect(t, client, leaseKey, "kept")
	expect(t, other, "other", "kept")
}

// mustRelist checks that a client that had seen a revision can neither resume from it nor meet it again.
func mustRelist(t *testing.T, client *clientv3.Client, seen int64) {
	t.Helper()
	if got := <-client.Watch(patient(t), leaseKey, clientv3.WithRev(seen+1)); !errors.Is(got.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a resumed watch got %v, %v", got.Events, got.Err())
	}
	now, err := client.Get(patient(t), leaseKey)
	check(t, err)
	if now.Header.Revision < seen+1_000_000_000 {
		t.Errorf("the revision went from %d to only %d", seen, now.Header.Revision)
	}
}

// The survivor's log is the same as if its peers had acknowledged the delete.
func TestRecoverRunsAndNamesAWriteThatOnlyLostReplicasKnewToBeSettled(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [default]", Args: []string{"--no-restart"}})
	client := c.Dial(nil, c.Endpoints("")[0])
	put(t, client, "/k", "v")
	put(t, client, "/untouched", "v")
	const end = "/k-stranded"
	recoverFromIt := strand(t, c, client, clientv3.OpDelete("/k", clientv3.WithRange(end)))
	stranded := isStranded(c, end)
	expect(t, client, "/k", "v")
	said := recoverFromIt()
	expect(t, client, "/untouched", "v")
	if !stranded { // the leader had resigned before the delete came
		expect(t, client, "/k", "v")
		return
	}
	if !strings.Contains(said, `"/k" is gone, but in doubt`) || strings.Contains(said, "/untouched") {
		t.Errorf("recover does not name just the deleted key:\n%s", said)
	}
	if len(list(t, client, "/k").Kvs) != 0 {
		t.Error("the delete did not run, but the manual says that every write in the chosen log does")
	}
}
