package admission

import (
	"flag"
	"math/rand/v2"
	"slices"
	"time"
)

var simulationSeed = flag.Uint64("seed", 0, "varies the simulated traffic")

const tick = 100 * time.Microsecond

// A source is a group of like flows in a simulation, and what became of their requests.
type source struct {
	level   Level
	regular bool
	flows   int
	cost    int
	rate    float64 // Poisson arrivals a second over all its flows, or
	clients int     // closed-loop clients, which send again as soon as they are answered
	// Unless getTakes is 0, nine requests in ten are gets. One of those in getsPerSwap is followed, that much later, by a swap.
	getTakes    time.Duration
	getsPerSwap int

	swaps       []request // to be sent at their since
	got, wasted int       // requests whose gets passed, and those of them that were then refused at once
	next        float64   // seconds
	refused     int
	barred      int // of those
	servedCost  map[Flow]int
	waits       []time.Duration // of those served
	refusals    []time.Duration // waits of those refused
}

type request struct {
	from  *source
	flow  Flow
	since time.Duration
}

// A simulation drives a Queue in front of a shard of fixed capacity.
type simulation struct {
	queue      *Queue[request]
	random     *rand.Rand
	capacity   float64       // cost a second
	batchEvery time.Duration // how often the shard makes room
	sources    []*source
	now        time.Duration
	credit     float64
}

func newSimulation(seed uint64, capacity float64, sources ...*source) *simulation {
	s := &simulation{queue: NewQueue[request](), random: rand.New(rand.NewPCG(seed, *simulationSeed)), capacity: capacity, batchEvery: tick, sources: sources}
	s.resetCounts()
	return s
}

func (s *simulation) resetCounts() {
	for _, from := range s.sources {
		from.refused, from.barred, from.waits, from.refusals, from.servedCost = 0, 0, nil, nil, map[Flow]int{}
	}
}

func (s *simulation) run(d time.Duration)   { s.advance(d, false) }
func (s *simulation) stall(d time.Duration) { s.advance(d, true) }

func (s *simulation) advance(d time.Duration, stalled bool) {
	for end := s.now + d; s.now < end; s.now += tick {
		for i, from := range s.sources {
			for ; from.rate > 0 && from.next <= s.now.Seconds(); from.next += s.random.ExpFloat64() / from.rate {
				s.send(i, from)
			}
			for ; len(from.swaps) > 0 && from.swaps[0].since <= s.now; from.swaps = from.swaps[1:] {
				if !s.push(from, from.swaps[0].flow, Swap) {
					from.wasted++
				}
			}
			for n := from.clients; n > 0; n-- {
				from.clients--
				s.send(i, from)
			}
		}
		if !stalled {
			s.serve()
		}
		s.queue.Shed(s.now, func(r request, _ time.Duration) {
			r.from.refusals = append(r.from.refusals, s.now-r.since)
			r.from.answer(false)
		})
	}
}

func (s *simulation) send(index int, from *source) {
	flow := Flow(index+1)<<32 | Flow(s.random.IntN(from.flows))
	if from.getTakes == 0 || s.random.IntN(10) == 0 {
		s.push(from, flow, 0)
	} else if _, barred := s.queue.Bars(s.now, Ticket{Level: from.level, Step: Get, Flow: flow, Cost: Cost(80)}); barred {
		from.answer(false)
	} else if s.random.IntN(from.getsPerSwap) == 0 {
		from.got, from.swaps = from.got+1, append(from.swaps, request{from, flow, (s.now + from.getTakes).Truncate(s.batchEvery)})
	}
}

func (s *simulation) push(from *source, flow Flow, step Step) (ok bool) {
	ticket := Ticket{Level: from.level, Regular: from.regular, Step: step, Flow: flow, Cost: from.cost}
	if _, barred := s.queue.Bars(s.now, ticket); barred {
		from.barred++
	} else {
		_, ok = s.queue.Push(s.now, ticket, request{from, flow, s.now})
	}
	if !ok {
		from.answer(false)
	}
	return ok
}

func (s *simulation) serve() {
	s.queue.RoundTrip = s.batchEvery
	if s.now%s.batchEvery == 0 {
		s.credit = min(s.credit, 0) + s.capacity*s.batchEvery.Seconds()
	}
	for s.credit > 0 {
		r, ok := s.queue.Pop(s.now)
		if !ok {
			return
		}
		s.credit -= float64(r.from.cost)
		r.from.servedCost[r.flow] += r.from.cost
		r.from.waits = append(r.from.waits, s.now-r.since)
		r.from.answer(true)
	}
}

func (from *source) answer(served bool) {
	if !served {
		from.refused++
	}
	if from.rate == 0 {
		from.clients++
	}
}

func (from *source) totalCost() float64 { return float64(len(from.waits) * from.cost) }

func p99(waits []time.Duration) time.Duration {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}
