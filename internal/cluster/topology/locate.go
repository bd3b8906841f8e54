package topology

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// A location is where a replica is now, which a running process learns from a newer cluster file.
type location struct {
	mu      sync.Mutex
	address string          // empty until its machine gets another address
	stay    context.Context // ends at the next change of address; nil until somebody asks
	leave   context.CancelFunc
}

// Locate returns the replica's present address, and a context derived from ctx
// that ends when its machine gets another. Call release when done with it.
//
// No connection to or from a replica may outlast that context: the box at
// the old address may still be running, and two must never vote as one.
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

// Follow makes Members and Locate answer by a newer file of the same cluster. It also makes a pending cutover.
func (c *Cluster) Follow(newer *Cluster) {
	for _, shard := range c.Shards {
		if now := newer.shards[shard.Name]; now != nil {
			shard.follow(now)
		}
	}
	c.followed.Store(newer)
	c.followCutover(newer)
}

// Latest returns the newest file that the cluster has followed, for telling others where things are now.
func (c *Cluster) Latest() *Cluster { return cmp.Or(c.followed.Load(), c) }

// Members returns the shard's replicas by the newest file that its cluster has followed. A member is always the same *Replica.
func (s *Shard) Members() []*Replica { return *cmp.Or(s.members.Load(), &s.Replicas) }

func (s *Shard) follow(newer *Shard) {
	members := slices.Clone(newer.Replicas)
	for i, now := range members {
		if known := findReplica(s.Members(), func(r *Replica) bool { return r.RaftID == now.RaftID }); known != nil {
			known.readdress(now.Address)
			members[i] = known
		}
	}
	s.members.Store(&members)
}

func (r *Replica) readdress(address string) {
	l := &r.location
	l.mu.Lock()
	defer l.mu.Unlock()
	if address == cmp.Or(l.address, r.Address) {
		return
	}
	if l.stay != nil {
		l.leave()
	}
	l.address, l.stay = address, nil
}
