package controller_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

const (
	healAfter = 20 * time.Second
	healed    = healAfter + 20*time.Second // with an election, and the copies
)

// healingWorld has seven groups, and has settled.
func healingWorld(t *testing.T, seed uint64, machines int) *world {
	w := newWorld(t, seed, fmt.Sprintln("heal_after:", healAfter)+layout(machines, "[{name: events, stripes: 3}, pods, {name: leases, replicas: 3}]"))
	w.run(healAfter)
	w.awaitSettled(0)
	return w
}

func (w *world) homeOf(id string) *machine { return w.machine(w.file().WantedOn(id)) }

func (w *world) placement() (places []string) {
	for _, p := range w.file().Processes() {
		places = append(places, fmt.Sprint(w.file().PinsOf(p.ID)))
	}
	return places
}

func (w *world) expectPlacement(want []string) {
	w.t.Helper()
	if got := w.placement(); !slices.Equal(got, want) {
		w.t.Fatalf("at %v the placement is\n%v, not\n%v\n%v", w.now, got, want, w.diagnosis)
	}
}

func (w *world) expectSaid(phase catalog.Phase, words string) {
	w.t.Helper()
	if w.diagnosis.Phase != phase || !strings.Contains(fmt.Sprint(w.diagnosis.Notes), words) {
		w.t.Fatalf("at %v healing says %+v, and not %s, %q", w.now, w.diagnosis, phase, words)
	}
}

func (w *world) expectNoMove() {
	w.t.Helper()
	if len(w.added) > 0 || w.latest.Healing.Moves() > 0 {
		w.t.Fatalf("at %v there have been moves: %v", w.now, w.latest.Healing.Left)
	}
}

func (w *world) expectWhole() {
	w.t.Helper()
	for _, p := range w.file().Processes() {
		if w.machine(p.Machine.Name).processes[p.ID] == nil {
			w.t.Fatalf("at %v, %s does not run on %s: %v", w.now, p.ID, p.Machine.Name, w.diagnosis)
		}
	}
	w.awaitSettled(0)
}

// expectSpread requires each group to be in every zone that has a machine left.
func (w *world) expectSpread() {
	w.t.Helper()
	for _, group := range w.file().Shards {
		for _, m := range w.file().Machines {
			if w.machine(m.Name).node != nil && !slices.ContainsFunc(group.Replicas, func(r *topology.Replica) bool { return r.Machine.Zone == m.Zone }) {
				w.t.Fatalf("%s is not in the zone of %s: %v", group.Name, m.Name, group.Wanted)
			}
		}
	}
}

func (w *world) brake(b catalog.Brake) {
	w.t.Helper()
	if !w.request(catalog.Request{Brake: &b}) {
		w.t.Fatal("it was refused")
	}
	w.run(time.Second)
}

func TestThreeOfEightMachinesDieAndReturnWithTheirOldDisks(t *testing.T) {
	eachSeed(t, *seeds/4, func(t *testing.T, seed uint64) {
		w := healingWorld(t, seed, 8)
		planned, victims := w.placement(), w.rand.Perm(8)[:3]
		for _, i := range victims {
			before := w.placement()
			w.machines[i].kill()
			w.run(healAfter - time.Second/10)
			w.expectPlacement(before)
			w.run(healed - healAfter)
			w.expectWhole()
			w.expectSpread()
		}
		for _, i := range victims {
			w.machines[i].start(false)
		}
		w.run(6 * healAfter)
		w.expectWhole()
		w.expectPlacement(planned)
		w.expectSaid(catalog.Idle, "[]")
	})
}

func TestHealingBesideAStormOfFaultsAndCommands(t *testing.T) {
	eachSeed(t, *seeds/4, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, "heal_after: 5s\n"+layout(7, "[leases, pods]"))
		for at := time.Duration(0); at < 2*time.Minute; at += 25 * time.Second {
			m := w.any()
			w.after(at, func() { m.badDisk = true })
			w.after(at+w.upTo(25*time.Second), func() { m.badDisk = false })
		}
		w.weather()
	})
}

