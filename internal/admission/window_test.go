package admission

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A pipeline models a saturated leader: a group commit, and then an apply loop of fixed speed.
type pipeline struct {
	window  *Window
	random  *rand.Rand
	sync    time.Duration // mean; each varies by half, and one in a hundred takes ten times as long
	starved time.Duration // mean of a wait for a core, which hits a third of the syncs
	speed   float64       // cost applied a second
	refused float64       // cost that routers shed, for each unit applied

	now, syncedAt, appliedAt time.Duration
	outstanding              int
	waiting, syncing         []batch
	applying                 []batch
}

type batch struct {
	cost         int
	since, until time.Duration
}

// run returns the fraction of the apply loop's speed that was reached, and the mean latency.
func (p *pipeline) run(d time.Duration) (used float64, latency time.Duration) {
	var cost, costTime float64
	for end := p.now + d; p.now < end; p.now += tick {
		for len(p.applying) > 0 && p.applying[0].until <= p.now {
			b := p.applying[0]
			p.applying = p.applying[1:]
			p.outstanding -= b.cost
			p.window.Observe(p.now, b.cost, p.now-b.since)
			p.window.Refused(int(p.refused * float64(b.cost)))
			cost += float64(b.cost)
			costTime += float64(b.cost) * float64(p.now-b.since)
		}
		for room := p.window.Size() - p.outstanding; room > 0; room -= 64 << 10 {
			b := batch{cost: min(room, 64<<10), since: p.now}
			p.outstanding += b.cost
			p.waiting = append(p.waiting, b)
		}
		if p.now >= p.syncedAt {
			p.startSync()
		}
	}
	return cost / d.Seconds() / p.speed, time.Duration(costTime / cost)
}

func (p *pipeline) startSync() {
	for _, b := range p.syncing {
		p.appliedAt = max(p.appliedAt, p.now) + time.Duration(float64(b.cost)/p.speed*float64(time.Second))
		b.until = p.appliedAt
		p.applying = append(p.applying, b)
	}
	if p.syncing, p.waiting = p.waiting, nil; len(p.syncing) > 0 {
		took := p.sync/2 + time.Duration(p.random.Int64N(int64(p.sync)))
		if p.random.IntN(100) == 0 {
			took *= 10
		}
		if p.random.IntN(3) == 0 {
			took += time.Duration(p.random.ExpFloat64() * float64(p.starved))
		}
		p.syncedAt = p.now + took
	}
}

func newPipeline(level Level, sync time.Duration, writesPerSecond float64) *pipeline {
	return &pipeline{window: NewWindow(level), random: rand.New(rand.NewPCG(1, 2)), sync: sync, speed: writesPerSecond * float64(Cost(350))}
}

func TestWindowFillsTheShardAndNoMore(t *testing.T) {
	for _, c := range []struct {
		level      Level
		sync       time.Duration
		rate       float64
		maxLatency time.Duration
	}{
		{Normal, ms / 5, 600_000, 18 * ms},
		{Normal, ms / 5, 15_000, 20 * ms},
		{Normal, 2 * ms, 600_000, 18 * ms},
		{Normal, 10 * ms, 150_000, 60 * ms},
		{Normal, 50 * ms, 150_000, 300 * ms},
		{Critical, ms / 5, 150_000, 4 * ms},
		{Critical, 2 * ms, 150_000, 12 * ms},
	} {
		p := newPipeline(c.level, c.sync, c.rate)
		p.run(3 * time.Second)
		used, latency := p.run(60 * time.Second)
		t.Logf("%+v: %.2f of capacity at %v", c, used, latency)
		if used < 0.85 || latency > c.maxLatency {
			t.Errorf("%+v: %.2f of capacity at %v", c, used, latency)
		}
	}
}

func TestWindowFollowsAChangingDisk(t *testing.T) {
	p := newPipeline(Normal, ms/5, 150_000)
	p.run(5 * time.Second)
	p.sync = 50 * ms
	p.run(5 * time.Second)
	if used, _ := p.run(20 * time.Second); used < 0.8 {
		t.Errorf("%.2f of capacity after the disk slowed", used)
	}
	p.sync = ms / 5
	p.run(25 * time.Second)
	if _, latency := p.run(5 * time.Second); latency > 18*ms {
		t.Errorf("latency is %v after the disk recovered", latency)
	}
}

