package simulation

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestGaps(t *testing.T) {
	runSeeds(t, RunGaps, "leap", "gap filled by entries", "gap filled by a snapshot", "start with a gap", "wiped disk", "move")
}

// openGaps has as many followers as may be spared miss some writes. It then kills all who have those but one, and lets nothing that was missed arrive.
func openGaps(w *world) (away []*machine) {
	var killed []*machine
	leader := w.leader()
	for i := range w.minority() {
		away = append(away, w.machines[(int(leader.id)+i)%len(w.machines)])
		killed = append(killed, w.machines[(int(leader.id)-1-i+len(w.machines))%len(w.machines)])
		away[i].kill()
	}
	w.runFor(3 * time.Second)
	missed := w.history.lastIndex
	w.runFor(time.Second)
	w.fillsTake = time.Hour
	for _, m := range w.machines {
		m.loses = func(m consensus.Message) bool { return m.Raft.GetType() == raftpb.MsgApp && m.Raft.GetIndex() < missed }
	}
	for i := range away {
		killed[i].kill()
		away[i].startAfter(0)
	}
	return away
}

func TestAFailoverDoesNotWaitForWhatAFollowerMissed(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		if openGaps(w); !w.runUntil(2*time.Second, w.writesSince(w.now)) {
			t.Errorf("seed %d: no write succeeds", seed)
		}
	})
}

func TestASecondFailoverDoesNotWaitForAGapToFill(t *testing.T) {
	eachShard(t, func(w *world, seed uint64) {
		openGaps(w)
		w.require(recoveryLimit, "no write succeeds", w.writesSince(w.now))
		leader := w.leader()
		leader.kill()
		for _, m := range w.machines {
			if m.process == nil && m.id != leader.id {
				m.startAfter(0)
			}
		}
		var waits error
		if !w.runUntil(2*time.Second, w.writesSince(w.now)) {
			waits = fmt.Errorf("seed %d: no write succeeds", seed)
		}
		knownbug.Shows(t, "a second failover waits for a follower to catch up", waits)
	})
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
