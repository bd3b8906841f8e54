package proposer

import "time"

const (
	// A follower must lose ground for so long before its shard waits for it alone.
	laggardPatience = 10 * time.Second
	// One that has applied nothing for so long is down or starting, and is judged afresh.
	laggardStill = time.Second
)

// A laggard says when the slowest follower is worth waiting for. A failover does not wait for it, since it leaps
// over what it lacks. But one that keeps losing ground would never be of use again, and would be sent snapshot after snapshot.
type laggard struct {
	from, last lagSample // where the span that is being judged began, and when the follower last moved
	losing     bool
}

// observe takes a sample of that follower. While the shard is limited, the verdict stands.
func (g *laggard) observe(now lagSample, limited bool) {
	still := now.at-g.last.at >= laggardStill
	if now.follower != g.last.follower {
		g.last = now
	}
	switch {
	case limited:
		g.from = now
	case still:
		g.from, g.losing = now, false
	case now.at-g.from.at >= laggardPatience:
		leader, follower := ratesBetween(g.from, now)
		g.from, g.losing = now, follower <= leader && float64(now.leader-now.follower) > follower*limitOnLag.Seconds()
	}
}