func TestWaitsForACoreDoNotCloseTheWindow(t *testing.T) {
	p := newPipeline(Normal, 2*ms, 30_000)
	p.starved = 100 * ms
	p.run(3 * time.Second)
	if used, latency := p.run(60 * time.Second); used < 0.5 {
		t.Errorf("%.2f of capacity at %v", used, latency)
	}
}

func TestOneEmptyRoundIsNotTakenForASlowDisk(t *testing.T) {
	w, now := NewWindow(Normal), time.Duration(0)
	round := func(cost int, latency time.Duration) {
		now += latency + minRound
		w.Observe(now, cost, latency)
	}
	round(1000, ms)
	for range 2 * standingRounds {
		round(1<<20, 30*ms)
	}
	round(1000, 30*ms)
	before := w.Size()
	for range standingRounds {
		round(1<<20, 30*ms)
	}
	if w.Size() >= before {
		t.Errorf("with a standing queue the window went from %d to %d", before, w.Size())
	}
}

func TestWindowStaysOpenAcrossMachines(t *testing.T) {
	w, now := NewWindow(Normal), time.Duration(0)
	w.Observe(now, 0, 3*ms)
	for range 100 {
		now += 2 * minRound
		w.Observe(now, w.Size(), 11*ms)
	}
	if w.Size() < 2*firstWindow {
		t.Errorf("writes take 11 ms whatever their number, and the window is %d", w.Size())
	}
}

// Slow syncs, as beside a snapshot, take the mean over 9 ms with no queue at all.
func TestAShardThatKeepsUpKeepsItsWindow(t *testing.T) {
	w := NewWindow(Normal)
	w.Observe(0, 0, ms/2)
	for now := ms; now < 3*time.Second; now += ms {
		if w.Observe(now, 80<<10, 12*ms); w.Size() < 12*80<<10 {
			t.Fatalf("the window fell to %d bytes", w.Size())
		}
	}
}

func TestSlowShardGetsItsLatencyBackAfterWaitsForACore(t *testing.T) {
	p := newPipeline(Normal, ms/5, 15_000)
	p.run(3 * time.Second)
	p.starved = 100 * ms
	p.run(20 * time.Second)
	p.starved = 0
	p.run(60 * time.Second)
	if _, latency := p.run(5 * time.Second); latency > 20*ms {
		t.Errorf("latency is %v", latency)
	}
}

func TestBulkWindowTradesLatencyForThroughputUntilItIsSwamped(t *testing.T) {
	p := newPipeline(Bulk, ms/5, 150_000)
	for _, c := range []struct {
		refused     float64
		least, most time.Duration
	}{{0, 40 * ms, 50 * ms}, {9, 10 * ms, 18 * ms}, {0.5, 25 * ms, 36 * ms}} {
		p.refused = c.refused
		p.run(5 * time.Second)
		if used, latency := p.run(5 * time.Second); used < 0.95 || latency < c.least || latency > c.most {
			t.Errorf("%+v: %.2f of capacity at %v", c, used, latency)
		}
	}
}

func TestWindowClosesSoonWhenCapacityCollapses(t *testing.T) {
	p := newPipeline(Normal, ms/5, 600_000)
	p.run(3 * time.Second)
	p.speed /= 30
	p.run(3 * time.Second)
	if used, latency := p.run(time.Second); used < 0.85 || latency > 30*ms {
		t.Errorf("%.2f of capacity at %v", used, latency)
	}
}

func TestShareFollowsBackloggedFlows(t *testing.T) {
	for _, c := range []struct{ flows, allFlows, want int }{{0, 0, 400}, {0, 5, 400}, {5, 5, 800}, {3, 4, 600}, {1, 10_000, 100}} {
		if got := Share(800, c.flows, c.allFlows, 2); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
