package operate

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// edgeLane keeps the routers on a machine that no test disturbs.
const edgeLane = "lanes: [{name: main, unified: true, routers: 1, machines: [edge]}]\n"

// foundWithSpares founds one shard on the first machines, with a key in it.
func foundWithSpares(t *testing.T, replicas int, names ...string) (f *fleet, expectKey func()) {
	f = newFleet(t)
	text := fmt.Sprintf("port: %d\nshards: [{name: default, replicas: %d}]\n%smachines:\n", f.Port, replicas, edgeLane)
	for _, name := range names {
		text += machine(name)
	}
	write(t, f.ConfigFile, text+"  - {name: edge, address: 127.0.0.1, runs: routers}\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range append(names, "edge") {
		f.start(name, "--init")
	}
	client := f.Dial(nil, f.waitReady().Endpoints...)
	put(t, client, "key", "saved")
	return f, func() { t.Helper(); expect(t, client, "key", "saved") }
}

// edited returns the file after an edit.
func (f *fleet) edited(edit topology.Edit) *topology.Cluster {
	text, err := topology.Plan([]byte(read(f.t, f.ConfigFile)), edit)
	check(f.t, err)
	c, err := topology.Parse(text)
	check(f.t, err)
	return c
}

func (f *fleet) defaultShard() adminapi.ShardStatus {
	return harness.Shard(f.statusOn("edge"), "default")
}

// foundWithLearners grows a shard from one replica to three, and stops before the new ones get their votes.
func foundWithLearners(t *testing.T) (*haltedChange, func()) {
	f, expectKey := foundWithSpares(t, 1, "a", "b", "c", "d")
	f.edit("replicas: 1", "replicas: 3")
	halted := f.begin(f.file())
	halted.addLearners(2, 3)
	f.waitUntil("the learners to have the key", func() bool {
		return !slices.ContainsFunc(f.defaultShard().Replicas, func(r adminapi.ReplicaStatus) bool { return r.Keys == 0 || r.Role == "recovering" })
	})
	return halted, expectKey
}

func TestLearnersAreNotTakenForVoters(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithLearners(t)
	if table := run(t, f.Cluster, "status", "--config", f.ConfigFile); !strings.Contains(table, "1/3") || !strings.Contains(table, "degraded") || !strings.Contains(table, "keyspace apply") {
		t.Fatalf("status does not say that one replica of three votes:\n%s", table)
	}
	f.resume()
	f.change("drain", "a")
	f.waitReady()
	expectKey()
}

func TestAGrowthAndADeadMachine(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 3, "a", "b", "c", "d", "e", "f")
	f.stop("c")
	f.edit("replicas: 3", "replicas: 5")
	refused(t, f.Cluster, "cannot gain replicas while", "apply", "--config", f.ConfigFile)

	// As if it had died just after the check.
	halted := f.begin(f.file())
	halted.addLearners(4, 5)
	f.waitUntil("status to count only the voters", func() bool { return f.defaultShard().Committing })
	halted.resume()
	f.change("replace-machine", "c", "f")
	f.waitReady()
	f.stop("a")
	f.stop("b")
	expectKey()
}

func TestAMachineThatDiesDuringAMoveIsReplaced(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 5, "a", "b", "c", "d", "e", "f", "g")
	f.stop("b")
	halted := f.begin(f.edited(topology.MoveReplica("default-1", "f")))
	halted.addLearners(9)
	halted.resume()
	f.change("replace-machine", "b", "g")
	f.waitReady()
	f.stop("c")
	f.stop("d")
	expectKey()
}

// Files are set aside, as by a wrong catalog, though the shard's log still has their member.
func TestAReplicasFilesStayUntilItsShardHasRemovedIt(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 3, "a", "b", "c", "d")
	f.stop("a")
	aside := filepath.Join(f.Dir, "a", "moved", "default-1.1.1")
	check(t, os.Rename(filepath.Join(f.Dir, "a", "data", "default-1"), aside))
	f.start("a")
	f.waitReady()
	f.change("move-replica", "default-2", "d")
	f.expectEmpty("b")
	if _, err := os.Stat(aside); err != nil {
		t.Fatal("the files of a member have gone:", err)
	}
	f.change("move-replica", "default-1", "b")
	f.expectEmpty("a")
	expectKey()
}

