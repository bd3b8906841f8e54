package drill

import (
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

func TestApiserversWatchEveryDrillThatSharesTheirStart(t *testing.T) {
	t.Parallel()
	endpoints := strings.Join(harness.Start(t, harness.Options{}).Endpoints(""), ",")
	start := time.Now().Add(30 * time.Second).Format(time.RFC3339)
	var reports [2]report.Report
	var drills sync.WaitGroup
	for i, scale := range []string{"0.0002", "0.002"} {
		drills.Go(func() {
			t.Run(scale, func(t *testing.T) {
				reports[i] = playWith(t, passed, "--scenario", "largest-cluster", "--endpoints", endpoints, "--start-at", start, "--scale", scale, "--duration", "3s")
			})
		})
	}
	drills.Wait()
	small := reports[0]
	if own, seen := small.Flows[record.Pods].Offered, small.Flows[record.Cache(string(plan.Pods))].Delivered; seen <= own {
		t.Errorf("the small drill made %d pod writes, and its apiserver saw %d", own, seen)
	}
}
