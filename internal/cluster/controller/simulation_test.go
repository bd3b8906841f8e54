package controller_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
)

var seeds = flag.Uint64("seeds", 60, "how many seeds the first storm runs. Healing's tests run a quarter as many")

func eachSeed(t *testing.T, seeds uint64, run func(t *testing.T, seed uint64)) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

func layout(machines int, shards string) string {
	text := "shards: " + shards + "\nmachines:\n"
	for i := range machines {
		text += fmt.Sprintf("  - {name: m%d, zone: z%d}\n", i, i%3)
	}
	return text
}

// A storm is the faults of one run. One disk at a time has forgotten what it promised.
type storm struct {
	*world
	forgetful  *machine
	forgotAt   uint64
	wholeSince uint64 // the first revision in which every seat had its disk again
}

func (s *storm) mayForget() bool {
	if s.forgetful != nil && s.latest.Revision > s.forgotAt+1 {
		if seat, votes := s.latest.Voter(s.forgetful.name); !votes || s.forgetful.node != nil && seat.Token == s.forgetful.disk.Token {
			s.forgetful, s.wholeSince = nil, s.latest.Revision
		}
	}
	return s.forgetful == nil && s.latest.Revision > s.wholeSince
}

func (s *storm) crash(m *machine) {
	if m.node == nil {
		return
	}
	m.kill()
	proven := s.chance(0.5)
	if !proven && s.mayForget() {
		s.forgetful, s.forgotAt = m, s.latest.Revision
		if m.disk = m.copies[max(len(m.copies)-1-s.rand.IntN(3), 0)]; s.chance(0.3) {
			m.disk, m.copies = catalog.Disk{Committed: &catalog.State{}}, nil
		}
	}
	s.after(s.upTo(6*time.Second), func() { m.start(proven) })
}

func (s *storm) strike() {
	switch s.rand.IntN(8) {
	case 0, 1:
		s.crash(s.any())
	case 2:
		for _, m := range s.machines {
			m.side = s.rand.IntN(2)
		}
	case 3:
		if s.chance(0.2) { // the site loses power
			for _, m := range s.machines {
				s.crash(m)
			}
		}
	default:
		s.heal()
	}
}

func (w *world) heal() {
	for _, m := range w.machines {
		m.side = 0
	}
}

func (w *world) operate() {
	processes := w.file().Processes()
	switch w.rand.IntN(12) {
	case 0:
		w.request(catalog.Request{Operation: w.operation(catalog.Restart)})
	case 1:
		w.request(catalog.Request{Operation: w.latest.Operation, End: true})
	default:
		// To a machine that the group is not leaving, which would be refused as crowded.
		if p, to := processes[w.rand.IntN(len(processes))], w.any().name; p.Shard != nil &&
			!slices.ContainsFunc(slices.Concat(p.Shard.Listed(), w.groups[p.Shard.Name].Members), func(m roster.Member) bool { return m.Machine == to && roster.Seat(m.ID) != roster.Seat(p.Member) }) {
			w.apply(topology.MoveReplica(p.ID, to))
		}
	}
}

func TestNoRevisionIsCommittedTwiceAndEveryOperationEnds(t *testing.T) {
	eachSeed(t, *seeds, func(t *testing.T, seed uint64) {
		newWorld(t, seed, []string{layout(4, "[default]"), layout(7, "[leases, pods]")}[seed%2]).weather()
	})
}

// weather runs a storm of faults and commands, and requires the cluster to settle after it.
func (w *world) weather() {
	s := storm{world: w}
	s.loss = 0.05
	s.onCommit = func(by *machine) { // which alone knows of the commit
		if s.chance(0.2) {
			by.side = 2
			s.crash(s.machine(s.latest.Voters[s.rand.IntN(len(s.latest.Voters))].Machine))
		} else if s.chance(0.1) {
			s.crash(by)
		}
	}
	for range 30 {
		s.strike()
		for range 3 {
			s.run(s.upTo(3 * time.Second))
			s.operate()
		}
	}
	s.loss, s.onCommit = 0, nil
	s.heal()
	s.run(10 * time.Second)
	s.awaitSettled(5 * time.Minute)
}

