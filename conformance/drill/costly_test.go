package drill

import (
	"testing"

	"keyspace/internal/drill/record"
	"keyspace/internal/drill/report"
	"keyspace/internal/drill/scenario"
)

// The targets of these scenarios are outcomes: renewals stored, the offender refused, the bystander served, memory bounded.
func TestACostlyClientStopsNobodyElse(t *testing.T) {
	for _, name := range []string{
		"sorted-reads", "txn-lists", "range-compares", "stale-swaps", "neighbour", "updates",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := play(t, "--scenario", scenario.CostlyPrefix+name, "--scale", "0.05", "--duration", "3s")
			for _, check := range r.Checks {
				if check.Kind == report.Target && !check.Passed {
					t.Errorf("missed %s: %s; errors: %v", check.Name, check.Measured, r.Errors)
				}
			}
			if offender := r.Flows[record.Offender]; offender.Stored+offender.Refused == 0 {
				t.Errorf("the offender never reached the store: %v", r.Errors)
			}
		})
	}
}
