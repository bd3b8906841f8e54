package operate

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// awaitReplicasOn waits until the default shard's replicas on some machines answer, as the first of those has them.
func (f *fleet) awaitReplicasOn(names ...string) {
	f.waitUntil("the replicas to start", func() bool {
		shard := harness.Shard(f.statusOn(names[0]), "default")
		return !slices.ContainsFunc(slices.Concat(shard.Replicas, shard.Order), func(r adminapi.ReplicaStatus) bool {
			return r.Role == adminapi.RoleDown && slices.Contains(names, r.Machine)
		})
	})
}

func TestRecoverDoesNotForkAShardThatHasMovedOn(t *testing.T) {
	t.Parallel()
	f, _ := foundWithSpares(t, 3, "a", "b", "c", "d")
	client := f.Dial(nil, f.waitReady().Endpoints...)
	f.stop("c")
	f.change("move-replica", "default-3", "d")
	put(t, client, "key", "later")
	f.stopEach([]string{"a", "d", "edge"})
	f.wipe("b")
	f.startEach([]string{"c", "b"})
	f.awaitReplicasOn("c", "b")
	refused(t, f.Cluster, "do not answer (a,d)", "recover", "--shard", "default", "--accept-data-loss", "--dir", filepath.Join(f.Dir, "c"))
	f.startEach([]string{"a", "d", "edge"})
	expect(t, client, "key", "later")
}

