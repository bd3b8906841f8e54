package netpace

import "testing"

func TestASocketIsWatchedUntilItsBacklogCounts(t *testing.T) {
	for idleSteps := range restSteps {
		g := newGovernor(Steady)
		for range idleSteps {
			g.step(sample{stale: true}, 0, 0)
		}
		for g.busy() && !g.heldBack() {
			g.step(sample{stale: true, unsent: 1 << 20}, 0, 0)
		}
		if !g.heldBack() {
			t.Errorf("a backlog that began after %d steps was missed", idleSteps)
		}
	}
}
