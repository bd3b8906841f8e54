package controller_test

import (
	"fmt"
	"testing"

	"example.com/keyspace.git/internal/cluster/catalog"
)

func fiveReplicas(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, fmt.Sprintln("heal_after:", healAfter)+layout(7, "[{name: default, replicas: 5}]"))
	w.run(healAfter)
	return w
}

func TestHealingEndsWhicheverMachineDiesDuringIt(t *testing.T) {
	t.Parallel()
	for second := 1; second < 7; second++ {
		for step, struck := 1, true; struck; step++ {
			w, commits := fiveReplicas(t, uint64(step)), 0
			struck, w.onCommit = false, func(*machine) {
				if commits++; commits == step {
					struck = true
					t.Logf("m%d dies in step %d", second, step)
					w.machines[second].kill()
				}
			}
			w.machines[0].kill()
			w.run(15 * healAfter)
			w.expectWhole()
		}
	}
}

func TestTwoDeathsAtOnceAreHealedAfterALongerWait(t *testing.T) {
	w := fiveReplicas(t, 1)
	w.machines[0].kill()
	w.machines[1].kill()
	w.run(11 * healAfter)
	w.expectSaid(catalog.Stuck, "2 of 7 machines")
	w.expectNoMove()
	w.run(3 * healAfter)
	w.expectWhole()
}
