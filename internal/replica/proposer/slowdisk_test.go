package proposer

import (
	"testing"
	"time"
)

func TestOnlySlowSyncsCountAsWaitingForADisk(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		sync, commit, apply, trip time.Duration
		want                      bool
	}{
		"all disks are slow":            {35 * ms, 60 * ms, ms, 62 * ms, true},
		"the followers' disks are slow": {ms, 60 * ms, ms, 62 * ms, true},
		"the followers wait for cores":  {ms, 10 * ms, ms, 12 * ms, false},
		"applying is slow":              {ms, 2 * ms, 50 * ms, 53 * ms, false},
		"the routers are slow":          {ms, 25 * ms, ms, 90 * ms, false},
	} {
		k := creditor{sync: c.sync, trip: c.trip}
		for range 200 {
			k.timeStages(&Batch{committedAt: c.commit}, c.commit+c.apply)
		}
		if got := k.waitsForDisk(); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
