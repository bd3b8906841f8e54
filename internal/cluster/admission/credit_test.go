package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A pipeline models a shard and its routers: a network, a group commit, and then an apply loop of fixed speed.
type pipeline struct {
	credit   *Credit
	random   *rand.Rand
	routers  []*modelRouter
	network  time.Duration // each way
	sync     time.Duration // mean; each varies by half, and one in a hundred takes ten times as long
	starved  time.Duration // mean of a wait for a core, which hits a third of the syncs
	speed    float64       // cost applied a second
	reserved bool          // the writes are of a reserved level

	now, syncedAt, appliedAt                       time.Duration
	arriving, waiting, syncing, applying, answered []batch
}

// A modelRouter has more to send than it may.
type modelRouter struct {
	account     Account
	grant       Grant
	flows       int
	outstanding int
	trip        time.Duration
	delivered   int
}

type batch struct {
	from         *modelRouter
	cost         int
	since, until time.Duration
	trip         time.Duration // reported with it
	grant        Grant         // returned with it
}

const modelCost = 1000

func due(batches *[]batch, now time.Duration, handle func(batch)) {
	for len(*batches) > 0 && (*batches)[0].until <= now {
		b := (*batches)[0]
		*batches = (*batches)[1:]
		handle(b)
	}
}

// run returns the fraction of the apply loop's speed that was reached, and the mean latency.
func (p *pipeline) run(d time.Duration) (used float64, latency time.Duration) {
	var cost, costTime float64
	for end := p.now + d; p.now < end; p.now += tick {
		due(&p.applying, p.now, func(b batch) {
			p.credit.Delivered(p.now, b.cost, b.cost/modelCost)
			b.until, b.grant = p.now+p.network, b.from.account.Grant
			p.answered = append(p.answered, b)
		})
		due(&p.answered, p.now, func(b batch) {
			r := b.from
			r.outstanding, r.delivered, r.trip = r.outstanding-b.cost, r.delivered+b.cost, p.now-b.since
			if b.grant != (Grant{}) {
				r.grant = b.grant
			}
			cost += float64(b.cost)
			costTime += float64(b.cost) * float64(r.trip)
		})
		for _, r := range p.routers {
			most := r.grant.Credit
			if p.reserved {
				most += r.grant.Reserve()
			}
			for r.outstanding < most {
				b := batch{from: r, cost: min((most-r.outstanding)/modelCost+1, 64) * modelCost, since: p.now, until: p.now + p.network, trip: r.trip}
				r.outstanding, r.trip = r.outstanding+b.cost, 0
				p.arriving = append(p.arriving, b)
			}
		}
		due(&p.arriving, p.now, func(b batch) {
			p.credit.Received(&b.from.account, b.cost)
			p.credit.Report(&b.from.account, b.from.flows, b.trip)
			p.waiting = append(p.waiting, b)
		})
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

func newPipeline(aim, sync time.Duration, writesPerSecond float64, luck rand.Source) *pipeline {
	return &pipeline{
		credit: NewCredit(aim), random: rand.New(luck), network: tick, sync: sync, speed: writesPerSecond * modelCost,
		routers: []*modelRouter{{grant: FirstGrant, flows: 1}, {grant: FirstGrant, flows: 1}},
	}
}

// eachSeed runs a test on several pipelines that differ in their luck alone.
func eachSeed(t *testing.T, aim, sync time.Duration, writesPerSecond float64, test func(*testing.T, *pipeline)) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			test(t, newPipeline(aim, sync, writesPerSecond, rand.NewPCG(seed, *simulationSeed)))
		})
	}
}

func (p *pipeline) expect(t *testing.T, when string, d time.Duration, leastUsed float64, mostLatency time.Duration) {
	t.Helper()
	used, latency := p.run(d)
	if t.Logf("%s: %.2f of capacity at %v", when, used, latency); used < leastUsed || latency > mostLatency {
		t.Errorf("want %.2f at %v", leastUsed, mostLatency)
	}
}

