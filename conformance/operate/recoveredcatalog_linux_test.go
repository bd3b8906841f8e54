package operate

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// loseAAndB leaves only c's copy of the catalog, and every machine of that answers. c must be stopped.
func (f *fleet) loseAAndB() {
	f.wipe("a", "b")
	f.startEach([]string{"c", "a", "b"})
	f.awaitReplicasOn("c", "a", "b")
}

func (f *fleet) startThreeFrom(oldFile string) {
	for _, name := range []string{"c", "a", "b"} {
		f.startFrom(oldFile, name)
	}
	f.awaitReplicasOn("c", "a", "b")
}

// missAMoveToD has c miss that d is added, and gets the only replica of pods. d is then off.
func missAMoveToD(t *testing.T) (*fleet, *clientv3.Client) {
	f, client := foundThree(t, "{name: pods, replicas: 1}")
	f.change("move-replica", "pods-1", "b")
	f.change("check")
	oldFile := read(t, f.ConfigFile)
	f.stop("c")
	f.add("d")
	f.change("apply")
	f.change("move-replica", "pods-1", "d")
	put(t, client, "/registry/pods/n/a", "v")
	f.stop("d")
	f.wipe("a", "b")
	f.startThreeFrom(oldFile)
	f.waitUntil("pods-1 to start on b", func() bool {
		s := f.ownStatus(f.fileOn("c").Replica("pods-1"))
		return s.ID != "" && !s.LogClosed
	})
	return f, client
}

func TestAShardsRecoveryForgetsNoMachineThatWasAdded(t *testing.T) {
	t.Parallel()
	f, client := missAMoveToD(t)
	refused(t, f.Cluster, "pods has no data where", "recover", "--shard", "default", "--accept-data-loss", "--dir", filepath.Join(f.Dir, "c"))
	f.start("d")
	for _, name := range []string{"a", "b", "c"} {
		f.waitUntil(name+" to hear of d", func() bool { return f.fileOn(name).Machine("d") != nil })
	}
	f.recoverOnC("--shard", "default")
	f.waitReadyOn("c", 2)
	expect(t, client, "/registry/pods/n/a", "v")
}

func TestRecoverUsesTheLogOfAMachineThatTheCatalogForgot(t *testing.T) {
	t.Parallel()
	f, client := missAMoveToD(t)
	f.change("recover", "--catalog", "--accept-data-loss")
	f.recoverOnC("--shard", "default")
	f.start("d")
	f.awaitIdlePodsOn("d")
	refused(t, f.Cluster, "places pods-1 on d", "recover", "--shard", "pods", "--accept-data-loss", "--config", f.ConfigFile)
	refused(t, f.Cluster, "no healthy majority", "apply", "--config", f.ConfigFile)
	f.change("recover", "--shard", "pods", "--accept-data-loss")
	f.waitReadyOn("c", 2)
	expect(t, client, "/registry/pods/n/a", "v")
	if got := list(t, client, "/registry/pods/n/a"); got.Header.Revision>>shardapi.EpochShift <= got.Kvs[0].ModRevision>>shardapi.EpochShift {
		t.Errorf("the recovery began no epoch: the revision is %d", got.Header.Revision)
	}
}

func (f *fleet) awaitIdlePodsOn(name string) {
	f.waitUntil(name+" to run nothing", func() bool {
		logs, err := f.admin().IdleLogs(patient(f.t), adminapi.Supervisor{Address: f.file().Machine(name).AdminAddress}, "pods")
		return err == nil && len(logs) > 0
	})
}

func TestRecoverUsesTheLogsOfAGrowthThatTheCatalogForgot(t *testing.T) {
	t.Parallel()
	f, client := foundThree(t, "{name: pods, replicas: 1}")
	f.change("move-replica", "pods-1", "b")
	f.change("check")
	f.stop("c")
	f.add("d")
	f.add("e")
	f.change("apply")
	f.edit("replicas: 1", "replicas: 3")
	f.replace(`(?m)^( +)pods-1: b.*\n`, "${0}${1}pods-2: d\n${1}pods-3: e\n")
	f.change("apply")
	put(t, client, "/registry/pods/n/a", "v")
	f.change("check", "pods")
	f.stop("d")
	f.stop("e")
	f.loseAAndB()
	f.change("recover", "--catalog", "--accept-data-loss")
	f.recoverOnC("--shard", "default")
	for _, name := range []string{"d", "e"} {
		f.start(name)
		f.awaitIdlePodsOn(name)
	}
	refused(t, f.Cluster, "places pods-2 on d and pods-3 on e", "recover", "--shard", "pods", "--accept-data-loss", "--config", f.ConfigFile)
	refused(t, f.Cluster, "no healthy majority", "apply", "--config", f.ConfigFile)
	f.change("recover", "--shard", "pods", "--accept-data-loss")
	f.waitReadyOn("c", 2)
	expect(t, client, "/registry/pods/n/a", "v")
}