// Each run kills the leader at one commit, and the last is the first in which the operation has no such commit.
func TestAnOperationOutlivesItsLeaderInEachStep(t *testing.T) {
	for name, begin := range map[string]func(*world) bool{
		"drain":   func(w *world) bool { return w.apply(topology.Drain("m0")) },
		"replace": func(w *world) bool { return w.apply(topology.ReplaceMachine("m0", "spare")) },
		"restart": func(w *world) bool { return w.request(catalog.Request{Operation: w.operation(catalog.Restart)}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for step, killed := 1, true; killed; step++ {
				w := newWorld(t, uint64(step), layout(6, "[leases, pods]")+"  - {name: spare, zone: z0, runs: nothing}\n")
				w.run(10 * time.Second)
				w.awaitSettled(time.Minute)
				commits, began := 0, w.now
				killed, w.onCommit = false, func(by *machine) {
					if commits++; commits == step {
						killed = true
						by.kill()
						w.after(8*time.Second, func() { by.start(false) })
					}
				}
				if !begin(w) {
					t.Fatal("it was refused")
				}
				w.run(10 * time.Second)
				w.awaitSettled(2 * time.Minute)
				w.run(10 * time.Second)
				if op := w.latest.Operation; !op.Ended || op.Failure != "" {
					t.Fatalf("with a death in step %d, the operation is %+v", step, op)
				}
				for _, p := range w.file().Processes() {
					if name == "restart" && w.machine(p.Machine.Name).processes[p.ID].began < began || name != "restart" && p.Machine.Name == "m0" {
						t.Fatalf("with a death in step %d, %s was left out", step, p.ID)
					}
				}
			}
		})
	}
}

func TestARestartNeverTakesAGroupsMajority(t *testing.T) {
	w := newWorld(t, 1, layout(5, "[leases, pods]"))
	w.run(10 * time.Second)
	victim := w.machine(w.file().Replica("pods-1").Machine.Name)
	victim.kill()
	w.run(10 * time.Second)
	observer := w.leader()
	if !w.request(catalog.Request{Operation: w.operation(catalog.Restart)}) {
		t.Fatal("it was refused")
	}
	w.after(time.Minute, func() {
		if victim.start(false); !w.latest.Operation.Running() {
			t.Error("the restart did not wait for the machine")
		}
	})
	w.keepMajoritiesUntil(3*time.Minute, observer)
}

// With a machine down, healing asks for the group's report in every round.
func TestARestartRestsOnNoReportFromBeforeTheLast(t *testing.T) {
	eachSeed(t, *seeds/4, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, layout(5, "[{name: default, replicas: 5}]"))
		w.run(10 * time.Second)
		victim := w.any()
		victim.kill()
		w.after(time.Minute, func() { victim.start(true) })
		w.run(10 * time.Second)
		w.slowestAnswer = loadTime
		observer := w.leader()
		if !w.request(catalog.Request{Operation: w.operation(catalog.Restart)}) {
			t.Fatal("it was refused")
		}
		w.keepMajoritiesUntil(2*time.Minute, observer)
	})
}

func TestManyGroupsRestartInWaves(t *testing.T) {
	w := newWorld(t, 1, layout(12, "[leases, {name: events, stripes: 32}]"))
	for w.run(10 * time.Second); slices.ContainsFunc(w.machines, func(m *machine) bool { return m.disk.Committed.Revision == 0 }); {
		w.run(time.Second)
	}
	w.slowestAnswer = loadTime / 2
	waves, began := map[uint64]int{}, w.now
	w.onCommit = func(*machine) {
		waves[w.latest.Operation.Restarting.Revision] = len(w.latest.Operation.Restarting.Machines)
	}
	observer := w.leader()
	if !w.request(catalog.Request{Operation: w.operation(catalog.Restart)}) {
		t.Fatal("it was refused")
	}
	w.keepMajoritiesUntil(w.now+80*time.Second, observer)
	processes := w.file().Processes()
	if first := waves[w.latest.Operation.Begun+1]; first != 1 || len(waves) > len(processes)/2 {
		t.Errorf("%d processes took %d waves, and the first had %d", len(processes), len(waves), first)
	}
	for _, p := range processes {
		if w.machine(p.Machine.Name).processes[p.ID].began < began {
			t.Errorf("%s was left out", p.ID)
		}
	}
}