func TestCreditFillsTheShardAndNoMore(t *testing.T) {
	for _, c := range []struct {
		aim, network, sync time.Duration
		rate, leastUsed    float64
		mostLatency        time.Duration
	}{
		{15 * ms, 0, ms / 5, 400_000, 0.85, 18 * ms},
		{15 * ms, 0, ms / 5, 10_000, 0.85, 23 * ms},
		{15 * ms, 0, 2 * ms, 400_000, 0.85, 18 * ms},
		{15 * ms, 2 * ms, 2 * ms, 150_000, 0.85, 22 * ms},
		{15 * ms, 20 * ms, ms, 100_000, 0.85, 130 * ms},
		{15 * ms, 0, 10 * ms, 100_000, 0.8, 60 * ms},
		{15 * ms, 0, 50 * ms, 100_000, 0.8, 370 * ms},
		{3 * ms, 0, ms / 5, 100_000, 0.85, 4 * ms},
		{3 * ms, 0, 2 * ms, 100_000, 0.85, 12 * ms},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			eachSeed(t, c.aim, c.sync, c.rate, func(t *testing.T, p *pipeline) {
				p.network = c.network
				p.run(time.Second + 100*c.sync + 100*c.network)
				p.expect(t, "steadily", 5*time.Second+1000*c.sync, c.leastUsed, c.mostLatency)
			})
		})
	}
}

// This is one row of the test above, with more seeds.
func TestCreditKeepsItsLatencyOnASlowDiskWhateverTheLuck(t *testing.T) {
	var missed error
	for seed := range uint64(16) {
		p := newPipeline(15*ms, 10*ms, 100_000, rand.NewPCG(0, seed))
		p.network = 0
		p.run(2 * time.Second)
		if _, latency := p.run(15 * time.Second); latency > 60*ms {
			missed = fmt.Errorf("with seed %d, writes take %v", seed, latency)
			if latency > 80*ms {
				t.Errorf("that is worse than the known bug: %v", missed)
			}
		}
	}
	knownbug.Shows(t, "credit overshoots on a slow disk", missed)
}

func TestCreditFollowsAChangingDisk(t *testing.T) {
	eachSeed(t, 15*ms, ms/5, 100_000, func(t *testing.T, p *pipeline) {
		p.run(5 * time.Second)
		p.sync = 50 * ms
		p.run(5 * time.Second)
		p.expect(t, "after the disk slowed", 20*time.Second, 0.7, 400*ms)
		p.sync = ms / 5
		p.run(40 * time.Second)
		p.expect(t, "after it recovered", 5*time.Second, 0.95, 18*ms)
	})
}

func TestRenewalsKeepTheirRateWhenTheDiskSlows(t *testing.T) {
	for _, sync := range []time.Duration{10 * ms, 30 * ms, 100 * ms} {
		t.Run(sync.String(), func(t *testing.T) {
			eachSeed(t, 3*ms, ms/5, 100_000, func(t *testing.T, p *pipeline) {
				p.reserved = true
				p.run(time.Second)
				p.sync = sync
				p.credit.WaitsForDisk(true)
				p.run(100 * sync)
				p.expect(t, "after the disk slowed", 10*time.Second, 0.256, 12*sync) // 256,000 nodes' renewals
			})
		})
	}
}

// The model's apply loop stands for a link that carries 20 MB a second to each follower. The leader takes so long a wait for a slow disk's.
func TestAFloodOfSwapsOnAFullLinkLeavesRenewalsAShortQueue(t *testing.T) {
	eachSeed(t, 3*ms, ms/5, 20_000, func(t *testing.T, p *pipeline) {
		p.reserved = true
		p.credit.LinkQueue = func() time.Duration { return max(p.appliedAt-p.now, 0) }
		p.credit.WaitsForDisk(true)
		p.run(time.Second)
		p.expect(t, "in the flood", 20*time.Second, 0.95, 20*ms)
	})
}

