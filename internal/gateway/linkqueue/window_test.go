package linkqueue

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/gateway/poll"
)

// A simulatedWrite is one event on a socket of its own, whose first bytes are acknowledged at a time.
type simulatedWrite struct {
	now          *time.Time
	acknowledged time.Time
	trip         time.Duration
}

const eventBytes = 13000

func (w simulatedWrite) Progress() (poll.Progress, bool) {
	if w.now.Before(w.acknowledged) {
		return poll.Progress{Pending: eventBytes, Silence: time.Minute, ShortestTrip: w.trip}, true
	}
	return poll.Progress{Acknowledged: eventBytes, ShortestTrip: w.trip}, true
}

func TestFanOutFillsALinkAndKeepsItsQueueShort(t *testing.T) {
	for _, c := range []struct {
		bitsPerSecond, vanished, leastUse float64
		trip                              time.Duration
	}{
		{3e8, 0, 0.9, 200 * time.Microsecond}, {1e9, 0, 0.9, time.Millisecond}, {1e10, 0, 0.9, 200 * time.Microsecond},
		{1e9, 0, 0.8, 30 * time.Millisecond}, {1e9, 0.33, 0.8, time.Millisecond}, {1e9, 1, 0.5, time.Millisecond},
	} {
		dice, l := rand.New(rand.NewPCG(1, 0)), window{size: firstWindow}
		began := time.Now()
		now, drained := began, began
		each := time.Duration(8 * eventBytes / c.bitsPerSecond * float64(time.Second))
		var queues []time.Duration
		const span = 10 * time.Second
		for now.Sub(began) < span {
			if l.full(now) {
				now = now.Add(time.Millisecond)
				continue
			}
			queues = append(queues, max(drained.Sub(now), 0))
			drained = now.Add(queues[len(queues)-1] + each)
			w := simulatedWrite{&now, drained.Add(c.trip), c.trip}
			if dice.Float64() < c.vanished {
				w.acknowledged = now.Add(time.Hour)
			}
			l.wrote(now, w, eventBytes, false)
			now = now.Add(3 * time.Microsecond)
		}
		slices.Sort(queues)
		use, queue := (each*time.Duration(len(queues))).Seconds()/span.Seconds(), queues[len(queues)*99/100]
		t.Logf("%+v: %.0f%% used, with a queue of %v", c, 100*use, queue)
		// If every caller has vanished, no Lease is left to delay.
		if use < c.leastUse || c.vanished < 1 && queue > 15*time.Millisecond+c.trip/2 {
			t.Errorf("%+v: the link is %.0f%% used, and its queue is %v at the 99th percentile", c, 100*use, queue)
		}
	}
}

func TestALateLookIsNoSignOfForeignDelay(t *testing.T) {
	now := time.Now()
	w := window{size: leastWindow}
	for !w.full(now) {
		w.wrote(now, &simulatedWrite{&now, now.Add(time.Millisecond), time.Millisecond}, 1000, true)
	}
	now = now.Add(time.Second)
	if w.full(now) || w.foreignDelay != 0 {
		t.Errorf("after a pause of the gateway: %+v", w)
	}
}
