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
