package replica_test

import "testing"

func TestALeaderSaysWhereItsWritesSpentTheirTime(t *testing.T) {
	t.Parallel()
	s := startShard(t, 1<<30)
	s.await("a time for each of four stages", func() bool {
		s.mustPut("key", "value")
		families, err := s.running[s.leader()].metrics.Gather()
		s.must(err)
		timed := 0
		for _, family := range families {
			for _, stage := range family.GetMetric() {
				if family.GetName() == "keyspace_replica_write_stage_seconds" && stage.GetSummary().GetSampleSum() > 0 {
					timed++
				}
			}
		}
		return timed == 4
	})
}
