package simulation

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
)

// An image is a disk with a witness that vouches for it: a machine's snapshot with its memory, or a directory that lies idle while another runs.
type image struct {
	disk    *disk.Mem
	witness wal.MemWitness
}

func (m *machine) takeImage() image { return image{m.disk.Clone(), *m.witness} }

func (m *machine) returnTo(i image) {
	m.kill()
	m.mount(i.disk.Clone())
	m.witness, m.amnesiac, m.misled = &i.witness, true, true
}

// A bare quorum takes writes and dies. One of it comes back with an old log, and meets the replicas that missed those writes.
func TestAPeerThatMissedTheWritesStillKnowsAnOldLog(t *testing.T) {
	for name, age := range map[string]func(m *machine) image{
		"another directory ran": func(m *machine) image {
			m.stopAndWait()
			old := m.takeImage()
			m.returnTo(image{disk: disk.NewMem(1)})
			return old
		},
		"a snapshot after a clean stop": func(m *machine) image { m.stopAndWait(); return m.takeImage() },
		"a snapshot while it ran":       (*machine).takeImage,
		"a disk that is vouched for":    func(m *machine) image { return image{disk: m.disk.Clone()} },
		"a second founding": func(m *machine) image {
			again := &machine{world: m.world, member: m.member, disk: disk.NewMem(1)}
			again.found()
			return image{disk: again.disk}
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachShard(t, func(w *world, seed uint64) {
				w.runFor(500 * time.Millisecond)
				absent, writers := w.machines[:w.minority()], w.machines[w.minority():]
				m := writers[int(seed/2)%len(writers)]
				old := age(m)
				m.startAfter(0)
				w.runFor(time.Second)
				w.awaitRecovery()
				for _, other := range absent {
					other.kill()
				}
				w.require(failoverLimit, "no write succeeds with a minority down", w.writesSince(w.now))
				for _, other := range writers {
					other.kill()
				}
				w.runFor(time.Second)
				m.returnTo(old)
				for _, other := range append(slices.Clip(absent), m) {
					other.startAfter(0)
				}
				if w.runFor(2 * time.Second); m.process.node.Vouch() == nil || w.serves() {
					t.Fatalf("seed %d: the old log is trusted: %+v", seed, m.process.node.Status())
				}
				w.endFaults()
				w.awaitRecovery()
			})
		})
	}
}

// The first peer was away when the image was taken, so only the second knows better. It is further off.
func TestAnOldLogWaitsForThePeerThatKnowsBetter(t *testing.T) {
	for seed := range uint64(6) {
		w := newWorld(seed, nil)
		w.start(3, 3)
		w.awaitRecovery()
		w.runFor(500 * time.Millisecond)
		m, away, knowing := w.machines[0], w.machines[1], w.machines[2]
		away.kill()
		w.require(failoverLimit, "no write succeeds with a minority down", w.writesSince(w.now))
		old := m.takeImage()
		w.runFor(time.Second)
		m.returnTo(old)
		mends := w.separate([]*machine{away}, []*machine{knowing})
		w.runFor(time.Second)
		away.startAfter(0)
		w.runFor(time.Second)
		release := w.network.sever(route{knowing.id, m.id}, true)
		m.startAfter(0)
		if w.runFor(200 * time.Millisecond); m.process.node.Status().Readable {
			t.Errorf("seed %d: it answers reads", seed)
		}
		for _, mend := range append(mends, release) {
			mend()
		}
		w.awaitRecovery()
		w.stop()
	}
}

func TestAFollowerThatIsBehindItsAcknowledgementsCatchesUp(_ *testing.T) {
	for seed := range uint64(6) {
		w := newWorld(seed, nil)
		w.start(3, 3)
		w.require(recoveryLimit, "it does not begin", func() bool {
			return w.leader() != nil && !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.process == nil || !m.process.node.Status().Healthy })
		})
		heartbeatsOnly := seed%2 == 1
		m := w.machines[w.leader().id%3]
		old, at := m.takeImage(), m.process.node.Status().Last.Index
		w.require(recoveryLimit, "it takes no entries", func() bool { return m.process.applied.Index > at+10 })
		m.returnTo(old)
		leader := w.leader()
		leader.loses = func(sent consensus.Message) bool {
			return heartbeatsOnly && sent.Raft.GetTo() == m.member && sent.Raft.GetType() != raftpb.MsgHeartbeat
		}
		m.startAfter(20 * time.Millisecond)
		w.require(time.Second, "the old log is trusted", func() bool { return m.process != nil && m.process.log.Standing().Lost })
		leader.loses = nil
		w.awaitRecovery()
		w.stop()
	}
}

