package replica

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A doze is what requests need to know of consensus's, without the core's lock.
type doze struct {
	on, used atomic.Bool // used, since the last tick
	endedAt  atomic.Int64
	ended    chan struct{} // signalled at that time
}

func (d *doze) set(on bool, now time.Duration) {
	if !on && d.on.Load() {
		d.endedAt.Store(int64(now))
		defer signal(d.ended)
	}
	d.on.Store(on)
}

// awaitUpkeep returns when the disk should next be looked at, or reports false once ctx has ended. A disk that
// is short of room needs that often, but not while the group dozes and so writes nothing. The end of a doze brings a look at once.
func (d *doze) awaitUpkeep(ctx context.Context, diskIsShort bool) bool {
	every := diskCheckEvery
	if diskIsShort && !d.on.Load() {
		every = shortCheckEvery
	}
	select {
	case <-time.After(pause.ToBeat(every)):
	case <-d.ended:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// rouse precedes each request of a router, and each order.
func (c *core) rouse() {
	if c.doze.on.Load() {
		c.drive((*consensus.Node).Rouse)
	} else if !c.doze.used.Load() {
		c.doze.used.Store(true)
	}
}

// rouseFor is rouse for a read. A stripe that has dozed first hears from the ordering group, so that it is no further behind than one that has not.
// It answers without that only once it takes itself to be cut off.
func (s *stripe) rouseFor(q shardapi.ReadRequest) {
	const staleAfter = 400 * time.Millisecond
	since := func(at *atomic.Int64) time.Duration { return s.now() - time.Duration(at.Load()) }
	if s.rouse(); q.Linearizable || q.Op == shardapi.OpChanges || s.doze.endedAt.Load() == 0 {
		return
	}
	for since(&s.doze.endedAt) < doubtAfter && since(&s.learnedAt) > staleAfter {
		time.Sleep(time.Millisecond)
	}
}
