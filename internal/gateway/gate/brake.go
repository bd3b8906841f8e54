package gate

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// brakeLag is below lagAllowance, so that the cores go to storing Events before they go to refusing them.
	brakeLag = lagAllowance / 2
	// At each measurement the longest hold grows by a step, or loses a part.
	holdStep, holdPart = 40 * time.Millisecond, 400
	longestHold        = 6 * time.Second
)

// A Brake holds refusals back while they alone fill the gateway's cores. A node sends its next Event only after the answer
// to the last, so this slows even those that do not wait out Retry-After. It is safe for concurrent use.
type Brake struct{ longest atomic.Int64 }

// FollowLag returns when ctx ends.
func (b *Brake) FollowLag(ctx context.Context, lag func() time.Duration) {
	followLag(ctx, lag, b.lagged)
}

func (b *Brake) lagged(lag time.Duration) {
	longest := time.Duration(b.longest.Load())
	if lag > brakeLag {
		longest = min(longest+holdStep, longestHold)
	} else {
		longest = max(longest-longest/holdPart-time.Millisecond/10, 0)
	}
	b.longest.Store(int64(longest))
}

// Hold returns how long to keep one refusal.
func (b *Brake) Hold() time.Duration { return rand.N(time.Duration(b.longest.Load()) + 1) }
