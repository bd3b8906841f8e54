package proposer

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A lost packet or a pause makes a router late by far more than its answers usually take. Reads do not wait for that:
// they go on, and overtake its writes, which it sends again. A router that is always slow is waited for, or it could never write.
const (
	leastBriskSlack, briskAnswers = 2 * time.Millisecond, 4
	// A router that has missed a recall gets no other until it has answered that, or for this long.
	longestAbsence = time.Second
	// An answer that takes this long has probably been sent again by TCP. That says nothing of the next, unless there is no other for longestLoss.
	resentAnswer, longestLoss = 150 * time.Millisecond, 4 * time.Second
)

// lastAnswers are the times that a router took for its last answers to recalls or permits.
type lastAnswers struct {
	took     [6]time.Duration
	count    int
	latestAt time.Duration
}

func (a *lastAnswers) add(to shardapi.Stamp, now time.Duration) {
	switch took := now - time.Duration(to); {
	case took < resentAnswer:
		a.took[a.count%len(a.took)] = took
		a.count, a.latestAt = a.count+1, now
	case now-a.latestAt >= longestLoss:
		a.count = 0
	}
}

// briskSlack returns how long reads wait for a router's answer, if they can do without it.
func (p *Proposer) briskSlack(r *Router) time.Duration {
	a := &r.lastAnswers
	if a.count == 0 || r.starving || r.resendsLarge && r.resends > 0 {
		return p.slack(r)
	}
	quickest := slices.Min(a.took[:min(a.count, len(a.took))])
	return min(p.slack(r), leastBriskSlack+briskAnswers*quickest)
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
