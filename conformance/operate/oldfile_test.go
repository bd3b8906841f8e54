package operate

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
)

const sales = "/registry/example.com/sales/"

func foundFleet(t *testing.T) *fleet {
	f := newFleet(t)
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	f.waitReady()
	return f
}

func (f *fleet) wipe(names ...string) {
	for _, name := range names {
		f.stop(name)
		check(f.t, host.Release(filepath.Join(f.Dir, name)))
		check(f.t, os.RemoveAll(filepath.Join(f.Dir, name)))
	}
}

func (f *fleet) waitReadyOn(name string, shards int) (status adminapi.Status) {
	f.t.Helper()
	defer func() {
		if f.t.Failed() {
			f.t.Log(f.Run("status", "--dir", filepath.Join(f.Dir, name)))
		}
	}()
	f.waitUntil(name+" to see every shard ready", func() bool {
		status = f.statusOn(name)
		return len(status.Shards) == shards && status.Ready()
	})
	return status
}

// splitFleet returns a fleet whose file is from before a split, and the machine and address of a unified port.
func splitFleet(t *testing.T) (f *fleet, machine, endpoint string) {
	f = foundFleet(t)
	status := f.statusOn("a")
	put(t, f.Dial(nil, status.Endpoints...), sales+"a", "before")
	run(t, f.Cluster, "split", sales, "sales", "--dir", filepath.Join(f.Dir, "a"))
	i := slices.IndexFunc(status.Routers, func(r adminapi.RouterStatus) bool { return slices.Contains(r.Endpoints, status.Endpoints[0]) })
	return f, status.Routers[i].Machine, status.Endpoints[0]
}

func TestAWipedMachineLearnsOfASplit(t *testing.T) {
	t.Parallel()
	f, victim, endpoint := splitFleet(t)
	f.wipe(victim)
	f.start(victim)
	client := f.Dial(nil, endpoint)
	expect(t, client, sales+"a", "before")
	put(t, client, sales+"a", "after")
	expect(t, f.Dial(nil, harness.Shard(f.waitReadyOn(victim, 3), "sales").Endpoints...), sales+"a", "after")
}

// The other machines' replicas run, but their supervisors are paused, so nobody can tell the wiped one.
func TestAWipedMachineThatCannotLearnServesNothingWrong(t *testing.T) {
	t.Parallel()
	f, victim, endpoint := splitFleet(t)
	others := slices.DeleteFunc([]string{"a", "b", "c"}, func(name string) bool { return name == victim })
	f.wipe(victim)
	resume := f.pauseSupervisors(others...)
	f.start(victim)
	for _, r := range f.statusOn(victim).Routers { // their supervisor holds them back, for fear of a missed denial
		if r.Machine == victim {
			f.Spawn(r.Argv...)
		}
	}
	f.waitUntil("status to call the file old", func() bool {
		return strings.Contains(harness.Shard(f.statusOn(victim), "default").Problem, "out of date")
	})
	if status := f.statusOn(victim); status.Ready() || f.statusOn(others[0]).Ready() {
		t.Error("status says ready beside a router with an old map")
	}
	// The router keeps its clients only while it hears of no better one.
	signalOtherRouters := func(sig syscall.Signal) {
		for _, name := range others {
			for _, r := range f.statusOn(name).Routers {
				if r.PID != 0 {
					check(t, syscall.Kill(r.PID, sig))
				}
			}
		}
	}
	signalOtherRouters(syscall.SIGSTOP)
	client := f.Dial(nil, endpoint)
	put(t, client, "/registry/leases/a", "a shard that kept its keys is served")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if changes := <-client.Watch(ctx, sales, clientv3.WithPrefix(), clientv3.WithCreatedNotify()); changes.Created && changes.Err() == nil {
		t.Error("a router with the old map began a watch that would stay silent")
	}
	for _, op := range []clientv3.Op{
		clientv3.OpGet(sales + "a"), clientv3.OpGet(sales, clientv3.WithPrefix(), clientv3.WithSerializable()),
		clientv3.OpGet("/", clientv3.WithPrefix()), clientv3.OpDelete(sales + "a"), clientv3.OpPut(sales+"b", "lost"),
	} {
		attempt, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		if reply, err := client.Do(attempt, op); err == nil {
			t.Errorf("a router with the old map answered %+v", reply)
		}
		cancel()
	}
	signalOtherRouters(syscall.SIGCONT)
	resume()
	f.waitReadyOn(victim, 3)
	expect(t, client, sales+"a", "before")
}