func TestALargeClusterIsUpgradedInWaves(t *testing.T) {
	t.Parallel()
	text := layout(*largeCluster, fmt.Sprintf("[leases, {name: events, stripes: %d}]", *largeCluster/4))
	for i := range min(*largeCluster/6, 32) {
		text += fmt.Sprintf("  - {name: a%d, zone: z%d, runs: routers, apiserver: true}\n", i, i%3)
	}
	w := newWorld(t, 1, text)
	w.run(healAfter)
	file, began, waves := w.file(), w.now, 0
	for _, m := range w.machines {
		m.node.Join(w.now, w.latest)
		m.renewable = true
	}
	w.run(5 * time.Second)
	w.snapshotTime, w.onCommit = 3*time.Second, func(*machine) {
		wave, away := w.latest.Operation.Restarting, map[string]bool{}
		waves++
		for _, p := range file.Processes() {
			if wave.Machines[p.ID] == "" && (p.Shard == nil || !slices.Contains(wave.Supervisors, p.Machine.Name)) {
				continue
			}
			peers := p.ID[:strings.LastIndexByte(p.ID, '-')] // a group, or one machine's routers of a lane
			if away[peers] {
				t.Errorf("two of %s are in the wave %+v", peers, wave)
			}
			if away[peers] = true; p.Shard != nil && (w.shortenedAt[p.ID] == 0 || w.shortenedAt[p.ID] > w.now) {
				t.Errorf("%s restarts with no snapshot", p.ID)
			}
		}
	}
	w.request(catalog.Request{Operation: w.operation(catalog.Restart)})
	w.run(time.Second)
	w.awaitSettled(10 * time.Minute)
	t.Logf("%d processes and %d supervisors took %d waves, and %v", len(file.Processes()), len(w.machines), waves, w.now-began)
	left := slices.ContainsFunc(file.Processes(), func(p topology.Process) bool {
		return w.machine(p.Machine.Name).processes[p.ID].revision < w.latest.Operation.Begun
	})
	if left || slices.ContainsFunc(w.machines, func(m *machine) bool { return m.renewable }) || 2*waves > len(file.Processes())+len(w.machines) {
		t.Errorf("some were left out, or the waves were too small: %+v", w.latest.Operation)
	}
}

func (w *world) keepMajoritiesUntil(end time.Duration, observer *machine) {
	w.t.Helper()
	for ; w.now < end; w.run(loadTime / 10) {
		for name := range w.groups {
			if observer.reportOfGroup(name).Leader == 0 {
				w.t.Fatalf("at %v, %s has no majority", w.now, name)
			}
		}
	}
	w.awaitSettled(0)
}

func TestACatalogWithoutAQuorumWaitsForAnOperator(t *testing.T) {
	for _, how := range []string{"vouch", "recover"} {
		w := newWorld(t, 1, layout(3, "[default]"))
		w.run(10 * time.Second)
		for _, m := range w.machines {
			m.kill()
		}
		first, second, third := w.machines[0], w.machines[1], w.machines[2]
		if how == "recover" {
			second.disk, third.disk = catalog.Disk{Committed: &catalog.State{}}, catalog.Disk{Committed: &catalog.State{}}
			third.start(false)
		}
		first.start(false)
		second.start(false)
		if w.run(time.Minute); w.leader() != nil {
			t.Fatal("it has a leader before the", how)
		}
		if how == "recover" {
			first.node.Recover(w.now, first.node.Latest())
		} else {
			first.node.Vouch()
			second.node.Vouch()
		}
		if w.run(time.Minute); w.leader() == nil {
			t.Fatal("it has no leader after the", how)
		}
		third.start(false)
		w.awaitSettled(time.Minute)
	}
}
