package drill

import (
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/drill/scenario"
)

// The targets of these scenarios are outcomes: renewals stored, the offender refused, the bystander served, memory bounded.
func TestACostlyClientStopsNobodyElse(t *testing.T) {
	t.Parallel()
	var group errgroup.Group
	group.SetLimit(3) // each spends half its time starting and stopping
	for _, s := range scenario.All() {
		if !strings.HasPrefix(s.Name, scenario.CostlyPrefix) {
			continue
		}
		group.Go(func() error {
			t.Run(s.Name, func(t *testing.T) {
				r := play(t, "--scenario", s.Name, "--scale", "0.05", "--duration", "3s")
				for _, check := range r.Checks {
					if check.Kind == report.Target && !check.Passed {
						t.Errorf("missed %s: %s; errors: %v", check.Name, check.Measured, r.Errors)
					}
				}
				if offender := r.Flows[record.Offender]; offender.Stored+offender.Refused == 0 {
					t.Errorf("the offender never reached the store: %v", r.Errors)
				}
			})
			return nil
		})
	}
	_ = group.Wait() // the subtests report for themselves
}
