package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestAnIdleStripeReplacesASilentLeaderAsSoonAsAnIdleShard(t *testing.T) {
	const promised = (300 + 150) * time.Millisecond // for a normal shard that is idle
	failOver := func(dozes bool) error {
		w := newWorld(1, nil)
		defer w.stop()
		w.dozes = dozes
		w.start(3, 3)
		w.awaitRecovery()
		if w.letClientsWork(false); dozes {
			w.awaitDoze()
		}
		w.runFor(10 * time.Second)
		leader, pausedAt := w.leader(), w.now
		leader.paused++
		w.require(2500*time.Millisecond, "there is no new leader", func() bool {
			return slices.ContainsFunc(w.machines, func(m *machine) bool { return m != leader && m.process.node.Serving() })
		})
		if took := w.now - pausedAt; took > promised {
			return fmt.Errorf("the failover took %v", took)
		}
		return nil
	}
	if err := failOver(false); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "an idle stripe is slow to replace a silent leader", failOver(true))
}
