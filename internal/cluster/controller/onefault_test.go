package controller_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

// Each cluster has one machine more than it needs, and each run has one lasting fault, at one commit.
func TestAChangeEndsWhicheverMachineFailsInWhicheverStep(t *testing.T) {
	t.Parallel()
	changes := map[string]struct {
		machines int
		begin    func(*world) bool
	}{
		"a move":  {4, func(w *world) bool { return w.apply(topology.MoveReplica("default-1", "m3")) }},
		"a drain": {5, func(w *world) bool { return w.apply(topology.Drain("m0")) }},
		"stripes": {4, func(w *world) bool { return w.wantStripes(2) }},
		"a move home": {4, func(w *world) bool {
			w.machines[0].kill()
			w.run(healed)
			w.machines[0].start(false)
			w.run(healAfter / 2)
			return true
		}},
	}
	faults := map[string]func(*machine){
		"death":    (*machine).kill,
		"cut":      func(m *machine) { m.side = 1 },
		"bad disk": func(m *machine) { m.badDisk = true },
	}
	for name, change := range changes {
		for fault, strike := range faults {
			for victim := range change.machines {
				t.Run(fmt.Sprintf("%s/%s/m%d", name, fault, victim), func(t *testing.T) {
					t.Parallel()
					for step, struck := 1, true; struck; step++ {
						w := newWorld(t, uint64(step), fmt.Sprintln("heal_after:", healAfter)+layout(change.machines, "[{name: default, stripes: 1}]"))
						w.routersAge = true
						if w.run(healAfter); !change.begin(w) {
							t.Fatal("it was refused")
						}
						commits := 0
						struck, w.onCommit = false, func(*machine) {
							if commits++; commits == step {
								struck = true
								t.Log("the fault comes in step", step)
								strike(w.machines[victim])
							}
						}
						w.run(2 * healed)
						w.awaitSettled(2 * healed)
						if w.expectWhole(); w.latest.Operation.Failure != "" {
							t.Fatal(w.latest.Operation.Failure)
						}
					}
				})
			}
		}
	}
}

func TestASplitsShardGetsALeaderThoughAFounderIsDead(t *testing.T) {
	w := newWorld(t, 1, layout(3, "[default]"))
	w.run(10 * time.Second)
	begun, err := w.file().BeginSplit(topology.NewShard{Name: "sales", Prefix: "/sales/"})
	w.must(err)
	text, err := begun.Encode()
	w.must(err)
	w.onCommit = func(*machine) { w.machines[2].kill() }
	if !w.request(catalog.Request{Operation: w.operation(catalog.Hold), File: string(text)}) {
		t.Fatal("it was refused")
	}
	if w.run(20 * time.Second); w.machines[0].reportOfGroup("sales").Leader == 0 {
		t.Error("the new shard has no leader")
	}
}

func TestHealingPassesOverAMachineThatCannotTakeTheFile(t *testing.T) {
	for _, id := range []string{"pods-1", "leases-a"} {
		w := healingWorld(t, 1, 8)
		home := w.homeOf(id)
		home.kill()
		w.onCommit = func(*machine) {
			if target := w.homeOf(id); target != home {
				target.frozen, w.onCommit = true, nil
				delete(target.processes, id)
			}
		}
		w.run(3 * healed)
		w.expectWhole()
	}
}

func TestARouterStaysOnAMachineThatIsOnHold(t *testing.T) {
	w := healingWorld(t, 1, 8)
	home := w.homeOf("leases-a")
	home.kill()
	w.run(healed)
	standIn := w.homeOf("leases-a")
	w.brake(catalog.Brake{For: 2 * healed, Machines: []string{standIn.name}})
	home.start(false)
	if w.run(healed); w.homeOf("leases-a") != standIn {
		t.Error("it has left during the hold")
	}
	if w.run(2 * healed); w.homeOf("leases-a") != home {
		t.Error("it has not come home after the hold")
	}
}

func TestAHomeWithNoRoomGetsItsRoutersAtOnceAndItsReplicasLater(t *testing.T) {
	w := healingWorld(t, 1, 8)
	planned, home := w.placement(), w.homeOf("leases-a")
	home.kill()
	w.run(healed)
	home.full = true
	home.start(false)
	if w.run(2 * healed); w.homeOf("leases-a") != home {
		t.Fatal("the router has not come home")
	}
	w.expectSaid(catalog.Idle, "is full")
	home.full = false
	w.run(2 * healed)
	w.expectPlacement(planned)
}

// The first revision needs only most founders, so it may have no token for the others' seats.
func TestACatalogOutlivesADeathJustAfterItsFounding(t *testing.T) {
	eachSeed(t, *seeds/2, func(t *testing.T, seed uint64) {
		n := 3 + 2*int(seed%2)
		w := newWorld(t, seed, layout(n, fmt.Sprintf("[{name: default, replicas: %d}]", n)))
		w.onCommit = func(by *machine) {
			w.onCommit = nil
			w.after(w.upTo(100*time.Millisecond), by.kill)
		}
		if w.run(time.Minute); w.leader() == nil {
			t.Error(w.unsettled())
		}
	})
}