func TestHealingOutlivesItsLeaderInEachStep(t *testing.T) {
	t.Parallel()
	for step, killed := 1, true; killed; step++ {
		w, commits := healingWorld(t, uint64(step), 8), 0
		killed, w.onCommit = false, func(by *machine) {
			if commits++; commits == step {
				killed = true
				by.kill()
				w.after(8*time.Second, func() { by.start(false) })
			}
		}
		w.homeOf("leases-a").kill()
		w.run(2 * healed)
		w.expectWhole()
	}
}

func (w *world) join(name, zone string) *machine {
	m := &machine{world: w, name: name, disk: catalog.Disk{Committed: &catalog.State{}}}
	w.machines = append(w.machines, m)
	m.start(false)
	w.apply(topology.AddMachine(topology.NewMachine{Name: name, Zone: zone}))
	return m
}

func TestHealingWaitsForAMachineAndFillsItByRank(t *testing.T) {
	w := healingWorld(t, 1, 3)
	w.machines[0].kill()
	w.run(healed)
	w.expectSaid(catalog.Stuck, "no other machine can take it")
	w.join("new", "z0")
	w.run(healAfter)
	if w.expectWhole(); !slices.Equal(slices.Sorted(slices.Values(w.added[:2])), []string{"leases", "pods"}) || slices.Index(w.added, "default") > 3 {
		t.Error("the order was", w.added)
	}
}

func TestAZoneThatIsCutOffAndReturnsSlowlyCausesNoMove(t *testing.T) {
	for seed := range uint64(6) {
		w := healingWorld(t, seed, 9)
		for i := int(seed % 3); i < 9; i += 3 {
			w.machines[i].side = 1
			w.after(3*healAfter+w.upTo(healAfter/3), func() { w.machines[i].side = 0 })
		}
		w.run(2 * healAfter)
		w.expectSaid(catalog.Stuck, fmt.Sprint("most machines of the zone z", seed%3))
		w.run(3 * healAfter)
		w.expectNoMove()
		w.expectSaid(catalog.Idle, "[]")
	}
}

func TestTwoDeathsAtOncePauseASmallClusterUntilOneIsDrained(t *testing.T) {
	w := newWorld(t, 1, fmt.Sprintln("heal_after:", healAfter)+layout(8, "[{name: default, replicas: 5}]"))
	w.run(healAfter)
	first := w.homeOf("default-1")
	first.kill()
	w.homeOf("default-2").kill()
	w.run(2 * healed)
	w.expectSaid(catalog.Stuck, "2 of 8 machines")
	w.expectNoMove()
	w.apply(topology.Drain(first.name))
	w.run(healed)
	w.expectWhole()
}

func TestAFullDiskUnderRoutersPausesNothing(t *testing.T) {
	w := newWorld(t, 1, fmt.Sprintln("heal_after:", healAfter)+layout(5, "[default]")+"  - {name: edge, zone: z0, runs: routers}\n")
	w.run(healAfter)
	w.machine("edge").refuses = true
	w.homeOf("default-1").kill()
	w.run(healed)
	w.expectWhole()
}

func TestHealingKeepsStripesOffTheMachinesOfLeases(t *testing.T) {
	w := newWorld(t, 1, fmt.Sprintln("heal_after:", healAfter)+layout(15, "[{name: leases, machines: [m0, m1, m2, m3, m4]}, {name: pods, stripes: 3}, {name: events, stripes: 9}]")+pinnedStripes())
	w.run(healAfter)
	w.machine("m6").kill()
	w.run(healed)
	w.expectWhole()
	for _, r := range w.file().Shard("leases").Replicas {
		for _, p := range w.file().ProcessesAt(r.Machine.Host) {
			if p.Shard != nil && p.Shard.Whole != nil {
				t.Errorf("%s is beside %s", p.ID, r.ID)
			}
		}
	}
}

