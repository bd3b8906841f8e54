package admission

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

const (
	eventCost = 1000
	ms        = time.Millisecond
)

func TestQuietTenantPassesATenfoldFlood(t *testing.T) {
	const capacity = 40_000
	for _, heavyFlows := range []int{1, 100, 10_000} {
		t.Run(fmt.Sprint(heavyFlows, " heavy flows"), func(t *testing.T) {
			t.Parallel()
			heavy := &source{level: Bulk, flows: heavyFlows, cost: eventCost, rate: 10 * capacity}
			// Twenty quiet tenants, each at half of a fair share or less.
			quiet := &source{level: Bulk, flows: 20, cost: eventCost, rate: 20 * min(50, capacity/2/float64(heavyFlows))}
			s := newSimulation(1, capacity*eventCost, heavy, quiet)
			s.run(500 * ms)
			onset := len(quiet.waits)
			s.run(7500 * ms)
			// In a crowd, a quiet flow's first request waits among the heavy flows' first, until they ask again.
			if whole := p99(slices.Clone(quiet.waits)); whole > 50*ms || heavyFlows <= 100 && whole > 10*ms {
				t.Errorf("quiet tenants: p99 %v, with the onset", whole)
			}
			quiet.waits = quiet.waits[onset:]
			stored := (heavy.totalCost() + quiet.totalCost()) / (8 * s.capacity)
			t.Logf("stored %.3f of capacity; quiet p99 %v; heavy p99 %v; %d of %d refusals waited, p99 %v",
				stored, p99(quiet.waits), p99(heavy.waits), len(heavy.refusals), heavy.refused, p99(heavy.refusals))
			if quiet.refused > 0 || p99(quiet.waits) > 10*ms {
				t.Errorf("quiet tenants: %d refused, p99 %v", quiet.refused, p99(quiet.waits))
			}
			if stored < 0.99 {
				t.Errorf("stored %.2f of capacity", stored)
			}
			if late := slices.DeleteFunc(heavy.refusals, func(d time.Duration) bool { return d <= 100*ms }); len(late) > heavy.refused/100 {
				t.Errorf("%d of %d refusals took over 100 ms", len(late), heavy.refused)
			}
			heavy.rate, quiet.rate = 1e-9, 1e-9
			s.run(500 * ms)
			if n := s.queue.Len(); n > 2 {
				t.Errorf("%d items wait half a second after the flood", n)
			}
		})
	}
}

func TestRegularKeysMayNeedMostOfAFloodedShard(t *testing.T) {
	const capacity = 36_000
	nodes := &source{level: Critical, regular: true, flows: 1, cost: eventCost, rate: 25_600}
	flood := &source{level: Critical, flows: 3, cost: eventCost, rate: 5 * capacity}
	election := &source{level: Critical, flows: 1, cost: eventCost, rate: 20}
	newSimulation(1, capacity*eventCost, nodes, flood, election).run(4 * time.Second)
	for name, from := range map[string]*source{"nodes": nodes, "leader elections": election} {
		if from.refused > 0 || p99(from.waits) > 10*ms {
			t.Errorf("%s: %d refused, p99 %v", name, from.refused, p99(from.waits))
		}
	}
}

func TestFloodKeepsAShortQueue(t *testing.T) {
	for _, overload := range []float64{1.5, 10} {
		heavy := &source{level: Bulk, flows: 1, cost: eventCost, rate: overload * 20_000}
		s := newSimulation(2, 20_000*eventCost, heavy)
		s.run(4 * time.Second)
		s.resetCounts()
		s.run(time.Second)
		if p99(heavy.waits) > 40*ms || len(heavy.refusals) > 0 || heavy.totalCost() < 0.99*s.capacity {
			t.Errorf("%v times capacity: p99 %v, %d refused after waiting, %d served", overload, p99(heavy.waits), len(heavy.refusals), len(heavy.waits))
		}
	}
}

func TestMildFloodOfEventsIsRefusedWithoutWaiting(t *testing.T) {
	heavy := &source{level: Bulk, flows: 1, cost: eventCost, rate: 1.3 * 5000}
	s := newSimulation(9, 5000*eventCost, heavy)
	s.run(20 * time.Second)
	if worst := slices.Max(heavy.waits); worst > 700*ms || len(heavy.refusals) > 0 {
		t.Errorf("the longest wait was %v, and %d were refused after waiting", worst, len(heavy.refusals))
	}
}

