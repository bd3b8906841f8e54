package router

import (
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A router keeps no connection to a shard that it does not serve for longer than this.
const unservedRestsAfter = 5 * time.Second

// unserved has the shards that no port serves, and in which a router has had to reach a part of a lease. Each has only a client.
// A router is not restarted for a change to one of them, so it goes by the latest file.
type unserved struct {
	mu     sync.Mutex
	shards map[string]*shard
}

// reach returns a way to any shard, or nil if the router knows none of that name.
func (r *router) reach(name string) *shard {
	if s := r.shards[r.cluster.Shard(name)]; s != nil {
		return s
	}
	return r.reachUnserved(name)
}

// reachUnserved is apart from reach, since its large frame would grow the stack of every keep-alive.
func (r *router) reachUnserved(name string) *shard {
	u := &r.unserved
	u.mu.Lock()
	defer u.mu.Unlock()
	planned, before := r.cluster.Latest().Shard(name), u.shards[name]
	if planned == nil || before != nil && before.Shard == planned {
		return before
	}
	if before != nil {
		time.AfterFunc(2*session.MaxWait, before.client.Close) // when its calls have ended
	} else if u.shards == nil {
		u.shards = map[string]*shard{}
	}
	u.shards[name] = &shard{Shard: planned, router: r, client: shardclient.New(shardclient.Options{
		Cluster: r.cluster, Shard: planned, Tenure: r.tenure, Trust: r.trust, Log: r.log.With("shard", name), RestAfter: unservedRestsAfter, Keyless: true,
	})}
	return u.shards[name]
}

func (u *unserved) close() {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range u.shards {
		s.client.Close()
	}
}
