package replica

import (
	"slices"
	"time"

	"keyspace/internal/topology"
)

const (
	// The brake goes on when the follower would need brakeOnLag to catch up. It then steers
	// for heldLag, and goes off at brakeOffLag. A steady rate lets the window settle.
	brakeOnLag  = time.Second
	heldLag     = 700 * time.Millisecond
	brakeOffLag = 200 * time.Millisecond

	// The leader writes at the rate that the follower has managed over rateSpan, less what would
	// bring it to heldLag within steerSpan, but at least leastRateShare of that rate.
	rateSpan       = 3 * time.Second
	steerSpan      = 2 * time.Second
	leastRateShare = 0.75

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
	if b.samples[0].at == now.at { // this process was paused, and no rate can be had from one moment
		*b = brake{samples: b.samples}
	}
	if b.rate == 0 && !b.engage(now) {
		return
	}
	_, follower := ratesBetween(b.samples[0], now)
	least := leastFollowerShare * b.unbraked
	// Acknowledgements come in bursts, so a short span cannot show that a follower is too slow.
	hopeless := follower < least && now.at-b.samples[0].at >= 2*brakeOnLag
	follower = max(follower, least)
	lag := float64(now.leader-now.follower) / follower
	if hopeless || lag < brakeOffLag.Seconds() {
		*b = brake{}
		return
	}
	b.rate = max(follower*max(1-(lag-heldLag.Seconds())/steerSpan.Seconds(), leastRateShare), leastBrakedRate)
}

// engage reports whether the follower is behind, and has been quick enough throughout the last brakeOnLag.
// If so, it forgets the samples from before that.
func (b *brake) engage(now lagSample) bool {
	after := slices.IndexFunc(b.samples, func(s lagSample) bool { return now.at-s.at < brakeOnLag })
	if after == 0 {
		return false
	}
	then, midway := b.samples[after-1], b.samples[(after+len(b.samples))/2]
	if now.follower >= midway.leader || midway == now {
		return false // as at the start of a flood, when the rates say little
	}
	leader, follower := ratesBetween(then, now)
	_, lately := ratesBetween(midway, now)
	throughout := b.samples[after].follower > then.follower && min(follower, lately) >= leastFollowerShare*leader
	if !throughout || leader <= 0 || float64(now.leader-now.follower) < follower*brakeOnLag.Seconds() {
		return false
	}
	b.samples, b.unbraked = slices.Delete(b.samples, 0, after-1), leader
	return true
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
