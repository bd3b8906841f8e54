package simulation

import (
	"fmt"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/wal"
)

// An operator moves, adds and removes a group's replicas by roster.Next, faults or not.
// Its orders and cluster files may arrive late, and it may change its mind at any step.
type operator struct {
	wanted   []roster.Place
	listings [][]roster.Member // every cluster file so far
	done     bool              // the group was last seen as it is wanted
	voting   int               // the group has at least so many voters
}

func firstIDs(n int) []uint64 {
	ids := make([]uint64, n)
	for i := range ids {
		ids[i] = uint64(i + 1)
	}
	return ids
}

func (m *machine) place() roster.Place {
	return roster.Place{Machine: fmt.Sprint("machine ", m.id), Address: fmt.Sprint(m.id)}
}

// listed returns the members in the machine's cluster file.
func (m *machine) listed() []roster.Member { return m.listings[m.file] }

// sendToPeer has a member handle a message, if this process knows where that is, and it still runs there.
func (p *process) sendToPeer(id uint64, handle func(*process)) {
	if i := slices.IndexFunc(p.peers, func(peer roster.Member) bool { return peer.ID == id }); i >= 0 {
		p.sendTo(p.byAddress[p.peers[i].Address], func(peer *process) {
			if peer.member == id {
				handle(peer)
			}
		})
	}
}

// inUse returns the machines that have a member.
func (w *world) inUse() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.member == 0 })
}

// spare returns a machine that is not wanted.
func (w *world) spare() *machine {
	return pick(w, slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(w.wanted, m.place()) })...)
}

// resize changes the number of replicas, unless more disks are in doubt than so few could bear.
func (w *world) resize(replicas int) {
	switch {
	case replicas > len(w.wanted):
		w.note("growth", "to", replicas)
		for len(w.wanted) < replicas {
			w.wanted = append(w.wanted, w.spare().place())
		}
	case replicas < len(w.wanted) && w.countAmnesiacs() <= replicas/2:
		w.note("shrinking", "to", replicas)
		w.wanted, w.voting = w.wanted[:replicas], min(w.voting, replicas)
	}
	w.steer()
}

// keepChanging wants something else now and then, for as long as there are faults.
func (w *world) keepChanging(most int) {
	w.after(w.between(0, 3*time.Second), func() {
		if w.calm {
			return
		}
		if w.keepChanging(most); w.chance(0.25) {
			w.resize(min(most, pick(w, 1, 3, 3, 5)))
			return
		}
		seat := w.rand.IntN(len(w.wanted))
		w.wanted[seat] = w.spare().place()
		w.note("move", "seat", seat+1, "to", w.wanted[seat].Machine)
		w.steer()
	})
}

// steer takes steps until the group is as wanted.
func (w *world) steer() {
	if w.done {
		w.done = false
		w.poll()
	}
}

func (w *world) poll() {
	if w.done {
		return
	}
	w.after(w.between(0, 100*time.Millisecond), w.poll)
	files, epoch := len(w.listings), w.history.epoch
	for _, m := range w.machines {
		m.receive(func(p *process) {
			p.report(func(report roster.Report) {
				if len(w.listings) == files && w.history.epoch == epoch {
					w.takeStep(report)
				}
			})
		})
	}
}

// report calls take if the process leads.
func (p *process) report(take func(roster.Report)) {
	asked := p.now
	p.node.Read(func(current bool) {
		p.later(0, func() {
			p.node.CallRoll(func(present consensus.Set) {
				p.later(0, func() {
					if report, err := p.node.Members(present); err == nil && current {
						p.checkWellSince(report, asked)
						take(report)
					}
				})
			})
		})
	})
}

func (w *world) checkWellSince(report roster.Report, asked time.Duration) {
	for _, member := range report.Members {
		if m := w.byAddress[member.Address]; report.Health[member.ID] == roster.Well && m != nil && m.process == nil && m.endedAt < asked {
			violated("member %d is reported well, and had stopped %v before the question", member.ID, asked-m.endedAt)
		}
	}
}

func (w *world) takeStep(report roster.Report) {
	if report.Settled && !slices.Equal(roster.IDs(report.Members), roster.IDs(w.listings[len(w.listings)-1])) {
		w.listings = append(w.listings, report.Members)
		for _, m := range w.machines {
			m.learnSoon()
		}
	}
	switch step := roster.Next(w.wanted, report); step.Action {
	case roster.Wait, roster.Blocked:
	case roster.Crowded:
		w.wanted[slices.Index(w.wanted, step.Member.Place)] = w.spare().place()
	case roster.Done:
		if w.done = !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.file < len(w.listings)-1 }); w.done {
			w.voting = len(w.wanted)
		}
	default:
		for _, m := range w.machines {
			w.network.send(clientSide, m.id, func() { m.receive(func(p *process) { p.obey(step) }) })
		}
	}
}

func (p *process) obey(step roster.Step) {
	if step.Action == roster.Demote && len(p.node.Status().Voters) <= p.voting {
		return // the operator has changed its mind, and the faults count on that
	}
	if p.node.ChangeMembers(step) == nil {
		p.note("step: "+string(step.Action), "member", step.Member.ID, "on", step.Member.Machine)
		p.steer() // the order may be a late one
	}
}

// learnSoon gives a machine the newest file after a while. Until then it runs a member that was removed, or lacks one that was added.
func (m *machine) learnSoon() {
	m.after(pick(m.world, m.upTo(100*time.Millisecond), m.upTo(100*time.Millisecond), m.upTo(5*time.Second)), m.learn)
}

func (m *machine) learn() {
	m.file = len(m.listings) - 1
	var member uint64
	if i := slices.IndexFunc(m.listed(), func(l roster.Member) bool { return l.Place == m.place() }); i >= 0 {
		member = m.listed()[i].ID
	}
	if member == m.member {
		m.receive(func(p *process) { p.node.List(m.listed(), m.placement()) })
		return
	}
	m.kill()
	m.wipeDisk()
	m.member, m.witness, m.copies, m.trusted, m.amnesiac, m.newcomer = member, &wal.MemWitness{}, nil, logEnd{}, false, true
	m.startAfter(m.upTo(time.Second))
}

// forgetFiles takes a machine back to an older file, as an old copy of its directory would. Nothing can save a group
// whose disks are mostly old by that file's count, so it is one with as many members as the faults count on.
func (m *machine) forgetFiles() {
	if m.takeOldestFile(); m.file < len(m.listings)-1 {
		m.note("old cluster file", "replica", m.id)
		m.learnSoon()
	}
}

func (m *machine) takeOldestFile() {
	for m.file > 0 && len(m.listings[m.file-1]) >= m.voting && slices.Contains(roster.IDs(m.listings[m.file-1]), m.member) {
		m.file--
	}
}

func (m *machine) placement() consensus.Placement {
	if m.bestPlaced == 0 || m.bestPlaced == m.member {
		return consensus.Placement{}
	}
	return consensus.Placement{Better: []uint64{m.bestPlaced}, InTheWay: m.id == m.inTheWay}
}
