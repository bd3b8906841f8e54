package proposer

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/cpuload"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// entriesFor plays writes against a critical shard whose commits take 400 µs, a step of 10 µs at a time.
// It returns the entries made, and the longest that a write was held back after the first few.
func entriesFor(arrivals func(now time.Duration, answered int) int) (entries int, longestWait time.Duration) {
	return entriesOf(New(topology.Critical.Policy()), arrivals)
}

func entriesOf(p *Proposer, arrivals func(now time.Duration, answered int) int) (entries int, longestWait time.Duration) {
	p.proposedAt = -time.Hour
	for now := time.Duration(0); now < time.Second; now += 10 * time.Microsecond {
		answered := 0
		if len(p.proposed) > 0 && now-p.proposed[0].proposedAt >= 400*time.Microsecond {
			answered, p.proposed = len(p.proposed[0].writes), p.proposed[1:]
		}
		if n := arrivals(now, answered); n > 0 {
			if len(p.queue) == 0 {
				p.queue = []*Batch{{receivedAt: now}}
			}
			p.queue[0].writes = append(p.queue[0].writes, make([]pendingWrite, n)...)
			p.busyAt = now
			p.countCalls()
		}
		if len(p.queue) > 0 && p.gathering(now) == 0 {
			b := p.queue[0]
			if entries++; entries > 10 {
				longestWait = max(longestWait, now-b.receivedAt)
			}
			b.proposedAt, p.proposedAt, p.proposed, p.queue = now, now, append(p.proposed, b), nil
			p.gatherer.tookBatch()
		}
	}
	return entries, longestWait
}

func TestCallersThatWaitForAnswersAreNotHeldBack(t *testing.T) {
	for _, callers := range []int{1, 2, 8, 100} {
		_, wait := entriesFor(func(now time.Duration, answered int) int {
			if now < time.Duration(callers)*10*time.Microsecond {
				return answered + 1
			}
			return answered
		})
		if callers <= topology.Critical.Policy().GatherWrites && wait > 0 || wait > 400*time.Microsecond {
			t.Errorf("%d callers waited up to %v", callers, wait)
		}
	}
}

func TestWritesOnTheirOwnSchedulesShareEntries(t *testing.T) {
	entries, wait := entriesFor(func(now time.Duration, _ int) int {
		if now%(170*time.Microsecond) == 0 {
			return 1
		}
		return 0
	})
	if most := topology.Critical.Policy().GatherFor; entries > int(time.Second/most)+10 || wait > most {
		t.Errorf("%d entries in a second, and a wait of %v", entries, wait)
	}
}

// At 600 a second, most writes find no other under way unless batches wait.
func TestWritesThatSeldomOverlapShareEntries(t *testing.T) {
	for seed := range uint64(8) {
		p, random, writes := New(topology.Critical.Policy()), rand.New(rand.NewPCG(seed, 0)), 0
		p.gatherer.leisure = p.policy.GatherLeisure
		entries, wait := entriesOf(p, func(time.Duration, int) int {
			if random.Float64() >= 0.006 {
				return 0
			}
			writes++
			return 1
		})
		if t.Logf("%d writes made %d entries", writes, entries); 3*entries > 2*writes || wait > p.gatherFor() {
			t.Errorf("with seed %d that is too many, or the wait of %v is too long", seed, wait)
		}
	}
}

func TestACallerThatIsLeftAloneSoonStopsWaiting(t *testing.T) {
	const callers, othersLeaveAt = 8, 900 * time.Millisecond
	afterwards := 0
	entriesFor(func(now time.Duration, answered int) int {
		switch {
		case now == 0:
			return callers
		case now < othersLeaveAt:
			return answered
		}
		afterwards += min(answered, 1)
		return min(answered, 1)
	})
	if unhindered := int((time.Second - othersLeaveAt) / (400 * time.Microsecond)); afterwards < unhindered*3/4 {
		t.Errorf("it made %d writes, and could have made %d", afterwards, unhindered)
	}
}

