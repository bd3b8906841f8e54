package kubelets

import (
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/testkit/drill/report"
	"example.com/keyspace.git/internal/testkit/kubelets/fleet"
)

// A node sends a renewal as soon as it has a core. If that takes longer than this, the drill measures itself: a status passes its process several times.
const nodesWaitAtMost, probesWaitAtMost = 100 * time.Millisecond, 10 * time.Millisecond

// starvedNote is for the line of one second.
func starvedNote(s record.Sample) string {
	if late := s.Flows[record.Leases].Lateness.Percentile(99); late > nodesWaitAtMost {
		return "  the drill's nodes wait " + report.Time(late) + " for a core"
	}
	return ""
}

// checkOwnCores says whether the drill's nodes were starved in the troubles' seconds.
func (r *Report) checkOwnCores(flood record.Record) {
	check := func(who, flow string, limit time.Duration) {
		if tally := flood.Flow(flow); tally.Offered > 0 {
			late := tally.Lateness.Percentile(99)
			r.check(report.Target, "the drill's own "+who+" have cores: 99% of renewals sent within "+report.Time(limit), report.Time(late), late <= limit)
		}
	}
	check("nodes", record.Leases, nodesWaitAtMost)
	check("probes", fleet.ProbeLeases, probesWaitAtMost)
}
