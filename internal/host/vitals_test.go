package host

import (
	"testing"
	"time"
)

func TestAnAilmentCountsFromItsSecondSighting(t *testing.T) {
	const seen, want = "x...x.x.x....", "......xxxxx.."
	var last sighting
	for i, now := 0, time.Now(); i < len(seen); i, now = i+1, now.Add(vitalsEvery) {
		if seen[i] == 'x' {
			last = last.followedBy("it applies nothing", now)
		}
		if last.counts(now) != (want[i] == 'x') {
			t.Errorf("at look %d, it counts: %v", i, last.counts(now))
		}
	}
}
