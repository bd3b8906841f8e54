package simulation

import (
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/roster"
)

func TestAMemberThatHasJustStoppedIsNotReportedWell(t *testing.T) {
	for seed := range uint64(10) {
		w, leader := idleShard(t, seed)
		stopped := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m != leader })]
		stopped.kill()
		var report roster.Report
		leader.receive(func(p *process) { p.report(func(r roster.Report) { report = r }) })
		if !w.runUntil(time.Second, func() bool { return report.Leader != 0 }) {
			t.Fatalf("seed %d: no report after a second", seed)
		}
		for _, member := range report.Members {
			if well := report.Health[member.ID] == roster.Well; well == (member.ID == stopped.member) {
				t.Errorf("seed %d: member %d has stopped, and the report has %v", seed, stopped.member, report.Health)
			}
		}
	}
}
