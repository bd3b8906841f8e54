package operate

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// The trial's file still lists the machine of the live routers.
func TestATrialRestoreTakesNoMachineOfALiveCluster(t *testing.T) {
	t.Parallel()
	f, client := startFleet(t)
	saved, stores := filepath.Join(t.TempDir(), "backup"), []string{"a", "b", "c"}
	put(t, client, "key", "saved")
	f.change("backup", saved)
	put(t, client, "key", "live")

	lineage := func() string {
		return regexp.MustCompile(`"lineage":\{.*?\}`).FindString(read(t, filepath.Join(f.Dir, "edge", "host.json")))
	}
	live := lineage()
	trial := f.restoreElsewhere(saved, stores)
	f.waitUntil("the trial to claim the routers", func() bool { return f.Printed("its own cluster may be alive") > 0 || lineage() != live })
	expect(t, client, "key", "live")

	resume := f.pauseMachines(stores...)
	f.stop("edge") // it must remember that it has seen both run
	f.start("edge")
	time.Sleep(15*time.Second + 2*twoRoundsOfAsking) // longer than it takes silence for the end of a cluster
	resume()
	expect(t, client, "key", "live")

	f.stopEach(stores)
	time.Sleep(5*time.Second + 2*twoRoundsOfAsking) // as for a reboot, which outlasts the wait for stopped stores
	f.startEach(stores)
	if lineage() != live {
		t.Fatal("the trial took the routers while their stores restarted")
	}
	expect(t, client, "key", "live")

	f.stopEach(append(stores, "edge")) // the operator keeps the restore, and gives the machine a new directory
	trial.start("edge")
	expect(t, client, "key", "saved")
}

// kube-apiserver's compactor swaps its key by version. If that fails, it indexes the keys that it reads with no check.
func TestACompactorThatRunsOnThroughARestore(t *testing.T) {
	t.Parallel()
	const key = "compact_rev_key"
	f, saved, all := foundOneShard(t), filepath.Join(t.TempDir(), "backup"), []string{"a", "b", "c"}
	f.change("backup", saved)
	put(t, f.Dial(nil, f.waitReady().Endpoints...), key, "0")
	f.wipe(all...)
	for _, name := range all {
		f.start(name, "--restore", saved)
	}
	client := f.Dial(nil, f.waitReady().Endpoints...)
	var reply *clientv3.TxnResponse
	f.waitUntil("an answer to the compactor", func() bool {
		var err error
		reply, err = client.Txn(patient(t)).If(clientv3.Compare(clientv3.Version(key), "=", 2)).
			Then(clientv3.OpPut(key, "7")).Else(clientv3.OpGet(key)).Commit()
		return err == nil
	})
	if reply.Succeeded {
		t.Fatal("the swap succeeded")
	}
	var missing error
	if len(reply.Responses[0].GetResponseRange().GetKvs()) == 0 {
		missing = errors.New("its compactor reads no key")
	}
	knownbug.Shows(t, "kube-apiserver panics if it runs on through a restore", missing)
}

func TestRoutersJoinARestoreThoughTheirOldStoresAreSilent(t *testing.T) {
	t.Parallel()
	f, client := startFleet(t)
	saved, stores := filepath.Join(t.TempDir(), "backup"), []string{"a", "b", "c"}
	put(t, client, "key", "saved")
	f.change("backup", saved)
	put(t, client, "key", "lost")
	defer f.pauseMachines(stores...)()
	f.restoreElsewhere(saved, stores).waitReady()
	expect(t, client, "key", "saved")
}

func TestRoutersJoinARestoreThatBeganAfterTheirOldStoresStopped(t *testing.T) {
	t.Parallel()
	f, client := startFleet(t)
	saved, stores := filepath.Join(t.TempDir(), "backup"), []string{"a", "b", "c"}
	put(t, client, "key", "saved")
	f.change("backup", saved)
	put(t, client, "key", "lost")
	f.stopEach(stores)
	f.restoreElsewhere(saved, stores).waitReady()
	expect(t, client, "key", "saved")
}

