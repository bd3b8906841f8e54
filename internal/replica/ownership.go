package replica

import (
	"errors"
	"sync/atomic"

	"example.com/keyspace.git/internal/wire/shardapi"
)

var errStaleMap = errors.New("the caller's cluster file gives this shard keys that it does not own: use cluster.yaml from a machine's directory")

// A claim is the keys that a connection's router would send to this shard. A router
// that claims too much has an old map, and none of its requests may be answered:
// even a wide range that names no moved key would look whole without being so.
//
// A split narrows the state's ownership first, then deletes the old copy, and lifts its fence last.
// So a read is checked after it is built, and a write as it joins the leader's queue.
type claim struct {
	keys   shardapi.Ownership
	passed atomic.Pointer[shardapi.Ownership] // the state's, at the last check
}

// honours reports whether the shard owns all that a router claims.
func (c *core) honours(cl *claim) bool {
	owned := c.store.Load().Stats().Owned
	if cl == nil || owned == nil || owned == cl.passed.Load() {
		return true
	}
	if !owned.Includes(cl.keys) {
		return false
	}
	cl.passed.Store(owned)
	return true
}

// admitRouter returns the claim in a router's Hello, unless that is too wide. A replica that compares hashes makes none.
func (c *core) admitRouter(text string) (*claim, error) {
	if text == "" {
		return nil, nil
	}
	keys, err := shardapi.ParseOwnership([]byte(text))
	cl := &claim{keys: keys}
	if err == nil && !c.honours(cl) {
		err = errStaleMap
	}
	return cl, err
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
