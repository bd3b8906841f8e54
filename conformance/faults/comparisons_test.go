package faults

import (
	"context"
	"strings"
	"sync"
	"testing"

	"example.com/keyspace.git/conformance/faults/workload"
)

// A replica that is found to differ gives up its data, so compaction, snapshots and failovers must never make one seem to.
func TestComparisonsBesideFaultsAccuseNobody(t *testing.T) {
	t.Parallel()
	for name, l := range map[string]layout{"leases": {proxied: true}, "events": {shard: "events", proxied: true}, "stripes": {stripes: 3}} {
		t.Run(name, func(t *testing.T) {
			l.mix, l.long = workload.Varied, true
			play(t, l, func(s *stage) {
				ctx, stop := context.WithCancel(s.t.Context())
				var comparing sync.WaitGroup
				agreed := 0
				comparing.Go(func() {
					for ctx.Err() == nil {
						if _, err := s.Run("check", "--dir", s.Dir, s.shard); err == nil { // it fails while one is down
							agreed++
						}
					}
				})
				for _, m := range []mishap{killed, paused, emptied, rebooted} {
					mend := m.begin(s, s.members[s.dice.IntN(len(s.members))])
					s.serves()
					mend()
					s.WaitReady()
					for range 8 {
						s.serves()
					}
				}
				stop()
				comparing.Wait()
				if s.t.Logf("%d comparisons agreed", agreed); agreed == 0 {
					s.t.Error("no comparison was completed")
				}
				for _, id := range s.members {
					if log := s.Log(id); strings.Contains(log, "replicas differ") || strings.Contains(log, "digest is not") {
						s.t.Errorf("%s found replicas to differ", id)
					}
				}
			})
		})
	}
}