func TestWaitsForACoreDoNotTakeTheCredit(t *testing.T) {
	eachSeed(t, 15*ms, 2*ms, 20_000, func(t *testing.T, p *pipeline) {
		p.starved = 100 * ms
		p.run(3 * time.Second)
		p.expect(t, "starved", 60*time.Second, 0.4, 500*ms)
		p.starved = 0
		p.run(60 * time.Second)
		p.expect(t, "afterwards", 5*time.Second, 0.85, 20*ms)
	})
}

// What a quiet tenant sends passes the routers' queues, but not what the credit has let in.
func TestQuietTenantsPassAStarvedShard(t *testing.T) {
	p := newPipeline(20*ms, 2*ms, 20_000, rand.NewPCG(0, *simulationSeed))
	p.starved = 100 * ms
	var slow error
	if _, latency := p.run(20 * time.Second); latency > 50*ms {
		slow = fmt.Errorf("writes take %v", latency)
		if latency > 300*ms {
			t.Errorf("that is worse than the known bug: %v", slow)
		}
	}
	knownbug.Shows(t, "quiet tenants wait on a shard that is short of CPU", slow)
}

func TestCreditShrinksSoonWhenCapacityCollapses(t *testing.T) {
	eachSeed(t, 15*ms, ms/5, 400_000, func(t *testing.T, p *pipeline) {
		p.run(3 * time.Second)
		p.speed /= 30
		p.run(2 * time.Second)
		p.expect(t, "at a thirtieth", time.Second, 0.85, 30*ms)
	})
}

func TestRoutersShareByTheirWaitingFlows(t *testing.T) {
	eachSeed(t, 15*ms, ms, 150_000, func(t *testing.T, p *pipeline) {
		p.run(time.Second)
		late := &modelRouter{grant: FirstGrant, flows: 6}
		p.routers = append(p.routers, late)
		p.run(time.Second)
		before := late.delivered
		used, _ := p.run(time.Second)
		if part := float64(late.delivered-before) / (used * p.speed); part < 0.7 || part > 0.8 {
			t.Errorf("a router with six of eight flows got %.2f", part)
		}
	})
}

func TestAFloodFindsTheCreditOfARestingShard(t *testing.T) {
	c, router := NewCredit(20*ms), new(Account)
	write := func(now time.Duration, requests, heldFlows int) {
		c.Received(router, requests*modelCost)
		c.Report(router, heldFlows, 10*ms)
		c.Delivered(now, requests*modelCost, requests)
	}
	for now := 50 * ms; now <= time.Second; now += 50 * ms {
		write(now, 1, 0)
	}
	resting := c.Total()
	if write(time.Second+50*ms, 200, 1); c.Total() < resting || resting < 1<<20 {
		t.Errorf("with writes well within the target, the credit went from %d to %d", resting, c.Total())
	}
}

func TestARouterThatWasIdleBeginsAFloodWithAnEqualPart(t *testing.T) {
	c, busy, idle := NewCredit(20*ms), new(Account), new(Account)
	if c.Received(busy, modelCost); !c.Received(idle, 1) || idle.Grant.Credit != c.Total()/2 {
		t.Fatalf("its first grant is %d of %d", idle.Grant.Credit, c.Total())
	}
	for now := 50 * ms; now <= time.Second; now += 50 * ms {
		c.Received(busy, modelCost)
		c.Delivered(now, modelCost, 1)
	}
	if idle.Grant.Credit < c.Total()/2 {
		t.Errorf("it was left with %d of %d", idle.Grant.Credit, c.Total())
	}
}

func TestRelaxedCreditNeverStallsTheShardAndTightensAgain(t *testing.T) {
	eachSeed(t, 20*ms, 2*ms, 150_000, func(t *testing.T, p *pipeline) {
		p.credit.Relax(true)
		for p.run(time.Second); p.now < 7*time.Second; p.run(10 * ms) {
			if p.credit.Total() < 1<<20 {
				t.Fatalf("the credit was %d at %v", p.credit.Total(), p.now)
			}
		}
		p.expect(t, "relaxed", time.Second, 0.97, 45*ms)
		p.credit.Relax(false)
		p.run(200 * ms)
		p.expect(t, "tight", 2*time.Second, 0.85, 25*ms)
	})
}