// A leader that is resumed from a snapshot of its memory goes on in its term, with its mileage as it was.
func TestAFollowerTakesNoEntryFromALeadersPast(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		w.runFor(500 * time.Millisecond)
		leader := w.leader()
		var past consensus.Message
		leader.loses = func(m consensus.Message) bool { past, leader.loses = m, nil; return false }
		w.runFor(time.Second)
		follower := w.machines[int(leader.id)%len(w.machines)].process.node
		w.separate(w.machines, w.machines)
		follower.PeerLost(leader.member)
		last := follower.Status().Last
		follower.Step(consensus.Message{From: past.From, History: past.History, Mileages: past.Mileages, Raft: &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: &past.From, Term: &last.Term, LogTerm: &last.Term, Index: &last.Index,
			Entries: []*raftpb.Entry{{Term: &last.Term, Index: new(last.Index + 1)}},
		}})
		if follower.Status().Last != last {
			t.Errorf("seed %d: it took the entry", seed)
		}
	})
}

func TestALogFromBeforeARecoveryIsNotVouchedForBesideALaterOne(t *testing.T) {
	w := newWorld(1, nil)
	defer w.stop()
	w.start(3, 3)
	w.awaitRecovery()
	m, other := w.machines[0], w.machines[1]
	old := image{disk: m.disk.Clone()}
	m.returnTo(image{disk: disk.NewMem(1)})
	other.returnTo(image{disk: disk.NewMem(2)})
	if w.runFor(time.Second); !w.forceRecovery() {
		t.Fatal("no log can be forced")
	}
	w.awaitRecovery()
	other.kill()
	m.returnTo(old)
	m.startAfter(0)
	w.runFor(5 * time.Second) // in which the later one's leader gives up
	if err := m.process.node.Vouch(); !strings.Contains(fmt.Sprint(err), "a later restore or recovery") {
		t.Error("vouching gives", err)
	}
}

func TestImagesAmongAllFaults(t *testing.T) {
	runSeeds(t, func(seed uint64, trace io.Writer) (Result, error) {
		w := newWorld(seed, trace)
		return play(seed, []*world{w}, func() {
			size := pick(w, 3, 5)
			w.start(size, size)
			w.awaitRecovery()
			w.runFor(500 * time.Millisecond)
			images := slices.Repeat([]faultKind{{"image", (*plan).putAnImageBack}}, len(faultKinds)/2)
			(&plan{world: w, kinds: slices.Concat(faultKinds, images), gap: time.Second, span: time.Second}).strike()
			w.runFor(6 * time.Second)
			w.endFaults()
			w.awaitRecovery()
		})
	}, "image put back")
}

// putAnImageBack takes one now. It puts that back later, if every other replica then has a later mileage on its disk.
func (p *plan) putAnImageBack(m *machine) {
	mileage := func(on *machine) consensus.Mileage {
		if on.process == nil {
			return consensus.Mileage{}
		}
		all, err := consensus.ParseMileages(on.process.log.Standing().Mileages)
		must(err)
		return all.Of(m.member)
	}
	if m.process == nil || m.process.log.Err() != nil {
		return
	}
	old, was := m.takeImage(), mileage(m)
	p.after(p.length()+p.length(), func() {
		if !p.calm && !slices.ContainsFunc(p.machines, func(other *machine) bool { return other != m && !was.Before(mileage(other)) }) {
			p.loseData(m, func() {
				p.note("image put back", "replica", m.id)
				m.returnTo(old)
			})
		}
	})
}
