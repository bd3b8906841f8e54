package faults

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/keyspace.git/conformance/harness"
)

// The router can ask no other, so it must judge by the silence of the machines around it.
func TestMachinesThatAreCutOffLoseTheirClients(t *testing.T) {
	y := newYard(t, "", "[leases]")
	status := y.ready()
	m := y.machines[slices.IndexFunc(y.machines, func(m *machine) bool { return m.name == harness.Find(status, "leases-a").Machine })]
	var mend func()
	expectClientsLeave(t, y.Dial(y.tls, harness.Shard(status, "leases").Endpoints...), func() {
		mend = y.filter(m, "input", "iifname eth0 ip saddr != 10.9.0.100")
	})
	mend()
	y.ready()
}

// The router shares one core with busy loops, at the lowest priority, and so stands still for seconds at a time.
func TestARouterThatWaitsForACoreIsNotEnded(t *testing.T) {
	if !*long {
		t.Skip("runs with -long")
	}
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	c := harness.Start(t, harness.Options{Config: oneLeaseReplica})
	pid, client := harness.Find(c.Status(), "leases-a").PID, c.Client("leases")
	var allowed, one unix.CPUSet
	must(unix.SchedGetaffinity(0, &allowed))
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	threads, err := filepath.Glob("/proc/" + strconv.Itoa(pid) + "/task/*")
	must(err)
	for _, thread := range threads {
		id, _ := strconv.Atoi(filepath.Base(thread)) // it is digits
		must(unix.SchedSetaffinity(id, &one))
		must(unix.Setpriority(unix.PRIO_PROCESS, id, 19))
	}
	starving, relieve := context.WithCancel(t.Context())
	defer relieve()
	for range 64 {
		loop := exec.CommandContext(starving, "sh", "-c", "while :; do :; done")
		must(loop.Start())
		t.Cleanup(func() { _ = loop.Wait() }) // it has been killed
		must(unix.SchedSetaffinity(loop.Process.Pid, &one))
	}
	for range 200 {
		go func() { _, _ = client.Put(t.Context(), "/registry/leases/test/starved", string(make([]byte, 256<<10))) }() // only work for it
		time.Sleep(50 * time.Millisecond)
	}
	relieve() // even to die takes a core
	if harness.Find(c.WaitReady(), "leases-a").PID != pid {
		t.Error("the router was ended")
	}
}
