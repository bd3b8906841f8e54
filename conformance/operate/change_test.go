package operate

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
)

// counters raises counters in two shards by compare-and-swap, and returns a
// function that stops them. No write may fail, be lost or run twice.
func counters(t *testing.T, client *clientv3.Client) (finish func()) {
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for i := range 8 {
		key := fmt.Sprintf("/registry/%s/load/%d", []string{"leases", "other"}[i%2], i)
		running.Go(func() {
			for version, last := int64(0), false; !last; version++ {
				last = ctx.Err() != nil // one more write checks the one before
				reply, err := client.Txn(patient(t)).If(clientv3.Compare(clientv3.Version(key), "=", version)).
					Then(clientv3.OpPut(key, strings.Repeat("x", 500))).Commit()
				if err != nil || !reply.Succeeded {
					t.Errorf("write %d of %s: %v, %v", version+1, key, reply, err)
					return
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	finish = func() {
		stop()
		running.Wait()
	}
	t.Cleanup(finish)
	return finish
}

// startFleet founds a cluster on a, b and c, with its routers on a machine that no test disturbs.
func startFleet(t *testing.T) (*fleet, *clientv3.Client) {
	f := newFleet(t)
	return f, f.Dial(nil, f.foundWithEdge("[{name: main, unified: true, machines: [edge]}]").Endpoints...)
}

func (f *fleet) foundWithEdge(lanes string) adminapi.Status {
	f.edit("machines:\n", "lanes: "+lanes+"\nmachines:\n  - {name: edge, address: 127.0.0.1, runs: routers}\n")
	run(f.t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c", "edge"} {
		f.start(name, "--init")
	}
	return f.waitReady()
}

func (f *fleet) edit(from, to string) {
	write(f.t, f.ConfigFile, strings.Replace(read(f.t, f.ConfigFile), from, to, 1))
}

func (f *fleet) add(names ...string) {
	for _, name := range names {
		f.edit("\nmachines:\n", "\nmachines:\n"+machine(name))
		run(f.t, f.Cluster, "plan", f.ConfigFile)
		f.start(name)
	}
}

func (f *fleet) waitUntil(what string, ok func() bool) {
	f.t.Helper()
	if !harness.Await(5*time.Millisecond, ok) {
		f.t.Fatal("gave up waiting for", what)
	}
}

func (f *fleet) change(args ...string) string {
	f.t.Helper()
	out := run(f.t, f.Cluster, append(args, "--config", f.ConfigFile)...)
	f.t.Logf("keyspace %s\n%s", strings.Join(args, " "), out)
	return out
}

// signalMachine signals a machine's supervisor and all its processes.
func (f *fleet) signalMachine(status adminapi.Status, name string, sig syscall.Signal) {
	f.hosts[name].Signal(sig)
	for _, p := range harness.Processes(status) {
		if p.PID == 0 {
			continue
		}
		if err := syscall.Kill(p.PID, sig); !errors.Is(err, syscall.ESRCH) { // a command may just have stopped it
			check(f.t, err)
		}
	}
}

func (f *fleet) statusOn(name string) adminapi.Status {
	status, err := host.Describe(f.t.Context(), filepath.Join(f.Dir, name))
	check(f.t, err)
	return status
}

// pidOnEdge waits for the cluster to be ready, and returns the process ID of a router on the machine named edge.
func (f *fleet) pidOnEdge(id string) (pid int) {
	f.t.Helper()
	f.waitReady()
	f.waitUntil(id+" to run", func() bool {
		pid = harness.Find(f.statusOn("edge"), id).PID
		return pid != 0
	})
	return pid
}

func (f *fleet) expectEmpty(name string) {
	f.t.Helper()
	if left, _ := filepath.Glob(filepath.Join(f.Dir, name, "[dm]*", "*")); len(left) > 0 {
		f.t.Errorf("%s still has %v", name, left)
	}
}

func TestMoveAndDrainUnderLoad(t *testing.T) {
	f, client := startFleet(t)
	finish := counters(t, client)
	f.add("d")
	stale := read(t, f.ConfigFile)
	home := harness.Find(f.waitReady(), "leases-1").Machine
	refused(t, f.Cluster, "would fail together", "move-replica", "leases-2", home, "--config", f.ConfigFile)

	f.change("move-replica", "leases-1", "d")
	if got := harness.Find(f.waitReady(), "leases-1").Machine; got != "d" {
		t.Fatalf("leases-1 is on %s", got)
	}
	f.change("move-replica", "leases-1", home)
	f.change("drain", "b")
	f.expectEmpty("b")
	if out := f.change("drain", "b"); strings.Contains(out, "moving") {
		t.Error("a repeated drain moved a replica")
	}
	f.waitReady()
	finish()

	// An older file neither undoes the changes nor starts a machine's old replicas.
	f.stop("b")
	current := read(t, f.ConfigFile)
	write(t, f.ConfigFile, stale)
	refused(t, f.Cluster, "could undo a change", "apply", "--config", f.ConfigFile)
	f.start("b")
	f.expectEmpty("b")
	if c, err := topology.Load(filepath.Join(f.Dir, "b", "cluster.yaml")); err != nil || c.Replica("leases-2").Machine.Name == "b" {
		t.Errorf("b went back to the older file (error %v)", err)
	}
	write(t, f.ConfigFile, current)
	refused(t, f.Cluster, "needs a machine for each of its 3 replicas", "drain", "a", "--config", f.ConfigFile)
}

// The machine is only frozen, and wakes with its disks and its memory after it has been replaced.
func TestReplaceAMachineThatComesBack(t *testing.T) {
	t.Parallel()
	f, client := startFleet(t)
	finish := counters(t, client)
	f.add("d")
	onA := f.statusOn("a")
	f.signalMachine(onA, "a", syscall.SIGSTOP)
	defer f.hosts["a"].Signal(syscall.SIGCONT)
	f.change("replace-machine", "a", "d")
	f.waitReady()
	for _, p := range harness.Processes(onA) { // not yet its supervisor, which would stop them
		if p.PID != 0 {
			check(t, syscall.Kill(p.PID, syscall.SIGCONT))
		}
	}
	f.waitUntil("the old replicas to be refused", func() bool {
		logs, _ := filepath.Glob(filepath.Join(f.Dir, "a", "logs", "leases-?.log"))
		return strings.Contains(read(t, logs[0]), "in the cluster file of")
	})
	f.stop("b") // so that every quorum needs the new machine
	put(t, client, "/registry/leases/a", "beside the old replicas")
	f.hosts["a"].Signal(syscall.SIGCONT)
	f.waitUntil("the old supervisor to stop its replicas", func() bool {
		return !slices.ContainsFunc(harness.Processes(onA), func(p adminapi.ProcessStatus) bool { return p.PID != 0 && syscall.Kill(p.PID, 0) == nil })
	})
	finish()
}

func TestAnInterruptedChangeGoesOn(t *testing.T) {
	f, client := startFleet(t)
	finish := counters(t, client)
	f.add("d")
	fileOn := func(name string) string { return read(t, filepath.Join(f.Dir, name, "cluster.yaml")) }
	// Each run is killed as soon as one machine has taken a file: before the others have, or soon after.
	for _, first := range []string{"b", "a", "d", "a", "c"} {
		before, ended := fileOn(first), make(chan struct{})
		command := f.Spawn(f.Executable, "drain", "a", "--config", f.ConfigFile)
		go func() {
			_ = command.Wait() // killed or done
			close(ended)
		}()
		f.waitUntil("a step", func() bool {
			select {
			case <-ended:
				return true
			default:
				return fileOn(first) != before
			}
		})
		command.Signal(syscall.SIGKILL)
		<-ended
	}
	f.change("drain", "a")
	f.expectEmpty("a")
	f.waitReady()
	finish()
}

func TestNothingMovesOrRestartsWithoutAMajority(t *testing.T) {
	t.Parallel()
	f, client := startFleet(t)
	finish := counters(t, client)
	f.add("d")
	f.stop("a")
	onB := f.statusOn("b")
	refused(t, f.Cluster, "would have no majority", "restart", "--all", "--config", f.ConfigFile)
	refused(t, f.Cluster, "on a is down", "drain", "b", "--config", f.ConfigFile)
	for _, p := range harness.Processes(f.statusOn("b")) {
		if p.PID != harness.Find(onB, p.ID).PID {
			t.Errorf("%s was stopped", p.ID)
		}
	}
	finish()
}

func TestGrowToFiveReplicasUnderLoad(t *testing.T) {
	f, client := startFleet(t)
	finish := counters(t, client)
	f.add("d", "e")
	f.edit("shards: [leases]", "shards: [{name: leases, replicas: 5}, {name: default, replicas: 5}]")
	f.change("apply")
	if got := len(harness.Shard(f.waitReady(), "leases").Replicas); got != 5 {
		t.Fatalf("leases has %d replicas", got)
	}
	f.stop("a")
	f.stop("b") // two of the first three
	finish()
}

func TestShrinkToOneReplicaAndMoveItUnderLoad(t *testing.T) {
	f, client := startFleet(t)
	finish := counters(t, client)
	router := f.pidOnEdge("main-a")
	f.edit("shards: [leases]", "shards: [{name: leases, replicas: 1}, {name: default, replicas: 1}]")
	f.change("apply")
	f.change("drain", "a")
	f.change("drain", "b")
	f.expectEmpty("a")
	f.expectEmpty("b")
	if f.pidOnEdge("main-a") != router {
		t.Error("the router was restarted")
	}
	f.stop("a")
	f.stop("b")
	finish()
}

func TestARevokeReachesTheNewReplicasOfAShardThatItsRouterDoesNotServe(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.edit("shards: [leases]", "shards: [{name: leases, replicas: 1}]")
	before := f.foundWithEdge("[{name: main, unified: true, machines: [edge]}, {name: rest, shards: [default], machines: [edge]}]")
	revoke := func() {
		t.Helper()
		unified, rest := f.Dial(nil, before.Endpoints...), f.Dial(nil, harness.Shard(before, "default").Endpoints...)
		lease, err := unified.Grant(patient(t), 3600)
		check(t, err)
		_, err = unified.Put(patient(t), leaseKey, "", clientv3.WithLease(lease.ID))
		check(t, err)
		f.waitUntil("the Revoke", func() bool {
			_, err := rest.Revoke(patient(t), lease.ID)
			return err == nil || errors.Is(err, rpctypes.ErrLeaseNotFound)
		})
		awaitCount(t, unified, leaseKey, 0)
	}
	revoke()
	router := f.pidOnEdge("rest-a")
	f.edit("replicas: 1", "replicas: 3")
	f.change("apply")
	if f.pidOnEdge("rest-a") != router {
		t.Error("the growth restarted a router that does not serve the shard")
	}
	f.stop(harness.Find(before, "leases-1").Machine)
	f.waitUntil("the others to commit", func() bool {
		return !slices.ContainsFunc(f.statusOn("edge").Shards, func(s adminapi.ShardStatus) bool { return !s.Committing })
	})
	revoke()
}

func TestRoutersGiveWayOnceTheirMachineGetsAReplica(t *testing.T) {
	t.Parallel()
	skipWithoutProc(t)
	f, _ := startFleet(t)
	router := f.pidOnEdge("main-a")
	f.edit(", runs: routers", "")
	f.change("apply")
	_, own := niceness(t, os.Getpid())
	if _, most := niceness(t, router); most != own {
		t.Errorf("on a machine with no replica, the router has niceness %d and not %d", most, own)
	}
	f.change("move-replica", "leases-1", "edge")
	if f.pidOnEdge("main-a") != router {
		t.Fatal("the move restarted the router")
	}
	want := min(own+topology.Normal.Policy().Nice, 19)
	f.waitUntil("the router to give way", func() bool {
		least, _ := niceness(t, router)
		return least >= want
	})
	f.change("move-replica", "default-1", "edge")
	f.waitReady()
	if _, most := niceness(t, router); most != want {
		t.Errorf("after a second move, the router has niceness %d and not %d", most, want)
	}
}

func TestRecoverFromALogOlderThanTheGrowth(t *testing.T) {
	f, client := startFleet(t)
	put(t, client, leaseKey, "old")
	dirs, saved := map[string]string{}, filepath.Join(t.TempDir(), "old")
	findDirs := func(names ...string) {
		for _, name := range names {
			for _, r := range harness.Shard(f.statusOn(name), "leases").Replicas {
				if r.Machine == name {
					dirs[name] = r.DataDir
				}
			}
		}
	}
	findDirs("a")
	f.waitUntil("a to have the write", func() bool {
		return !slices.ContainsFunc(harness.Shard(f.waitReady(), "leases").Replicas, func(r adminapi.ReplicaStatus) bool { return r.Keys == 0 })
	})
	f.stop("a")
	check(t, os.CopyFS(saved, os.DirFS(dirs["a"])))
	f.start("a")
	f.add("d", "e")
	f.edit("shards: [leases]", "shards: [{name: leases, replicas: 5}]")
	f.change("apply")

	all := []string{"a", "b", "c", "d", "e"}
	findDirs(all...)
	for _, name := range all {
		f.stop(name)
		check(t, os.RemoveAll(dirs[name]))
	}
	check(t, os.CopyFS(dirs["a"], os.DirFS(saved)))
	for _, name := range all {
		f.start(name)
	}
	f.change("recover", "--shard", "leases", "--accept-data-loss")

	// Only with both newcomers voting do these three make a majority.
	f.waitReady()
	f.stop("a")
	f.stop("b")
	expect(t, client, leaseKey, "old")
}

func TestRestartOntoANewProgram(t *testing.T) {
	t.Parallel()
	c := harness.New(t, harness.Options{Config: small})
	program, installed := read(t, c.Executable), filepath.Join(t.TempDir(), "keyspace")
	install := func(content string) {
		syscall.ForkLock.RLock() // or a parallel test's fork could still hold the file open for writing when it is run
		defer syscall.ForkLock.RUnlock()
		check(t, os.WriteFile(installed+".new", []byte(content), 0o700))
		check(t, os.Rename(installed+".new", installed))
	}
	install(program)
	c.Spawn(append([]string{installed}, c.UpArgs()...)...)
	before := c.WaitReady()
	finish := counters(t, c.Client(""))
	if out := run(t, c, "restart", "--dir", c.Dir); strings.Contains(out, "restarting") {
		t.Errorf("with no new program:\n%s", out)
	}
	install(program)
	t.Log(run(t, c, "restart", "--dir", c.Dir))
	for _, p := range harness.Processes(c.WaitReady()) {
		if p.PID == harness.Find(before, p.ID).PID {
			t.Errorf("%s was not restarted", p.ID)
		}
	}

	install("#!/bin/sh\nexit 1\n")
	refused(t, c, "nothing was stopped", "restart", "--dir", c.Dir)
	if !c.Status().Ready() {
		t.Error("a program that does not run at all took a process down")
	}
	install("#!/bin/sh\n[ $1 = version ] && exec " + c.Executable + " version\nexit 1\n")
	refused(t, c, "has not come back", "restart", "--dir", c.Dir)
	down := 0
	for _, p := range harness.Processes(c.Status()) {
		if p.PID == 0 {
			down++
		}
	}
	if down != 1 {
		t.Errorf("a program that does not start took %d processes down", down)
	}
	install(program)
	c.WaitReady()
	finish()
}
