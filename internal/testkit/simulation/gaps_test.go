package simulation

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestGaps(t *testing.T) {
	runSeeds(t, RunGaps, "leap", "gap filled by entries", "gap filled by a snapshot", "start with a gap", "wiped disk", "move")
}

// openGaps has as many followers as may be spared miss some writes. It then kills all who have those but one, and lets nothing that was missed arrive.
func openGaps(w *world) (away []*machine) {
	w.require(recoveryLimit, "an earlier gap is not filled", func() bool { // a follower leaps over one at a time
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.process != nil && m.process.log.Gap().After != 0 })
	})
	var killed []*machine
	leader := w.leader()
	for i := range w.minority() {
		away = append(away, w.machines[(int(leader.id)+i)%len(w.machines)])
		killed = append(killed, w.machines[(int(leader.id)-1-i+len(w.machines))%len(w.machines)])
		away[i].kill()
	}
	returnTooLate(w, away, killed)
	return away
}

// returnTooLate lets some machines miss writes, and then starts them in place of as many others.
func returnTooLate(w *world, away, killed []*machine) {
	w.runFor(3 * time.Second)
	missed := w.history.lastIndex
	w.keepsLogFrom = missed // a leap needs the last few entries, and the product keeps 10 s of them unless its disk is crowded
	w.runFor(time.Second)
	w.fillsTake = time.Hour
	for _, m := range w.machines {
		m.loses = func(m consensus.Message) bool { return m.Raft.GetType() == raftpb.MsgApp && m.Raft.GetIndex() < missed }
	}
	for i := range away {
		killed[i].kill()
		away[i].startAfter(0)
	}
}

func TestAFailoverDoesNotWaitForWhatAFollowerMissed(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		if openGaps(w); !w.runUntil(2*time.Second, w.writesSince(w.now)) {
			t.Errorf("seed %d: no write succeeds", seed)
		}
	})
}

// The followers with gaps fall behind again while the others are back, and are then needed again.
func TestAFailoverDoesNotWaitForWhatAFollowerMissedAfterItsGap(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		away := openGaps(w)
		w.require(recoveryLimit, "no write succeeds", w.writesSince(w.now))
		killed := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.process != nil })
		for _, m := range w.machines {
			m.loses = nil
		}
		for _, m := range killed {
			m.startAfter(0)
		}
		w.runFor(2 * time.Second)
		for _, m := range away {
			m.kill()
		}
		w.require(recoveryLimit, "no write succeeds", w.writesSince(w.now))
		killed = slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.process == nil || m.id == w.leader().id })
		if returnTooLate(w, away, killed); !w.runUntil(2*time.Second, w.writesSince(w.now)) {
			t.Errorf("seed %d: no write succeeds", seed)
		}
	})
}

func TestASecondFailoverDoesNotWaitForAGapToFill(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		w.runFor(500 * time.Millisecond)
		if err := failOverTwice(w); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	})
}

func failOverTwice(w *world) error {
	openGaps(w)
	w.require(recoveryLimit, "no write succeeds", w.writesSince(w.now))
	leader := w.leader()
	leader.kill()
	for _, m := range w.machines {
		if m.process == nil && m.id != leader.id {
			m.startAfter(0)
		}
	}
	if !w.runUntil(2*time.Second, w.writesSince(w.now)) {
		return errors.New("no write succeeds")
	}
	return nil
}

// fillGaps ends all faults, and requires that writes succeed again.
func fillGaps(w *world) {
	for _, m := range w.machines {
		m.loses = nil
	}
	w.fillsTake = 0
	w.endFaults()
	w.require(recoveryLimit, "no write succeeds", w.writesSince(w.now))
}

