package operate

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The values that a key has had in a replica that differs, from revision 2 on. In the others all were "right".
var wrongNow, wrongBefore = []string{"right", "wrong"}, []string{"wrong", "right"}

// foundDiffering restarts a cluster's default shard with one key, which has had other values in some replicas.
func foundDiffering(t *testing.T, c *harness.Cluster, values []string, odd ...string) {
	byReplica := map[string][]string{}
	for _, id := range odd {
		byReplica[id] = values
	}
	foundWithValues(t, c, byReplica)
}

func foundWithValues(t *testing.T, c *harness.Cluster, odd map[string][]string) {
	replicas := harness.Shard(c.Status(), "default").Replicas
	c.Stop()
	layout, err := topology.Load(filepath.Join(c.Dir, "cluster.yaml"))
	check(t, err)
	for _, r := range replicas {
		store := replica.EmptyState(layout.Default())
		values := odd[r.ID]
		if values == nil {
			values = []string{"right", "right"}
		}
		for _, value := range values {
			body, err := proto.Marshal(&pb.PutRequest{Key: []byte("key"), Value: []byte(value)})
			check(t, err)
			check(t, store.Apply(state.EncodeEntry(0, shardapi.Command{Op: shardapi.OpPut, Body: body}.Append(nil)), func(int, shardapi.Reply) {}))
		}
		snapshot := store.Snapshot()
		check(t, os.RemoveAll(r.DataDir))
		check(t, replica.FoundFrom(layout, r.ID, r.DataDir, 0, func(w io.Writer) error {
			_, err := snapshot.WriteTo(w)
			return err
		}))
		snapshot.Close()
		store.Close()
	}
	c.Up()
}

// valueAt asks the leader, since its Txn writes.
func valueAt(t *testing.T, client *clientv3.Client, revision int64) string {
	reply, err := client.Txn(patient(t)).Then(clientv3.OpPut("other", ""), clientv3.OpGet("key", clientv3.WithRev(revision))).Commit()
	check(t, err)
	return string(reply.Responses[1].GetResponseRange().Kvs[0].Value)
}

func TestAReplicaWhoseKeysDifferIsRebuiltUnasked(t *testing.T) {
	t.Parallel()
	for _, odd := range []string{"default-1", "default-2"} { // the first is the best leader
		t.Run(odd, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Config: small})
			foundDiffering(t, c, wrongNow, odd)
			client := c.Client("")
			finish := counters(t, client)
			c.WaitFor("it to be rebuilt", func(s adminapi.Status) bool {
				_, after, _ := strings.Cut(c.Log(odd), "not like those of a majority")
				return strings.Contains(after, "voting again") && s.Ready()
			})
			run(t, c, "move-leader", odd, "--dir", c.Dir)
			if got := valueAt(t, client, 3); got != "right" {
				t.Errorf("the key is %q", got)
			}
			finish()
		})
	}
}

func TestAReplicaThatDiffersIsRebuiltUnderLoad(t *testing.T) {
	t.Parallel()
	const odd = "default-2"
	for role, leader := range map[string]string{"follower": "default-1", "leader": odd} {
		t.Run(role, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Config: small})
			foundDiffering(t, c, wrongBefore, odd)
			client := c.Client("")
			finish := counters(t, client)
			run(t, c, "move-leader", leader, "--dir", c.Dir)
			refused(t, c, odd+" has set its files aside", "check", "default", "--dir", c.Dir)
			c.WaitFor("the replicas to agree", func(adminapi.Status) bool {
				_, err := c.Run("check", "default", "--dir", c.Dir)
				return err == nil
			})
			c.WaitReady()
			run(t, c, "move-leader", odd, "--dir", c.Dir)
			if got := valueAt(t, client, 2); got != "right" {
				t.Errorf("the key was %q", got)
			}
			finish()
		})
	}
}

func TestAReplicaThatDiffersAnswersNoClient(t *testing.T) {
	t.Parallel()
	const odd = "default-2"
	c := harness.Start(t, harness.Options{Config: small})
	foundDiffering(t, c, wrongBefore, odd)
	run(t, c, "move-leader", odd, "--dir", c.Dir)
	var wrong error
	if valueAt(t, c.Client(""), 2) != "right" {
		wrong = fmt.Errorf("%s answered by its own history", odd)
	}
	knownbug.MayShow(t, "a replica that differs serves until it is compared", wrong) // unless it has lost the lead
}

// The third replica's history differs too, so that no majority has the odd one rebuilt before the swap.
func TestAWrongValueDecidesNoSwap(t *testing.T) {
	t.Parallel()
	const odd = "default-1" // the best leader
	c := harness.Start(t, harness.Options{Config: small})
	foundWithValues(t, c, map[string][]string{odd: wrongNow, "default-3": wrongBefore})
	run(t, c, "move-leader", odd, "--dir", c.Dir)
	swap, err := c.Client("").Txn(patient(t)).If(clientv3.Compare(clientv3.Value("key"), "=", "right")).Then(clientv3.OpPut("other", "")).Commit()
	check(t, err)
	var wrong error
	if !swap.Succeeded {
		wrong = fmt.Errorf("%s answered by its own value", odd)
	}
	knownbug.MayShow(t, "a replica that differs serves until it is compared", wrong) // unless it has lost the lead
}

// A leader that differs passes that on with a snapshot. A follower that rebuilt before it would only copy it again.
func TestALeaderThatDiffersIsRebuiltBeforeAFollower(t *testing.T) {
	t.Parallel()
	const follower, leader = "default-2", "default-4"
	c := harness.Start(t, harness.Options{Config: "shards: [{name: default, replicas: 5}]\n"})
	foundDiffering(t, c, wrongBefore, follower, leader)
	run(t, c, "move-leader", leader, "--dir", c.Dir)
	refused(t, c, leader+" has set its files aside", "check", "default", "--dir", c.Dir)
}

func TestACopyOfAReplicaThatDiffersOutvotesNobody(t *testing.T) {
	t.Parallel()
	const odd, sound, emptied = "default-1", "default-2", "default-3"
	c := harness.Start(t, harness.Options{Config: small})
	foundDiffering(t, c, wrongBefore, odd)
	run(t, c, "move-leader", odd, "--dir", c.Dir)
	dir := harness.Shard(c.WaitReady(), "default").Replicas[2].DataDir
	c.Pause(emptied)
	check(t, os.RemoveAll(dir))
	c.Kill(emptied)
	c.WaitFor("it to be rebuilt", func(adminapi.Status) bool { return strings.Contains(c.Log(odd)+c.Log(sound), "sent a snapshot") })
	c.WaitReady()
	// It has copied the odd one, unless that has lost the lead. Then the odd one is left alone against a copy and its source.
	refused(t, c, "nothing is rebuilt", "check", "default", "--dir", c.Dir)
	if out, _ := c.Run("status", "--dir", c.Dir); !strings.Contains(out, "may be copies of each other") {
		t.Errorf("status says:\n%s", out)
	}
	if strings.Contains(c.Log(sound), "not like those of a majority") {
		t.Errorf("%s has set its files aside", sound)
	}
}
