package gate

import (
	"slices"
	"time"
)

// Ranks is how many a ranked gate has. Rank 0 comes first.
const Ranks = 4

// While all ranks have requests waiting, each gets rankStep times the turns of the next. So none is starved.
const rankStep = 4

// A rankedQueue refuses nothing but what has waited past its patience: a refused watch would only come again, after a pause in which seats may be empty.
// Within a rank the flows take turns, and each flow's requests keep their order.
type rankedQueue struct {
	patience time.Duration
	ranks    [Ranks]rank
	waiting  int
	progress uint64 // that of the rank which was served last
	shedAt   time.Duration
}

type rank struct {
	flows    map[uint64]*flow
	inTurn   []*flow // those that have a request waiting
	progress uint64  // rises with each turn, and faster in a later rank. The rank with least is served next
}

type flow struct {
	id    uint64
	turns []*Turn // oldest first
}

func (q *rankedQueue) Len() int { return q.waiting }

func (q *rankedQueue) push(now time.Duration, rankNumber int, flowID uint64, t *Turn) {
	r := &q.ranks[rankNumber]
	if len(r.inTurn) == 0 {
		r.flows, r.progress = map[uint64]*flow{}, max(r.progress, q.progress)
	}
	f := r.flows[flowID]
	if f == nil {
		f = &flow{id: flowID}
		r.flows[flowID], r.inTurn = f, append(r.inTurn, f)
	}
	t.since, f.turns = now, append(f.turns, t)
	q.waiting++
}

func (q *rankedQueue) Pop(time.Duration) (*Turn, bool) {
	var next *rank
	var cost uint64
	for i, turnCost := 0, uint64(1); i < Ranks; i, turnCost = i+1, turnCost*rankStep {
		r := &q.ranks[i]
		if len(r.inTurn) > 0 && (next == nil || r.progress < next.progress) {
			next, cost = r, turnCost
		}
	}
	if next == nil {
		return nil, false
	}
	q.progress, next.progress = next.progress, next.progress+cost
	f := next.inTurn[0]
	t := q.takeOldest(f)
	next.inTurn[0], next.inTurn = nil, next.inTurn[1:]
	if len(f.turns) > 0 {
		next.inTurn = append(next.inTurn, f)
	} else {
		delete(next.flows, f.id)
	}
	return t, true
}

func (q *rankedQueue) takeOldest(f *flow) *Turn {
	t := f.turns[0]
	f.turns[0], f.turns = nil, f.turns[1:]
	q.waiting--
	return t
}

func (q *rankedQueue) Shed(now time.Duration, refuse func(*Turn, time.Duration)) {
	const every = 250 * time.Millisecond // since it looks at every flow
	if now-q.shedAt < every {
		return
	}
	q.shedAt = now
	for i := range q.ranks {
		r := &q.ranks[i]
		r.inTurn = slices.DeleteFunc(r.inTurn, func(f *flow) bool {
			for len(f.turns) > 0 && now-f.turns[0].since > q.patience {
				refuse(q.takeOldest(f), 0)
			}
			if len(f.turns) == 0 {
				delete(r.flows, f.id)
			}
			return len(f.turns) == 0
		})
	}
}

// A Ranked gate has the seats of a Gate, and gives them out by rank. It is safe for concurrent use.
type Ranked struct {
	gate  *Gate
	queue rankedQueue // the gate's lock guards it
}

// NewRanked returns an empty gate. The policy's Level, Backlog and MostOverdue have no effect.
func NewRanked(p Policy) *Ranked {
	r := &Ranked{queue: rankedQueue{patience: p.Patience}}
	r.gate = &Gate{began: lastRest(time.Now()), waiting: &r.queue, limit: newLimit(p), ceiling: MostSeats}
	return r
}

// Join is Gate's, for a request of a rank and a flow.
func (r *Ranked) Join(rank int, flow uint64, verdict func(*Turn)) {
	g := r.gate
	g.mu.Lock()
	defer g.unlock()
	now := g.now()
	r.queue.push(now, rank, flow, &Turn{gate: g, verdict: verdict})
	g.seat(now)
}

// LeaseTook is Gate's.
func (r *Ranked) LeaseTook(d time.Duration) { r.gate.LeaseTook(d) }

// Stats describes the gate.
func (r *Ranked) Stats() Stats { return r.gate.Stats() }