func TestHealingKeepsStripesApartFromTheSmallShardsOfASpaciousCluster(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, fmt.Sprintln("heal_after:", healAfter)+layout(54, "[leases, nodes, {name: events, stripes: 13}]"))
	w.run(healAfter)
	for _, id := range []string{"events-s1-2", "nodes-1", "events-s2-2", "events-s3-1"} {
		w.homeOf(id).kill()
		w.run(healed)
	}
	w.expectWhole()
	for _, r := range slices.Concat(w.file().Shard("nodes").Replicas, w.file().Default().Replicas) {
		for _, p := range w.file().ProcessesAt(r.Machine.Host) {
			if p.Shard != nil && p.Shard.Whole != nil {
				t.Errorf("%s shares the memory of %s with %s", r.ID, r.Machine.Name, p.ID)
			}
		}
	}
}

func TestHealingBurdensOneMemberOfAStripeAtMost(t *testing.T) {
	w := newWorld(t, 1, fmt.Sprintln("heal_after:", healAfter)+layout(53, "[leases, {name: events, stripes: 15}]"))
	w.run(healAfter)
	stripes, burdened := w.file().Shard("events").Stripes, map[string]bool{}
	for i, stripe := range stripes[:4] {
		w.machine(stripe.Replicas[i%3].Machine.Name).kill()
	}
	w.run(healed)
	w.expectWhole()
	for id, left := range w.latest.Healing.Left {
		if w.file().Replica(id) != nil {
			burdened[left[0]], burdened[w.file().WantedOn(id)] = true, true
		}
	}
	for _, stripe := range stripes {
		if spared := slices.DeleteFunc(slices.Clone(stripe.Replicas), func(r *topology.Replica) bool { return burdened[r.Machine.Name] }); len(spared) < 2 {
			t.Errorf("%s has only %d members that go on as before", stripe.Name, len(spared))
		}
	}
}

// pinnedStripes puts four on each of the last nine of 15 machines.
func pinnedStripes() string {
	text := "placement:\n"
	for i := range 36 {
		stripe := fmt.Sprint("events-s", i/3)
		if i >= 27 {
			stripe = fmt.Sprint("pods-s", i/3-9)
		}
		text += fmt.Sprintf("  %s-%d: m%d\n", stripe, i%3+1, 6+i%9)
	}
	return text
}

func TestAFlappingMachine(t *testing.T) {
	flap := func(m *machine, down, up time.Duration, times int) {
		for range times {
			m.kill()
			m.run(down)
			m.start(false)
			m.run(up)
		}
	}
	t.Run("briefly", func(t *testing.T) {
		w := healingWorld(t, 1, 8)
		flap(w.machines[0], healAfter*3/4, healAfter/4, 10)
		w.expectNoMove()
		w.machines[3].kill() // which must heal all the same
		flap(w.machines[0], healAfter/4, healAfter/4, 8)
		w.expectWhole()
	})
	t.Run("for long", func(t *testing.T) {
		w := healingWorld(t, 1, 8)
		flap(w.machines[0], healed, 3*healAfter, 4)
		copies := len(w.added)
		if flap(w.machines[0], healed, 3*healAfter, 6); copies == 0 || len(w.added) > copies {
			t.Errorf("four deaths made %d copies, and ten made %d", copies, len(w.added))
		}
	})
}

func TestAMachineThatLacksOnlyItsSupervisorKeepsWhatItRuns(t *testing.T) {
	w := healingWorld(t, 1, 8)
	w.homeOf("leases-a").node = nil
	w.run(2 * healed)
	w.expectNoMove()
}

