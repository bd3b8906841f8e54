package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/faults/history"
	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/host/adminapi"
)

const (
	healAfter = 8 * time.Second
	renewals  = "/registry/leases/"
)

// newHealingYard has eight machines with replicas in three zones, and an apiserver's with the routers. Events flood it.
func newHealingYard(t *testing.T) (y *yard, stopFlood func()) {
	var machines []string
	for i := range 8 {
		machines = append(machines, fmt.Sprint("runs: replicas, zone: z", i%3))
	}
	y = newYardOf(t, "", fmt.Sprint("[{name: leases, replicas: 3}, {name: events, stripes: 2}]\nheal_after: ", healAfter), append(machines, "runs: routers, apiserver: true, zone: front"))
	y.load("leases", renewals, workload.Options{})
	y.load("events", "/registry/events/shop/", workload.Options{})
	stopFlood = y.flood("events", "/registry/events/flood/", *floodRate/10, 1<<10)
	t.Cleanup(stopFlood)
	return y, stopFlood
}

// places has each replica and its machine.
func places(status adminapi.Status) (all []string) {
	for _, p := range harness.Processes(status) {
		all = append(all, p.ID+" on "+p.Machine)
	}
	return all
}

func (y *yard) healed(ok func(adminapi.Status) bool) (status adminapi.Status) {
	y.t.Helper()
	for deadline := time.Now().Add(2 * harness.Patience); ; time.Sleep(time.Second) {
		if status = y.ready(); status.Catalog.Healing.Phase == catalog.Idle && ok(status) {
			return status
		} else if time.Now().After(deadline) {
			y.t.Fatal("healing does not end:", status.Catalog.Healing, places(status))
		}
	}
}

func TestMachinesDieOneAfterAnotherAndAreReplaced(t *testing.T) {
	y, stopFlood := newHealingYard(t)
	planned := y.ready()
	status, dead := planned, []*machine{}
	for _, leaderOf := range []string{"leases", "the catalog", "events"} {
		name := status.Catalog.Leader
		for _, shard := range status.Shards {
			if i := slices.IndexFunc(shard.Replicas, func(r adminapi.ReplicaStatus) bool { return r.Role == "leader" }); shard.Name == leaderOf {
				name = shard.Replicas[i].Machine
			}
		}
		m := y.machines[slices.IndexFunc(y.machines, func(m *machine) bool { return m.name == name })]
		y.note(name, "leads", leaderOf, "and dies")
		y.in(m, "ip link set eth0 down")
		y.cutPower(m)
		dead = append(dead, m)
		time.Sleep(healAfter)
		status = y.healed(func(s adminapi.Status) bool {
			return !slices.ContainsFunc(harness.Processes(s), func(p adminapi.ProcessStatus) bool { return p.Machine == name })
		})
	}
	for _, m := range dead { // with their old disks
		y.in(m, "ip link set eth0 up")
		y.boot(m)
	}
	y.healed(func(s adminapi.Status) bool { return slices.Equal(places(s), places(planned)) })
	stopFlood()
	expectRenewed(t, y.check()[renewals])
}

// expectRenewed only reports the delay, which depends on how busy this computer is.
func expectRenewed(t *testing.T, h *history.History) {
	var took []time.Duration
	for _, op := range h.Ops {
		if op.IsWrite() && !op.Hasty && op.Outcome == history.Answered {
			took = append(took, op.Returned-op.Sent)
		}
	}
	slices.Sort(took)
	s := h.Service(0, time.Hour)
	if t.Logf("%d of %d lease writes were stored, with a p99 of %v", len(took), s.Writes, took[len(took)*99/100]); 1000*len(took) < 999*s.Writes {
		t.Error("too many failed:", s.Failed)
	}
}

func TestMachinesThatFlapOrAreCutOffWithTheirZoneAreNotReplaced(t *testing.T) {
	y, stopFlood := newHealingYard(t)
	leader := y.ready().Catalog.Leader
	first := slices.IndexFunc(y.machines, func(m *machine) bool { return m.name == leader }) % 3
	var mends []func()
	for i := first; i < 8; i += 3 {
		mends = append(mends, y.filter(y.machines[i], "input", "iifname eth0"))
	}
	time.Sleep(5 * healAfter / 2)
	for _, mend := range mends {
		mend()
	}
	// Shards can be ready between two of the catalog's beats, and a return that its leader has missed ends no silence.
	allHeard := func(s adminapi.Status) bool { return len(s.Catalog.Silent) == 0 }
	y.healed(allHeard)
	for range 3 {
		y.cutPower(y.machines[first])
		time.Sleep(healAfter / 2)
		y.boot(y.machines[first])
		y.healed(allHeard)
	}
	for _, shard := range y.ready().Shards {
		for _, r := range shard.AllReplicas() {
			if r.Member > 3 {
				t.Error(r.ID, "has been replaced")
			}
		}
	}
	stopFlood()
	expectRenewed(t, y.check()[renewals])
}
