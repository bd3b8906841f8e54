package operate

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/keyspace.git/conformance/faults/history"
	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/version"
)

// startInstalled starts supervisors from their machines' own program files.
func (u upgrade) startInstalled(machines ...string) {
	defer func(command string) { u.Executable = command }(u.Executable)
	for _, name := range machines {
		u.Executable = filepath.Join(u.programs, name)
		u.start(name)
	}
}

func (u upgrade) restartSupervisors(machines ...string) {
	for _, name := range machines {
		u.stop(name)
		u.startInstalled(name)
		u.waitReady()
	}
}

// expectVersion checks what status says, and by which version's rules each shard runs a write.
func (u upgrade) expectVersion(want version.Number) {
	u.t.Helper()
	status := u.statusOn("a")
	if status.ClusterVersion != want {
		u.t.Errorf("the cluster version is %d, want %d", status.ClusterVersion, want)
	}
	client := u.Dial(nil, status.Endpoints...)
	for _, shard := range status.Shards {
		key := fmt.Sprint(append(shard.Prefixes, "/other/")[0], "rule/", want)
		_, err := client.Put(patient(u.t), key, harness.Forbidden)
		if forbids := want == harness.NextVersion; (err != nil) != forbids || forbids && !strings.Contains(err.Error(), "key not found") {
			u.t.Errorf("at version %d, a put of the forbidden value in %s gives %v", want, shard.Name, err)
		}
	}
}

func (u upgrade) record(shard string, o workload.Options) *workload.Run {
	o.Endpoints, o.Prefix, o.Seed = harness.Shard(u.waitReady(), shard).Endpoints, "/registry/"+shard+"/", 1
	load, err := workload.Start(o)
	check(u.t, err)
	u.t.Cleanup(load.Abandon)
	return load
}

func (u upgrade) judge(loads map[string]*workload.Run) map[string]*history.History {
	histories := map[string]*history.History{}
	for name, load := range loads {
		h, err := load.Finish()
		check(u.t, err)
		u.t.Logf("%s: %v; of patient writes, these failed: %v", name, h, h.Service(0, load.Now()).Failed)
		for _, broken := range h.Check() {
			u.t.Error(name, broken)
		}
		histories[name] = h
	}
	return histories
}

const rollingLayout = "shards: [leases, {name: events, stripes: 2}, {name: default, replicas: 1}]\nlanes: [{name: main, shards: [leases, events, default], unified: true, routers: 2}]\n"

func TestAnUpgradeRollsUnderLoadAndGoesBackUntilItIsFinalized(t *testing.T) {
	t.Parallel()
	harness.Cores(t, 2)
	this, next := harness.Binary(t, false), harness.Next(t)
	u := startUpgradeOf(t, this, rollingLayout)
	loads := map[string]*workload.Run{
		"leases": u.record("leases", workload.Options{Renewals: 100}),
		"events": u.record("events", workload.Options{Renewals: 300, Stripes: 2}),
	}
	roll := func(program string, machines ...string) {
		u.install(program, machines...)
		u.change("restart")
		u.waitReady()
		u.expectVersion(version.Newest)
	}
	roll(next, "a")
	refused(t, u.Cluster, "install the new program on every machine", "finalize", "--config", u.ConfigFile)
	if out := run(t, u.Cluster, "status", "--config", u.ConfigFile); !strings.Contains(out, "An upgrade is under way") {
		t.Errorf("status says:\n%s", out)
	}
	roll(next, "b", "c")
	backup := filepath.Join(t.TempDir(), "backup")
	u.change("backup", backup)
	run(t, u.Cluster, "verify", backup) // by the older program

	roll(this, upgraded...)
	u.change("check")

	u.install(next, upgraded...)
	refused(t, u.Cluster, "run `keyspace restart`", "finalize", "--config", u.ConfigFile)
	u.restartSupervisors(upgraded...)
	u.expectVersion(version.Newest)
	u.change("finalize")
	u.expectVersion(harness.NextVersion)

	u.install(this, "b")
	refused(t, u.Cluster, "put the newer program back", "restart", "--config", u.ConfigFile)
	u.install(next, "b")
	u.change("restart") // so that b replays entries of both versions
	u.judge(loads)
	u.change("check")

	u.edit("events, stripes: 2", "events, stripes: 1")
	u.change("apply")
	u.expectVersion(harness.NextVersion)
}

