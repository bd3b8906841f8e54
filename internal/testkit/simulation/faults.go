package simulation

import (
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
)

// A plan is one run's choice of faults. Leaving kinds out makes the rest meet more often.
type plan struct {
	*world
	kinds []faultKind
	gap   time.Duration // between faults, at most
	span  time.Duration // of a fault, at most

	// disaster: any number of disks may be wiped or damaged, after which the shard
	// may stay down. Otherwise only a minority lacks acknowledged data at any time.
	disaster bool
}

type faultKind struct {
	name   string
	inject func(*plan, *machine)
}

var faultKinds = []faultKind{
	{"kill", func(p *plan, m *machine) { p.restart(m, m.kill) }},
	{"power cut", func(p *plan, m *machine) { p.restart(m, m.cutPower) }},
	{"clean stop", (*plan).stopAndCopy},
	{"clean stop", (*plan).stopAndCopy},
	{"power cut to all", (*plan).cutAllPower},
	{"crash during a disk operation", (*plan).crashMidway},
	{"failed disk operation", func(p *plan, m *machine) { m.fuse, m.blow = 1+p.rand.IntN(8), func() {} }},
	{"full disk", func(p *plan, m *machine) { p.hold(&m.diskFull) }},
	{"crowded disk", func(p *plan, m *machine) { p.hold(&m.diskCrowded) }},
	{"stalled disk", func(p *plan, m *machine) { p.hold(&m.diskStalled) }},
	{"slow disk", func(p *plan, m *machine) { p.hold(&m.diskSlow) }},
	{"stalled apply", func(p *plan, m *machine) { p.hold(&m.applyStalled) }},
	{"wiped disk", (*plan).wipe},
	{"damaged disk", (*plan).damage},
	{"old copy of a disk", (*plan).rollBack},
	{"pause", (*plan).pause},
	{"pause and partition", func(p *plan, m *machine) { p.pause(m); p.partition(m) }},
	{"partition", (*plan).partition},
	{"bad network", (*plan).spoilNetwork},
	{"connection reset", func(p *plan, m *machine) {
		peer := pick(p.world, p.machines...)
		m.receive(func(r *process) { r.node.PeerLost(peer.member) })
	}},
	{"unreached by a router", func(p *plan, m *machine) {
		unreached := consensus.Set(p.rand.Uint64())
		m.receive(func(r *process) { r.node.Unreached(unreached) })
	}},
	{"clock jump", (*plan).jumpClock},
	{"handover", func(_ *plan, m *machine) { m.receive(func(r *process) { r.node.Handover(0, "asked to") }) }},
}

func (w *world) planFaults() {
	p := &plan{
		world: w, disaster: w.chance(0.1) && w.shard == nil,
		gap:  pick(w, 300*time.Millisecond, time.Second, 3*time.Second),
		span: pick(w, 300*time.Millisecond, time.Second, 4*time.Second),
	}
	for share := pick(w, 0.2, 0.5, 1); len(p.kinds) == 0; {
		p.kinds = slices.DeleteFunc(slices.Clone(faultKinds), func(faultKind) bool { return !w.chance(share) })
	}
	w.after(w.between(0, time.Second), p.strike)
}

func (p *plan) strike() {
	if p.calm {
		return
	}
	p.after(pick(p.world, p.upTo(p.gap), p.between(0, p.gap)), p.strike)
	if m := pick(p.world, p.machines...); p.chance(0.3) {
		m.copies = append(m.copies, m.disk.Clone())
	}
	kind, victim := pick(p.world, p.kinds...), pick(p.world, p.machines...)
	if leader := p.leader(); leader != nil && p.chance(0.3) {
		victim = leader
	}
	p.trace.Info("fault", "kind", kind.name, "replica", victim.id)
	p.counts[kind.name]++
	kind.inject(p, victim)
}

func (p *plan) length() time.Duration { return pick(p.world, p.upTo(p.span), p.between(0, p.span)) }

// undoLater ends a fault after a while, or when all faults end.
func (p *plan) undoLater(undo func()) {
	undo = sync.OnceFunc(undo)
	p.undos = append(p.undos, undo)
	p.after(p.length(), undo)
}

func (w *world) endFaults() {
	w.note("faults end")
	w.calm = true
	for _, undo := range w.undos {
		undo()
	}
	for _, m := range w.machines {
		m.fuse = 0
		m.startAfter(0)
	}
}

func (p *plan) hold(fault *int) {
	*fault++
	p.undoLater(func() { *fault-- })
}

func (p *plan) restart(m *machine, stop func()) {
	stop()
	m.startAfter(p.length())
}

// stopAndCopy also copies the sealed disk, as a machine's snapshot would, and often puts that copy back soon.
func (p *plan) stopAndCopy(m *machine) {
	m.stopCleanly(func() {
		sealed, member := m.disk.Clone(), m.member
		m.copies = append(m.copies, sealed)
		p.restart(m, pick(p.world, m.cutPower, func() {}))
		p.after(p.length()+p.length(), func() {
			if !p.calm && !p.disaster && m.member == member && p.chance(0.5) {
				p.counts["old sealed copy"]++
				p.loseData(m, func() { m.mount(sealed.Clone()) })
			}
		})
	})
}

