package tenure

import "time"

// Invariant: a router answers a read that needs no leader only within Term of evidence that the cluster had not dropped it.
// A leader that commits gives that with each beacon, since it would turn a dropped router away. So do most machines of a shard, if none has a later file.
// A group that can commit on one machine is no evidence, since that machine may be the one that is cut off.
// A command that takes a right away waits out the Term of any router that has just been dropped.
//
// Writes and linearizable reads need a leader anyway, so they depend on none of this.

// Term is how long a router's rules hold without being confirmed.
const Term = 15 * time.Second

// After a pause, beacons may have waited in a socket, or come from a leader that was paused too and has yet to find that it is none.
const beaconsDoubtedFor = 5 * time.Second

// HearLeader implements shardclient.Tenure.
func (r *Router) HearLeader() {
	if r.Unconfirmed() > tickEvery && r.tick() > beaconsDoubtedFor {
		r.Confirm(time.Now())
	}
}

// Confirm notes evidence that the router had its place at a time.
func (r *Router) Confirm(at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := r.confirmedAt.Load(); last == nil || at.After(*last) {
		r.confirmedAt.Store(&at)
	}
}

// Unconfirmed returns the age of the last evidence, or Term if there has been none. The monotonic clock stops
// while a machine is suspended, so it also goes by the other.
func (r *Router) Unconfirmed() time.Duration {
	last, now := r.confirmedAt.Load(), time.Now()
	if last == nil {
		return Term
	}
	return max(now.Sub(*last), now.Round(0).Sub(*last))
}

// Holds implements shardclient.Tenure.
func (r *Router) Holds() bool { return r.Unconfirmed() < Term }