func TestBrakes(t *testing.T) {
	w := healingWorld(t, 1, 8)
	w.brake(catalog.Brake{Off: true})
	w.machines[0].kill()
	w.run(2 * healed)
	w.expectSaid(catalog.Held, "it is off")
	w.brake(catalog.Brake{})
	w.brake(catalog.Brake{For: 2 * healed})
	w.run(healed)
	w.expectSaid(catalog.Held, "every machine is on hold")
	w.expectNoMove()

	w.brake(catalog.Brake{For: 3 * healed, Machines: []string{"m0"}})
	w.machines[3].kill()
	w.run(2 * healed)
	if stores := w.file().Stores(); stores[0].Name != "m0" || slices.Contains(stores, w.file().Machine("m3")) {
		t.Fatal("with m0 on hold, the moves were", w.latest.Healing.Left)
	}
	w.run(2 * healed)
	w.expectWhole()
	if w.request(catalog.Request{Brake: &catalog.Brake{For: time.Hour, Machines: []string{"m9"}}}) {
		t.Error("an unknown machine is on hold")
	}
}

func TestReplicasLeaveABadDiskAndReturnToItsSuccessor(t *testing.T) {
	w := healingWorld(t, 1, 8)
	planned, m := w.placement(), w.homeOf("pods-1")
	m.badDisk = true
	w.run(healAfter / 2)
	w.expectSaid(catalog.Waiting, "no space left")
	w.run(healAfter)
	w.expectWhole()
	w.run(10 * healAfter) // in which it is tried again
	m.badDisk = false
	w.run(40 * healAfter)
	w.expectWhole()
	w.expectPlacement(planned)
}

func TestReplicasThatFailOnManyMachinesStay(t *testing.T) {
	w := healingWorld(t, 1, 8)
	w.machines[0].badDisk, w.machines[3].badDisk = true, true
	w.run(2 * healed)
	w.expectSaid(catalog.Stuck, "replicas fail on")
	w.expectNoMove()
}

func TestAGroupWithNoMajorityIsLeftToAnOperator(t *testing.T) {
	w := healingWorld(t, 1, 24)
	wanted := w.file().Shard("pods").Wanted
	w.homeOf("pods-1").kill()
	w.homeOf("pods-2").kill()
	w.run(2 * healed)
	if w.expectSaid(catalog.Stuck, "pods has no leader"); !slices.Equal(w.file().Shard("pods").Wanted, wanted) {
		t.Error("its placement has changed")
	}
}

func TestAReplicaGoesWhereThereIsRoomAndThenBackToItsZone(t *testing.T) {
	w := healingWorld(t, 1, 6)
	for _, m := range w.machines {
		m.full = true
	}
	w.machines[0].kill()
	w.run(healed)
	w.expectSaid(catalog.Stuck, "is full")
	w.machines[1].full, w.machines[4].full = false, false
	w.run(healed)
	w.expectWhole()
	w.machines[3].full = false
	w.run(healed)
	w.expectSpread()
}

func TestAMoveWhoseTargetDiesAndARestartThatWaitsBothEnd(t *testing.T) {
	w := healingWorld(t, 1, 8)
	w.machines[0].kill()
	for len(w.added) == 0 {
		w.run(time.Second / 10)
	}
	members := w.groups[w.added[0]].Members
	w.machine(members[len(members)-1].Machine).kill()
	for !w.request(catalog.Request{Operation: w.operation(catalog.Restart)}) {
		w.run(time.Second)
	}
	w.run(3 * healed)
	if w.expectWhole(); w.latest.Operation.Failure != "" {
		t.Error(w.latest.Operation.Failure)
	}
}

func TestARouterThatClientsHaveFoundStays(t *testing.T) {
	w := healingWorld(t, 1, 8)
	home := w.homeOf("leases-a")
	home.kill()
	w.run(healed)
	w.expectSaid(catalog.Idle, "kube-flags")
	standIn := w.homeOf("leases-a")
	standIn.hasClients = true
	home.start(false)
	w.run(healed)
	standIn.hasClients = false
	if w.run(healed); w.homeOf("leases-a") != standIn {
		t.Error("it has moved")
	}
}