// The usual faults seldom leave a gap open until its replica is needed again. Here it fills slowly, while absentees take turns.
func TestWidenedGapsAmongAllFaults(t *testing.T) {
	runSeeds(t, func(seed uint64, trace io.Writer) (Result, error) {
		w := newWorld(seed, trace)
		return play(seed, []*world{w}, func() {
			size := pick(w, 3, 3, 5)
			w.inflightBytes, w.network.ordersInCalm = 4<<10, true
			w.start(size, size)
			w.awaitRecovery()
			openGaps(w)
			w.runFor(time.Second)
			for _, m := range w.machines {
				m.loses = nil
				m.startAfter(0)
			}
			w.fillsTake = pick(w, 20*time.Millisecond, 200*time.Millisecond, 2*time.Second)
			w.swapAbsentees(nil)
			w.runFor(4 * time.Second)
			p := &plan{world: w, kinds: faultKinds, gap: 500 * time.Millisecond, span: 2 * time.Second}
			p.strike()
			w.runFor(4 * time.Second)
			w.endFaults()
			w.awaitRecovery()
		})
	}, "gap widened")
}

// The usual faults seldom leave a replica with a gap and the longest log. Here they begin just then.
func TestTailsAmongAllFaults(t *testing.T) {
	runSeeds(t, func(seed uint64, trace io.Writer) (Result, error) {
		w := newWorld(seed, trace)
		return play(seed, []*world{w}, func() {
			size := pick(w, 3, 5)
			w.inflightBytes = pick(w, uint64(0), 4<<10)
			w.start(size, size)
			w.awaitRecovery()
			w.runFor(500 * time.Millisecond)
			openGaps(w)
			w.runFor(2 * time.Second)
			leader := w.leader()
			for _, m := range w.machines {
				m.startAfter(w.upTo(time.Second))
				m.loses = func(sent consensus.Message) bool {
					if sent.Tail != nil {
						w.note("tail passed", "replica", m.id)
					}
					return false
				}
			}
			p := &plan{world: w, kinds: faultKinds, gap: 300 * time.Millisecond, span: 2 * time.Second}
			if w.fillsTake = time.Second; leader != nil {
				p.restart(leader, leader.kill)
			}
			p.strike()
			w.runFor(2 * time.Second)
			w.endFaults()
			w.awaitRecovery()
		})
	}, "tail passed")
}

// missAMove has a follower of three miss most of a move and some writes. It returns as another dies, and nothing that it missed arrives.
func missAMove(w *world) (away *machine) {
	w.addMachines(4)
	w.start(3, 3)
	w.awaitRecovery()
	w.runFor(500 * time.Millisecond)
	away, newcomer := w.machines[2], w.machines[3]
	away.diskStalled++
	w.moveFirstSeatTo(newcomer)
	w.awaitRoster(func(r roster.Roster) bool { return len(r.Members) == 4 })
	away.kill()
	away.diskStalled--
	w.runFor(3 * time.Second)
	missed := w.history.lastIndex
	w.runFor(time.Second)
	w.fillsTake = time.Hour
	leader := w.leader()
	for _, m := range w.machines {
		m.loses = func(m consensus.Message) bool {
			// An append that begins past the follower's log gives it nothing, and its refusal tells a new leader how far behind it is.
			refused := away.process != nil && m.Raft.GetIndex() > away.process.node.Status().Last.Index
			return m.Raft.GetType() == raftpb.MsgApp && m.Raft.GetIndex() < missed && !refused
		}
	}
	voters := leader.process.node.Status().Voters
	w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m != leader && m != away && slices.Contains(voters, m.member) })].kill()
	away.startAfter(0)
	return away
}

func TestAFailoverAfterAMissedMove(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { failOverAfterAMissedMove(t, newWorld(seed, nil)) })
	}
}

func failOverAfterAMissedMove(t *testing.T, w *world) {
	defer w.stop()
	away := missAMove(w)
	leaptTo := w.leader().process.node.Status().Roster // the move goes on once there is a quorum
	if !w.runUntil(2*time.Second, w.writesSince(w.now)) {
		t.Fatal("no write succeeds")
	}
	away.kill()
	away.startAfter(0)
	if w.runFor(100 * time.Millisecond); away.process.node.Status().Roster < leaptTo {
		t.Error("a restart has made the follower forget the members")
	}
	if !w.runUntil(2*time.Second, w.writesSince(w.now)) {
		t.Error("no write succeeds after a restart")
	}
	if away.process.conf == nil {
		t.Error("the follower can take no snapshot while it fills its gap")
	}
	fillGaps(w)
	w.awaitRecovery()
}