// moveAReplicaToD has c miss that d is added, and gets one replica of three and a new key. d is then off, and a and b are wiped.
// It also returns the file from before that.
func moveAReplicaToD(t *testing.T) (_ *fleet, _ *clientv3.Client, oldFile string) {
	f, client := foundThree(t, "default")
	put(t, client, "old", "v")
	f.change("check")
	oldFile = read(t, f.ConfigFile)
	f.stop("c")
	f.add("d")
	f.change("apply")
	f.change("move-replica", "default-3", "d")
	put(t, client, "new", "v")
	f.change("check")
	f.stop("d")
	f.wipe("a", "b")
	return f, client, oldFile
}

// Only the file that b is started with knows of d.
func TestRecoverNoticesAnAddedMachineThatHasTheBestLog(t *testing.T) {
	t.Parallel()
	f, client, oldFile := moveAReplicaToD(t)
	f.startFrom(oldFile, "c")
	f.startFrom(oldFile, "a")
	f.start("b")
	f.awaitReplicasOn("c", "a", "b")
	onC := filepath.Join(f.Dir, "c")
	refused(t, f.Cluster, "do not answer (d)", "recover", "--shard", "default", "--accept-data-loss", "--dir", onC)
	refused(t, f.Cluster, "d: is in a cluster file", "recover", "--catalog", "--dir", onC)
	f.start("d")
	for _, name := range []string{"a", "b", "c"} {
		f.waitUntil(name+" to hear of d", func() bool { return f.fileOn(name).Machine("d") != nil })
	}
	f.awaitReplicasOn("d", "a", "b")
	f.recoverOnC("--shard", "default")
	expect(t, client, "old", "v")
	expect(t, client, "new", "v")
}

// c's supervisor hangs while its replica runs on, so only that one's log knows of d.
func TestRecoverNoticesAVoterThatOnlyALogHas(t *testing.T) {
	t.Parallel()
	f, _ := foundThree(t, "default")
	f.stop("c")
	f.startDoomed("c")
	f.waitReady()
	oldFile, onC := read(t, f.ConfigFile), f.statusOn("c")
	f.pauseSupervisors("c")
	f.add("d")
	f.push(f.file())
	f.push(f.edited(topology.MoveReplica("default-2", "d")))
	f.waitUntil("c's log to have the new voter", func() bool {
		return slices.ContainsFunc(f.ownStatus(f.file().Replica("default-3")).Voters, func(id uint64) bool { return id > 3 })
	})
	f.cutPower(onC, "c")
	f.stop("d")
	f.wipe("a", "b")
	f.startThreeFrom(oldFile)
	refused(t, f.Cluster, "has a voter that its last copy lacks", "recover", "--shard", "default", "--accept-data-loss", "--dir", filepath.Join(f.Dir, "c"))
}

// Every file and disk that is left is as if d had never been added.
func TestRecoverWarnsOfButOverlooksAnAddedMachineThatLeftNoTrace(t *testing.T) {
	t.Parallel()
	f, client, oldFile := moveAReplicaToD(t)
	f.startThreeFrom(oldFile)
	refused(t, f.Cluster, "a machine that was added later", "recover", "--shard", "default", "--dir", filepath.Join(f.Dir, "c"))
	f.recoverOnC("--shard", "default")
	f.start("d")
	expect(t, client, "old", "v")
	if len(list(t, client, "new").Kvs) != 0 {
		t.Error("the write that only d had is back, but the manual says that it is lost")
	}
}

