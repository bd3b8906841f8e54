package router

import (
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A router keeps no connection to a shard that it does not serve for longer than this.
const unservedRestsAfter = 5 * time.Second

// unserved has the shards that no port serves, and in which a router has had to reach a part of a lease. Each has only a client.
type unserved struct {
	mu     sync.Mutex
	shards map[*topology.Shard]*shard
}

// reach returns a way to any shard, or nil if the router's file has none of that name.
func (r *router) reach(name string) *shard {
	planned := r.cluster.Shard(name)
	if s := r.shards[planned]; s != nil {
		return s
	}
	if planned == nil { // a split has added it
		planned = r.cluster.Latest().Shard(name)
	}
	if planned == nil {
		return nil
	}
	return r.reachUnserved(planned)
}

// reachUnserved is apart from reach, since its large frame would grow the stack of every keep-alive.
func (r *router) reachUnserved(planned *topology.Shard) *shard {
	u := &r.unserved
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.shards == nil {
		u.shards = map[*topology.Shard]*shard{}
	}
	if u.shards[planned] == nil {
		u.shards[planned] = &shard{Shard: planned, router: r, client: shardclient.New(shardclient.Options{
			Cluster: r.cluster, Shard: planned, Tenure: r.tenure, Trust: r.trust, Log: r.log.With("shard", planned.Name), RestAfter: unservedRestsAfter, Keyless: true,
		})}
	}
	return u.shards[planned]
}

func (u *unserved) close() {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range u.shards {
		s.client.Close()
	}
}