func TestCrowdSettlesToAShortQueue(t *testing.T) {
	crowd := &source{level: Bulk, flows: 10_000, cost: eventCost, rate: 80_000}
	s := newSimulation(10, 8000*eventCost, crowd)
	s.batchEvery = 25 * ms
	s.run(8 * time.Second)
	s.resetCounts()
	s.run(4 * time.Second)
	late := len(slices.DeleteFunc(crowd.refusals, func(wait time.Duration) bool { return wait <= 100*ms }))
	if p99(crowd.waits) > 250*ms || late > crowd.refused/1000 || crowd.totalCost() < 0.99*4*s.capacity {
		t.Errorf("p99 %v, %d of %d refused after over 100 ms, %d served", p99(crowd.waits), late, crowd.refused, len(crowd.waits))
	}
}

func TestCrowdIsRefusedWithoutWaiting(t *testing.T) {
	crowd := &source{level: Bulk, flows: 10_000, cost: eventCost, rate: 75_000}
	newSimulation(12, 7500*eventCost, crowd).run(12 * time.Second)
	if late := slices.DeleteFunc(crowd.refusals, func(d time.Duration) bool { return d <= 100*ms }); len(late) > crowd.refused/100 {
		t.Errorf("%d of %d refusals took over 100 ms", len(late), crowd.refused)
	}
}

func TestQuietTenantsPassACrowdThatFollowsOneFlood(t *testing.T) {
	first := &source{level: Bulk, flows: 1, cost: eventCost, rate: 30_000}
	crowd := &source{level: Bulk, flows: 10_000, cost: eventCost, rate: 100_000, next: 2}
	quiet := &source{level: Bulk, flows: 500, cost: eventCost, rate: 50}
	s := newSimulation(11, 10_000*eventCost, first, crowd, quiet)
	s.batchEvery = 5 * ms
	s.run(8 * time.Second)
	if quiet.refused > 0 {
		t.Errorf("%d quiet requests were refused", quiet.refused)
	}
}

func TestQuietTenantsPassTheOnsetOfACrowd(t *testing.T) {
	crowd := &source{level: Bulk, flows: 10_000, cost: eventCost, rate: 100_000, next: 2}
	quiet := &source{level: Bulk, flows: 500, cost: eventCost, rate: 100}
	s := newSimulation(13, 10_000*eventCost, crowd, quiet)
	s.run(4 * time.Second)
	var slow error
	if longest := slices.Max(quiet.waits); longest > 50*ms {
		slow = fmt.Errorf("a quiet request waited %v", longest)
		if longest > 750*ms {
			t.Errorf("that is worse than the known bug: %v", slow)
		}
	}
	knownbug.Shows(t, "quiet tenants wait as a crowd begins to flood", slow)
}

func TestGreedyFlowsGetEqualCost(t *testing.T) {
	for _, batchEvery := range []time.Duration{tick, 25 * ms, 100 * ms} {
		t.Run(fmt.Sprint("a batch every ", batchEvery), func(t *testing.T) { testEqualCost(t, batchEvery) })
	}
}

func testEqualCost(t *testing.T, batchEvery time.Duration) {
	sources := []*source{
		{level: Bulk, flows: 50, cost: eventCost, rate: 100_000},
		{level: Bulk, flows: 1, cost: eventCost, rate: 50_000},
		{level: Bulk, flows: 3, cost: 30 * eventCost, rate: 1000},
	}
	if batchEvery == tick {
		sources = append(sources, &source{level: Bulk, flows: 1, cost: eventCost, clients: 300})
	}
	s := newSimulation(3, 20_000*eventCost, sources...)
	s.batchEvery = batchEvery
	s.run(2 * time.Second)
	s.resetCounts()
	s.run(4 * time.Second)
	var shares []int
	var flows int
	var served float64
	for _, from := range sources {
		flows, served = flows+from.flows, served+from.totalCost()
		shares = slices.AppendSeq(shares, maps.Values(from.servedCost))
	}
	if least, most := slices.Min(shares), slices.Max(shares); len(shares) != flows || served < 0.98*4*s.capacity || float64(most) > 1.05*float64(least) {
		t.Errorf("%d flows got from %d to %d, and %.0f in all", len(shares), least, most, served)
	}
}

