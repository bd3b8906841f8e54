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

func (f *fleet) post(address, path string, request any) error {
	client, err := adminapi.OpenFile(f.ConfigFile, "", "")
	check(f.t, err)
	defer client.Close()
	return client.Post(patient(f.t), address, path, request, nil)
}

// push gives some machines the next file, as a command does that is killed at that point.
func (f *fleet) push(next *topology.Cluster, names ...string) {
	f.t.Helper()
	text, err := next.WithGeneration(next.Generation + 1).Encode()
	check(f.t, err)
	write(f.t, f.ConfigFile, string(text))
	for _, name := range names {
		check(f.t, f.post(next.Machine(name).AdminAddress, "/cluster", adminapi.ClusterFile{Text: string(text)}))
	}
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
func foundWithLearners(t *testing.T) (f *fleet, expectKey func()) {
	f, expectKey = foundWithSpares(t, 1, "a", "b", "c", "d")
	f.edit("replicas: 1", "replicas: 3")
	grown := f.file()
	f.push(grown, "a", "b", "c", "d", "edge")
	check(t, f.post(grown.Machine("a").AdminAddress, "/restart?id=default-1", nil))
	check(t, f.post(grown.Machine("edge").AdminAddress, "/restart?id=main-a", nil))
	for range 2 { // each call adds one learner
		f.waitUntil("a learner to be added", func() bool {
			err := f.post(grown.Replica("default-1").AdminAddress, "/members", nil)
			return err != nil && strings.Contains(err.Error(), "as a learner")
		})
	}
	f.waitUntil("the learners to have the key", func() bool {
		return !slices.ContainsFunc(f.defaultShard().Replicas, func(r adminapi.ReplicaStatus) bool { return r.Keys == 0 || r.Role == "recovering" })
	})
	return f, expectKey
}

func TestLearnersAreNotTakenForVoters(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithLearners(t)
	if table := run(t, f.Cluster, "status", "--config", f.ConfigFile); !strings.Contains(table, "1/3") || !strings.Contains(table, "degraded") || !strings.Contains(table, "keyspace apply") {
		t.Fatalf("status does not say that one replica of three votes:\n%s", table)
	}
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
	f.push(f.file(), "a", "b", "d", "e", "f", "edge")
	f.waitUntil("status to count only the voters", func() bool { return f.defaultShard().Committing })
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
	f.push(f.edited(topology.MoveReplica("default-1", "f")), "a", "c", "d", "e", "g", "edge")
	f.change("replace-machine", "b", "g")
	f.waitReady()
	f.stop("c")
	f.stop("d")
	expectKey()
}

func TestAMovedReplicasFilesStayUntilItVotesAgain(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 3, "a", "b", "c", "d")
	f.stop("d")
	f.push(f.edited(topology.MoveReplica("default-1", "d")), "a", "b", "c", "edge")
	f.change("apply")
	if _, err := os.Stat(filepath.Join(f.Dir, "a", "moved", "default-1")); err != nil {
		t.Fatal("the old files have gone, and no new ones were made:", err)
	}
	f.start("d")
	f.change("apply")
	f.expectEmpty("a")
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
	f.push(next, slices.DeleteFunc([]string{"a", "b", "c", "d", "edge"}, func(name string) bool { return name == dead })...)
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
	f.change("recover", "--shard", "default", "--accept-data-loss")
	expectKey()
}

func TestAShardOfThreeThatLosesAMachineInAMoveIsRecovered(t *testing.T) {
	t.Parallel()
	f, expectKey := foundWithSpares(t, 3, "a", "b", "c", "d")
	f.waitUntil("c to have the key", func() bool { return f.defaultShard().Replicas[2].Keys == 1 })
	f.wipe("b")
	f.push(f.edited(topology.MoveReplica("default-1", "d")), "a", "c", "edge")
	write(t, f.ConfigFile, regexp.MustCompile(`(name: b,?\s+address: 127.0.0.)1`).ReplaceAllString(read(t, f.ConfigFile), "${1}2"))
	f.start("b")
	apply := f.Spawn(f.Executable, "apply", "--config", f.ConfigFile)
	f.waitUntil("the recovery", func() bool {
		_, err := f.Run("recover", "--shard", "default", "--accept-data-loss", "--config", f.ConfigFile)
		return err == nil
	})
	check(t, apply.Wait())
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
