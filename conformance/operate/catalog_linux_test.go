package operate

import (
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

// catalog returns what status says of the catalog, once that has a leader.
func (f *fleet) catalog() (status *adminapi.CatalogStatus) {
	f.t.Helper()
	admin := f.admin()
	defer admin.Close()
	f.waitUntil("the catalog to have a leader", func() bool {
		status = admin.Describe(f.t.Context()).Catalog
		return status != nil && status.Leader != ""
	})
	return status
}

// awaitOperation waits for the end of the operation that runs, with no command attached.
func (f *fleet) awaitOperation() {
	f.t.Helper()
	f.waitUntil("the operation to end", func() bool {
		operation := f.catalog().Operation
		if operation != nil && operation.Failure != "" {
			f.t.Fatal(operation.Failure)
		}
		return operation == nil
	})
}

func TestShardsServeAndRulesHoldWhileTheCatalogHasNoQuorum(t *testing.T) {
	t.Parallel()
	f, client := startFleet(t)
	write(t, f.ConfigFile, read(t, f.ConfigFile)+hiding)
	f.change("apply")
	f.change("cap", "shop", "--rate", "0", "--all-shards")
	finish := counters(t, client)
	resume := f.pauseSupervisors("a", "b")
	f.waitUntil("status to tell of it", func() bool {
		return strings.Contains(run(t, f.Cluster, "status", "--config", f.ConfigFile), "The catalog has no quorum")
	})
	f.edit(hiding, noRules)
	before := read(t, f.ConfigFile)
	refused(t, f.Cluster, "the catalog has no quorum", "apply", "--config", f.ConfigFile)
	if read(t, f.ConfigFile) != before {
		t.Error("a command that was refused has rewritten the file")
	}
	f.change("move-leader", "leases-3")
	f.change("backup", t.TempDir())
	finish()

	check(t, syscall.Kill(harness.Find(f.statusOn("edge"), "main-a").PID, syscall.SIGKILL))
	restarted := f.Dial(nil, f.file().Router("main-a").Ports[0].Address)
	expectDenied(t, restarted, "/secret/a", true)
	if _, err := restarted.Put(patient(t), "/registry/pods/shop/a", ""); !errors.Is(err, rpctypes.ErrTooManyRequests) {
		t.Error("the cap has gone:", err)
	}
	resume()
	f.change("apply")
	f.waitUntil("the denial to be lifted", func() bool { return !isDenied(t, restarted, "/secret/a") })
}

func TestEachOperationOutlivesTheCatalogsLeader(t *testing.T) {
	t.Parallel()
	for words, command := range map[string][]string{
		"moving":          {"drain"},
		"restarting":      {"restart", "--all"},
		"main-a on edge":  {"restart", "--all"}, // that machine never leads, and nothing else is touched for a second
		"restarting main": {"split", sales, "sales"},
	} {
		t.Run(command[0], func(t *testing.T) {
			t.Parallel()
			f, client := startFleet(t)
			put(t, client, sales+"a", "before")
			finish := counters(t, client)
			other := map[bool]string{true: "b", false: "a"}[f.catalog().Leader == "a"]
			if command[0] == "drain" {
				f.add("d")
				command = append(command, other)
			}
			held := holdCommand(t, f.Cluster, words, append(command, "--config", f.ConfigFile)...)
			leader := f.catalog().Leader
			resume := f.pauseSupervisors(leader) // which closes no connection, like a loss of power
			out, err := held.finish()
			// A restart must stop if the machine that it has just touched falls silent, since the new build may be why.
			calledOff := words == "restarting" && strings.Contains(out, "nothing else was touched") && strings.HasSuffix(out, ".stderr on "+leader+"\n")
			if err != nil && !calledOff || f.catalog().Leader == leader {
				t.Fatalf("without %s, the command gave %v:\n%s", leader, err, out)
			}
			if resume(); calledOff {
				f.waitReady()
				f.change(command...)
			}
			for _, p := range harness.Processes(f.waitReady()) {
				if command[0] == "drain" && p.Machine == other {
					t.Errorf("%s is still on %s", p.ID, other)
				}
			}
			finish()
			expect(t, client, sales+"a", "before")
		})
	}
}

func TestAHoldOutlivesTheCatalogsLeader(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	hold, err := f.admin().Catalog().Hold(patient(t), "import")
	check(t, err)
	defer hold.Close()
	f.stop(f.catalog().Leader)
	for began := time.Now(); time.Since(began) < 17*time.Second; { // a new leader keeps one for 15 s that is not attached
		refused(t, f.Cluster, "another command is changing the cluster: import", "finalize", "--config", f.ConfigFile)
	}
	check(t, hold.Err())
	hold.Close()
	f.change("finalize")
}

func TestAnOperationOutlivesItsTerminal(t *testing.T) {
	t.Parallel()
	f, client := startFleet(t)
	finish := counters(t, client)
	f.add("d")
	unsaved := read(t, f.ConfigFile)
	holdCommand(t, f.Cluster, "moving", "replace-machine", "a", "d", "--config", f.ConfigFile).kill()
	f.awaitOperation()
	if slices.Contains(f.catalog().Voters, "a") || slices.ContainsFunc(harness.Processes(f.waitReady()), func(p adminapi.ProcessStatus) bool { return p.Machine == "a" }) {
		t.Fatal("a has not been replaced")
	}
	write(t, f.ConfigFile, unsaved) // as if it had died before it saved its file
	refused(t, f.Cluster, "could undo a change", "apply", "--config", f.ConfigFile)
	f.change("replace-machine", "a", "d")

	router := f.pidOnEdge("main-b")
	holdCommand(t, f.Cluster, "restarting", "restart", "--all", "--config", f.ConfigFile).kill()
	f.awaitOperation()
	if f.pidOnEdge("main-b") == router {
		t.Error("the last router was not restarted")
	}
	finish()
}

func TestAnOperationThatIsHeldUpShowsInStatusAndCanBeCanceled(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	f.stop("c")
	command := f.Spawn(f.Executable, "restart", "--all", "--config", f.ConfigFile)
	f.waitUntil("status to tell of it", func() bool {
		return strings.Contains(run(t, f.Cluster, "status", "--config", f.ConfigFile), "`keyspace restart` is held up")
	})
	refused(t, f.Cluster, "another command", "finalize", "--config", f.ConfigFile)
	f.change("cancel")
	if command.Wait() == nil {
		t.Error("a restart that was canceled has succeeded")
	}
	f.change("finalize")
}

func TestOnlyOneOfTwoChangesFromOneFileIsMade(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	var commands []*harness.Process
	for _, prefix := range []string{"/one/", "/two/"} {
		file := filepath.Join(t.TempDir(), "cluster.yaml")
		write(t, file, read(t, f.ConfigFile)+"admission: {rules: [{prefix: "+prefix+", level: high}]}\n")
		commands = append(commands, f.Spawn(f.Executable, "apply", "--config", file))
	}
	if first, second := commands[0].Wait(), commands[1].Wait(); (first == nil) == (second == nil) || f.catalog().Generation != 1 {
		t.Errorf("they gave %v and %v, and the generation is %d", first, second, f.catalog().Generation)
	}
}

func TestMachinesThatJoinTakeOverTheCatalog(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 3, "a", "b", "c")
	f.add("d", "e")
	f.change("replace-machine", "a", "d")
	f.change("replace-machine", "b", "e")
	f.waitUntil("their seats", func() bool { return slices.Equal(f.catalog().Voters, []string{"c", "d", "e"}) })
	f.wipe("a", "b", "c")
	f.add("f")
	f.change("replace-machine", "c", "f")
	f.waitReady()
	expectKey()
}

