package shardclient

import (
	"cmp"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A link may fail between a router and the leader while the followers reach both. Raft sees nothing
// wrong then. So a Client tells the replicas that it can hear which ones it cannot, and the shard
// moves its leadership to one that every router reaches.
//
// Silence alone does not show that: the network may be slow, or either process starved. So an overdue replica
// only starts a roll call. It is unreached once it has answered nothing while each of the others answered
// several calls in a row, which takes as much longer as the network and this process are slow. The others also
// say how much longer than usual they would now wait for a leader, and the Client waits that too.
//
// A link may also fail towards the leader alone. So its beacons count only as far as they say that the router's bytes arrive.
// That is not so while packets to all the others are lost too: TCP then stalls as long with no cut, and no move would help.
const (
	overdueAfter  = 250 * time.Millisecond // for a leader that has writes, or a replica that is being dialed
	rollCalls     = 4
	callEvery     = 25 * time.Millisecond
	complainEvery = 100 * time.Millisecond
	lossyFor      = 20 * time.Second // after a lost packet. An idle link sends one a second
)

// An attendance is how a replica has answered roll calls on its present connection.
type attendance struct {
	calledAt time.Duration
	awaited  bool
	answered [rollCalls]time.Duration // when the last calls that it answered were made, oldest first
	slack    time.Duration
	trips    [2]time.Duration // of the last two calls, or 0

	resent     uint32 // segments
	lossyUntil time.Duration
}

func (a *attendance) countResent(resent uint32, now time.Duration) {
	if resent > a.resent {
		a.resent, a.lossyUntil = resent, now+lossyFor
	}
}

// losesToFollowers reports whether packets have lately been lost on the way to each follower that is connected.
func losesToFollowers(replicas []*replica, now time.Duration) bool {
	return !slices.ContainsFunc(replicas, func(r *replica) bool {
		return r.contact.conn != nil && !r.contact.beacon.Serving && now >= r.contact.attendance.lossyUntil
	})
}

func (c *contact) hearPresent(slack, now time.Duration) {
	a := &c.attendance
	copy(a.answered[:], a.answered[1:])
	a.answered[rollCalls-1], a.awaited, a.slack = a.calledAt, false, slack
	trip := max(now-a.calledAt, 1)
	a.trips = [2]time.Duration{trip, cmp.Or(a.trips[0], trip)}
	c.hearAnswer(now)
}

// unheardFrom returns from when a leader that has writes counts as silent.
func (c *contact) unheardFrom(unusedAt time.Duration, lossy bool) time.Duration {
	heard := max(c.heardAt, unusedAt)
	if trips := c.attendance.trips; trips[0] != 0 && !lossy { // the news that bytes have arrived takes a round trip
		return min(heard, max(c.reachedAt, unusedAt)+2*min(trips[0], trips[1]))
	}
	return heard
}

// A lookout decides whom to call, and of whom to complain. It reads no clock.
type lookout struct {
	unusedAt     time.Duration // when no write was last waiting
	complainedAt time.Duration
	lossy        bool
}

// dueAt returns by when a replica should have been heard again.
func (l *lookout) dueAt(r *replica) time.Duration {
	switch k := &r.contact; {
	case k.conn == nil:
		return r.dialedAt + overdueAfter
	case k.beacon.Serving:
		return min(k.silentFrom()+silentAfter, k.unheardFrom(l.unusedAt, l.lossy)+overdueAfter)
	default:
		return k.silentFrom() + silentAfter
	}
}

// look returns the replicas to call now, and those to complain of now.
func (l *lookout) look(replicas []*replica, writing bool, now time.Duration) (call, unreached shardapi.Unreached) {
	if !writing {
		l.unusedAt = now
	}
	l.lossy = losesToFollowers(replicas, now)
	for _, missing := range replicas {
		if missing.contact.attendance.trips[0] == 0 {
			call |= shardapi.Only(missing.id) // to learn its round trip
		}
		if missing.contact.failsToWake(now) {
			for _, r := range replicas {
				call |= shardapi.Only(r.id)
			}
		}
		due := l.dueAt(missing)
		if now <= due {
			continue
		}
		call |= shardapi.Only(missing.id)
		witnessed, doubted := false, false
		for _, r := range replicas {
			if a := &r.contact.attendance; r.contact.conn != nil && now <= l.dueAt(r) {
				if witnessed = true; a.answered[0] <= due || a.answered[rollCalls-1] <= due+a.slack {
					doubted, call = true, call|shardapi.Only(r.id)
				}
			}
		}
		if witnessed && !doubted {
			unreached |= shardapi.Only(missing.id)
		}
	}
	for _, r := range replicas {
		if a := &r.contact.attendance; r.contact.conn == nil || a.awaited || now-a.calledAt < callEvery {
			call &^= shardapi.Only(r.id)
		} else if call.Has(r.id) {
			a.calledAt, a.awaited = now, true
		}
	}
	if unreached == 0 || now-l.complainedAt < complainEvery {
		return call, 0
	}
	l.complainedAt = now
	return call, unreached
}

// complainLocked runs at each of the housekeeper's ticks.
func (c *Client) complainLocked(now time.Duration) {
	call, unreached := c.lookout.look(c.replicas, c.writer.HasWork(), now)
	knock, cut := c.lookout.knock(c.replicas, call != 0, now)
	for _, r := range c.replicas {
		if knock.Has(r.id) {
			c.knockAt(r)
		}
		if call.Has(r.id) {
			r.contact.conn.Send(shardapi.FrameUnreached, shardapi.RollCall.Append)
		}
		if unreached != 0 && r.contact.conn != nil && !unreached.Has(r.id) {
			r.contact.conn.Send(shardapi.FrameUnreached, shardapi.Complaint{Unreached: unreached, Cut: cut & unreached}.Append)
		}
	}
}

// ReachesLeader reports whether the shard has a leader that the Client hears, and that hears the Client.
// It takes the lock that every write needs, so it returns only while writes can move.
func (c *Client) ReachesLeader() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reachesLeaderLocked()
}

func (c *Client) reachesLeaderLocked() bool {
	leader := c.routes.Load().leader
	if c.dozing {
		c.lookout.unusedAt = c.now()
	}
	return leader != nil && c.now() <= c.lookout.dueAt(leader)+silentAfter-overdueAfter
}

// SetDeserted says whether the callers have been sent to other routers. If so, their calls do not wait for a majority
// that is out of reach, since they are repeated elsewhere only once they have failed here.
func (c *Client) SetDeserted(deserted bool) {
	c.update(func(now time.Duration) {
		if deserted && !c.deserted && !c.reachesLeaderLocked() {
			for _, r := range c.replicas {
				if r.contact.conn != nil && now-r.contact.reachedAt > silentAfter { // its beacons may still come
					r.contact.conn.Close()
				}
			}
		}
		c.deserted = deserted
	})
}
