package upstream

import (
	"testing"
	"time"
)

func TestWatchesStayLongerAtALateApiserverWhileMovingThemIsCostly(t *testing.T) {
	const usual = 10 * time.Second
	var c churn
	now := time.Now()
	for _, step := range []struct {
		after   time.Duration
		version uint64
		want    time.Duration
	}{
		{0, 1_000_000, usual},
		{2 * time.Second, 1_000_100, usual},
		{2 * time.Second, 0, usual},
		{2 * time.Second, 1_000_300, usual},
		{2 * time.Second, 1_002_000, lateRecallInChurn},
		{50 * time.Second, 1_002_000, lateRecallInChurn},
		{20 * time.Second, 500, usual}, // after a restore
	} {
		now = now.Add(step.after)
		c.note(now, step.version)
		if got := c.lateRecall(now, usual); got != step.want {
			t.Errorf("at version %d they stay for %v, want %v", step.version, got, step.want)
		}
	}
}
