package gate

import (
	"context"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

// MostSeats is the most that any gate has.
const MostSeats = mostSeats

const (
	lagEvery = 5 * time.Millisecond
	// lagAllowance is how long a request may wait before the gateway reads it. A renewal that is due does not wait that long.
	lagAllowance = 16 * time.Millisecond

	// Only a lag that stands for this many measurements counts. That of a single stall passes by itself.
	standingLags = 4

	lowestCeiling = 16
	// At each measurement the ceiling grows by this part, or falls by at most that.
	ceilingGrowth, ceilingFall = 0.04, 0.5
)

// A ceiling holds a gate's seats to what the gateway's own cores can serve.
//
// When those are all busy, requests wait unread in their sockets, first come first served, where no
// queue of ours can let a Lease pass. That wait is the lag. Fewer seats move the backlog from there into the gate.
type ceiling float64

func (c ceiling) after(lag time.Duration, seated int) ceiling {
	if lag <= lagAllowance {
		return min(c*(1+ceilingGrowth), MostSeats)
	}
	fall := min(ceiling(lag-lagAllowance)/ceiling(8*lagAllowance), ceilingFall)
	return max(min(c, ceiling(2*seated))*(1-fall), lowestCeiling)
}

// FollowLag gives the gate a ceiling, and returns when ctx ends.
func (g *Gate) FollowLag(ctx context.Context, lag func() time.Duration) {
	followLag(ctx, lag, g.lagged)
}

func followLag(ctx context.Context, lag func() time.Duration, standing func(time.Duration)) {
	var latest [standingLags]time.Duration
	for i := 0; pause.For(ctx, lagEvery); i++ {
		latest[i%standingLags] = lag()
		standing(slices.Min(latest[:]))
	}
}

func (g *Gate) lagged(lag time.Duration) {
	g.mu.Lock()
	defer g.unlock()
	g.ceiling = g.ceiling.after(lag, g.seated)
	g.seat(g.now())
}
