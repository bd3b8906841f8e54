package admission

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// stages are a shard through which a get passes so many times, and then its swap once.
// Each pass waits for a core in turn, and then for the trip.
type stages struct {
	getPasses      int
	passCost, trip time.Duration

	queue             *Queue[Flow]
	now, busyUntil    time.Duration
	passing           []update
	stored, refusedOf map[Flow]int
	quietWaits        []time.Duration
}

type update struct {
	ticket       Ticket
	place        Place
	passes       int
	began, dueAt time.Duration
}

const quietFlow, steadyFlow, firstFlood = 1, 2, 3

func newStages(getPasses int, passCost, trip time.Duration) *stages {
	return &stages{getPasses: getPasses, passCost: passCost, trip: trip, queue: NewQueue[Flow]()}
}

// run offers 300,000 updates a second if there are floods. The quiet flow has 100 of those, and the steady one 1,000. All are read late.
func (p *stages) run(d time.Duration, floods int) {
	const between, turns = 3333 * time.Nanosecond, 8192
	random := rand.New(rand.NewPCG(17, *simulationSeed))
	p.stored, p.refusedOf, p.quietWaits = map[Flow]int{}, map[Flow]int{}, nil
	for end := p.now + d; p.now < end; p.now += between {
		for ; len(p.passing) > 0 && p.passing[0].dueAt <= p.now; p.passing = p.passing[1:] {
			p.advance(p.passing[0])
		}
		t := Ticket{Level: Bulk, Step: Get, Flow: quietFlow, Cost: Cost(80), Late: true}
		switch n := random.IntN(3000); {
		case n > 10 && floods == 0:
			continue
		case n > 10:
			t.Flow = firstFlood + Flow(random.IntN(floods))
		case n > 0:
			t.Flow = steadyFlow
		}
		if _, barred := p.queue.Bars(p.now, t); barred {
			p.refusedOf[t.Flow]++
		} else if len(p.passing) >= turns && t.Flow >= firstFlood {
			p.queue.CountShedGet(p.now, t)
		} else {
			p.advance(update{ticket: t, place: p.queue.Enter(t), began: p.now})
		}
	}
}

func (p *stages) advance(u update) {
	p.busyUntil = max(p.busyUntil, p.now)
	switch u.passes++; u.passes - p.getPasses {
	case 1:
		u.place.Leave()
		u.ticket.Step, u.ticket.Cost = Swap, eventCost
		if _, ok := p.queue.Push(p.now, u.ticket, u.ticket.Flow); !ok {
			panic("a swap was refused")
		}
		p.queue.Pop(p.now)
		u.place = p.queue.Enter(u.ticket)
		p.queue.Answered(p.now, p.trip) // as if now and then one write met no queue
	case 2:
		u.place.Leave()
		if p.stored[u.ticket.Flow]++; u.ticket.Flow == quietFlow {
			p.quietWaits = append(p.quietWaits, p.now-u.began)
		}
		return
	}
	p.busyUntil += p.passCost
	u.dueAt = p.busyUntil + p.trip
	p.passing = append(p.passing, u)
}

func TestAWindowKeepsFullCoresQuick(t *testing.T) {
	const capacity = 50_000
	for _, floods := range []int{1, 20} {
		p := newStages(2, time.Second/capacity/3, 2*ms)
		p.run(2*time.Second, floods)
		p.run(2*time.Second, floods)
		var all, least = 0, math.MaxInt
		for flow, stored := range p.stored {
			if all += stored; flow >= firstFlood {
				least = min(least, stored)
			}
		}
		t.Logf("%d floods: %d stored, and %d of the least served; the quiet p99 was %v", floods, all, least, p99(p.quietWaits))
		if all < 2*capacity*95/100 || least < all/floods*8/10 || p99(p.quietWaits) > 50*ms || p.refusedOf[quietFlow]+p.refusedOf[steadyFlow] > 0 {
			t.Errorf("refused %d quiet and %d steady", p.refusedOf[quietFlow], p.refusedOf[steadyFlow])
		}
		p.run(2*time.Second, 0)
		if calls := p.queue.levels[Bulk].window.calls.Load(); p.queue.Window(p.now) != math.MaxInt || int(calls) > len(p.passing) {
			t.Errorf("after the flood, the window is of %d and has %d calls", p.queue.Window(p.now), calls)
		}
	}
}

func TestAWindowDoesNotSlowAShardThatWaitsForItsDisks(t *testing.T) {
	const capacity = 25_000
	p := newStages(1, time.Second/capacity/2, 60*ms)
	p.run(5*time.Second, 1)
	if p.run(2*time.Second, 1); p.stored[firstFlood]+p.stored[steadyFlow] < 2*capacity*9/10 {
		t.Errorf("stored %d in two seconds", p.stored[firstFlood])
	}
}

func TestAWindowDoesNotKeepAShardOverloaded(t *testing.T) {
	p := newStages(8, time.Second/50_000/9, 2*ms)
	p.run(windowAfter/2, 1)
	p.passCost /= 10        // as when it has learned to pack the values
	p.run(6*time.Second, 1) // for its pace to rise
	if p.run(time.Second, 1); p.refusedOf[firstFlood] > 0 {
		t.Errorf("refused %d", p.refusedOf[firstFlood])
	}
}
