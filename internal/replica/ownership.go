package replica

import (
	"fmt"
	"slices"
	"sync/atomic"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

var errStaleMap = fmt.Errorf("%w: use cluster.yaml from a machine's directory", shardapi.ErrOldLayout)

// A claim is the keys that a connection's router would send to this shard, and the layout by which it would. None of
// its requests may be answered if either is old: a wide range, a lease's keys or a revision would look whole without being so.
//
// The state judges, since a replica's file may be as old as the router's. A split fences the keys off before another shard serves them.
// It then narrows the ownership, deletes the old copy, and lifts the fence last. A change of stripes switches in one entry.
// So a read is checked after it is built, and a write as it joins the leader's queue.
type claim struct {
	keys   *shardapi.Ownership                // nil if it will name none
	layout *shardapi.Layout                   // nil unless it is a router's
	passed atomic.Pointer[shardapi.Ownership] // the state's, at the last check
}

// honours reports whether the shard is as a router takes it to be.
func (c *core) honours(cl *claim) bool {
	if cl == nil {
		return true
	}
	stats := c.store.Load().Stats()
	return cl.isWithin(stats.Owned) && (cl.layout == nil || cl.hasFollowed(&stats))
}

func (cl *claim) isWithin(owned *shardapi.Ownership) bool {
	if cl.keys == nil || owned == nil || owned == cl.passed.Load() {
		return true
	}
	if !owned.Includes(*cl.keys) {
		return false
	}
	cl.passed.Store(owned)
	return true
}

// hasFollowed reports whether the router knows the stripes that serve, and any split that has fenced off some of its keys.
func (cl *claim) hasFollowed(stats *state.Stats) bool {
	return stats.Edition.Number <= cl.layout.Edition && !slices.ContainsFunc(stats.MoveState.Fences, func(f shardapi.Fence) bool {
		return f.Level == shardapi.Leaving && cl.keys != nil && cl.keys.Overlaps(f.Keys) && !cl.layout.Leaving.Overlaps(f.Keys)
	})
}

// admitRouter returns the claim in a router's Hello, unless that is old. A replica that compares hashes makes an empty one.
func (c *core) admitRouter(h link.Hello) (*claim, error) {
	cl := &claim{}
	if h.Claim != "" {
		keys, err := shardapi.ParseOwnership([]byte(h.Claim))
		if cl.keys = &keys; err != nil {
			return nil, err
		}
	}
	if h.Layout != "" {
		layout, err := shardapi.ParseLayout([]byte(h.Layout))
		if cl.layout = &layout; err != nil {
			return nil, err
		}
	}
	if !c.honours(cl) {
		return nil, errStaleMap
	}
	return cl, nil
}

// noteElectorLocked takes the keys that a peer's file gives the shard, when it answers a call for votes.
func (c *core) noteElectorLocked(claim string) {
	if keys, err := shardapi.ParseOwnership([]byte(claim)); err == nil && c.leastKeysLocked().Includes(keys) {
		c.electorsKeys = &keys
	}
}

func (c *core) leastKeysLocked() shardapi.Ownership {
	if c.electorsKeys != nil {
		return *c.electorsKeys
	}
	return c.Cluster.Ownership(c.self.Shard)
}

// firstOwnership is the command with which a leader gives a state that has none its keys. Its own file may
// be from before a split. Splits only take keys away, so it goes by the least that any of its majority has.
func (c *core) firstOwnership() shardapi.Command {
	return shardapi.Command{Op: shardapi.OpOwn, Body: c.leastKeysLocked().Append(nil)}
}
