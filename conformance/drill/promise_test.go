package drill

import (
	"flag"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

var idle = flag.Bool("idle", false, "the machine is idle, so judge the drills' latencies too")

func TestLeasesKeepTheirPromiseAtARouter(t *testing.T) {
	if !*idle {
		t.Skip("runs with -idle")
	}
	for _, name := range []string{"overload", "events-no-quorum"} {
		t.Run(name, func(t *testing.T) {
			var latency report.Check
			harness.Timed(t, 5, func(t *testing.T) { latency = playPromises(t, name) })
			if !latency.Passed {
				t.Errorf("the lease p99 is %q", latency.Measured)
			}
		})
	}
}

// playPromises judges every promise but the lease p99, and returns that.
func playPromises(t *testing.T, scenario string) (latency report.Check) {
	r := playWith(t, passed, "--scenario", scenario)
	for _, check := range r.Checks {
		if check.Kind != report.Promise {
			continue
		}
		if t.Logf("%s: %s", check.Name, check.Measured); strings.HasPrefix(check.Name, "lease write p99") {
			latency = check
		} else if !check.Passed {
			t.Errorf("that is a broken promise; errors: %v", r.Errors)
		}
	}
	return latency
}
