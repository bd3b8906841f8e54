package change

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/build"
)

// One server stands for a machine whose supervisor has --no-restart, and for its replicas, which stay dead.
func TestAMachinesKilledReplicasShareOneWait(t *testing.T) {
	t.Parallel()
	var restarts, asks, waits atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/restart":
			if restarts.Add(1); asks.Swap(0) > 2 { // its own, and one that a stall made late
				waits.Add(1)
			}
		case "/process":
			asks.Add(1)
			http.Error(w, "it is dead", http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster, err := topology.Parse([]byte("{id: test, shards: [leases, pods, default]}"))
	check(err)
	m := cluster.Machines[0]
	m.AdminAddress = server.Listener.Addr().String()
	replicas := slices.DeleteFunc(processesOf(cluster), func(p *process) bool { return p.Shard == nil })
	for _, p := range replicas {
		p.AdminAddress = m.AdminAddress
	}
	s := session{
		out: io.Discard, cluster: cluster, supervisors: map[string]adminapi.Supervisor{m.Name: {Address: m.AdminAddress}},
	}
	s.client, err = adminapi.OpenLocal(cluster, nil, nil)
	check(err)
	defer s.client.Close()

	check(s.restartOn(t.Context(), m, replicas))
	if int(restarts.Load()) != len(replicas) || waits.Load() > 1 {
		t.Errorf("%d of %d replicas were restarted, after %d waits", restarts.Load(), len(replicas), waits.Load())
	}
}

func TestAProgramIsTooSlowWheneverItsTimeRunsOut(t *testing.T) {
	for _, limit := range []time.Duration{0, 100 * time.Millisecond} {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		if err := exec.CommandContext(ctx, "sleep", "60").Run(); err == nil || !wasTooSlow(err.Error()) {
			t.Errorf("with %v to run, it counts as broken: %v", limit, err)
		}
		cancel()
	}
	if wasTooSlow(exec.Command("false").Run().Error()) {
		t.Error("a program that fails counts as slow")
	}
}

func TestAProgramNeedTellItsVersionOnlyOnceOnEachMachine(t *testing.T) {
	const slow = "signal: killed"
	on := func(machine, problem string) *process {
		return &process{topology.Process{Machine: &topology.Machine{Name: machine}}, adminapi.ProcessReport{BadProgram: problem}}
	}
	quick, late, broken, told := on("a", ""), on("a", slow), on("a", "exit status 1"), map[string]build.Info{}
	quick.report.Installed = build.This()
	if err := shareVersions([]*process{on("a", slow), quick}, told); err != nil {
		t.Fatal(err)
	}
	if err := shareVersions([]*process{late, broken}, told); err != nil || late.report.Installed != build.This() || broken.report.BadProgram == "" {
		t.Errorf("a later round gave %v, %+v and %+v", err, late.report, broken.report)
	}
	if shareVersions([]*process{quick, on("b", slow)}, told) == nil {
		t.Error("one machine answered for another")
	}
}