func TestOldFilesServeForAWipedMachineAndForARestore(t *testing.T) {
	t.Parallel()
	f := foundFleet(t)
	first := read(t, f.ConfigFile)
	f.add("d")
	second := read(t, f.ConfigFile)
	startOld := func(name string, more ...string) {
		write(t, f.ConfigFile, map[bool]string{false: first, true: second}[name == "d"])
		f.start(name, more...)
	}
	f.change("replace-machine", "c", "d")
	f.stop("c")
	put(t, f.Dial(nil, f.waitReady().Endpoints...), "key", "saved")
	saved := filepath.Join(t.TempDir(), "backup")
	run(t, f.Cluster, "backup", saved, "--dir", filepath.Join(f.Dir, "a"))

	f.wipe("d")
	startOld("d")
	f.waitReadyOn("a", 2)

	f.wipe("a", "b", "d")
	refused(t, f.Cluster, "older than the backup", f.args("c", "--restore", saved)...)
	for _, name := range []string{"a", "b", "d"} {
		startOld(name, "--restore", saved)
	}
	expect(t, f.Dial(nil, f.waitReadyOn("a", 2).Endpoints...), "key", "saved")
	f.wipe("b")
	startOld("b")
	write(t, f.ConfigFile, read(t, filepath.Join(f.Dir, "a", "cluster.yaml")))
	f.change("apply") // by its old file, b and c could have been restored without a
	f.waitReadyOn("b", 2)
}

func TestAMachineFromBeforeARestoreDoesNotSpreadItsFile(t *testing.T) {
	t.Parallel()
	f := foundFleet(t)
	put(t, f.Dial(nil, f.waitReady().Endpoints...), sales+"a", "saved")
	saved, onA := filepath.Join(t.TempDir(), "backup"), filepath.Join(f.Dir, "a")
	run(t, f.Cluster, "backup", saved, "--dir", onA)
	run(t, f.Cluster, "split", sales, "sales", "--dir", onA)
	f.stop("c")
	f.wipe("a", "b")
	f.start("a", "--restore", saved)
	f.start("b", "--restore", saved)
	f.start("c")
	f.stop("b") // at its start it hears of the later file
	f.start("b")
	f.waitUntil("c to know that it was left behind", func() bool {
		return strings.Contains(run(t, f.Cluster, "status", "--dir", onA), "a restore has left this machine behind")
	})
	if shards := f.statusOn("b").Shards; len(shards) != 2 {
		t.Fatal("b has the shards", shards)
	}
	f.wipe("c")
	f.start("c")
	expect(t, f.Dial(nil, f.waitReadyOn("c", 2).Endpoints...), sales+"a", "saved")
}

func TestFoundingNeedsOnePlacement(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	run(t, f.Cluster, "plan", f.ConfigFile)
	f.start("a", "--init")
	f.edit("leases-1:", "swapped:")
	f.edit("leases-2:", "leases-1:")
	f.edit("swapped:", "leases-2:")
	refused(t, f.Cluster, "from the same file", f.args("b", "--init")...)
}

func TestASplitKilledAfterItsCutoverBlocksTheNext(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: "shards: [default]"})
	client := c.Client("")
	put(t, client, "/app/orders/1", "x")
	first := exec.Command(c.Executable, "split", "/app/orders/", "orders", "--dir", c.Dir)
	out, err := first.StdoutPipe()
	check(t, err)
	check(t, first.Start())
	for lines := bufio.NewScanner(out); lines.Scan() && !strings.Contains(lines.Text(), "has the keys"); {
	}
	_, _ = first.Process.Kill(), first.Wait()
	_, err = client.Delete(patient(t), "/app/orders/1")
	check(t, err)

	const advice = "keyspace split /app/orders/ orders"
	if table := run(t, c, "status", "--dir", c.Dir); !strings.Contains(table, advice) {
		t.Errorf("status does not mention the split:\n%s", table)
	}
	refused(t, c, advice, "split", "/app/", "app", "--dir", c.Dir)
	refused(t, c, advice, "export", "--to", c.Endpoints("")[0], "--dir", c.Dir)
	run(t, c, "split", "/app/orders/", "orders", "--dir", c.Dir)
	run(t, c, "split", "/app/", "app", "--dir", c.Dir)
	for _, shard := range c.WaitReady().Shards {
		c.WaitFor(fmt.Sprint(shard.Name, " to hold no key"), func(s adminapi.Status) bool { return harness.Shard(s, shard.Name).Replicas[0].Keys == 0 })
	}
}

func (f *fleet) pauseSupervisors(names ...string) (resume func()) {
	signal := func(sig syscall.Signal) {
		for _, name := range names {
			f.hosts[name].Signal(sig)
		}
	}
	signal(syscall.SIGSTOP)
	resume = func() { signal(syscall.SIGCONT) }
	f.t.Cleanup(resume)
	return resume
}
