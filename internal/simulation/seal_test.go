package simulation

import (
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
				cutOffKeepers := func() {
					for _, keeper := range live[1:] {
						for _, other := range append(dead[:len(dead):len(dead)], m) {
							mends = append(mends, w.network.sever(route{keeper.id, other.id}, false), w.network.sever(route{other.id, keeper.id}, false))
						}
					}
				}
				if !keepersHearIt {
					cutOffKeepers()
				}
				for _, other := range append(dead[:len(dead):len(dead)], m) {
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
