package podstatus

import (
	"maps"
	"slices"
	"time"

	"example.com/keyspace.git/internal/gateway/gate"
)

const (
	// A kubelet sends its PATCH within this time of the answer to its GET, or has nothing to say.
	patchWithin = 100 * time.Millisecond
	// A status that takes this long may be waiting for a webhook. From then on it counts only against its own namespace.
	overdueAfter = 500 * time.Millisecond
	// After this it counts against nobody, so that a frozen apiserver does not keep statuses from the others.
	abandonedAfter = 5 * time.Second

	// While seats are short, statuses that need one may hold a node for this long, less what they have held it lately. Its other statuses wait as long.
	// A refusal can cost a pod 10 s, so a burst gets the longer time until some status has been refused.
	patienceInBurst, patienceInFlood = time.Second, 500 * time.Millisecond
	// For this long after a refusal, a flow's queue is short. A long one would hold many nodes, and get no more stored.
	floodLasts  = time.Second
	mostWaiting = 1024

	// A status that does not wait has between a least part of the seats and all, and half once its pod has had no turn for halfShareAfter.
	// So the last free seats go to the pods that have waited longest, and not to the nodes that try most often.
	leastPart, halfShareAfter = 0.25, 10 * time.Second
	// It has none while others are put off or the caches are behind, until its pod has had no turn for this long.
	yieldsFor = time.Minute
)

// The allowance leaves the apiservers just busy, so that the controllers, which go to them directly, find short queues.
var pace = gate.Policy{LeastSeats: 4, Allowance: 30 * time.Millisecond, AllowedPart: 0.5, LeaseAllowance: 20 * time.Millisecond}

// A flow is one workload's pods in one stage, or one namespace's.
type flow struct {
	of    uint64
	stage Stage
}

// A share is what a flow has of the seats and their queue.
type share struct {
	seated, waiting int
	refused         time.Time
}

// A Seat is one status's right to be at an apiserver, from its GET to the answer to its PATCH.
type Seat struct {
	pod     Pod
	flow    flow
	verdict func(*Seat, bool)

	state    seatState
	waitsIn  *share    // while it is queued
	since    time.Time // it has been in that state
	deadline time.Time // while it waits, or between its GET and its PATCH
	sent     time.Time // its latest request
	patches  bool      // that is the PATCH
}

type seatState int

const (
	left seatState = iota
	queued
	seated
	overdue
)

// seats bound the statuses of flooding workloads that the apiservers work on. A flow's own seats count twice against it.
// So one flow alone gets what the Pacer allows, and another that comes finds as many free. The lock of Turns guards them.
type seats struct {
	pacer     *gate.Pacer
	ceiling   ceiling
	shares    map[flow]*share
	seated    int
	overdueIn map[uint64]int // by namespace
	held      map[*Seat]struct{}
	queue     []*Seat        // the oldest first
	holds     recent[uint64] // by node, in seconds
	short     time.Time      // when a status last found no seat
	refused   time.Time      // when the queue last refused one
	putOff    time.Time      // when it did, or one that may wait was refused for its node's sake

	due []*Seat // whose verdicts are to be given once the lock is free
}

func newSeats(now time.Time) seats {
	return seats{pacer: gate.NewPacer(now, pace), shares: map[flow]*share{}, overdueIn: map[uint64]int{}, held: map[*Seat]struct{}{}, holds: recent[uint64]{}}
}

func (s *seats) shareOf(f flow) *share {
	if s.shares[f] == nil {
		s.shares[f] = new(share)
	}
	return s.shares[f]
}

func (s *seats) most(now time.Time) int { return s.ceiling.limit(now, s.pacer.Seats(now)) }

// load is how full the seats are for a status, in the Pacer's seats.
func (s *seats) load(seat *Seat, own *share) float64 {
	return float64(s.seated+own.seated+s.overdueIn[seat.pod.namespace]) / 2
}

func (s *seats) foundNone(now time.Time) {
	s.short = now
	s.pacer.TooFew()
}

func (s *seats) patience(now time.Time, seat *Seat) time.Duration {
	whole := patienceInBurst
	if now.Sub(s.refused) < floodLasts || seat.flow.stage == crashing {
		whole = patienceInFlood
	}
	return whole - time.Duration(s.holds.get(now, seat.pod.node)*float64(time.Second))
}

// sparesNode reports whether a status must be refused because its like have held its node for long enough, and other nodes want the seats.
func (s *seats) sparesNode(now time.Time, seat *Seat) bool {
	return now.Sub(s.short) < floodLasts && s.patience(now, seat) <= 0
}