func TestARecoveryServesNothingThatTheCallersFileDenies(t *testing.T) {
	t.Parallel()
	f, _ := foundThree(t, "default")
	f.change("check")
	f.stop("c")
	f.edit("\nmachines:\n", "\nadmission: {rules: [{prefix: /secret/, deny: true}]}\nmachines:\n")
	f.push(f.file())
	f.waitUntil("a to have the denial", func() bool { return f.fileOn("a").Generation == f.file().Generation })
	write(t, f.ConfigFile, read(t, filepath.Join(f.Dir, "a", "cluster.yaml")))
	f.loseAAndB()
	refused(t, f.Cluster, "lacks a denial", "recover", "--shard", "default", "--accept-data-loss", "--config", f.ConfigFile)
	f.change("recover", "--catalog", "--accept-data-loss")
	f.change("recover", "--shard", "default", "--accept-data-loss")
	if lifted := f.file().Admission.LiftedBy(f.fileOn("c").Admission); lifted != "" {
		t.Error("the recovery lets in", lifted)
	}
}

// leapOnce recovers the catalog, and leaves the operator's file at the generation from before that.
func leapOnce(t *testing.T) *fleet {
	f, _ := foundThree(t, "default")
	f.change("check")
	f.stop("c")
	f.loseAAndB()
	f.recoverOnC("--catalog")
	f.recoverOnC("--shard", "default")
	f.waitUntil("the catalog to have its voters", func() bool { return len(f.admin().Catalog().Latest(patient(t)).State.Voters) == 3 })
	f.waitReady()
	return f
}

func (f *fleet) expectBAtItsNewAddress() {
	if at := harness.Find(f.waitReady(), "default-2").Admin; !strings.HasPrefix(at, "127.0.0.2:") {
		f.t.Errorf("default-2 is at %s", at)
	}
}

const addressOfB = `(name: b,?\s+address: 127.0.0.)1`

func TestAMachineGetsANewAddressAfterTheCatalogIsRecovered(t *testing.T) {
	t.Parallel()
	f := leapOnce(t)
	f.stop("b")
	f.replace(addressOfB, "${1}2")
	f.start("b")
	f.change("apply", "--force")
	f.expectBAtItsNewAddress()
}

func TestARestoreGoesByTheOperatorsFileAfterTheCatalogIsRecovered(t *testing.T) {
	t.Parallel()
	f, saved := leapOnce(t), filepath.Join(t.TempDir(), "backup")
	f.change("backup", saved)
	f.wipe("a", "b", "c")
	f.replace(addressOfB, "${1}2")
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--restore", saved)
	}
	f.expectBAtItsNewAddress()
}

func TestASplitWhoseEndTheCatalogForgotIsFinishedAgain(t *testing.T) {
	t.Parallel()
	f, client := foundThree(t, "default")
	put(t, client, sales+"a", "v")
	begun, err := f.file().BeginSplit(topology.NewShard{Name: "sales", Prefix: sales})
	check(t, err)
	f.push(begun)
	onC := filepath.Join(f.Dir, "c")
	awaitBoth := func() {
		f.waitUntil("every replica of both shards to be current", func() bool {
			_, err := f.Run("check", "default", "sales", "--dir", onC)
			return err == nil
		})
		f.waitUntil("the routers", func() bool {
			return !slices.ContainsFunc(f.statusOn("c").Routers, func(r adminapi.RouterStatus) bool { return !r.Up })
		})
	}
	awaitBoth()
	f.stop("c")
	run(t, f.Cluster, "split", sales, "sales", "--dir", filepath.Join(f.Dir, "a"))
	put(t, client, "key", "v")
	f.leaveOnlyTheCopyOnC()
	f.recoverOnC("--catalog")
	f.start("a")
	awaitBoth()
	run(t, f.Cluster, "split", sales, "sales", "--dir", onC)
	expect(t, client, sales+"a", "v")
	expect(t, client, "key", "v")
}

// forgetASplit recovers the catalog from c, which has missed a whole split. b is wiped, and a is off.
// It also misses any more splits, each a prefix and a name.
func forgetASplit(t *testing.T, more ...[]string) (_ *fleet, _ *clientv3.Client, onC string) {
	return forgetChanges(t, func(f *fleet, client *clientv3.Client) {
		f.change("split", sales, "sales")
		for _, split := range more {
			f.change("split", split[0], split[1], "--no-kubernetes")
			put(t, client, split[0]+"a", "v")
		}
		put(t, client, sales+"a", "new")
	})
}

