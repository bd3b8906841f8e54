package netpace

import (
	"math"
	"slices"
	"time"
)

// Rates are in bytes a second.
const (
	stepEvery = 10 * time.Millisecond

	unlimited = 2e9

	// No cut goes below a floor. A Spare socket's rises by modestRoom times its modest traffic of
	// the last modestSteps, up to a Steady one's. The surplus lets that traffic grow and catch up.
	spareFloor, floodFloor, steadyFloor = 2e6, 3e6, 16e6
	modestRoom, modestSteps             = 1.5, 10

	// A queue counts once it has stood for this many steps. A stall of either machine is shorter.
	standingSteps = 3

	// The kernel sends segments in pairs, and a receiver acknowledges them in pairs. That much
	// of a round trip is no queue, nor are so few in flight. It matters only where segments are huge.
	pairedSegments = 2
	fewSegments    = 3

	// A cut is deeper for a longer queue. It starts from the limit, or from
	// burstiness times the rate achieved if that is less.
	gentlestCut, deepestCut = 0.9, 0.6
	cutPerSecond            = 20
	burstiness              = 1.3

	// The limit creeps up, so that it passes the hop's rate by little before a queue shows.
	// The longer none does, the faster it grows, up to a share of leap in each step.
	creep     = 18 // times its square root, in each step: 100 kB/s at 30 MB/s. Slow sockets so gain on quick ones.
	leap      = 0.04
	leapSteps = 150

	// A hop that slows down usually recovers soon. So each step closes the fraction regain of the gap to regainShare of the
	// former limit. That limit falls to no less than formerKept of itself at a time, since a hop may slow down repeatedly.
	regain, regainShare = 0.1, 0.88
	formerKept          = 0.92

	// A queue that remains after this many steps at the lowest rate is caused by other traffic, and is then ignored.
	foreignSteps = 50

	// A socket that has had bytes waiting in backlogSteps in a row counts as held back for heldSteps more.
	backlogSteps, heldSteps = 5, 100

	// A Steady socket is in need once it has neededBacklog of its traffic waiting, and sees leastQueue.
	neededBacklog, leastQueue = 10 * time.Millisecond, time.Millisecond

	// A socket that stays this slow and unlimited is left unwatched.
	restRate  = 1e6
	restSteps = 5
)

// A sample is what TCP knows of a socket.
type sample struct {
	acknowledged                   uint64 // bytes, ever
	unsent, inFlight, segmentBytes float64
	roundTrip, shortest            time.Duration
	stale                          bool // nothing was acknowledged since the last, so roundTrip is old
}

// A governor chooses the limit for a socket.
type governor struct {
	tolerated  time.Duration // of queue
	leastFloor float64
	steady     bool
	pressed    bool // a Steady socket on this machine is in need

	limit, floor float64
	modest       float64                      // the rate of traffic for those who need little
	former       float64                      // the limit before the last runs of cuts
	rate         float64                      // achieved over the last few steps
	queues       [standingSteps]time.Duration // the newest first
	foreign      time.Duration                // queue that is there whatever we do

	// Counts of steps.
	sinceCut, calm, floored, slow, backlogged, held int
}

// newGovernor has each priority give way before the next higher one, and further.
func newGovernor(p Priority) governor {
	switch p {
	case Spare:
		return governor{tolerated: 2 * time.Millisecond, leastFloor: spareFloor, limit: unlimited}
	case Flood:
		return governor{tolerated: 3 * time.Millisecond, leastFloor: floodFloor, limit: unlimited}
	case Repair, FloodFeed:
		return governor{tolerated: 6 * time.Millisecond, leastFloor: floodFloor, limit: unlimited}
	default:
		return governor{tolerated: 8 * time.Millisecond, leastFloor: steadyFloor, steady: true, limit: unlimited}
	}
}

// step takes a sample and the rates since the one before, and reports whether the limit has changed.
func (g *governor) step(s sample, rate, modestRate float64) (changed bool) {
	before := g.limit
	g.rate += (rate - g.rate) / 4
	g.modest += (modestRate - g.modest) / modestSteps
	g.floor = min(g.leastFloor+modestRoom*g.modest, steadyFloor)
	g.limit = max(g.limit, g.floor)
	g.sinceCut++
	g.noteBacklog(s)
	if !s.stale {
		queue := g.queueIn(s)
		g.foreign = min(g.foreign, queue)
		copy(g.queues[1:], g.queues[:])
		g.queues[0] = queue - g.foreign
	}
	tolerated := g.tolerated
	if g.pressed && !g.steady {
		tolerated = leastQueue
	}
	if queue := slices.Min(g.queues[:]); queue > tolerated+s.shortest/4 && g.rate > restRate {
		g.giveWay(queue, s.roundTrip)
	} else {
		g.grow()
	}
	if g.slow++; rate > restRate || g.limit < unlimited {
		g.slow = 0
	}
	return g.limit != before
}

// queueIn returns how much of a sample's round trip is spent in a queue.
func (g *governor) queueIn(s sample) time.Duration {
	timeFor := func(bytes float64) time.Duration {
		return time.Duration(bytes / max(g.rate, g.floor) * float64(time.Second))
	}
	if s.inFlight <= fewSegments*s.segmentBytes {
		return 0
	}
	// TCP's average remembers a late acknowledgement for a while. What is in flight does not.
	trip := min(s.roundTrip, timeFor(s.inFlight))
	return max(trip-s.shortest-timeFor(pairedSegments*s.segmentBytes), 0)
}

func (g *governor) grow() {
	g.calm, g.floored = min(g.calm+1, leapSteps), 0
	boldness := float64(g.calm) / leapSteps
	growth := g.limit*leap*boldness*boldness + creep*math.Sqrt(g.limit)
	g.limit = min(g.limit+max(growth, regain*(regainShare*g.former-g.limit)), unlimited)
}

// giveWay cuts the limit, unless the last cut has yet to show or is draining the queue.
func (g *governor) giveWay(queue, roundTrip time.Duration) {
	if g.calm >= standingSteps {
		g.former = max(min(g.limit, burstiness*g.rate), formerKept*g.former)
	}
	g.calm = 0
	if g.limit <= g.floor {
		if g.floored++; g.floored >= foreignSteps {
			g.foreign, g.queues = g.foreign+queue, [standingSteps]time.Duration{}
		}
		return
	}
	draining := g.queues[0] < g.queues[standingSteps-1]*9/10
	if draining || g.sinceCut < standingSteps+int(roundTrip/stepEvery) {
		return
	}
	cut := max(gentlestCut-cutPerSecond*(queue-g.tolerated).Seconds(), deepestCut)
	g.limit, g.sinceCut = max(min(g.limit, burstiness*g.rate)*cut, g.floor), 0
}

func (g *governor) noteBacklog(s sample) {
	if g.backlogged++; s.unsent == 0 {
		g.backlogged = 0
	}
	if g.held = max(g.held-1, 0); g.backlogged >= backlogSteps {
		g.held = heldSteps
	}
}

func (g *governor) inNeed(s sample) bool {
	return g.steady && g.backlogged >= standingSteps && s.unsent > g.rate*neededBacklog.Seconds() && slices.Min(g.queues[:]) > leastQueue+s.shortest/4
}

func (g *governor) heldBack() bool { return g.held > 0 }

func (g *governor) busy() bool { return g.slow < restSteps || g.backlogged > 0 || g.heldBack() }
