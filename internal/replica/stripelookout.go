package replica

import (
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// A leader whose entries have not run for this long is not committing, and hands over if it has not reached the
	// ordering group either. A follower owns up in half the time, so an outage of that group moves no leader.
	strandedAfter = 2 * time.Second
	// A leader that has not reached that group for this long has its followers find out whether they could.
	// An election there takes less, and must not meet a handshake from every replica of every stripe.
	doubtAfter = 600 * time.Millisecond
	// A leader that has run no entry for this long tells routers so, and reads of other stripes stop waiting for its writes.
	stoppedAfter = 2300 * time.Millisecond
)

// A stripeLookout notices that entries get no revisions, and keeps leadership from a replica that cannot ask for them.
// It also finds how far all replicas have come. Only the tick loop uses what is not atomic.
type stripeLookout struct {
	stalled    atomic.Int64                    // for how long the stripe has held entries and run none
	stopped    atomic.Bool                     // shardapi.Beacon.Stalled
	everywhere atomic.Pointer[shardapi.Report] // an earlier one, all of whose entries every replica has

	ran                       shardapi.Mark
	ranAt, movedAt, reachedAt time.Duration
	spreading                 shardapi.Report // the next to be everywhere
}

func (s *stripe) stalledFor() time.Duration { return time.Duration(s.lookout.stalled.Load()) }

// unordered reports whether this is a stripe whose writes get no revisions.
func (c *core) unordered() bool { return c.stripe != nil && c.stripe.stalledFor() > strandedAfter }

// lookOutLocked runs at each tick.
func (s *stripe) lookOutLocked(n *consensus.Node, now time.Duration) {
	l, p, leads := &s.lookout, s.progress(), s.role.serving
	if p.Ran != l.ran || !leads {
		l.movedAt = now
	}
	if l.stopped.Store(now-min(l.movedAt, l.ranAt) > stoppedAfter && p.Ran == l.ran); p.Ran != l.ran || p.Ran == p.Held {
		l.ran, l.ranAt = p.Ran, now
	}
	l.stalled.Store(int64(now - l.ranAt))
	l.followSpread(n.HeldByAll(), p.Report)

	order, patience := s.order.View(), strandedAfter
	reached := order.Healthy || order.Resting
	if reached || n.Dozing() { // which has not looked for a while
		l.reachedAt = now
	}
	if !reached {
		s.order.Wake() // so that it rests only after reaching the group
	}
	if _, mirrors := p.Mirror(); !reached || mirrors || now-l.ranAt > strandedAfter*3/4 {
		n.Rouse()
	}
	if !leads {
		patience /= 2
	} else if now-l.reachedAt > doubtAfter {
		s.tellPeersLocked(frameOrderUnreached, nil, false)
	}
	if now-l.reachedAt > patience {
		n.Stranded()
	}
}

// followSpread takes the index through which every replica has the log.
func (l *stripeLookout) followSpread(held uint64, latest shardapi.Report) {
	if held >= l.spreading.Held.Index {
		l.everywhere.Store(new(l.spreading))
	} else if l.spreading.Epoch == latest.Epoch && held > 0 {
		return
	}
	l.spreading = latest
}