// forgetChanges is forgetASplit for any changes, which are made once d has replaced c. d is wiped too.
func forgetChanges(t *testing.T, change func(*fleet, *clientv3.Client)) (_ *fleet, _ *clientv3.Client, onC string) {
	f, client := foundThree(t, "default")
	put(t, client, sales+"a", "old")
	f.change("check")
	onC = filepath.Join(f.Dir, "c")
	f.stop("c")
	f.add("d")
	f.change("replace-machine", "c", "d")
	change(f, client)
	put(t, client, "key", "v")
	f.change("check")
	write(t, f.ConfigFile, read(t, filepath.Join(onC, "cluster.yaml")))
	f.wipe("d")
	f.leaveOnlyTheCopyOnC()
	f.recoverOnC("--catalog")
	return f, client, onC
}

func (f *fleet) awaitTheRecoveredFileOnA() {
	f.start("a")
	f.waitUntil("a to take the recovered file", func() bool { return f.fileOn("a").Shard("sales") == nil })
	f.awaitReplicasOn("c", "a", "b")
}

func TestASplitThatTheCatalogForgotIsRecalled(t *testing.T) {
	t.Parallel()
	f, client, onC := forgetASplit(t)
	f.awaitTheRecoveredFileOnA()
	if said := run(t, f.Cluster, "recover", "--shard", "default", "--accept-data-loss", "--dir", onC); !strings.Contains(said, "`keyspace split` again") {
		t.Errorf("recover does not tell of the split:\n%s", said)
	}
	refused(t, f.Cluster, "the same prefix", "split", sales+"part/", "sales", "--no-kubernetes", "--dir", onC)
	run(t, f.Cluster, "split", sales, "sales", "--dir", onC)
	expect(t, client, "key", "v")
	f.recoverOnC("--shard", "sales")
	expect(t, client, sales+"a", "new")
}

func TestANewShardRunsNoLogOfASplitThatARecoveryUndid(t *testing.T) {
	t.Parallel()
	f, client, onC := forgetASplit(t)
	f.recoverOnC("--shard", "default")
	f.awaitTheRecoveredFileOnA()
	f.waitReadyOn("c", 1)
	refused(t, f.Cluster, "the log of an earlier shard", "split", sales, "sales", "--dir", onC)
	run(t, f.Cluster, "split", sales, "shop", "--dir", onC)
	expect(t, client, sales+"a", "old")
}

func TestTwoSplitsOfOneShardThatTheCatalogForgotAreRecalled(t *testing.T) {
	t.Parallel()
	const shop = "/registry/shop.example.com/"
	f, client, onC := forgetASplit(t, []string{shop, "shop"}, []string{shop + "carts/", "carts"})
	f.awaitTheRecoveredFileOnA()
	f.recoverOnC("--shard", "default")
	split := func(args ...string) []string {
		return append([]string{"split", "--no-kubernetes", "--dir", onC}, args...)
	}
	refused(t, f.Cluster, "was split off with the prefix "+sales, split(shop, "sales")...)
	refused(t, f.Cluster, "first repeat the split of shop", split(shop+"carts/", "carts")...)
	run(t, f.Cluster, split(shop, "shop", "--replicas", "1")...) // as for a shard that has grown since
	run(t, f.Cluster, split(sales, "sales")...)
	expect(t, client, "key", "v")
	f.recoverOnC("--shard", "sales")
	expect(t, client, sales+"a", "new")
	f.recoverOnC("--shard", "shop")
	run(t, f.Cluster, split(shop+"carts/", "carts")...)
	f.recoverOnC("--shard", "carts")
	expect(t, client, shop+"a", "v")
	expect(t, client, shop+"carts/a", "v")
}

// splitLone splits off a shard of one replica, and puts a key in it.
func (f *fleet) splitLone(client *clientv3.Client, prefix, name string, flags ...string) {
	f.change(append([]string{"split", prefix, name, "--replicas", "1", "--no-kubernetes"}, flags...)...)
	write(f.t, f.ConfigFile, read(f.t, filepath.Join(f.Dir, "a", "cluster.yaml")))
	put(f.t, client, prefix+"a", "v")
}

