package cpuload

import (
	"testing"
	"time"
)

func TestTheTimeOfASpinningThreadCountsAsBusy(t *testing.T) {
	before, err := readTimes()
	for after, deadline := before, time.Now().Add(time.Minute); after.busy < before.busy+0.03; after, err = readTimes() {
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("the times went from %+v to %+v, with the error %v", before, after, err)
		}
	}
}