func TestMachinesThatARestoreNeverReachesGoOnAsACluster(t *testing.T) {
	t.Parallel()
	f, saved, all := foundOneShard(t), filepath.Join(t.TempDir(), "backup"), []string{"a", "b", "c"}
	f.change("backup", saved)
	f.stopEach(all)
	f.restoreElsewhere(saved, all).waitReady()
	f.startEach(all)
	put(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "abandoned")
}

// restoreElsewhere restores some machines at another address, by the same file.
func (f *fleet) restoreElsewhere(saved string, names []string) *fleet {
	other := &fleet{harness.New(f.t, harness.Options{Config: small}), f.t, map[string]*harness.Process{}}
	write(f.t, other.ConfigFile, strings.ReplaceAll(read(f.t, f.ConfigFile), "address: 127.0.0.1}", "address: 127.0.0.2}"))
	for _, name := range names {
		other.start(name, "--restore", saved)
	}
	return other
}

func TestATrialRestoreByTheManual(t *testing.T) {
	t.Parallel()
	f, saved := foundOneShard(t), filepath.Join(t.TempDir(), "backup")
	client := f.Dial(nil, f.waitReady().Endpoints...)
	put(t, client, "key", "saved")
	f.change("backup", saved)
	put(t, client, "key", "live")

	trial := newFleet(t)
	trial.edit(small, "shards: [default]\n")
	run(t, trial.Cluster, "plan", trial.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		trial.start(name, "--restore", saved)
	}
	expect(t, trial.Dial(nil, trial.waitReady().Endpoints...), "key", "saved")
	expect(t, client, "key", "live")
}

func TestARestoreThatFailedMustBeRepeated(t *testing.T) {
	t.Parallel()
	f, saved, all := foundFleet(t), filepath.Join(t.TempDir(), "backup"), []string{"a", "b", "c"}
	put(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "saved")
	f.change("backup", saved)
	short := copyOf(t, saved)
	check(t, os.Truncate(filepath.Join(short, "default.state"), 20))
	f.wipe(all...)
	refused(t, f.Cluster, "default.state", f.args("a", "--restore", short)...)
	refused(t, f.Cluster, "did not finish", f.args("a")...)
	refused(t, f.Cluster, "did not finish", f.args("a", "--init")...)
	for _, name := range all {
		f.start(name, "--restore", saved)
	}
	expect(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "saved")

	local := harness.New(t, harness.Options{Config: small})
	refused(t, local, "default.state", append(local.UpArgs(), "--restore", short)...)
	refused(t, local, "did not finish", local.UpArgs()...)
}

func TestARestoreWithAFixedCommandLine(t *testing.T) {
	t.Parallel()
	f, saved, all := foundOneShard(t), filepath.Join(t.TempDir(), "backup"), []string{"a", "b", "c"}
	client := f.Dial(nil, f.waitReady().Endpoints...)
	put(t, client, "key", "saved")
	f.change("backup", saved)
	put(t, client, "key", "abandoned")
	for _, name := range all {
		f.stop(name)
		dir := filepath.Join(f.Dir, name)
		check(t, os.Rename(dir, dir+".aside"))
		check(t, os.CopyFS(filepath.Join(dir, "restore"), os.DirFS(saved)))
	}
	for _, name := range all {
		stopped := f.Spawn(append([]string{f.Executable}, f.args(name)...)...)
		f.waitUntil("the restore to be nearly done", func() bool {
			_, err := os.Stat(filepath.Join(f.Dir, name, "catalog.json"))
			return err == nil
		})
		stopped.Signal(syscall.SIGTERM)
		_ = stopped.Wait() // it fails unless it had started
	}
	f.startEach(all)
	client = f.Dial(nil, f.waitReady().Endpoints...)
	expect(t, client, "key", "saved")
	put(t, client, "key", "later")
	f.stopEach(all)
	f.startEach(all)
	expect(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "later")
	run(t, f.Cluster, "verify", awaitFiles(t, filepath.Join(f.Dir, "a", "restored-*"), 1)[0])
}

func TestAFileFromBeforeARestoreUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	f, saved, all := foundOneShard(t), filepath.Join(t.TempDir(), "backup"), []string{"a", "b", "c"}
	f.change("backup", saved)
	first := read(t, f.ConfigFile)
	f.raiseBudget()
	f.change("apply")
	abandoned := read(t, f.ConfigFile)
	write(t, f.ConfigFile, first)
	f.wipe(all...)
	for _, name := range all {
		f.start(name, "--restore", saved)
	}
	f.waitReady()
	f.edit("shards: [default]", "shards: [{name: default, budget: 700MiB}]")
	f.change("apply")
	write(t, f.ConfigFile, abandoned)
	refused(t, f.Cluster, "could undo a change", "apply", "--config", f.ConfigFile)
}

// a and b have most of the ordering group and of one stripe, and miss a restore. The second time, they have run by the same backup.
func TestAStripedShardIsRestoredWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	f, saved := newFleet(t), filepath.Join(t.TempDir(), "backup")
	all, missed, early := []string{"a", "b", "c", "d", "e"}, []string{"a", "b"}, []string{"c", "d", "e"}
	f.edit(small, "shards: [{name: default, machines: [c, d, e]}, {name: pods, stripes: 2}]\n")
	f.edit("\nmachines:\n", "\nplacement: {pods-1: a, pods-2: b, pods-3: c, pods-s0-1: a, pods-s0-2: b, pods-s0-3: d, pods-s1-1: c, pods-s1-2: d, pods-s1-3: e}\nmachines:\n"+machine("d")+machine("e"))
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range all {
		f.start(name, "--init")
	}
	eachKey := func(do func(*testing.T, *clientv3.Client, string, string), value string) {
		client := f.Dial(nil, f.waitReady().Endpoints...)
		for i := range 10 {
			do(t, client, fmt.Sprint("/registry/pods/shop/", i), value)
		}
	}
	eachKey(put, "saved")
	f.change("backup", saved)
	for range 2 {
		eachKey(put, "later")
		f.stopEach(missed)
		f.wipe(early...)
		for _, name := range early {
			f.start(name, "--restore", saved)
		}
		f.startEach(missed)
		f.waitUntil("status to say what pods-s1 waits for", func() bool {
			out, _ := f.Run("status", "--config", f.ConfigFile)
			return strings.Contains(out, "restore them too")
		})
		time.Sleep(twoRoundsOfAsking)
		for _, r := range f.file().Shard("pods-s1").Replicas { // hasRun alone would pass one that does not answer
			f.waitUntil(r.ID+" to say that it still waits", func() bool { return strings.Contains(f.ownStatus(r).Waiting, "restore them too") })
		}
		if f.hasRun("pods-s1") {
			t.Fatal("one stripe has begun alone")
		}

		f.wipe(missed...)
		f.start("a", "--restore", saved)
		f.waitUntil("the restore to be whole", func() bool { return f.hasRun("pods-s1") })
		f.start("b", "--restore", saved)
		eachKey(expect, "saved")
	}
}

func TestABackupFromAChangeOfStripesRestoresIntoANewFile(t *testing.T) {
	t.Parallel()
	f, saved := foundStriped(t, 1), filepath.Join(t.TempDir(), "backup")
	release := f.holdSwitch(f.Dial(nil, f.waitReady().Endpoints...), 2)
	f.wantStripes(1)
	f.change("apply")
	release()
	f.change("backup", saved)

	f = newFleet(t)
	f.edit(small, "shards: [{name: default, stripes: 1}]\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--restore", saved)
	}
	f.waitReady()
	f.wantStripes(3)
	applying := f.Spawn(f.Executable, "apply", "--config", f.ConfigFile)
	f.waitUntil("the stripes to change", func() bool { return harness.Shard(f.statusOn("a"), "default").Stripes == 3 })
	check(t, applying.Wait())
	f.wantStripes(2) // whose edition goes by a generation that has jumped
	f.change("apply")
	f.expectStripes(2)
}