func TestAShardOfThreeSurvivesADeathInEachStepOfAMove(t *testing.T) {
	t.Parallel()
	for _, step := range []roster.Action{roster.Add, roster.Promote} {
		t.Run(string(step), func(t *testing.T) {
			t.Parallel()
			f, expectKey := foundWithSpares(t, 3, "a", "b", "c", "d", "e")
			f.change("drain", "e") // which makes it a spare
			halted := f.begin(f.edited(topology.MoveReplica("default-1", "d")))
			if halted.addLearners(9); step == roster.Promote {
				f.order(step, 9)
			}
			f.wipe("b")
			expectKey()
			halted.resume()
			f.change("replace-machine", "b", "e")
			f.waitReady()
			f.expectEmpty("a")
			f.stop("c")
			expectKey()
		})
	}
}

func TestAMoveToAMachineThatDiesIsCalledOff(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 3, "a", "b", "c", "d", "e")
	f.stop("d")
	halted := f.begin(f.edited(topology.MoveReplica("default-1", "d")))
	halted.addLearners(9)
	halted.resume()
	f.change("move-replica", "default-1", "a")
	if shard := harness.Shard(f.waitReady(), "default"); len(shard.Replicas) != 3 || shard.Replicas[0].Member != 1 {
		t.Fatalf("the replicas are %+v", shard.Replicas)
	}
	f.change("drain", "a")
	if r := harness.Shard(f.waitReady(), "default").Replicas[0]; r.Machine != "e" || r.Member != 17 {
		t.Errorf("default-1 is member %d, on %s", r.Member, r.Machine)
	}
	expectKey()
}

func TestAMachineThatDiesAsASplitBeginsIsReplaced(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 3, "a", "b", "c", "d")
	next, err := f.file().BeginSplit(topology.NewShard{Name: "sales", Prefix: sales})
	check(t, err)
	var dead string
	for _, r := range next.Shard("sales").Replicas {
		if r.Machine.Name != "d" {
			dead = r.Machine.Name
		}
	}
	f.stop(dead)
	f.push(next)
	f.add("e")
	f.change("replace-machine", dead, "e")
	run(t, f.Cluster, "split", sales, "sales", "--dir", filepath.Join(f.Dir, "edge"))
	f.waitReadyOn("edge", 2)
	expectKey()
}

func TestStatusSaysThatItsFileIsFromBeforeAMove(t *testing.T) {
	t.Parallel()
	f, _ := foundWithSpares(t, 3, "a", "b", "c", "d")
	old := filepath.Join(t.TempDir(), "old.yaml")
	write(t, old, read(t, f.ConfigFile))
	f.change("move-replica", "default-1", "d")
	f.waitUntil("the moved replica to lead", func() bool {
		_, err := f.Run("move-leader", "default-1", "--config", f.ConfigFile)
		return err == nil
	})
	var table string
	defer func() { t.Log(table) }()
	f.waitUntil("status to say that the shard commits, and that the file is old", func() bool {
		table = run(t, f.Cluster, "status", "--config", old)
		return !strings.Contains(table, "DOWN") && strings.Contains(table, "out of date")
	})
}

func TestAReplicaLeavesADataFolderThatIsADiskOfItsOwn(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 3, "a", "b", "c", "d")
	elsewhere, err := os.MkdirTemp("/dev/shm", "keyspace-test") //nolint:usetesting // it must be on another file system
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(elsewhere) })
	// Linux renames across no mount, whichever side it is on, and data/ is too large for this one.
	moved := filepath.Join(f.Dir, "a", "moved")
	check(t, os.Remove(moved))
	check(t, os.Symlink(elsewhere, moved))
	f.change("move-replica", "default-1", "d")
	f.expectEmpty("a")
	expectKey()
}

func TestAShardIsRecoveredFromALearner(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithLearners(t)
	f.stop("a") // its replica could return, and serve alone what the recovery has left behind
	refused(t, f.Cluster, "bring back default-1", "recover", "--shard", "default", "--accept-data-loss", "--config", f.ConfigFile)
	f.wipe("a")
	f.start("a")
	f.waitUntil("default-1 to start", func() bool { return f.defaultShard().Replicas[0].Role != adminapi.RoleDown })
	f.change("recover", "--shard", "default", "--accept-data-loss")
	expectKey()
	f.resume()
	f.waitReady()
	for _, name := range []string{"b", "c"} { // their own logs must say that they vote
		f.stop(name)
		f.start(name)
		f.waitReady()
	}
	f.stop("a")
	expectKey()
}

func TestANewRouterTakesAPortThatAnotherGivesUp(t *testing.T) {
	t.Parallel()
	f := foundFleet(t)
	lanes := "lanes: [{name: main, unified: true, shards: [default]}, {name: leases, shards: [leases]}]\n"
	f.edit(small, small+lanes)
	f.change("apply")
	f.edit("unified: true, shards: [default]}", "unified: true}, {name: rest, class: bulk, shards: [default], routers: 3}")
	f.replace(` *main-./default: .*\n`, "")
	f.change("apply", "--force")
	f.waitReady()
}

