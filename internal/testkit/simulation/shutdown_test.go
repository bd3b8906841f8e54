package simulation

import (
	"slices"
	"testing"
	"time"
)

// shutDownSite stops every machine cleanly, each after a pause of up to gap, and switches it off. It returns them in the order in which they stopped.
func (w *world) shutDownSite(gap time.Duration) (stopped []*machine) {
	for _, i := range w.rand.Perm(len(w.machines)) {
		m := w.machines[i]
		m.stopCleanly(func() { stopped = append(stopped, m) })
		w.runFor(w.upTo(gap))
	}
	w.require(10*time.Second, "the machines do not stop", func() bool { return len(stopped) == len(w.machines) })
	for _, m := range stopped {
		m.cutPower()
	}
	return stopped
}

// The machines that stop last keep the others' seals, and they are the ones that stay off.
// Afterwards a disk is put back to its sealed copy, which must not be trusted by that seal.
func TestAMajorityReturnsFromAnOrderlyShutdown(t *testing.T) {
	heldUp := 0
	for _, gap := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 2 * time.Second} {
		eachShard(t, func(w *world, seed uint64) {
			stopped := w.shutDownSite(gap)
			back, off := stopped[:len(stopped)-w.minority()], stopped[len(stopped)-w.minority():]
			last := back[len(back)-1]
			sealed := last.disk.Clone()
			for _, m := range back {
				m.startAfter(w.upTo(time.Second))
			}
			if w.runFor(2 * time.Second); w.serves() {
				t.Fatalf("seed %d: a disk was trusted with no proof", seed)
			}
			for _, m := range slices.Backward(back) {
				if m.process.node.Vouch() != nil {
					heldUp++
					must(m.process.node.VouchDespiteSeal())
				}
			}
			w.require(2*time.Second, "the shard does not serve once its disks are vouched for", w.writesSince(w.now))

			last.cutPower()
			last.mount(sealed)
			last.amnesiac = true
			last.startAfter(0)
			if w.runFor(3 * time.Second); last.process.node.Status().Proven {
				t.Fatalf("seed %d: the copy is trusted: %+v", seed, last.process.node.Status())
			}
			for _, m := range off {
				m.startAfter(0)
			}
			w.awaitRecovery()
		})
	}
	if heldUp == 0 {
		t.Error("no shutdown left a seal whose keepers all stayed off")
	}
}
