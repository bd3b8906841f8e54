package drill

import (
	"flag"
	"testing"

	"example.com/keyspace.git/internal/testkit/drill/report"
)

var idle = flag.Bool("idle", false, "the machine is idle, so judge the drills' latencies too")

func TestLeasesKeepTheirPromiseAtARouter(t *testing.T) {
	if !*idle {
		t.Skip("runs with -idle")
	}
	for _, name := range []string{"overload", "events-no-quorum"} {
		t.Run(name, func(t *testing.T) {
			r := playWith(t, passed, "--scenario", name)
			promises := 0
			for _, check := range r.Checks {
				if check.Kind != report.Promise {
					continue
				}
				promises++
				if t.Logf("%s: %s", check.Name, check.Measured); !check.Passed {
					t.Errorf("that is a broken promise; errors: %v", r.Errors)
				}
			}
			if promises == 0 {
				t.Error("the drill checked no promise")
			}
		})
	}
}