func (f *fleet) moveLoneToA(shard string) {
	if f.file().Replica(shard+"-1").Machine.Name != "a" {
		f.change("move-replica", shard+"-1", "a")
	}
}

// recoverWithout follows forgetChanges. a returns without any log of some lone shards, and the default shard is recovered.
func (f *fleet) recoverWithout(lost ...string) {
	for _, shard := range lost {
		folders, _ := filepath.Glob(filepath.Join(f.Dir, "a", "*", shard+"-1*")) // the pattern is sound
		for _, folder := range folders {
			check(f.t, os.RemoveAll(folder))
		}
	}
	f.start("a")
	f.waitUntil("a to take the recovered file", func() bool { return f.fileOn("a").Shard(lost[0]) == nil })
	f.awaitReplicasOn("c", "a", "b")
	f.recoverOnC("--shard", "default")
}

func TestForgottenSplitsWithNoLogLeftBeginEmpty(t *testing.T) {
	t.Parallel()
	var withD string
	f, client, onC := forgetChanges(t, func(f *fleet, client *clientv3.Client) {
		f.splitLone(client, "/x/", "x")
		f.splitLone(client, "/y/y/", "y")
		f.splitLone(client, "/kept/", "kept", "--class", "bulk")
		f.moveLoneToA("kept")
		withD = read(t, filepath.Join(f.Dir, "a", "cluster.yaml"))
	})
	f.recoverWithout("x", "y")
	split := func(args ...string) []string {
		return append([]string{"split", "--no-kubernetes", "--config", f.ConfigFile}, args...)
	}
	lose := func(prefix, name string) []string { return split(prefix, name, "--accept-data-loss") }

	write(t, f.ConfigFile, withD)
	refused(t, f.Cluster, "do not answer (d)", lose("/x/", "x")...)
	f.start("d")
	refused(t, f.Cluster, "add --accept-data-loss", split("/x/", "x")...)
	refused(t, f.Cluster, "not a prefix that default has given away", lose("/x/part/", "x")...)
	refused(t, f.Cluster, "not a prefix that default has given away", lose("/y/", "y")...)
	refused(t, f.Cluster, "a has a log of the forgotten shard kept", lose("/kept/", "other")...)
	f.stop("d") // the catalog may give its port to a replica, since the machines share an address
	write(t, f.ConfigFile, read(t, filepath.Join(onC, "cluster.yaml")))
	run(t, f.Cluster, lose("/x/", "x")...)
	run(t, f.Cluster, lose("/y/y/", "y")...)
	run(t, f.Cluster, split("/kept/", "kept")...)
	expect(t, client, "key", "v")
	if kept := f.fileOn("c").Shard("kept"); len(kept.Wanted) != 1 || kept.Class != "bulk" {
		t.Errorf("a bulk shard of one replica is recalled as %s, with %d", kept.Class, len(kept.Wanted))
	}
	for _, name := range []string{"x", "y", "kept"} {
		f.recoverOnC("--shard", name)
	}
	expect(t, client, "/kept/a", "v")
	if got := list(t, client, "/x/"); len(got.Kvs) != 0 {
		t.Errorf("the shard that began empty has %v", got.Kvs)
	}
	put(t, client, "/x/a", "again")
	run(t, f.Cluster, "backup", filepath.Join(t.TempDir(), "backup"), "--dir", onC)
}

func TestAForgottenSplitInsideOneWithNoLogLeftIsRecalled(t *testing.T) {
	t.Parallel()
	f, _, onC := forgetChanges(t, func(f *fleet, client *clientv3.Client) {
		f.splitLone(client, "/x/", "outer")
		f.splitLone(client, "/x/y/", "inner")
		f.moveLoneToA("inner")
	})
	f.recoverWithout("outer")
	refused(t, f.Cluster, "first repeat the split of outer", "split", "/x/y/", "inner", "--no-kubernetes", "--dir", onC)
	out, err := f.Run("split", "/x/", "outer", "--no-kubernetes", "--accept-data-loss", "--dir", onC)
	if err != nil && !strings.Contains(out, "has a log of the forgotten shard inner") {
		t.Fatalf("the split fails in another way: %v\n%s", err, out)
	}
	knownbug.Shows(t, "of two nested splits that the catalog has forgotten, neither can be repeated if the first has no log left", err)
}
