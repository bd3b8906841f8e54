package netpace

import (
	"testing"
	"time"
)

func TestAFloodGivesWayToASocketThatFallsBehindAtAQueueThatItTolerates(t *testing.T) {
	const rate = 50e6
	for name, c := range map[string]struct {
		unsent         float64
		queue, itsOwn  time.Duration
		wantItHeldBack bool
	}{
		"both see the queue":              {2 << 20, 2 * ms, 2 * ms, true},
		"the other keeps up":              {0, 2 * ms, 2 * ms, false},
		"the other's reader is slow":      {2 << 20, 0, 2 * ms, false},
		"the queue is on the other's way": {2 << 20, 2 * ms, 0, false},
	} {
		var need Need
		steady, flood, now := newGovernor(Steady), newGovernor(Flood), time.Now()
		at := func(queue time.Duration) sample {
			return sample{unsent: c.unsent, inFlight: 1 << 20, segmentBytes: 1448, shortest: ms, roundTrip: ms + queue}
		}
		for range 20 {
			now = now.Add(stepEvery)
			steady.step(at(c.queue), rate, 0)
			need.exchange(steady.inNeed(at(c.queue)), now)
			flood.pressed = need.exchange(false, now)
			flood.step(at(c.itsOwn), rate, 0)
		}
		if flood.limit < rate != c.wantItHeldBack || need.exchange(false, now.Add(needFor)) {
			t.Errorf("%s: the flood's limit is %.0f, or the need outlasts its socket", name, flood.limit)
		}
	}
}
