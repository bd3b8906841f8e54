package proposer

import (
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A lost packet or a pause makes a router late by far more than its answers usually take. Reads do not wait for that:
// they go on, and overtake its writes, which it sends again. A router that is always slow is waited for, or it could never write.
const (
	leastBriskSlack, briskAnswers = 2 * time.Millisecond, 4
	// So many bytes of overtaken writes may themselves be what makes a router late.
	bulkyResends = 64 << 10
	// A router that has missed a recall gets no other until it has answered that, or for this long.
	longestAbsence = time.Second
	// A router that has become slow for good is waited for again after six answers, or this long.
	answersCountFor = 1500 * time.Millisecond
)

// lastAnswers are the times that a router took for its last answers to recalls or permits.
type lastAnswers struct {
	list  [6]struct{ took, at time.Duration }
	count int
}

func (a *lastAnswers) add(to shardapi.Stamp, now time.Duration) {
	latest := &a.list[a.count%len(a.list)]
	latest.took, latest.at = now-time.Duration(to), now
	a.count++
}

// quickest leaves out those that came long before the latest. There must be one.
func (a *lastAnswers) quickest() time.Duration {
	latest := a.list[(a.count-1)%len(a.list)]
	quickest := latest.took
	for _, answer := range a.list[:min(a.count, len(a.list))] {
		if latest.at-answer.at < answersCountFor {
			quickest = min(quickest, answer.took)
		}
	}
	return quickest
}

// briskSlack returns how long reads wait for a router's answer, if they can do without it.
func (p *Proposer) briskSlack(r *Router) time.Duration {
	if r.lastAnswers.count == 0 || r.resends >= bulkyResends {
		return p.slack(r)
	}
	return min(p.slack(r), leastBriskSlack+briskAnswers*r.lastAnswers.quickest())
}

// absent reports whether the router has yet to answer a recall that reads have stopped waiting for.
func (r *recalled) absent(now time.Duration) bool {
	return r.answered < r.missed && now-time.Duration(r.missed) < longestAbsence
}

// awaitingRouters returns how long it is until a round stops waiting for some router, or 0 if it waits for none.
func (k *recalls) awaitingRouters(now time.Duration) (wait time.Duration) {
	for _, r := range k.writing {
		if left := r.awaitedUntil - now; r.awaitedUntil != 0 && (wait == 0 || left < wait) {
			wait = max(left, 1)
		}
	}
	return wait
}