func TestLevelsGetTheirShares(t *testing.T) {
	var sources []*source
	for level := range Level(Levels) {
		sources = append(sources, &source{level: level, flows: 1 + 10*int(level), cost: eventCost, clients: 100})
	}
	newSimulation(4, 37_000*eventCost, sources...).run(time.Second)
	for level, from := range sources {
		if want := float64(1000 * levelPolicies[level].share); math.Abs(float64(len(from.waits))-want) > want/50 {
			t.Errorf("%v served %d, want %v", Level(level), len(from.waits), want)
		}
	}
}

func TestFailoverRefusesNoRenewal(t *testing.T) {
	for _, floodLevel := range []Level{Critical, High} {
		for _, before := range []time.Duration{0, 2 * time.Second} {
			leases := &source{level: Critical, flows: 1, cost: eventCost, rate: 6000}
			flood := &source{level: floodLevel, flows: 1, cost: eventCost, rate: 100_000}
			s := newSimulation(5, 20_000*eventCost, leases, flood)
			s.run(before)
			s.stall(600 * ms)
			s.run(2 * time.Second)
			if leases.refused > 0 || p99(leases.waits) > 620*ms {
				t.Errorf("flood at %v for %v: %d renewals refused, p99 %v", floodLevel, before, leases.refused, p99(leases.waits))
			}
		}
	}
}

func TestLongStallDoesNotMakeAFlowAFlood(t *testing.T) {
	leases := &source{level: Critical, flows: 1, cost: eventCost, rate: 6000}
	s := newSimulation(6, 20_000*eventCost, leases)
	s.stall(4 * time.Second)
	if s.queue.Len() > maxItems || leases.refused == 0 {
		t.Fatalf("%d wait and %d were refused", s.queue.Len(), leases.refused)
	}
	s.run(10 * ms)
	s.resetCounts()
	s.run(2 * time.Second)
	if leases.refused > len(leases.refusals) {
		t.Errorf("%d new renewals refused while the backlog drained", leases.refused-len(leases.refusals))
	}
}

func TestClosedLoopClientsAreQueued(t *testing.T) {
	for name, client := range map[string]*source{
		"bulk load":           {level: Normal, flows: 1, cost: eventCost, clients: 5000},
		"bulk load of events": {level: Bulk, flows: 1, cost: eventCost, clients: 5000},
		"large values":        {level: Normal, flows: 1, cost: 1 << 20, clients: 200},
	} {
		s := newSimulation(7, float64(client.clients*client.cost)/2, client) // each waits two seconds
		s.run(8 * time.Second)
		if client.refused > 0 {
			t.Errorf("%s: %d refused", name, client.refused)
		}
	}
}

func TestStateIsBoundedAtAMillionFlows(t *testing.T) {
	crowd := &source{level: Bulk, flows: 1_000_000, cost: eventCost, rate: 500_000}
	leases := &source{level: Critical, flows: 1, cost: eventCost, rate: 6000}
	s := newSimulation(8, 50_000*eventCost, crowd, leases)
	s.run(2 * time.Second)
	if n := len(s.queue.levels[Bulk].flows); n > maxFlows+sharedFlows || s.queue.Len() > maxItems+10 {
		t.Errorf("%d flows are tracked and %d items wait", n, s.queue.Len())
	}
	if leases.refused > 0 || p99(leases.waits) > ms {
		t.Errorf("leases: %d refused, p99 %v", leases.refused, p99(leases.waits))
	}
}

func TestReserveIsNotLent(t *testing.T) {
	q := NewQueue[Level]()
	for level := range Level(Levels) {
		q.Push(0, Ticket{Level: level, Cost: eventCost}, level)
	}
	var got []Level
	for level, ok := q.PopReserved(0); ok; level, ok = q.PopReserved(0) {
		got = append(got, level)
	}
	if !slices.Equal(got, []Level{System, Critical}) {
		t.Errorf("the reserve served %v", got)
	}
}

func TestEveryItemLeavesOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q := NewQueue[int]()
		var now time.Duration
		var serial int
		waiting := map[int]Ticket{}
		lastServed := map[Ticket]int{}
		leave := func(item int) Ticket {
			ticket, ok := waiting[item]
			if !ok {
				t.Fatalf("item %d left twice", item)
			}
			delete(waiting, item)
			return Ticket{Level: ticket.Level, Flow: ticket.Flow}
		}
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				ticket := Ticket{Level: Level(rapid.IntRange(3, 4).Draw(t, "level")), Flow: Flow(rapid.IntRange(0, 4).Draw(t, "flow")), Cost: 1 << rapid.IntRange(0, 26).Draw(t, "cost")}
				for range rapid.IntRange(1, 20).Draw(t, "items") {
					serial++
					if _, ok := q.Push(now, ticket, serial); ok {
						waiting[serial] = ticket
					}
				}
			},
			"pop": func(t *rapid.T) {
				if item, ok := q.Pop(now); ok {
					flow := leave(item)
					if item < lastServed[flow] {
						t.Fatalf("item %d came after %d", item, lastServed[flow])
					}
					lastServed[flow] = item
				}
			},
			"shed": func(t *rapid.T) {
				now += time.Duration(rapid.IntRange(0, 2000).Draw(t, "ms")) * ms
				q.Shed(now, func(item int, _ time.Duration) { leave(item) })
			},
			"": func(t *rapid.T) {
				if q.Len() != len(waiting) {
					t.Fatalf("Len is %d, but %d wait", q.Len(), len(waiting))
				}
			},
		})
	})
}

func BenchmarkQueue(b *testing.B) {
	for _, flows := range []int{1, 10_000, 1_000_000} {
		b.Run(fmt.Sprint("tenfold overload from ", flows), func(b *testing.B) {
			q := NewQueue[int]()
			for i := 0; b.Loop(); i++ {
				now := time.Duration(i) * time.Microsecond
				q.Push(now, Ticket{Level: Bulk, Flow: Flow(i * 7919 % flows), Cost: eventCost}, i)
				if i%10 == 0 {
					q.Pop(now)
					q.Shed(now, func(int, time.Duration) {})
				}
			}
		})
	}
}

func TestMostOfAFloodIsRefusedWithoutTheLock(t *testing.T) {
	for _, flows := range []int{1, 200, 10_000} {
		heavy := &source{level: Bulk, flows: flows, cost: eventCost, rate: 200_000}
		s := newSimulation(13, 20_000*eventCost, heavy)
		s.run(2 * time.Second)
		s.resetCounts()
		s.run(2 * time.Second)
		if heavy.barred < heavy.refused*3/4 || heavy.totalCost() < 0.99*2*s.capacity {
			t.Errorf("%d flows: %d of %d refusals were by a bar, and %d were served", flows, heavy.barred, heavy.refused, len(heavy.waits))
		}
	}
}

func TestABarCostsAFlowOfLargeRequestsLittleOfItsShare(t *testing.T) {
	const flows = 200
	many := &source{level: Bulk, flows: flows, cost: eventCost, rate: 200_000}
	large := &source{level: Bulk, flows: 1, cost: 7 * eventCost, rate: 750}
	s := newSimulation(14, 25_000*eventCost, many, large)
	s.batchEvery = 5 * ms
	s.run(2 * time.Second)
	s.resetCounts()
	s.run(3 * time.Second)
	if share := large.totalCost() / (many.totalCost() / flows); share < 0.85 {
		t.Errorf("it got %.2f of a share", share)
	}
}

func TestOnlyAFloodFarPastCapacitySwampsAQueue(t *testing.T) {
	for _, flows := range []int{1, 20_000} {
		for rate, want := range map[float64]bool{13_000: false, 40_000: true} {
			s := newSimulation(17, 10_000*eventCost, &source{level: Bulk, flows: flows, cost: eventCost, rate: rate})
			if s.run(3 * time.Second); s.queue.Swamped(s.now) != want {
				t.Errorf("%v a second from %d flows: want swamped to be %v", rate, flows, want)
			}
		}
	}
}
