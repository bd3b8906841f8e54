package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
)

// A SplitState marks a shard that was split off the default one while the cluster ran.
type SplitState string

// The states, in order. A shard that the cluster was founded with has neither.
const (
	Copying  SplitState = "copying" // it owns no key yet
	SplitOff SplitState = "done"
)

// A handover is the one change of owner that a process makes without a restart:
// when its file says that the copying shard is done, that shard's keys go to it.
type handover struct {
	to    *Shard
	spans []span // from then on
	made  atomic.Bool
	done  chan struct{} // closed once it is made
}

func (c *Cluster) currentSpans() []span {
	if h := c.handover; h != nil && h.made.Load() {
		return h.spans
	}
	return c.spans
}

// PendingHandover returns a channel that is closed when the copying shard gets
// its keys, or nil if there is no such shard or it has them already.
func (c *Cluster) PendingHandover() <-chan struct{} {
	if h := c.handover; h != nil && !h.made.Load() {
		return h.done
	}
	return nil
}

// MayStore reports whether s owns key, or is about to. Routers may learn of a handover before its replicas do.
func (c *Cluster) MayStore(s *Shard, key []byte) bool {
	return c.Owner(key) == s || c.handover != nil && ownerIn(c.handover.spans, key) == s
}

// Moving returns the pieces of a range, in etcd's convention, that the copying shard gets or has got.
func (c *Cluster) Moving(key, end []byte) []Piece {
	if c.handover == nil {
		return nil
	}
	return slices.DeleteFunc(cut(c.handover.spans, key, end), func(p Piece) bool { return p.Shards[0] != c.handover.to })
}

func (c *Cluster) followHandover(newer *Cluster) {
	h := c.handover
	if h == nil {
		return
	}
	if now := newer.shards[h.to.Name]; now != nil && now.Split == SplitOff && h.made.CompareAndSwap(false, true) {
		close(h.done)
	}
}

// assignKeys lays out the keyspace, given each prefix's shards.
func (b *builder) assignKeys(owners map[string][]*Shard) {
	c := b.cluster
	if i := slices.IndexFunc(c.Shards, func(s *Shard) bool { return s.Split == Copying }); i >= 0 {
		c.handover = &handover{to: c.Shards[i], spans: buildSpans(owners), done: make(chan struct{})}
		for _, prefix := range c.Shards[i].Prefixes {
			delete(owners, prefix)
		}
	}
	c.spans = buildSpans(owners)
}

func (b *builder) checkSplit(at path, e shardEntry) error {
	switch {
	case e.Split == "":
	case e.Split != Copying && e.Split != SplitOff || e.Name == defaultShard || e.Partitions > 1:
		return b.errorf(at.to("split"), "split is written by `keyspace split`, and only on a whole shard that it has added")
	case e.Split == Copying && slices.ContainsFunc(b.cluster.Shards, func(s *Shard) bool { return s.Split == Copying }):
		return b.errorf(at.to("split"), "another shard is still copying: finish that split first")
	}
	return nil
}

// checkSplitStep allows a split to begin or to end, in a file that `keyspace split` has pushed. old is nil for a new shard.
func (c *Cluster) checkSplitStep(before *Cluster, shard, old *Shard) error {
	pushed := c.Generation > before.Generation
	switch {
	case old == nil && (shard.Split != Copying || !pushed):
		return fmt.Errorf("the new shard %s would strand the keys under %s, which the shard %s holds (`keyspace split` can move them)",
			shard.Name, shard.Prefixes[0], before.Owner([]byte(shard.Prefixes[0])).Resource)
	case old != nil && old.Split != shard.Split && (old.Split != Copying || shard.Split != SplitOff || !pushed):
		return fmt.Errorf("the shard %s must keep `split: %s`", shard.Name, cmp.Or(old.Split, `""`))
	}
	return nil
}

// AdvancesSplit reports whether c begins or ends a split that before has not.
func (c *Cluster) AdvancesSplit(before *Cluster) bool {
	return slices.ContainsFunc(c.Shards, func(s *Shard) bool {
		old := before.shards[s.Name]
		return s.Split != "" && (old == nil || old.Split != s.Split)
	})
}

// Serves reports whether a port may pass calls to s. The default shard's port goes
// on serving what was split off it, so that its clients need not be told.
func (p Port) Serves(s *Shard) bool {
	return p.Shard == nil || p.Shard == s || p.Shard.Name == defaultShard && s.Split != ""
}

// A NewShard is what an operator chooses for a shard that is split off. Zero values stand for the defaults.
type NewShard struct {
	Name     string
	Prefix   string
	Class    Class
	Replicas int
}

// BeginSplit returns c with a copying shard added. Every process keeps its place.
func (c *Cluster) BeginSplit(n NewShard) (*Cluster, error) {
	prefix := strings.TrimSuffix(n.Prefix, "/") + "/"
	if owner := c.Owner([]byte(prefix)); owner != c.Default() {
		return nil, fmt.Errorf("%q belongs to the shard %s, and only the default shard can be split", prefix, owner.Resource)
	}
	s := &source{file: c.file}
	if len(s.Shards) == 0 {
		s.Shards = standardShards
	}
	s.Shards = append(slices.Clip(s.Shards),
		shardEntry{Name: n.Name, Class: n.Class, Prefixes: []string{prefix}, Replicas: n.Replicas, Split: Copying})
	return build(s, "", nil)
}

// EndSplit returns c with its copying shard as the owner of its keys.
func (c *Cluster) EndSplit() (*Cluster, error) {
	s := &source{file: c.file}
	s.Shards = slices.Clone(s.Shards)
	i := slices.IndexFunc(s.Shards, func(e shardEntry) bool { return e.Split == Copying })
	if i < 0 {
		return nil, errors.New("no shard is copying")
	}
	s.Shards[i].Split = SplitOff
	return build(s, "", nil)
}
