package balance

import (
	"math"
	"slices"
	"time"
)

const (
	// A gateway is overworked above the first strain, and at ease below the second. Between them nothing changes. Both are means of so many rounds.
	overworked, atEase, roundsJudged = 0.65, 0.3, 15
	// Each step of relief keeps this much of the gateway's weight. After the last it has about a twentieth, so that few renewals meet a host that is starved whatever its load.
	keptAtStep, mostSteps = 0.85, 18
	// It takes a step once that has been called for in so many rounds in a row. Moves are dear, since each opens all of a node's watches again.
	roundsForStep = 10
	// While arrivals wait for the apiservers, and for so many rounds more, a gateway neither sends nodes away nor offers room.
	roundsAfterQueue = 5
	// After a step it rests, and offers the others no room. Then it takes a step back each stepBackEvery, while it is at ease. The rest doubles each time that it proves too short.
	firstRest, longestRest, stepBackEvery = 5 * time.Minute, time.Hour, time.Minute
)

// A Relief lowers the share of a gateway whose link or cores stay full while at least half of the others have room. It has no clock, and is not safe for concurrent use.
// See journal/sharing-work-among-gateways.md.
type Relief struct {
	strains                   [roundsJudged]float64 // the newest first
	steps, calledFor, heldFor int
	rest                      time.Duration
	restEnds, steppedBackAt   time.Time
}

// Note takes the strain of the round that has ended, and whether arrivals wait.
func (r *Relief) Note(strain float64, queued bool) {
	copy(r.strains[1:], r.strains[:])
	r.strains[0], r.heldFor = strain, max(r.heldFor-1, 0)
	if queued {
		r.heldFor = roundsAfterQueue
	}
}

// Strain returns the mean of the last rounds.
func (r *Relief) Strain() (mean float64) {
	for _, strain := range r.strains {
		mean += strain / roundsJudged
	}
	return mean
}

// Describe returns the gateway's load with its relief and its ease.
func (r *Relief) Describe(now time.Time, own Load) Load {
	own.Relief, own.AtEase = r.steps, r.isAtEase(now)
	return own
}

// Round may take a step, or take one back.
func (r *Relief) Round(now time.Time, own Load, others []Load) {
	withRoom := 0
	for _, other := range others {
		if other.AtEase && !other.Busy && other.Connections < other.Fits {
			withRoom++
		}
	}
	r.calledFor++
	if r.Strain() < overworked || r.heldFor > 0 || 2*withRoom < max(len(others), 1) {
		r.calledFor = 0
	}
	switch {
	case r.calledFor >= roundsForStep && offShare(own, others) <= 0: // so the callers of the last step have left
		r.steps, r.calledFor = min(r.steps+1, mostSteps), 0
		r.beginRest(now)
	case r.steps > 0 && r.isAtEase(now) && now.Sub(r.steppedBackAt) >= stepBackEvery:
		r.steps, r.steppedBackAt = r.steps-1, now
	}
}

func (r *Relief) beginRest(now time.Time) {
	switch rested := now.Sub(r.restEnds); {
	case rested > longestRest:
		r.rest = firstRest
	case rested > 0:
		r.rest = min(2*r.rest, longestRest)
	}
	r.restEnds = now.Add(r.rest)
}

func (r *Relief) isAtEase(now time.Time) bool {
	return r.Strain() < atEase && r.heldFor == 0 && now.After(r.restEnds)
}

// Weight is 1 for a gateway with no relief.
func (l Load) Weight() float64 {
	return math.Pow(keptAtStep, float64(min(max(l.Relief, 0), mostSteps)))
}

// Declines reports whether a relieved gateway should ask the load balancer for no more callers. One that prefers the fewest connections would bring them all back.
// The least relieved gateway never does.
func Declines(own Load, others []Load) bool {
	takesMore := func(other Load) bool { return other.Relief < own.Relief && other.Connections < other.Fits }
	return slices.ContainsFunc(others, takesMore) && offShare(own, others) >= 0
}