func TestNothingNamesAMachineThatHasLeft(t *testing.T) {
	t.Parallel()
	f := foundOneShard(t)
	leaver, stayer := f.file().Routers[0], f.file().Routers[1]
	f.add("d")
	refused(t, f.Cluster, "not in the file's machines", "replace-machine", "typo", "d", "--config", f.ConfigFile)
	f.change("replace-machine", leaver.Machine.Name, "d")
	if out := f.change("replace-machine", "typo", "d"); !strings.Contains(out, "nothing is replaced") {
		t.Error("a mistyped machine passes in silence")
	}
	members, err := f.Dial(nil, stayer.Ports[0].Address).MemberList(patient(t))
	check(t, err)
	if got, want := members.Members[0].ClientURLs[0], "http://"+f.file().Routers[0].Ports[0].Address; got != want {
		t.Errorf("MemberList has %s at %s, and it is at %s", leaver.ID, got, want)
	}
	for _, r := range f.file().Shards[0].Replicas {
		response, err := http.Get("http://" + r.AdminAddress + "/metrics")
		check(t, err)
		page, err := io.ReadAll(response.Body)
		check(t, errors.Join(err, response.Body.Close()))
		if !strings.Contains(string(page), `peer_machine="d"`) || strings.Contains(string(page), fmt.Sprintf("peer_machine=%q", leaver.Machine.Name)) {
			t.Errorf("the metrics of %s do not name d in place of %s", r.ID, leaver.Machine.Name)
		}
	}
}

func TestAReplicaThatHasJustMovedIsRebuiltBesideADeadPeer(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 3, "a", "b", "c", "d")
	f.change("move-replica", "default-1", "d")
	f.stop("c")
	f.wipe("d")
	f.start("d")
	f.waitUntil("default-1 to start", func() bool { return f.defaultShard().Replicas[0].Role != adminapi.RoleDown })
	// If d was one of the catalog's voters, that has lost its majority too, and the manual has it recovered first.
	if out, err := f.Run("recover", "--shard", "default", "--accept-data-loss", "--config", f.ConfigFile); err != nil {
		if !strings.Contains(out, "first run `keyspace recover --catalog`") {
			t.Fatal(out)
		}
		f.change("recover", "--catalog", "--accept-data-loss")
		f.change("recover", "--shard", "default", "--accept-data-loss")
	}
	expectKey()
}

func TestAShardOfThreeThatLosesTwoDisksInAMoveIsRecovered(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 3, "a", "b", "c", "d")
	f.waitUntil("c to have the key", func() bool { return f.defaultShard().Replicas[2].Keys == 1 })
	halted := f.begin(f.edited(topology.MoveReplica("default-1", "d")))
	f.order(roster.Add, 9)
	f.wipe("a", "b")
	halted.resume()
	f.start("a")
	write(t, f.ConfigFile, regexp.MustCompile(`(name: b,?\s+address: 127.0.0.)1`).ReplaceAllString(read(t, f.ConfigFile), "${1}2"))
	f.start("b")
	f.change("recover", "--catalog", "--accept-data-loss")
	refused(t, f.Cluster, "no healthy majority", "apply", "--config", f.ConfigFile)
	f.waitUntil("the recovery", func() bool {
		_, err := f.Run("recover", "--shard", "default", "--accept-data-loss", "--dir", filepath.Join(f.Dir, "c"))
		return err == nil
	})
	f.change("apply")
	if at := harness.Find(f.waitReady(), "default-2").Admin; !strings.HasPrefix(at, "127.0.0.2:") {
		t.Errorf("default-2 is at %s", at)
	}
	expectKey()
}

func TestCapsFollowARouterThatMoves(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit(small, "shards: [events]\nlanes: [{name: main, unified: true, routers: 1, machines: [a]}]\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	f.waitReady()
	capsOn := func(machine string, port int) int {
		f.replace(`machines: \[.\]`, "machines: ["+machine+"]")
		f.replace(`main-a: .*`, fmt.Sprintf("main-a: %s:%d", machine, f.Port+port))
		f.replace(`main-a/unified: .*`, fmt.Sprintf("main-a/unified: %s:%d", machine, f.Port+port+1))
		f.change("apply", "--force")
		return strings.Count(f.change("top"), "shop")
	}
	f.change("cap", "shop", "--rate", "0", "--for", "1h")
	if capsOn("b", 150) == 0 {
		t.Error("the router has left its cap behind")
	}
	f.change("cap", "shop", "--lift")
	if capsOn("a", 160) != 0 {
		t.Error("the router has found a cap that was lifted")
	}
}