func foundThree(t *testing.T, shards string) (*fleet, *clientv3.Client) {
	f := newFleet(t)
	f.edit(small, "shards: ["+shards+"]\nlanes: [{name: main, unified: true, routers: 3}]\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	return f, f.Dial(nil, f.waitReady().Endpoints...)
}

// leaveOnlyTheCopyOnC stops a, and has b lose its disk. c, which was stopped, comes back with an old copy of everything.
func (f *fleet) leaveOnlyTheCopyOnC() {
	f.stop("a")
	f.wipe("b")
	f.startEach([]string{"c", "b"})
	f.awaitReplicasOn("c", "b")
}

func (f *fleet) recoverOnC(args ...string) {
	f.t.Helper()
	run(f.t, f.Cluster, append([]string{"recover", "--accept-data-loss", "--dir", filepath.Join(f.Dir, "c")}, args...)...)
}

// recoverBesideA checks that the default shard is not recovered by c's copy while a is silent, until the catalog is.
func (f *fleet) recoverBesideA() {
	f.t.Helper()
	refused(f.t, f.Cluster, "do not answer (a)", "recover", "--shard", "default", "--accept-data-loss", "--dir", filepath.Join(f.Dir, "c"))
	f.recoverOnC("--catalog")
	f.recoverOnC("--shard", "default")
}

// bringBackA starts a, and waits until it has given up its own file for the recovered one. Only then can it undo nothing more.
func (f *fleet) bringBackA() {
	f.t.Helper()
	recovered := f.fileOn("c")
	f.start("a")
	f.waitUntil("a to take the recovered file", func() bool {
		file := f.fileOn("a")
		got, want := file.Default(), recovered.Default()
		return file.Generation >= recovered.Generation && len(got.Stripes) == len(want.Stripes) && len(got.Replicas) == len(want.Replicas)
	})
	f.waitReadyOn("a", 1)
	f.waitReadyOn("c", 1)
}

// c misses the end of a change of stripes, and a is away for the recovery.
func TestAMachineThatReturnsDoesNotUndoARecovery(t *testing.T) {
	t.Parallel()
	for _, killed := range []bool{false, true} {
		t.Run(fmt.Sprint("killed ", killed), func(t *testing.T) {
			t.Parallel()
			f, client := foundThree(t, "{name: default, stripes: 1}")
			put(t, client, "old", "v")
			release := f.holdSwitch(client, 2)
			f.change("check")
			f.stop("c")
			release()
			f.waitUntil("the change to end", func() bool { return len(f.fileOn("a").Restriping()) == 0 })
			f.leaveOnlyTheCopyOnC()
			args := []string{"recover", "--shard", "default", "--accept-data-loss", "--config", f.ConfigFile}
			if !killed {
				refused(t, f.Cluster, "recover --catalog", args...)
			}
			f.change("recover", "--catalog", "--accept-data-loss")
			if killed {
				command := f.Spawn(append([]string{f.Executable}, args...)...)
				f.awaitForced(f.file().ReplicaOn("default-3", "c"))
				_ = syscall.Kill(command.PID(), syscall.SIGKILL) // unless it has ended
				_ = command.Wait()
				f.waitUntil("the change to be called off", func() bool { return len(f.fileOn("c").Restriping()) == 0 })
			} else if !strings.Contains(run(t, f.Cluster, args...), "is called off") {
				t.Error("the command does not say that the change of stripes is called off")
			}
			f.waitUntil("the routers to have restarted", func() bool {
				leader := f.admin().Catalog().Latest(patient(t))
				return leader.Leads && (!leader.State.Operation.Running() || leader.Progress.Blocked)
			})
			release() // the alarm is in the recovered log
			put(t, client, "new", "v")
			f.start("a")
			f.waitReadyOn("c", 1)
			expect(t, client, "old", "v")
			expect(t, client, "new", "v")
		})
	}
}

func (f *fleet) awaitForced(survivor *topology.Replica) {
	admin := f.admin()
	f.waitUntil("the log to be forced", func() bool {
		var s replica.Status
		return admin.Get(patient(f.t), survivor.AdminAddress, "/status", &s) == nil && s.Epoch > 0
	})
}

// The same, but a returns before the controller has carried the calling off out. With c's, its replicas of the new stripes have a majority.
func TestAMachineThatReturnsAmidARecoveryDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	f, client := foundThree(t, "{name: default, stripes: 1}")
	put(t, client, "old", "v")
	release := f.holdSwitch(client, 2)
	f.change("check")
	f.stop("c")
	release()
	f.waitUntil("the change to end", func() bool { return len(f.fileOn("a").Restriping()) == 0 })
	f.leaveOnlyTheCopyOnC()
	f.change("recover", "--catalog", "--accept-data-loss")

	admin, survivor, stripes := f.admin(), f.file().ReplicaOn("default-3", "c"), f.fileOn("a").Default().Stripes
	command := f.Spawn(f.Executable, "recover", "--shard", "default", "--accept-data-loss", "--config", f.ConfigFile)
	f.awaitForced(survivor)
	resume := f.pauseSupervisors("b", "c")
	f.waitUntil("the shard to commit", func() bool { return admin.DescribeShard(t.Context(), survivor.Shard).Committing })
	_ = syscall.Kill(command.PID(), syscall.SIGKILL) // unless it has ended
	_ = command.Wait()
	release() // the alarm is in the recovered log
	put(t, client, "new", "v")

	f.start("a")
	f.waitUntil("a new stripe to have a leader", func() bool {
		tooLate := f.fileOn("b").Default().Spares == nil || f.fileOn("c").Default().Spares == nil // the controller was quicker than the pause
		return tooLate || admin.DescribeShard(t.Context(), stripes[0]).Committing
	})
	returned := f.file().ReplicaOn("default-1", "a")
	f.waitUntil("the replica on a to lead, whose file has only the new stripes", func() bool {
		for _, r := range returned.Shard.Replicas {
			_ = admin.Post(patient(t), r.AdminAddress, "/handover?to="+returned.ID, nil, nil) // only a leader obeys, once that one has caught up
		}
		return f.ownStatus(returned).Role == replica.RoleLeader
	})
	time.Sleep(2 * time.Second) // in which the stripe reports
	if edition := f.ownStatus(survivor).Edition; edition != 0 {
		t.Errorf("the recovered log has taken up edition %d of the stripes", edition)
	}
	resume()
	f.waitReadyOn("c", 1)
	expect(t, client, "old", "v")
	expect(t, client, "new", "v")
}

