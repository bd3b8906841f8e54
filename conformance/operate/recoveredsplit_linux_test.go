package operate

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// loseSales stops machines, empties their replicas of the shard sales, and starts them again.
func (f *fleet) loseSales(names ...string) {
	for _, name := range names {
		f.stop(name)
		lost, _ := filepath.Glob(filepath.Join(f.Dir, name, "data", "sales-*"))
		for _, dir := range lost {
			check(f.t, os.RemoveAll(dir))
		}
		f.start(name)
	}
}

func (f *fleet) recoverSales() {
	f.waitUntil("the replicas to open their logs", func() bool {
		return !slices.ContainsFunc(harness.Shard(f.statusOn("edge"), "sales").Replicas, func(r adminapi.ReplicaStatus) bool { return r.Role == adminapi.RoleDown })
	})
	var out string
	defer func() { f.t.Log(out) }()
	f.waitUntil("the recovery", func() bool {
		var err error
		out, err = f.Run("recover", "--shard", "sales", "--accept-data-loss", "--dir", filepath.Join(f.Dir, "edge"))
		return err == nil
	})
}

func TestASplitShardThatIsRecoveredFromItsCopyOpens(t *testing.T) {
	t.Parallel()
	for _, oldCopy := range []string{"kept", "deleted"} {
		t.Run(oldCopy, func(t *testing.T) {
			t.Parallel()
			f, _ := foundWithSpares(t, 3, "a", "b", "c")
			client := f.Dial(nil, f.waitReady().Endpoints...)
			lease, err := client.Grant(patient(t), 600)
			check(t, err)
			put(t, client, sales+"early", "v")
			alarm := func(action pb.AlarmRequest_AlarmAction) {
				_, err := pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(patient(t), &pb.AlarmRequest{Action: action, Alarm: pb.AlarmType_NOSPACE, MemberID: 1}, grpc.WaitForReady(true))
				check(t, err)
			}
			begun, err := f.file().BeginSplit(topology.NewShard{Name: "sales", Prefix: sales})
			check(t, err)
			f.push(begun)
			split := []string{"split", sales, "sales", "--dir", filepath.Join(f.Dir, "edge")}
			alarm(pb.AlarmRequest_ACTIVATE) // it stops the split just after its copy
			refused(t, f.Cluster, "has an alarm", split...)
			f.waitUntil("every replica to have the copy", func() bool {
				return !slices.ContainsFunc(harness.Shard(f.statusOn("edge"), "sales").Replicas, func(r adminapi.ReplicaStatus) bool { return r.Keys == 0 })
			})
			alarm(pb.AlarmRequest_DEACTIVATE)
			_, err = client.Put(patient(t), sales+"late", "v", clientv3.WithLease(lease.ID))
			check(t, err)
			const reused = 7
			chosen := chosenLeases{f.Cluster, t, client}
			check(t, chosen.grant(patient(t), reused))
			chosen.putKey(sales+"revoked", reused)
			f.stop("c")
			if oldCopy == "kept" {
				holdCommand(t, f.Cluster, "has the keys", split...).kill()
			} else {
				run(t, f.Cluster, split...)
			}
			check(t, chosen.revoke(patient(t), reused))
			check(t, chosen.grant(patient(t), reused))

			f.loseSales("a", "b")
			f.start("c")
			f.recoverSales()
			expect(t, client, sales+"early", "v")
			check(t, chosen.hasKeys(sales+"revoked", 0))
			if put(t, client, sales+"new", "v"); oldCopy == "kept" {
				expect(t, client, sales+"late", "v")
			}
			run(t, f.Cluster, "backup", filepath.Join(t.TempDir(), "backup"), "--dir", filepath.Join(f.Dir, "edge"))
		})
	}
}

func TestASplitEndsAfterItsShardWasRecoveredEmpty(t *testing.T) {
	t.Parallel()
	f, _ := foundWithSpares(t, 3, "a", "b", "c")
	put(t, f.Dial(nil, f.waitReady().Endpoints...), sales+"a", "v")
	onEdge := filepath.Join(f.Dir, "edge")
	split := []string{"split", sales, "sales", "--replicas", "1", "--dir", onEdge}
	holdCommand(t, f.Cluster, "has the keys", split...).kill()
	f.loseSales(harness.Find(f.statusOn("edge"), "sales-1").Machine)
	f.recoverSales()
	run(t, f.Cluster, split...)
	run(t, f.Cluster, "backup", filepath.Join(t.TempDir(), "backup"), "--dir", onEdge)
}

// c has the old shard's keys, and a log of the new shard from before the copy began.
func TestASplitShardThatIsRecoveredFromBeforeItsCopyGetsTheOldShardsKeys(t *testing.T) {
	t.Parallel()
	for _, order := range [][]string{{"default", "sales"}, {"sales", "default"}} {
		t.Run(order[0]+" first", func(t *testing.T) {
			t.Parallel()
			f, _ := foundWithSpares(t, 3, "a", "b", "c")
			client, onEdge := f.Dial(nil, f.waitReady().Endpoints...), filepath.Join(f.Dir, "edge")
			put(t, client, sales+"a", "v")
			begun, err := f.file().BeginSplit(topology.NewShard{Name: "sales", Prefix: sales})
			check(t, err)
			f.push(begun)
			f.waitUntil("every replica of both shards to be current", func() bool {
				_, err := f.Run("check", "default", "sales", "--dir", onEdge)
				return err == nil
			})
			f.stop("c")
			run(t, f.Cluster, "split", sales, "sales", "--dir", onEdge)
			f.wipe("a", "b")
			f.startEach([]string{"c", "a", "b"})
			for _, shard := range order {
				f.waitUntil("the recovery of "+shard, func() bool {
					out, err := f.Run("recover", "--shard", shard, "--accept-data-loss", "--dir", onEdge)
					t.Log(out)
					return err == nil || shard == order[0] && strings.Contains(out, "sales is recovered, but")
				})
			}
			expect(t, client, sales+"a", "v")
		})
	}
}
