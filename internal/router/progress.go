package router

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/pause"
)

const pulseEvery = 100 * time.Millisecond

// beat calls pulse for as long as writes and watches can move: its goroutines get to run, and the locks that all of those need come free.
// It waits for no replica, so a shard that is down does not stop it.
func (r *router) beat(ctx context.Context, pulse func()) {
	for alive := true; alive; alive = pause.For(ctx, pulseEvery) {
		for _, s := range r.shards {
			s.client.QueueStats()
			s.hub.Stats()
		}
		pulse()
	}
}

// groupsByReach returns the Raft groups whose leaders the router reaches, or else the others that it knows.
func (r *router) groupsByReach(reached bool) (names []string) {
	for _, s := range r.shards {
		for name, group := range s.groups {
			if group.ReachesLeader() == reached {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names
}

// desert tells each Raft group's client whether its callers have been sent to other routers.
func (r *router) desert(groups map[string]bool) {
	for _, s := range r.shards {
		for name, group := range s.groups {
			group.SetDeserted(groups[name])
		}
	}
}

// groupsOf returns the Raft groups that a port's calls may need.
func (r *router) groupsOf(p topology.Port) (names []string) {
	for of, s := range r.shards {
		if p.Serves(of) {
			names = slices.AppendSeq(names, maps.Keys(s.groups))
		}
	}
	return names
}
