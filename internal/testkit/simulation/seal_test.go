package simulation

import (
	"slices"
	"testing"
	"time"
)

// eachBareQuorum runs a test on shards that have lost as many replicas as they can. The rest are given to it, in an order that the seed turns.
func eachBareQuorum(t *testing.T, test func(w *world, live, dead []*machine, seed uint64)) {
	eachShard(t, func(w *world, seed uint64) {
		var all []*machine
		for i := range w.machines {
			all = append(all, w.machines[(int(w.leader().id)-1+i+int(seed/2))%len(w.machines)])
		}
		live, dead := all[:len(all)-w.minority()], all[len(all)-w.minority():]
		for _, m := range dead {
			m.kill()
		}
		w.require(failoverLimit, "no write succeeds with a minority down", w.writesSince(w.now))
		test(w, live, dead, seed)
	})
}

func (m *machine) stopAndWait() {
	m.stopCleanly(func() {})
	m.require(5*time.Second, "it does not stop", func() bool { return m.process == nil })
}

// separate cuts the routes between two sides, and returns what mends them.
func (w *world) separate(these, those []*machine) (mends []func()) {
	for _, a := range these {
		for _, b := range those {
			mends = append(mends, w.network.sever(route{a.id, b.id}, false), w.network.sever(route{b.id, a.id}, false))
		}
	}
	return mends
}

func (w *world) serves() bool { return w.runUntil(5*time.Second, w.writesSince(w.now)) }

func TestACleanRebootNeedsOnlyThePeersThatWereThere(t *testing.T) {
	eachBareQuorum(t, func(w *world, live, _ []*machine, seed uint64) {
		for _, m := range live {
			m.stopAndWait()
			m.cutPower()
			w.runFor(3 * time.Second)
			if m.startAfter(0); !w.serves() {
				t.Fatalf("seed %d: %+v", seed, m.process.node.Status())
			}
			w.runFor(time.Second)
		}
	})
}

// The replica comes back, and writes with the peers that were dead while its keepers are cut off. Then those die again,
// and it is put back to the sealed copy. With its keepers it would be a quorum that lacks those writes.
func TestASealOpensOnlyOnce(t *testing.T) {
	for name, comeBack := range map[string]func(m *machine){
		"by its seal":    (*machine).cutPower,
		"by its witness": func(*machine) {},
		"empty":          func(m *machine) { m.amnesiac = true; m.wipeDisk() },
	} {
		for _, keepersHearIt := range []bool{true, false} {
			eachBareQuorum(t, func(w *world, live, dead []*machine, seed uint64) {
				m := live[0]
				m.stopAndWait()
				sealed := m.disk.Clone()
				comeBack(m)
				var mends []func()
				returning := append(slices.Clip(dead), m)
				cutOffKeepers := func() { mends = append(mends, w.separate(live[1:], returning)...) }
				if !keepersHearIt {
					cutOffKeepers()
				}
				for _, other := range returning {
					other.startAfter(0)
				}
				w.runFor(2 * time.Second)
				cutOffKeepers()
				w.runFor(time.Second)
				tookPart := w.serves()

				for _, other := range dead {
					other.kill()
				}
				m.cutPower()
				m.mount(sealed)
				m.amnesiac = true
				m.startAfter(0)
				for _, mend := range mends {
					mend()
				}
				if w.runFor(3 * time.Second); tookPart != keepersHearIt || (tookPart && m.process.node.Status().Proven) {
					t.Errorf("%s, seed %d: keepers heard it: %v; it took part: %v; and now %+v", name, seed, keepersHearIt, tookPart, m.process.node.Status())
				}
			})
		}
	}
}

func TestAnUnplannedRebootWaitsUntilTheOperatorVouches(t *testing.T) {
	eachBareQuorum(t, func(w *world, live, _ []*machine, seed uint64) {
		m := live[0]
		m.cutPower()
		m.startAfter(0)
		if w.runFor(time.Second); w.serves() {
			t.Fatalf("seed %d: a disk was trusted with no proof", seed)
		}
		must(m.process.node.Vouch())
		if !w.serves() || m.process.node.Status().Epoch != 0 {
			t.Fatalf("seed %d: %+v", seed, m.process.node.Status())
		}
		m.kill()
		m.amnesiac = true
		m.wipeDisk()
		m.startAfter(0)
		if w.runFor(time.Second); m.process.node.Vouch() == nil {
			t.Errorf("seed %d: an empty disk was vouched for", seed)
		}
	})
}

// Random runs of every fault seldom line up all that misusing a seal takes. Here one replica is sealed, brought back and
// put back to a sealed copy over and over, while its peers die, return and lose links at random.
func TestOldSealsMeetChangingPeers(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		t.Log("seed", seed) // a broken promise panics
		w := newWorld(seed, nil)
		size := 3 + 2*int(seed%2)
		w.start(size, size)
		w.awaitRecovery()
		m, mends := w.machines[0], []func(){}
		stir := func(span time.Duration) {
			for _, mend := range mends {
				mend()
			}
			mends = nil
			for _, a := range w.machines {
				if a != m && w.chance(0.25) {
					a.kill()
				} else {
					a.startAfter(0)
				}
				for _, b := range w.machines[:a.id-1] {
					if w.chance(0.1) || (b == m && w.chance(0.3)) {
						mends = append(mends, w.separate([]*machine{a}, []*machine{b})...)
					}
				}
			}
			w.runFor(span)
		}
		for range 3 {
			stir(time.Second)
			m.stopAndWait()
			m.copies = append(m.copies, m.disk.Clone())
			pick(w, m.cutPower, func() {}, func() { m.amnesiac = true; m.wipeDisk() })()
			stir(1500 * time.Millisecond)
			m.cutPower()
			m.amnesiac = true
			m.mount(m.copies[max(0, len(m.copies)-1-w.rand.IntN(4)/3)].Clone())
			stir(500 * time.Millisecond)
		}
		for _, mend := range mends {
			mend()
		}
		w.endFaults()
		w.awaitRecovery()
		w.stop()
	}
}
