package topology

import (
	"cmp"
	"context"
	"sync"
)

// A location is where a replica is now, which a running process learns from a newer cluster file.
type location struct {
	mu      sync.Mutex
	address string          // empty until the replica moves
	stay    context.Context // ends at the next move; nil until somebody asks
	leave   context.CancelFunc
}

// Locate returns the replica's present address, and a context derived from ctx
// that ends when the replica moves. Call release when done with it.
//
// No connection to or from a replica may outlast that context: the machine that
// it left may still be running its old self, and two must never vote as one.
func (r *Replica) Locate(ctx context.Context) (address string, there context.Context, release func()) {
	l := &r.location
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stay == nil {
		l.stay, l.leave = context.WithCancel(context.Background())
	}
	there, cancel := context.WithCancel(ctx)
	forget := context.AfterFunc(l.stay, cancel)
	return cmp.Or(l.address, r.Address), there, func() { forget(); cancel() }
}

// Follow makes Locate answer with the addresses in a newer file of the same
// cluster, and returns the IDs of the replicas that this moved. It also makes a pending cutover.
func (c *Cluster) Follow(newer *Cluster) (moved []string) {
	c.followed.Store(newer)
	c.followCutover(newer)
	for id, r := range c.replicas {
		if now := newer.replicas[id]; now != nil && r.moveTo(now.Address) {
			moved = append(moved, id)
		}
	}
	return moved
}

// Latest returns the newest file that the cluster has followed, for telling others where things are now.
func (c *Cluster) Latest() *Cluster { return cmp.Or(c.followed.Load(), c) }

func (r *Replica) moveTo(address string) bool {
	l := &r.location
	l.mu.Lock()
	defer l.mu.Unlock()
	if address == cmp.Or(l.address, r.Address) {
		return false
	}
	if l.stay != nil {
		l.leave()
	}
	l.address, l.stay = address, nil
	return true
}