func (p *plan) cutAllPower(*machine) {
	for _, m := range p.machines {
		p.restart(m, m.cutPower)
	}
}

func (p *plan) crashMidway(m *machine) {
	m.fuse, m.blow = 1+p.rand.IntN(12), func() {
		p.trace.Info("dying now", "replica", m.id)
		p.restart(m, pick(p.world, m.kill, m.cutPower))
		panic(death{})
	}
}

// loseData stops a replica and tampers with its disk, if the plan allows one more such loss.
func (p *plan) loseData(m *machine, tamper func()) {
	if m.member == 0 || !p.disaster && !m.amnesiac && p.countAmnesiacs() >= p.minority() {
		p.trace.Info("that fault is skipped")
		return
	}
	p.restart(m, pick(p.world, m.kill, m.cutPower))
	m.amnesiac = true
	tamper()
	m.forgetFiles()
}

func (p *plan) wipe(m *machine) { p.loseData(m, m.wipeDisk) }

// rollBack is no part of a disaster: after a reboot nothing can tell that a majority is old.
func (p *plan) rollBack(m *machine) {
	if len(m.copies) > 0 && !p.disaster {
		p.loseData(m, func() { m.mount(pick(p.world, m.copies...).Clone()) })
	}
}

// damage flips a bit of a file, or removes the file.
func (p *plan) damage(m *machine) {
	p.loseData(m, func() {
		names, err := m.disk.List(dataDir)
		if must(err); len(names) == 0 {
			return
		}
		path := filepath.Join(dataDir, pick(p.world, names...))
		contents := m.disk.Contents(path)
		if len(contents) == 0 || p.chance(0.2) {
			contents = nil
		} else {
			contents[p.rand.IntN(len(contents))] ^= 1 << p.rand.IntN(8)
		}
		m.disk.SetContents(path, contents)
	})
}

func (p *plan) pause(m *machine) {
	m.paused++
	p.undoLater(func() {
		if m.paused--; m.process != nil {
			m.process.wake()
		}
	})
}

// partition cuts a side off from the other replicas, both ways or one, or else cuts routes at random.
func (p *plan) partition(m *machine) {
	side, holds := []uint64{m.id, pick(p.world, m, pick(p.world, p.machines...)).id}, p.chance(0.4)
	isCut := pick(p.world,
		func(from, to bool) bool { return from != to },
		func(from, to bool) bool { return from && !to },
		func(from, to bool) bool { return !from && to },
		func(_, _ bool) bool { return p.chance(0.3) },
	)
	var mends []func()
	for _, from := range firstIDs(len(p.machines)) {
		for _, to := range firstIDs(len(p.machines)) {
			if isCut(slices.Contains(side, from), slices.Contains(side, to)) {
				mends = append(mends, p.network.sever(route{from, to}, holds))
			}
		}
	}
	p.undoLater(func() {
		for _, mend := range mends {
			mend()
		}
	})
}

func (p *plan) spoilNetwork(*machine) {
	n := &p.network
	n.loss, n.duplication, n.straying = pick(p.world, 0, 0.05, 0.3), pick(p.world, 0, 0.1), pick(p.world, 0, 0.1, 0.5)
	p.undoLater(func() { n.loss, n.duplication, n.straying = 0, 0, 0 })
}

// jumpClock moves the clock that a replica stamps entries from, and changes the rate of its ticks.
func (p *plan) jumpClock(m *machine) {
	const mostFollowed = time.Second
	jump := pick(p.world, p.upTo(time.Second), time.Hour)
	if p.chance(0.5) {
		m.clockOffset -= jump
	} else {
		m.clockOffset += jump
		p.history.clockGain += min(jump, mostFollowed)
	}
	m.tickEvery = pick(p.world, tickEvery/8, 4*tickEvery)
	p.undoLater(func() { m.tickEvery = tickEvery })
}

// failForGood makes a replica useless in one of the ways that the others must survive.
func (w *world) failForGood(m *machine) {
	sever := func(out, in bool) func() {
		return func() {
			for _, id := range firstIDs(len(w.machines)) {
				if out {
					w.network.sever(route{m.id, id}, false)
				}
				if in {
					w.network.sever(route{id, m.id}, false)
				}
			}
		}
	}
	ways := []struct {
		name string
		do   func()
	}{
		{"killed", m.kill},
		{"paused", func() { m.paused++ }},
		{"disk stalled", func() { m.diskStalled++ }},
		{"disk full", func() { m.diskFull++ }},
		{"apply stalled", func() { m.applyStalled++ }},
		{"cut off", sever(true, true)},
		{"unheard", sever(true, false)},
		{"deaf", sever(false, true)},
	}
	way := pick(w, ways...)
	w.note("for good: "+way.name, "replica", m.id)
	way.do()
}
