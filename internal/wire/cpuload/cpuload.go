// Package cpuload says how short of CPU this process's machine is.
//
// Waiting for more work to share a commit or a packet saves CPU and costs delay. That is a good trade only while CPU is short,
// so the waits of a striped shard are scaled by the figure from here. See journal/waiting-only-when-short.md.
package cpuload

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

// A Shortage goes from None to Full.
type Shortage float64

// The ends of the scale.
const (
	None Shortage = 0
	Full Shortage = 1
)

// Between returns calm if there is no shortage, short if there is a full one, and otherwise a time in proportion.
func (s Shortage) Between(calm, short time.Duration) time.Duration {
	return calm + time.Duration(float64(s)*float64(short-calm))
}

const (
	// There is no shortage while the cores are busy for less than calmShare of the time, and a full one from shortShare.
	// That is well below all of the time, since the one core that handles a machine's packets can be full while a third of its cores are idle.
	calmShare, shortShare = 0.35, 0.6
	// Longer waits make the cores less busy. So that the two do not swing, each sample closes only this part of the gap to a lower figure.
	fallShare = 0.25

	sampleEvery = 200 * time.Millisecond
	// An idle process should not wake to measure, so that stops when nobody has asked for so many samples.
	samplesUnasked = 10
)

// after returns the shortage that follows a sample of how busy the cores were.
func (s Shortage) after(busyShare float64) Shortage {
	found := ofBusyShare(busyShare)
	return max(found, s-fallShare*(s-found))
}

func ofBusyShare(share float64) Shortage {
	return min(max(Shortage((share-calmShare)/(shortShare-calmShare)), None), Full)
}

// A reading is what the samples so far show.
type reading struct {
	shortage Shortage
	room     Room
}

// A gauge holds the latest reading. It is safe for concurrent use.
type gauge struct {
	latest atomic.Pointer[reading] // nil while nothing is being measured
	asked  atomic.Bool             // since the last sample
	wake   chan struct{}
}

func newGauge() *gauge { return &gauge{wake: make(chan struct{}, 1)} }

var process = newGauge()

// Now returns the latest figure. It is cheap, and never blocks. The figure is Full until it has been measured,
// since what ends an idle time may be a flood. It stays so without Watch, and outside Linux.
func Now() Shortage { return process.now().shortage }

// Watch measures whenever Now or RoomNow is being called, until ctx ends.
func Watch(ctx context.Context) { process.watch(ctx, readTimes) }

func (g *gauge) now() reading {
	if !g.asked.Load() {
		g.asked.Store(true)
		select {
		case g.wake <- struct{}{}:
		default:
		}
	}
	latest := g.latest.Load()
	if latest == nil {
		return reading{shortage: Full}
	}
	return *latest
}

func (g *gauge) watch(ctx context.Context, read func() (times, error)) {
	for {
		select {
		case <-g.wake:
			g.measureWhileAsked(ctx, read)
		case <-ctx.Done():
			return
		}
	}
}

func (g *gauge) measureWhileAsked(ctx context.Context, read func() (times, error)) {
	defer g.latest.Store(nil)
	last, err := read()
	shortage, lately := None, recent{}
	for unasked := 0; err == nil && unasked < samplesUnasked && pause.For(ctx, sampleEvery); unasked++ {
		var next times
		next, err = read()
		sample := next.since(last)
		shortage = shortage.after(sample.busyShare())
		lately.add(sample)
		g.latest.Store(&reading{shortage, lately.room()})
		last = next
		if g.asked.Swap(false) {
			unasked = -1
		}
	}
}

// times are the seconds that the process's cores have spent, in all.
type times struct {
	busy, idle    float64
	withheld, own float64 // the parts of busy that a virtual machine's host took, and this process
}

func (t times) since(earlier times) times {
	return times{busy: t.busy - earlier.busy, idle: t.idle - earlier.idle, withheld: t.withheld - earlier.withheld, own: t.own - earlier.own}
}

func (t times) busyShare() float64 {
	if t.busy+t.idle <= 0 {
		return 1
	}
	return t.busy / (t.busy + t.idle)
}