func TestAStripeGathersLongerWhileWritesKeepComing(t *testing.T) {
	play := func(every time.Duration, each int) (entries int, longestWait time.Duration) {
		p := New(topology.Bulk.Policy())
		p.Stripe(16)
		return entriesOf(p, func(now time.Duration, _ int) int {
			if now%every == 0 {
				return each
			}
			return 0
		})
	}
	if entries, wait := play(3*time.Millisecond, 2); entries > int(time.Second/longestGathering)+8 || wait > longestGathering {
		t.Errorf("a steady load made %d entries in a second, and waited %v", entries, wait)
	}
	if _, wait := play(20*time.Millisecond, 3); wait > lullGatherings*topology.Bulk.Policy().GatherFor {
		t.Errorf("writes waited %v into a lull", wait)
	}
	if _, wait := play(20*time.Millisecond, 1); wait > 0 {
		t.Errorf("a lone write waited %v", wait)
	}
}

func TestAllStripesTogetherMakeNoMoreEntriesForBeingMany(t *testing.T) {
	for _, stripes := range []int{64, 128, 256} {
		p := New(topology.Normal.Policy())
		p.Stripe(stripes)
		p.SetOrderPace(orderingLeader(stripes, cpuload.Full).pace(stripes))
		entries, _ := entriesOf(p, func(now time.Duration, _ int) int {
			if now%(10*time.Millisecond) == 0 {
				return 1
			}
			return 0
		})
		if entries == 0 || entries*stripes > 3000 {
			t.Errorf("each of %d stripes made %d entries in a second", stripes, entries)
		}
	}
}

func orderingLeader(stripes int, shortage cpuload.Shortage) *Proposer {
	p := New(topology.Bulk.Policy())
	p.GatherReports(stripes)
	p.SetShortage(shortage)
	return p
}

func TestWidthAddsNoWaitWhileCPUIsAmple(t *testing.T) {
	const stripes, routers = 128, 32
	order, stripe := orderingLeader(stripes, cpuload.None), New(topology.Bulk.Policy())
	stripe.Stripe(stripes)
	stripe.SetShortage(cpuload.None)
	stripe.SetOrderPace(order.pace(stripes))
	if pace := stripe.pace(routers); pace != 0 {
		t.Errorf("routers are to send %v apart", pace)
	}
	for name, p := range map[string]*Proposer{"a stripe": stripe, "the ordering group": order} {
		_, wait := entriesOf(p, func(now time.Duration, _ int) int {
			if now%(100*time.Microsecond) == 0 {
				return 1
			}
			return 0
		})
		if wait > topology.Bulk.Policy().GatherFor {
			t.Errorf("at %s a write waited %v", name, wait)
		}
	}
}

func TestRoutersArePacedByAShortageOrBySlowCommits(t *testing.T) {
	const routers, longest = 25, 20 * time.Millisecond
	for _, c := range []struct {
		shortage     cpuload.Shortage
		commit, want time.Duration
	}{
		{cpuload.Full, 0, longest},
		{0.5, 0, longest / 2},
		{cpuload.None, 12 * time.Millisecond, 6 * time.Millisecond},
		{cpuload.None, time.Second, longest},
	} {
		p := New(topology.Bulk.Policy())
		p.Stripe(6)
		p.SetShortage(c.shortage)
		p.creditor.spent[shardapi.ToFollowers] = c.commit
		if got := p.pace(routers); got != c.want {
			t.Errorf("with a shortage of %v and commits of %v the pace is %v, want %v", c.shortage, c.commit, got, c.want)
		}
	}
}

func TestSlowCommitsTakeTheLeisureAway(t *testing.T) {
	class := topology.Critical.Policy()
	most := class.GatherLeisure
	var g gatherer
	commit := func(rounds int, fortieth time.Duration) time.Duration {
		for range rounds {
			g.noteCommit(fortieth, class)
			for range 39 {
				g.noteCommit(time.Millisecond, class)
			}
		}
		return g.leisure
	}
	if calm, busy := commit(20, time.Millisecond), commit(10, 5*time.Millisecond); calm != most || busy > most/4 {
		t.Errorf("the leisure is %v while calm, and %v while one commit in forty is slow", calm, busy)
	}
}
