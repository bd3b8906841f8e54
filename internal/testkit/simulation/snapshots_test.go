package simulation

import (
	"testing"
	"time"
)

// Few runs of TestSeeds last long enough to save a lean snapshot and then restore it.
func TestAShardRestartsFromLeanSnapshots(t *testing.T) {
	const restored = "entry applied without history"
	eachShard(t, func(w *world, seed uint64) {
		for round := 0; round < 20 && w.counts[restored] == 0; round++ {
			w.runFor(6 * time.Second)
			for _, m := range w.machines {
				m.cutPower()
				m.startAfter(0)
			}
			w.awaitRecovery()
		}
		if w.counts[restored] == 0 {
			t.Errorf("seed %d: no replica restored a lean snapshot", seed)
		}
	})
}