// takeSpare seats a status that must not wait, or refuses it. Its pod has had no turn for the given time. Its verdict is then due.
func (s *seats) takeSpare(now time.Time, seat *Seat, unserved time.Duration) {
	s.due = append(s.due, seat)
	if unserved < yieldsFor && (now.Sub(s.putOff) < floodLasts || s.ceiling.cachesBehind(now)) || s.sparesNode(now, seat) {
		return
	}
	part := max(float64(unserved)/float64(unserved+halfShareAfter), leastPart)
	if s.load(seat, s.shareOf(seat.flow)) >= part*float64(s.most(now)) {
		s.foundNone(now)
		return
	}
	s.take(now, seat)
}

// request seats a status, refuses it or queues it. Its verdict is due in the first two cases.
func (s *seats) request(now time.Time, seat *Seat) {
	own, most := s.shareOf(seat.flow), s.most(now)
	if s.sparesNode(now, seat) {
		s.due, s.putOff = append(s.due, seat), now
		return
	}
	if own.waiting == 0 && s.load(seat, own) < float64(most) {
		s.take(now, seat)
		s.due = append(s.due, seat)
		return
	}
	s.foundNone(now)
	flooded := now.Sub(own.refused) < floodLasts
	if len(s.queue)+own.waiting >= mostWaiting || flooded && own.waiting >= most {
		s.refuse(now, seat)
		return
	}
	seat.state, seat.since, seat.deadline = queued, now, now.Add(s.patience(now, seat))
	s.queue, seat.waitsIn = append(s.queue, seat), own
	own.waiting++
}

func (s *seats) refuse(now time.Time, seat *Seat) {
	seat.state, s.shareOf(seat.flow).refused, s.refused, s.putOff = left, now, now, now
	s.due = append(s.due, seat)
}

func (s *seats) take(now time.Time, seat *Seat) {
	seat.state, seat.since, seat.sent, seat.deadline = seated, now, now, time.Time{}
	s.held[seat] = struct{}{}
	s.shareOf(seat.flow).seated++
	s.seated++
	s.pacer.InUse(s.seated)
	s.ceiling.inUse(s.seated)
}

// release does nothing for a seat that is not held.
func (s *seats) release(seat *Seat) {
	switch seat.state {
	case seated:
		s.shareOf(seat.flow).seated--
		s.seated--
	case overdue:
		s.overdueIn[seat.pod.namespace]--
	}
	seat.state = left
	delete(s.held, seat)
}

// fill gives each free seat to the oldest status of the flow that has the least.
func (s *seats) fill(now time.Time) {
	for {
		var next *Seat
		least := float64(s.most(now))
		for _, seat := range s.queue {
			load := s.load(seat, seat.waitsIn)
			if load < least {
				next, least = seat, load
			}
		}
		if next == nil {
			return
		}
		s.endWait(now, next)
		s.queue = slices.DeleteFunc(s.queue, func(seat *Seat) bool { return seat == next })
		s.take(now, next)
		s.due = append(s.due, next)
	}
}

func (s *seats) endWait(now time.Time, seat *Seat) {
	seat.waitsIn.waiting--
	s.holds.add(now, seat.pod.node, now.Sub(seat.since).Seconds())
}

// expire ends the waits and the seats whose time is over.
func (s *seats) expire(now time.Time) {
	for seat := range s.held {
		switch age := now.Sub(seat.since); {
		case age >= abandonedAfter, !seat.deadline.IsZero() && now.After(seat.deadline):
			s.release(seat)
		case age >= overdueAfter && seat.state == seated:
			s.release(seat)
			seat.state, s.held[seat] = overdue, struct{}{}
			s.overdueIn[seat.pod.namespace]++
		}
	}
	s.fill(now)
	for _, seat := range s.queue {
		if now.After(seat.deadline) {
			s.endWait(now, seat)
			s.refuse(now, seat)
		}
	}
	s.queue = slices.DeleteFunc(s.queue, func(seat *Seat) bool { return seat.state != queued })
	if len(s.queue) > 0 {
		s.pacer.TooFew()
	}
}

// sweep drops what no longer matters.
func (s *seats) sweep(now time.Time) {
	maps.DeleteFunc(s.shares, func(_ flow, own *share) bool {
		return own.seated+own.waiting == 0 && now.Sub(own.refused) >= floodLasts
	})
	maps.DeleteFunc(s.overdueIn, func(_ uint64, count int) bool { return count == 0 })
	s.holds.sweep(now)
}
