package replica

import (
	"testing"
	"time"
)

func TestBeaconsComeSoonerWhileALargeFrameArrives(t *testing.T) {
	const idleTick, received, ping = 200 * time.Millisecond, 1 << 20, 9
	r := router{beaconAt: time.Minute}
	r.accounted.Store(received)
	if r.beaconDue(received+ping, r.beaconAt+idleTick) {
		t.Error("a ping brought a beacon forward")
	}
	if !r.beaconDue(received+16<<10, r.beaconAt+idleTick) {
		t.Error("the router has to wait for a second tick")
	}
}

func TestOnlyAComplaintThatAMoveWouldCureCountsAtOnce(t *testing.T) {
	for _, c := range []struct {
		name                 string
		routers, complaining int
		lossy                bool
		want                 time.Duration
	}{
		{"one of a few", 4, 1, false, 0},
		{"one of a few, that loses packets from this replica too", 4, 1, true, mostPatience},
		{"one of many", 60, 1, false, mostPatience},
		{"a third of many", 60, 20, false, 260 * time.Millisecond},
	} {
		if got := complaintPatience(c.routers, c.complaining, c.lossy); got != c.want {
			t.Errorf("%s: it must last %v, want %v", c.name, got, c.want)
		}
	}
}