func TestTheCatalogIsRecoveredFromItsLastCopy(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 3, "a", "b", "c")
	f.change("cap", "shop", "--rate", "0", "--all-shards")
	if out := f.change("recover", "--catalog", "--accept-data-loss"); !strings.Contains(out, "nothing to recover") {
		t.Error("a catalog with a leader was recovered")
	}
	f.waitUntil("c to have the key", func() bool { return f.defaultShard().Replicas[2].Keys == 1 })
	f.wipe("a", "b")
	f.replace(`(name: [ab], address: 127.0.0.)1`, "${1}2")
	f.start("a")
	f.start("b")
	refused(t, f.Cluster, "repeat with --accept-data-loss", "recover", "--catalog", "--config", f.ConfigFile)
	f.change("recover", "--catalog", "--accept-data-loss")
	f.change("apply")
	f.waitUntil("the shard's recovery", func() bool {
		_, err := f.Run("recover", "--shard", "default", "--accept-data-loss", "--config", f.ConfigFile)
		return err == nil
	})
	f.waitReady()
	if expectKey(); !strings.Contains(f.change("top"), "shop") {
		t.Error("the cap has gone")
	}
}

func TestAnUpgradeFoundsTheCatalogWithoutADeadMachine(t *testing.T) {
	t.Parallel()
	old := harness.Release(t, harness.LastRelease)
	u := startUpgradeOf(t, old, small)
	write(t, u.ConfigFile, read(t, u.ConfigFile)+hiding)
	if out, err := exec.Command(old, "apply", "--config", u.ConfigFile).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	client := u.Dial(nil, u.waitReady().Endpoints...)
	put(t, client, leaseKey, "saved")
	u.stop("c")
	u.install(u.Executable, "a", "b")
	u.stopEach([]string{"a", "b"})
	u.startInstalled("a", "b")
	u.waitUntil("the shards to commit", func() bool {
		return !slices.ContainsFunc(u.statusOn("a").Shards, func(s adminapi.ShardStatus) bool { return !s.Committing })
	})
	u.add("d")
	u.change("replace-machine", "c", "d")
	u.waitReady()
	expect(t, client, leaseKey, "saved")
	expectDenied(t, client, "/secret/a", true)
}