// c misses a whole change of the stripes of pods, which runs on a.
func TestARecoveryFromAnOldCatalogTakesNoStripesFromAnotherShard(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		stripes int
		catalog bool
	}{{2, false}, {1, true}, {2, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			f, client := foundThree(t, fmt.Sprintf("{name: pods, stripes: %d, replicas: 1, machines: [a]}", c.stripes))
			put(t, client, "/registry/pods/n/old", "v")
			f.change("check")
			f.stop("c")
			f.edit(fmt.Sprint("pods, stripes: ", c.stripes), "pods, stripes: 3")
			f.change("apply")
			put(t, client, "/registry/pods/n/new", "v")
			lost := f.file().Generation
			f.leaveOnlyTheCopyOnC()
			if c.catalog {
				f.recoverOnC("--catalog")
				f.recoverOnC("--shard", "default")
			} else {
				refused(t, f.Cluster, "recover --catalog", "recover", "--shard", "default", "--accept-data-loss", "--dir", filepath.Join(f.Dir, "c"))
			}
			if f.start("a"); c.catalog {
				f.waitUntil("a to have a later generation than was lost", func() bool { return f.fileOn("a").Generation > lost })
				f.waitUntil("pods-1 to lead", func() bool {
					var s replica.Status
					return f.admin().Get(patient(t), f.file().Replica("pods-1").AdminAddress, "/status", &s) == nil && s.Role == replica.RoleLeader
				})
				f.change("recover", "--shard", "pods", "--accept-data-loss")
			}
			f.waitReadyOn("a", 2)
			expect(t, client, "/registry/pods/n/old", "v")
			expect(t, client, "/registry/pods/n/new", "v")
		})
	}
}

// c misses a whole change of stripes, and nothing tells the recovery of that. a then returns with the later file.
func TestAMachineThatReturnsWithLaterStripesUndoesNoRecovery(t *testing.T) {
	t.Parallel()
	f, client := foundThree(t, "{name: default, stripes: 2}")
	put(t, client, "old", "v")
	f.change("check")
	f.stop("c")
	f.wantStripes(3)
	run(t, f.Cluster, "plan", f.ConfigFile)
	text, err := f.file().Encode()
	check(t, err)
	_, err = f.admin().Catalog().Request(patient(t), catalog.Request{Operation: adminapi.NewOperation(catalog.Apply, "apply"), File: string(text)})
	check(t, err)
	f.waitUntil("the change to end", func() bool { return len(f.fileOn("a").Default().Stripes) == 3 })
	f.leaveOnlyTheCopyOnC()
	f.recoverBesideA()
	put(t, client, "new", "v")
	f.bringBackA()
	expect(t, client, "old", "v")
	expect(t, client, "new", "v")
}

// c misses that the shard shrinks onto a, which is away for the recovery.
func TestAShardThatHadShrunkOntoASilentMachineKeepsItsNewWrites(t *testing.T) {
	t.Parallel()
	f, client := foundThree(t, "{name: default, replicas: 3}")
	put(t, client, "old", "v")
	f.change("check")
	f.stop("c")
	f.edit("replicas: 3", "replicas: 1")
	f.change("apply")
	f.leaveOnlyTheCopyOnC()
	if out, err := f.Run("recover", "--shard", "default", "--accept-data-loss", "--config", f.ConfigFile); err == nil {
		t.Fatal("the later file did not stop the recovery:", out)
	}
	f.recoverBesideA()
	put(t, client, "new", "v")
	f.bringBackA()
	expect(t, client, "old", "v")
	expect(t, client, "new", "v")
}

// c takes the file of a split, and stops before the new shard's founders have met. The split ends without it.
func TestARecoveredCatalogDoesNotFoundASplitShardAgain(t *testing.T) {
	t.Parallel()
	f, client := foundThree(t, "default")
	put(t, client, sales+"early", "v")
	begun, err := f.file().BeginSplit(topology.NewShard{Name: "sales", Prefix: sales})
	check(t, err)
	f.change("check")
	f.stop("c")
	f.push(begun)
	old := f.admin().Catalog().Latest(patient(t)).State
	run(t, f.Cluster, "split", sales, "sales", "--dir", filepath.Join(f.Dir, "a"))
	f.stop("a")
	f.wipe("b")
	f.start("c")
	f.waitUntil("c to take the file", func() bool {
		late := map[string]any{"cluster": old.Cluster, "lineage": old.Lineage.ID, "from": "a", "to": "c", "revision": old.Revision, "committed": old}
		_ = f.admin().Post(patient(t), begun.Machine("c").AdminAddress, "/catalog/message", late, nil) // it may not listen yet
		return f.fileOn("c").Shard("sales") != nil
	})
	f.start("b")
	f.recoverOnC("--catalog")
	f.waitUntil("b to found its replica", func() bool {
		founders, ran := harness.Shard(f.statusOn("c"), "sales").Founders()
		return founders == 2 || ran
	})
	time.Sleep(8 * time.Second) // the controller gives founders 3 s to meet
	if _, ran := harness.Shard(f.statusOn("c"), "sales").Founders(); ran {
		t.Fatal("sales was founded again, with no keys")
	}
}
