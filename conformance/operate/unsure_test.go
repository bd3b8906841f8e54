package operate

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

// strand leaves a write in the log of the default shard's leader alone, which is then dead while its peers serve.
// It returns a function that loses those peers, and recovers the shard from that leader.
func strand(t *testing.T, c *harness.Cluster, client *clientv3.Client, write clientv3.Op) (recoverFromIt func() string) {
	t.Helper()
	old := c.Leader("default")
	peers := slices.DeleteFunc([]string{"default-1", "default-2", "default-3"}, func(id string) bool { return id == old })
	run(t, c, "check", "default", "--dir", c.Dir) // so every replica has the keys
	c.Kill(peers...)
	if _, err := client.Do(briefly(t), write); err == nil {
		t.Fatal("a lone replica acknowledged a write")
	}
	c.Kill(old)
	time.Sleep(time.Second) // until then the router may still send it to a new leader
	c.Restart(peers...)
	c.WaitFor("the peers to serve", func(s adminapi.Status) bool { return harness.Shard(s, "default").Committing })
	return func() string {
		c.Kill(peers...)
		for _, id := range peers {
			check(t, os.RemoveAll(filepath.Join(c.Dir, "data", id)))
		}
		c.Restart(old, peers[0], peers[1])
		return run(t, c, "recover", "--shard", "default", "--accept-data-loss", "--dir", c.Dir)
	}
}

// isStranded reports whether a log has the write with some text. It has not if the leader resigned before the write came.
func isStranded(c *harness.Cluster, text string) bool {
	logs, _ := filepath.Glob(filepath.Join(c.Dir, "data", "default-*", "*")) // the pattern is sound
	return slices.ContainsFunc(logs, func(name string) bool {
		content, _ := os.ReadFile(name) // a running replica may have removed it
		return strings.Contains(string(content), text)
	})
}

func TestRecoverGivesNoRevisionASecondValue(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [default]", Args: []string{"--no-restart"}})
	client := c.Dial(nil, c.Endpoints("")[0])
	put(t, client, "/sure", "v")
	sure := list(t, client, "/sure").Kvs[0]
	put(t, client, "/k", "first")
	recoverFromIt := strand(t, c, client, clientv3.OpPut("/k", "timed out"))
	seen, err := client.Put(patient(t), "/k", "acknowledged")
	check(t, err)
	recoverFromIt()

	swap, err := client.Txn(patient(t)).If(clientv3.Compare(clientv3.ModRevision("/k"), "=", seen.Header.Revision)).Then(clientv3.OpGet("/k")).Commit()
	if check(t, err); swap.Succeeded {
		t.Errorf("the revision of a lost write now belongs to %v", swap.Responses[0].GetResponseRange().Kvs)
	}
	if now := list(t, client, "/sure").Kvs; len(now) != 1 || now[0].ModRevision != sure.ModRevision {
		t.Errorf("%v was known to be committed, and has become %v", sure, now)
	}
	c.WaitReady()
	run(t, c, "check", "--dir", c.Dir)
}

// The survivor's log is the same as if its own create had been acknowledged.
func TestRecoverGivesNoCreateRevisionASecondCreator(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [default]", Args: []string{"--no-restart"}})
	client := c.Dial(nil, c.Endpoints("")[0])
	put(t, client, "/sure", "v")
	recoverFromIt := strand(t, c, client, clientv3.OpPut("/k/1", "timed out"))
	seen, err := client.Put(patient(t), "/k/1", "acknowledged")
	check(t, err)
	stranded := isStranded(c, "timed out")
	said := recoverFromIt()

	expect(t, client, "/sure", "v")
	kvs := list(t, client, "/k/1").Kvs
	if stranded != (len(kvs) == 1) {
		t.Fatalf("the shard has %v, and whether the put was logged is %v", kvs, stranded)
	} else if !stranded {
		return
	}
	if kvs[0].ModRevision <= seen.Header.Revision {
		t.Errorf("%v has a mod_revision that clients have seen", kvs[0])
	}
	for _, said := range []string{said, run(t, c, "recover", "--shard", "default", "--dir", c.Dir)} { // the first may have been killed
		if !strings.Contains(said, fmt.Sprintf("from %d to %[1]d are in doubt", kvs[0].ModRevision)) {
			t.Errorf("%v passes for settled:\n%s", kvs[0], said)
		}
	}
	if kvs[0].CreateRevision != seen.Header.Revision {
		t.Fatalf("%v lacks the lost key's create_revision, %d", kvs[0], seen.Header.Revision)
	}
	created := func(result string, offset int64) clientv3.Cmp {
		return clientv3.Compare(clientv3.CreateRevision("/k/1"), result, seen.Header.Revision+offset)
	}
	expectRefusal := func(where string, client *clientv3.Client) {
		t.Helper()
		for _, lost := range [][]clientv3.Cmp{{created("=", 0)}, {created(">", -1), created("<", 1)}} {
			for _, op := range []clientv3.Op{clientv3.OpGet("/k/1"), clientv3.OpDelete("/k/1")} {
				if done, err := client.Txn(patient(t)).If(lost...).Then(op).Commit(); !errors.Is(err, rpctypes.ErrCompacted) {
					t.Errorf("%s, %d compares with the lost key's create_revision gave %v, %v", where, len(lost), done, err)
				}
			}
		}
	}
	expectRefusal("after the recovery", client)
	c.WaitReady()
	leader := c.Leader("default")
	c.Pause(leader) // so the router resends it, and cannot know whether it has run
	done, err := client.Txn(patient(t)).If(created(">", -1), created("<", 1)).Then(clientv3.OpDelete("/k/1")).Commit()
	if c.Resume(leader); err == nil || errors.Is(err, rpctypes.ErrNoSpace) { // a slow election ends in a timeout
		t.Fatalf("a Txn that was sent again gave %v, %v", done, err)
	}
	c.WaitReady()
	expectRefusal("in restored stripes", chosenLeases{c, t, client}.restored("shards: [{name: default, stripes: 2, replicas: 1}]").client)
	run(t, c, "split", "/k/", "moved", "--no-kubernetes", "--replicas", "1", "--dir", c.Dir)
	expectRefusal("after a split", c.Client(""))

	exporting := []string{"export", "--snapshot", filepath.Join(t.TempDir(), "etcd.db"), "--cut-over", "--dir", c.Dir}
	if said, err := c.Run(exporting...); err == nil || !strings.Contains(said, `"/k/1" with the same create_revision`) || strings.Contains(said, "Fencing") {
		t.Fatalf("an export, after which no compare would be refused, gave %v:\n%s", err, said)
	}
	_, err = c.Client("").Delete(patient(t), "/k/1")
	check(t, err)
	put(t, c.Client(""), "/k/1", "again")
	run(t, c, exporting...)
}