// The usual faults seldom put a change of members in a gap. Here they begin as a follower returns that has missed some.
// Under one run in ten fills a gap by a snapshot, so the usual number of seeds would now and then see none.
func TestLeapsOverChangesAmongAllFaults(t *testing.T) {
	runSoManySeeds(t, 3**seeds, func(seed uint64, trace io.Writer) (Result, error) {
		w := newWorld(seed, trace)
		return play(seed, []*world{w}, func() {
			size := pick(w, 3, 5)
			w.inflightBytes = pick(w, uint64(0), 4<<10)
			w.addMachines(size + 2)
			w.start(size, size)
			w.awaitRecovery()
			w.runFor(500 * time.Millisecond)
			away := w.machines[int(w.leader().id)%size]
			away.diskStalled++
			w.wanted[(int(away.id)+w.rand.IntN(size-1))%size] = w.spare().place()
			w.steer()
			added := w.counts["step: add"]
			w.runUntil(time.Second, func() bool { return w.counts["step: add"] > added }) // unless the stall is noticed first
			away.kill()
			away.diskStalled--
			w.runFor(w.upTo(3 * time.Second))
			w.fillsTake = pick(w, 100*time.Millisecond, time.Second)
			for _, i := range w.rand.Perm(size)[:size/2] {
				w.machines[i].kill()
			}
			away.startAfter(0)
			w.runFor(w.upTo(2 * time.Second))
			for _, m := range w.inUse() {
				m.startAfter(w.upTo(time.Second))
			}
			w.keepChanging(size)
			(&plan{world: w, kinds: faultKinds, gap: 300 * time.Millisecond, span: 2 * time.Second}).strike()
			w.runFor(3 * time.Second)
			w.inflightBytes = 0 // with 4 KiB, on a network that reorders, a follower may never catch up with the load
			for _, m := range w.machines {
				m.kill()
			}
			w.endFaults()
			w.awaitRecovery()
		})
	}, "leap over a change", "start with a change in a gap", "gap filled by entries", "gap filled by a snapshot")
}

func TestAFailoverAfterAMoveThatWasMissedBehindAGap(t *testing.T) {
	w := newWorld(1, nil)
	t.Cleanup(w.stop)
	w.addMachines(4)
	w.start(3, 3)
	w.awaitRecovery()
	away := w.machines[:1]
	other := func() []*machine {
		return slices.DeleteFunc(slices.Clone(w.machines[1:3]), func(m *machine) bool { return m.id == w.leader().id })
	}
	away[0].kill()
	w.require(recoveryLimit, "no write succeeds", w.writesSince(w.now))
	returnTooLate(w, away, other())
	w.require(recoveryLimit, "no write succeeds", w.writesSince(w.now))
	for _, m := range w.machines[:3] {
		m.loses = nil
		m.startAfter(0)
	}
	w.runFor(2 * time.Second)
	away[0].kill()
	w.moveFirstSeatTo(w.machines[3]) // as healing would; no other move begins while a voter has a gap
	w.awaitRoster(func(r roster.Roster) bool { return len(r.Members) == 4 })
	returnTooLate(w, away, other())
	var stalled error
	if !w.runUntil(2*time.Second, w.writesSince(w.now)) {
		stalled = errors.New("no write succeeds until the follower has all that it missed")
	}
	if away[0].process.log.Gap().After == 0 {
		t.Fatal("the follower has no gap")
	}
	knownbug.Shows(t, "A failover waits for a follower that has missed a change of members while it still lacked older entries", stalled)
	fillGaps(w)
}

func TestARecoveryKeepsWhatCameBeforeAGap(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		away := openGaps(w)
		w.require(recoveryLimit, "no write succeeds", w.writesSince(w.now))
		survivor := away[0]
		gap := survivor.process.log.Gap()
		for _, m := range w.machines {
			if m.loses = nil; m != survivor {
				m.cutPower()
				m.wipeDisk()
				m.amnesiac = true
			}
		}
		w.fillsTake = 0
		w.runFor(time.Second)
		if !w.forceRecovery() {
			t.Fatalf("seed %d: no log can be forced", seed)
		}
		if last := survivor.process.node.Status().Last.Index; last != gap.After {
			t.Errorf("seed %d: the log ends at %d, after a gap of %+v", seed, last, gap)
		}
		w.awaitRecovery()
	})
}
