package consensus

import "time"

// maxClockStep is the most that one gap between entries adds to the shard's clock.
// Holders cannot renew during an outage, so it does not count against their leases.
const maxClockStep = time.Second

// A ShardClock gives the times that a leader stamps on entries. From one
// committed entry to the next, the stamps differ by no more than the real time
// that passed, whoever led and whatever the machines' clocks show. So a TTL
// lease never ends early, and a change of leader does not set it back.
//
// Its methods take readings of one monotonic clock.
type ShardClock struct {
	value, at time.Duration
	whole     time.Duration // the value from which it has left no time out
}

// Follow sets the clock from the latest stamp in the state. Call it on applying, unless Serving.
func (c *ShardClock) Follow(stamp, now time.Duration) { *c = ShardClock{stamp, now, stamp} }

// Unbroken returns how far back from the last stamp the clock is known to have kept up with real time.
func (c *ShardClock) Unbroken() time.Duration { return c.value - c.whole }

// Stamp returns the time for the next entry. Call it only while Serving.
func (c *ShardClock) Stamp(now time.Duration) time.Duration {
	c.value += min(max(now-c.at, 0), maxClockStep)
	if now-c.at > maxClockStep {
		c.whole = c.value
	}
	c.at = now
	return c.value
}
