package faults

import (
	"testing"

	"keyspace/conformance/faults/history"
	"keyspace/conformance/faults/workload"
)

// Few calls at a time, on a shard that is often idle.
func TestRandomFaultsWithSparseCalls(t *testing.T) {
	t.Parallel()
	for name, replicas := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			play(t, layout{proxied: true, replicas: replicas, mix: workload.Sparse, long: true}, func(s *stage) {
				s.storm(24)
				s.WaitReady()
				s.servesEverywhere()
			})
		})
	}
}

// Lists of tens of megabytes, and feeds of many pages, meet failovers and compactions.
func TestLargeListsMeetFaults(t *testing.T) {
	if !*long {
		t.Skip("runs with -long")
	}
	t.Parallel()
	for _, shard := range []string{"leases", "events"} {
		t.Run(shard, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, layout{proxied: true, shard: shard, rate: 300, mix: workload.Bulky})
			for range *rounds {
				for _, m := range mishaps {
					mend := m.begin(s, s.leader())
					s.serves()
					mend()
					s.WaitReady()
				}
				s.storm(16)
				s.WaitReady()
				s.servesEverywhere()
			}
			lists := s.check().Lists()
			if t.Log(lists); lists[string(history.Answered)] == 0 {
				t.Error("no large list was answered")
			}
		})
	}
}