func TestARouterGetsItsOwnPortsBack(t *testing.T) {
	for _, meanwhile := range []string{"a hold", "its stand-in's death"} {
		w := newWorld(t, 1, fmt.Sprintln("heal_after:", healAfter)+"lanes: [{name: main, unified: true, routers: 1, machines: [m3, m4]}]\n"+layout(5, "[default]"))
		w.run(healAfter)
		planned, home := w.placement(), w.homeOf("main-a")
		home.kill()
		if w.run(healed); meanwhile == "a hold" {
			w.brake(catalog.Brake{For: healAfter, Machines: []string{home.name}})
		} else {
			w.homeOf("main-a").kill()
		}
		w.run(healAfter / 2)
		home.start(false)
		w.run(healed)
		if got := w.placement(); !slices.Equal(got, planned) {
			t.Errorf("after %s it is at %s, not %s", meanwhile, got[0], planned[0])
		}
	}
}

func TestAMachineThatJoinsGetsItsPart(t *testing.T) {
	w := newWorld(t, 1, fmt.Sprintln("heal_after:", healAfter)+layout(3, "[leases, events, pods]"))
	w.run(healAfter)
	m := w.join("new", "z0")
	w.run(healed)
	w.expectWhole()
	if w.expectSpread(); !slices.Equal(w.added, []string{"events", "pods"}) {
		t.Fatal("it got", w.added)
	}
	for _, p := range w.file().ProcessesAt("new") { // an operator's word is the last
		w.apply(topology.MoveReplica(p.ID, "m0"))
		w.run(healed)
	}
	if len(m.processes) > 0 {
		t.Error("it still runs", m.processes)
	}
}

// Where a file gives no count of replicas, stripes or routers, its placement does.
func TestHealingKeepsTheCountsThatAFileLeavesToItsPlacement(t *testing.T) {
	for _, machines := range []int{4, 7} {
		for victim := range machines {
			t.Run(fmt.Sprintf("m%d of %d", victim, machines), func(t *testing.T) {
				w := newWorld(t, 1, fmt.Sprintln("nodes: 100000\nheal_after:", healAfter)+layout(machines, "[leases, events, pods]"))
				w.run(healAfter)
				planned := len(w.placement())
				w.machines[victim].kill()
				w.run(2 * time.Second)
				w.join("new", "z1")
				w.run(2 * healed)
				if w.expectWhole(); len(w.placement()) != planned {
					t.Errorf("%d processes have become %v", planned, w.placement())
				}
			})
		}
	}
}

var largeCluster = flag.Int("machines", 72, "how many machines the large cluster has")

// A fiftieth of the machines die at once, and so does the catalog's leader. Each answer to the controller takes up to 2 s.
func TestALargeClusterHealsWithItsVotersOffTheMachinesOfLeases(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, fmt.Sprintln("heal_after:", healAfter)+layout(*largeCluster, fmt.Sprintf("[leases, {name: events, stripes: %d}]", *largeCluster/4)))
	w.run(healAfter)
	w.awaitSettled(0)
	w.slowestAnswer = 2 * time.Second
	first := w.file().Machine(w.leader().name)
	others := slices.DeleteFunc(w.file().Stores(), func(m *topology.Machine) bool { return m.Zone != first.Zone || m == first })
	for _, m := range append(others[:*largeCluster/50], first) {
		w.machine(m.Name).kill()
	}
	w.run(healAfter)
	due := w.now
	for slices.ContainsFunc(w.file().Processes(), func(p topology.Process) bool { return w.machine(p.Machine.Name).node == nil }) && w.now < due+2*time.Minute {
		w.run(time.Second)
	}
	t.Logf("%d processes had moved %v after heal_after, at revision %d", w.latest.Healing.Moves(), w.now-due, w.latest.Revision)
	w.run(5 * time.Second)
	w.expectWhole()
	for _, state := range []*catalog.State{w.committed[1], w.latest} {
		for _, r := range w.parse(state.File).Shard("leases").Replicas {
			if _, votes := state.Voter(r.Machine.Name); votes {
				t.Errorf("at revision %d, the machine of %s has a seat", state.Revision, r.ID)
			}
		}
	}
}
