package operate

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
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

// foundDiffering restarts a cluster's default shard with one key, whose value is wrong in some replicas.
func foundDiffering(t *testing.T, c *harness.Cluster, odd ...string) {
	replicas := harness.Shard(c.Status(), "default").Replicas
	c.Stop()
	layout, err := topology.Load(filepath.Join(c.Dir, "cluster.yaml"))
	check(t, err)
	for _, r := range replicas {
		request := &pb.PutRequest{Key: []byte("key"), Value: []byte("right")}
		if slices.Contains(odd, r.ID) {
			request.Value = []byte("wrong")
		}
		body, err := proto.Marshal(request)
		check(t, err)
		store := replica.EmptyState(layout.Default())
		check(t, store.Apply(state.EncodeEntry(0, shardapi.Command{Op: shardapi.OpPut, Body: body}.Append(nil)), func(int, shardapi.Reply) {}))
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

func TestAReplicaThatDiffersIsRebuiltUnderLoad(t *testing.T) {
	t.Parallel()
	const odd = "default-2"
	for role, leader := range map[string]string{"follower": "default-1", "leader": odd} {
		t.Run(role, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Config: small})
			foundDiffering(t, c, odd)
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
			expect(t, client, "key", "right")
			finish()
		})
	}
}

func TestAReplicaThatDiffersAnswersNoClient(t *testing.T) {
	t.Parallel()
	const odd = "default-2"
	c := harness.Start(t, harness.Options{Config: small})
	foundDiffering(t, c, odd)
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
	foundDiffering(t, c, follower, leader)
	run(t, c, "move-leader", leader, "--dir", c.Dir)
	refused(t, c, leader+" has set its files aside", "check", "default", "--dir", c.Dir)
}
