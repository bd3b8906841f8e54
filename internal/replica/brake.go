package replica

import (
	"slices"
	"time"

	"keyspace/internal/topology"
)

const (
	// The brake goes on when the follower is brakeOnLag behind, and off when it is within brakeOffLag.
	brakeOnLag  = time.Second
	brakeOffLag = 500 * time.Millisecond

	// Meanwhile the leader writes this share of what the follower has managed over rateSpan.
	brakedShare = 0.75
	rateSpan    = 3 * time.Second

	// A follower that manages less than this share of the unbraked rate is left behind.
	leastFollowerShare = 0.25
	// Below this many bytes a second a follower's rate shows only that there is little to do.
	leastBrakedRate = 1 << 20

	// A sleep that overruns is made up for, by this much at most.
	brakeSlack = 5 * time.Millisecond
)

// A brake holds a bulk shard's leader back for the slowest follower that a
// failover would need. A flood otherwise runs at the speed of the quickest
// majority, and the next leader cannot commit until that follower has caught up.
//
// It lowers the rate and never waits for an acknowledgement, so the follower's
// stalls do not become the shard's, and the leader's window sees a slower disk.
type brake struct {
	samples  []lagSample // since the brake last went off, and over rateSpan at most
	rate     float64     // bytes a second; 0 while the brake is off
	unbraked float64     // the leader's rate when the brake went on
	paidAt   time.Duration
}

// A lagSample says how many bytes of the log the two had applied.
type lagSample struct {
	at               time.Duration
	leader, follower int64
}

// observe takes a sample, and sets the rate.
func (b *brake) observe(now lagSample) {
	b.samples = append(slices.DeleteFunc(b.samples, func(s lagSample) bool { return now.at-s.at > rateSpan }), now)
	if b.rate == 0 {
		then, ok := b.sampleBefore(now.at - brakeOnLag)
		if !ok || now.follower >= then.leader {
			return
		}
		if leader, follower := ratesBetween(then, now); follower > 0 && follower >= leastFollowerShare*leader {
			b.unbraked = leader
			b.follow(follower)
		}
		return
	}
	_, follower := ratesBetween(b.samples[0], now)
	then, ok := b.sampleBefore(now.at - brakeOffLag)
	// Acknowledgements come in bursts, so a short span cannot show that a follower is too slow.
	hopeless := follower < leastFollowerShare*b.unbraked && now.at-b.samples[0].at >= 2*brakeOnLag
	if !ok || now.follower >= then.leader || hopeless {
		*b = brake{}
		return
	}
	b.follow(follower)
}

func (b *brake) follow(followerRate float64) {
	b.rate = max(brakedShare*max(followerRate, leastFollowerShare*b.unbraked), leastBrakedRate)
}

// sampleBefore returns the last sample taken by a time.
func (b *brake) sampleBefore(at time.Duration) (lagSample, bool) {
	for _, s := range slices.Backward(b.samples) {
		if s.at <= at {
			return s, true
		}
	}
	return lagSample{}, false
}

func ratesBetween(from, to lagSample) (leader, follower float64) {
	seconds := (to.at - from.at).Seconds()
	return float64(to.leader-from.leader) / seconds, float64(to.follower-from.follower) / seconds
}

// pauseAfter returns how long to wait, having proposed an entry, before the next.
func (b *brake) pauseAfter(now time.Duration, entryBytes int) time.Duration {
	if b.rate == 0 {
		return 0
	}
	b.paidAt = max(b.paidAt, now-brakeSlack) + time.Duration(float64(entryBytes)/b.rate*float64(time.Second))
	return b.paidAt - now
}

// watchFollowersLocked steps the brake. Other classes have none: their writes
// matter more than a quick failover, so one bad disk must not slow them.
func (c *core) watchFollowersLocked() {
	if c.self.Shard.Class != topology.Bulk || !c.role.serving {
		c.brake = brake{}
		return
	}
	c.brake.observe(lagSample{
		at:       c.now(),
		leader:   c.log.BytesThrough(c.node.Status().Applied.Index),
		follower: c.log.BytesThrough(c.node.AppliedWithoutLeader()),
	})
}

// brakeAfter pauses the proposer, if the brake is on.
func (c *core) brakeAfter(entryBytes int) {
	c.mu.Lock()
	pause := c.brake.pauseAfter(c.now(), entryBytes)
	c.mu.Unlock()
	if pause > 0 {
		c.metrics.braked.Add(pause.Seconds())
		c.await(time.After(pause))
	}
}