func TestSupervisorsTakeANewProgramAndKeepTheirProcesses(t *testing.T) {
	t.Parallel()
	u := startUpgradeOf(t, harness.Binary(t, false), "shards: [default]\nlanes: [{name: main, shards: [default], unified: true, routers: 1}]\n")
	pids := func() []int {
		status := u.statusOn(u.waitReady().Routers[0].Machine)
		all := []int{status.Routers[0].PID}
		for _, r := range status.Shards[0].Replicas {
			if r.PID != 0 {
				all = append(all, r.PID)
			}
		}
		return all
	}
	u.install(harness.Next(t), upgraded...)

	// With its own file gone, a supervisor could not start again.
	aside := u.ConfigFile + ".aside"
	check(t, os.Rename(u.ConfigFile, aside))
	if out := run(t, u.Cluster, "restart", "--config", aside); !strings.Contains(out, "restart its service") {
		t.Errorf("restart says:\n%s", out)
	}
	refused(t, u.Cluster, "restart its service", "finalize", "--config", aside)
	check(t, os.Rename(aside, u.ConfigFile))

	before := pids()
	if out := run(t, u.Cluster, "restart", "--config", u.ConfigFile); strings.Contains(out, "restart its service") {
		t.Errorf("restart says:\n%s", out)
	}
	u.change("finalize")
	u.expectVersion(harness.NextVersion)
	if after := pids(); !slices.Equal(before, after) || len(before) != 2 || before[0] == 0 {
		t.Fatalf("the pids were %v, and are %v", before, after)
	}

	check(t, errors.Join(syscall.Kill(before[0], syscall.SIGSTOP), syscall.Kill(before[1], syscall.SIGKILL)))
	u.waitUntil("the frozen router to be ended, and both to be reaped", func() bool {
		return syscall.Kill(before[0], 0) != nil && syscall.Kill(before[1], 0) != nil
	})
	u.waitReady()
}

func filesIn(t *testing.T, dir string) map[string]string {
	entries, err := os.ReadDir(dir)
	check(t, err)
	files := map[string]string{}
	for _, entry := range entries {
		files[entry.Name()] = read(t, filepath.Join(dir, entry.Name()))
	}
	return files
}

func TestAnOlderBuildIsRefusedOnceAnUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	this, next := harness.Binary(t, false), harness.Next(t)
	u := startUpgradeOf(t, this, "shards: [default]\nplacement: {default-1: a, default-2: b, default-3: c}\n")
	u.expectVersion(version.Newest)
	u.install(next, "a", "b")
	u.restartSupervisors("a", "b")
	leader := func() string {
		for _, r := range harness.Shard(u.waitReady(), "default").Replicas {
			if r.Role == "leader" {
				return r.Admin
			}
		}
		return ""
	}()
	if err := u.admin().Post(patient(t), leader, fmt.Sprint("/version?to=", harness.NextVersion), nil, nil); err == nil {
		t.Fatal("a leader raised the version beside an older build")
	}
	u.stop("c")
	u.change("finalize")
	u.expectVersion(harness.NextVersion)
	onC := func() adminapi.ReplicaStatus { return harness.Shard(u.statusOn("c"), "default").Replicas[2] }
	says := func(log, text string) {
		u.waitUntil(log+" to say "+text, func() bool {
			said, _ := os.ReadFile(filepath.Join(u.Dir, "c", "logs", log))
			return strings.Contains(string(said), text)
		})
	}

	// It missed the upgrade, so its files are its own, and its peers are not.
	u.startInstalled("c")
	says("default-3.log", fmt.Sprint("needs cluster version ", harness.NextVersion))
	if r := onC(); r.ClusterVersion != version.Newest || !strings.Contains(r.Problem, "too old") {
		t.Errorf("the replica that was left behind is %+v", r)
	}
	u.install(next, "c")
	u.restartSupervisors("c")
	u.change("check")

	dir := onC().DataDir
	u.stop("c")
	before := filesIn(t, dir)
	u.install(this, "c")
	u.startInstalled("c")
	says("default-3.stderr", fmt.Sprint("is of cluster version ", harness.NextVersion))
	if !maps.Equal(before, filesIn(t, dir)) {
		t.Error("the older build has changed the files that it refused")
	}
	backup := filepath.Join(t.TempDir(), "backup")
	u.Executable = next
	u.change("backup", backup)
	u.Executable = this
	refused(t, u.Cluster, fmt.Sprint("is of cluster version ", harness.NextVersion), "verify", backup)
}

func TestNewGroupsNeedNoFinalizing(t *testing.T) {
	t.Parallel()
	c := harness.New(t, harness.Options{Config: "shards: [{name: default, replicas: 1}]"})
	c.Executable = harness.Next(t)
	c.Up()
	run(t, c, "split", "/registry/things/", "things", "--dir", c.Dir)
	for _, key := range []string{"key", "/registry/things/a"} {
		put(t, c.Client(""), key, "allowed")
		if _, err := c.Client("").Put(patient(t), key, harness.Forbidden); err == nil {
			t.Errorf("%s was written by the older version's rules", key)
		}
	}
}

// A simulated leader raises the version amid the faults, if its build has two. It would use every core, so it gives way to other tests' clusters.
func TestTheSimulationCrossesAVersion(t *testing.T) {
	t.Parallel()
	out, err := exec.Command("nice", "-n", "19", "go", "test", "-vet=off", "-overlay", harness.NextOverlay(harness.Next(t)), "-run", "^Test(Seeds|Striped)$",
		"example.com/keyspace.git/internal/testkit/simulation").CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
