package proposer

import (
	"slices"
	"time"
)

const (
	// The limit goes on when the follower would need limitOnLag to catch up. It then steers
	// for heldLag, and goes off at limitOffLag.
	limitOnLag  = time.Second
	heldLag     = 700 * time.Millisecond
	limitOffLag = 200 * time.Millisecond

	// The leader writes at the rate that the follower has managed over rateSpan, less what would
	// bring it to heldLag within steerSpan, but at least leastRateShare of that rate.
	rateSpan       = 3 * time.Second
	steerSpan      = 2 * time.Second
	leastRateShare = 0.75

	// The limit goes on only for a follower that manages worthWaitingShare of the unlimited rate, and leaves it behind below
	// leastFollowerShare. With one share for both, it would go on and off for a follower near that, and help nobody.
	worthWaitingShare  = 1.0 / 3
	leastFollowerShare = 0.25
	// Below this many bytes a second a follower's rate shows only that there is little to do.
	leastLimit = 1 << 20
)

// A followerLimit holds a bulk shard's leader back for a follower: the quickest, which would lead next and
// must first apply all that is committed, or a laggard. A flood otherwise runs at the speed of the quickest majority's disks.
//
// It limits the rate at which routers send, and never waits for an acknowledgement.
// So the follower's stalls do not become the shard's, and what is held back waits in the fair queues.
type followerLimit struct {
	samples   []lagSample // since the limit last went off, and over rateSpan at most
	rate      float64     // bytes a second; 0 while the limit is off
	unlimited float64     // the leader's rate when the limit went on
}

// A lagSample says how many bytes of the log the two had applied.
type lagSample struct {
	at               time.Duration
	leader, follower int64
	cost             int64 // of the requests that the leader had applied
}

// observe takes a sample, and sets the rate.
func (l *followerLimit) observe(now lagSample) {
	l.samples = append(slices.DeleteFunc(l.samples, func(s lagSample) bool { return now.at-s.at > rateSpan }), now)
	if l.samples[0].at == now.at { // this process was paused, and no rate can be had from one moment
		*l = followerLimit{samples: l.samples}
	}
	if l.rate == 0 && !l.engage(now) {
		return
	}
	_, follower := ratesBetween(l.samples[0], now)
	least := leastFollowerShare * l.unlimited
	// Acknowledgements come in bursts, so a short span cannot show that a follower is too slow.
	hopeless := follower < least && now.at-l.samples[0].at >= 2*limitOnLag
	follower = max(follower, least)
	lag := float64(now.leader-now.follower) / follower
	if hopeless || lag < limitOffLag.Seconds() {
		*l = followerLimit{}
		return
	}
	l.rate = max(follower*max(1-(lag-heldLag.Seconds())/steerSpan.Seconds(), leastRateShare), leastLimit)
}

// engage reports whether the follower is behind, and has been quick enough throughout the last limitOnLag.
// If so, it forgets the samples from before that.
func (l *followerLimit) engage(now lagSample) bool {
	after := slices.IndexFunc(l.samples, func(s lagSample) bool { return now.at-s.at < limitOnLag })
	if after == 0 {
		return false
	}
	then, midway := l.samples[after-1], l.samples[(after+len(l.samples))/2]
	if now.follower >= midway.leader || midway == now {
		return false // as at the start of a flood, when the rates say little
	}
	leader, follower := ratesBetween(then, now)
	_, lately := ratesBetween(midway, now)
	throughout := l.samples[after].follower > then.follower && min(follower, lately) >= worthWaitingShare*leader
	if !throughout || leader <= 0 || float64(now.leader-now.follower) < follower*limitOnLag.Seconds() {
		return false
	}
	l.samples, l.unlimited = slices.Delete(l.samples, 0, after-1), leader
	return true
}

func ratesBetween(from, to lagSample) (leader, follower float64) {
	seconds := (to.at - from.at).Seconds()
	return float64(to.leader-from.leader) / seconds, float64(to.follower-from.follower) / seconds
}

// costRate returns the limit in the cost of requests, or 0 if there is none.
func (l *followerLimit) costRate() float64 {
	if l.rate == 0 {
		return 0
	}
	first, last := l.samples[0], l.samples[len(l.samples)-1]
	return l.rate * float64(last.cost-first.cost) / float64(max(last.leader-first.leader, 1))
}
