package simulation

import (
	"slices"
	"testing"
	"time"
)

// A bare quorum's replica is sealed, and starts again with the peers that were dead, while its keepers are paused or cut off.
// Once it has been vouched for and has taken writes, it is put back to the sealed copy, and meets its keepers.
func TestVouchingLeavesNoSealThatStillOpens(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(seed, nil)
		w.start(3, 3)
		w.awaitRecovery()
		m, keeper, other := w.machines[0], w.machines[1], w.machines[2]
		other.kill()
		w.require(failoverLimit, "no write succeeds with a minority down", w.writesSince(w.now))
		m.stopAndWait()
		sealed := m.disk.Clone()
		m.cutPower()
		mends := w.separate([]*machine{keeper}, []*machine{m, other})
		if seed%2 == 0 {
			keeper.paused++
			mends = append(mends, func() { keeper.paused--; keeper.process.wake() })
		}
		m.startAfter(0)
		other.startAfter(0)
		w.runFor(2 * time.Second)
		if m.process.node.Vouch() != nil {
			w.clockSkip += 11 * time.Minute
			must(m.process.node.Vouch())
		}
		if !w.serves() {
			t.Fatalf("seed %d: %+v", seed, m.process.node.Status())
		}

		other.kill()
		m.cutPower()
		m.mount(sealed)
		m.amnesiac = true
		m.startAfter(0)
		for _, mend := range mends {
			mend()
		}
		if w.runFor(3 * time.Second); m.process.node.Status().Proven {
			t.Errorf("seed %d: the copy is trusted", seed)
		}
		other.startAfter(0)
		w.awaitRecovery()
		w.stop()
	}
}

func TestVouchingNeedsNoWaitOnceAKeeperHasAnswered(t *testing.T) {
	eachBareQuorum(t, func(w *world, live, dead []*machine, seed uint64) {
		m := live[0]
		m.stopAndWait()
		for _, keeper := range live[1:] {
			keeper.kill()
		}
		for _, returning := range append(slices.Clip(dead), m) {
			returning.startAfter(0)
		}
		if w.runFor(time.Second); m.process.node.Vouch() == nil {
			t.Fatalf("seed %d: the answer of a replica that kept no token was enough", seed)
		}
		live[1].cutPower() // so that it can elect nobody
		live[1].startAfter(0)
		w.runFor(time.Second)
		live[1].kill()
		if must(m.process.node.Vouch()); !w.serves() {
			t.Fatalf("seed %d: %+v", seed, m.process.node.Status())
		}
	})
}

func TestASealOutlastsAnOrdinaryReboot(t *testing.T) {
	eachBareQuorum(t, func(w *world, live, _ []*machine, seed uint64) {
		m := live[0]
		m.stopAndWait()
		m.cutPower()
		w.clockSkip += 9 * time.Minute
		if m.startAfter(0); !w.serves() {
			t.Fatalf("seed %d: %+v", seed, m.process.node.Status())
		}
	})
}

func TestAReplicaWhoseLeaderDiedWhileItCaughtUpCanBeVouchedFor(t *testing.T) {
	for seed := range uint64(6) {
		w := newWorld(seed, nil)
		w.start(3, 3)
		w.awaitRecovery()
		m := w.machines[w.leader().id%3]
		m.cutPower()
		w.runFor(time.Second)
		m.startAfter(0)
		w.require(5*time.Second, "it is not welcomed", func() bool { return m.process != nil && m.process.node.Joined() })
		w.leader().kill()
		if w.runFor(3 * time.Second); m.process.node.Status().Proven {
			t.Fatalf("seed %d: it caught up too soon", seed)
		}
		if err := m.process.node.Vouch(); err != nil || !w.serves() {
			t.Errorf("seed %d: %v, and %+v", seed, err, m.process.node.Status())
		}
	}
}
