package topology

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
)

// A SplitState marks a shard that was split off another while the cluster ran.
type SplitState string

// The states, in order. A shard that the cluster was founded with has neither.
const (
	Copying  SplitState = "copying" // it owns no key yet
	SplitOff SplitState = "done"
)

// A cutover is the one change of owner that a process makes without a restart:
// when its file says that the copying shard is done, that shard's keys go to it.
type cutover struct {
	to    *Shard
	spans []span // from then on
	made  atomic.Bool
	done  chan struct{} // closed once it is made
}

func (c *Cluster) currentSpans() []span {
	if h := c.cutover; h != nil && h.made.Load() {
		return h.spans
	}
	return c.spans
}

// PendingCutover returns a channel that is closed when the copying shard gets
// its keys, or nil if there is no such shard or it has them already.
func (c *Cluster) PendingCutover() <-chan struct{} {
	if h := c.cutover; h != nil && !h.made.Load() {
		return h.done
	}
	return nil
}

// MayStore reports whether s owns key, or is about to. Routers may learn of a cutover before its replicas do.
func (c *Cluster) MayStore(s *Shard, key []byte) bool {
	return c.Owner(key) == s || c.cutover != nil && ownerIn(c.cutover.spans, key) == s
}

// Moving returns the pieces of a range, in etcd's convention, that the copying shard gets or has got.
func (c *Cluster) Moving(key, end []byte) []Piece {
	if c.cutover == nil {
		return nil
	}
	return slices.DeleteFunc(cut(c.cutover.spans, key, end), func(p Piece) bool { return p.Shard != c.cutover.to })
}

func (c *Cluster) followCutover(newer *Cluster) {
	h := c.cutover
	if h == nil {
		return
	}
	if newer.splitOff(h.to.Name) && h.made.CompareAndSwap(false, true) {
		close(h.done)
	}
}

func (c *Cluster) splitOff(name string) bool {
	s := c.shards[name]
	return s != nil && s.Split == SplitOff
}

func (b *builder) linkSplits(entries []shardEntry) {
	for _, e := range entries {
		if e.Split != "" {
			b.cluster.shards[e.Name].From = b.cluster.shards[cmp.Or(e.From, defaultShard)]
		}
	}
}

func (c *Cluster) copying() *Shard {
	if i := slices.IndexFunc(c.Shards, func(s *Shard) bool { return s.Split == Copying }); i >= 0 {
		return c.Shards[i]
	}
	return nil
}

// prepareCutover lays the keyspace out as it will be, given each prefix's shard as it is.
func (b *builder) prepareCutover(at path, owners map[string]*Shard) error {
	c, to := b.cluster, b.cluster.copying()
	prefix := to.Prefixes[0]
	if err := b.checkPrefix(at.to("prefixes", 0), prefix, nil); err != nil {
		return err
	}
	switch holder := c.Owner([]byte(prefix)); {
	case len(holder.Groups()) > 1:
		return b.errorf(at, "the keys under %s are spread over the stripes of %s, and a split takes keys from one Raft group", prefix, holder.Name)
	case slices.Equal(holder.Prefixes, to.Prefixes):
		return b.errorf(at, "%s has the shard %s to itself already", prefix, holder.Name)
	case holder != to.From:
		return b.errorf(at.to("from"), "%s is in the shard %s, not in %s", prefix, holder.Name, to.From.Name)
	}
	for _, kept := range to.From.prefixesBut(to) {
		if strings.HasPrefix(kept, prefix) { // a move takes, and then deletes, all that the shard has under the prefix
			return b.errorf(at, "the shard %s also lists %s, which is inside %s: split that off first", to.From.Name, kept, prefix)
		}
	}
	owners[prefix] = to
	c.cutover = &cutover{to: to, spans: buildSpans(owners), done: make(chan struct{})}
	return nil
}

func (b *builder) checkSplit(at path, e shardEntry) error {
	switch {
	case e.Split == "" && e.From == "":
	case e.Split != Copying && e.Split != SplitOff || e.Name == defaultShard || len(e.Prefixes) != 1:
		return b.errorf(at.to("split"), "split and from are written by `keyspace split`, and only on a shard that it has added")
	case e.From != "" && e.From != defaultShard && b.cluster.shards[e.From] == nil:
		return b.errorf(at.to("from"), "%s was split off %q, so that shard must be listed before it", e.Name, e.From)
	case e.Split == Copying && b.cluster.copying() != nil:
		return b.errorf(at.to("split"), "another shard is still copying: finish that split first")
	}
	return nil
}

// Serves reports whether a port may pass calls to s. A shard's port goes on
// serving what was split off it, so that its clients need not be told.
func (p Port) Serves(s *Shard) bool {
	return s.Whole == nil && p.Shard == nil || p.Shard == s || s.From != nil && p.Serves(s.From)
}

// Homes returns the shards whose TTL leases s may hold parts of: those whose ports
// serve it, nearest first, and the default one, which grants the unified port's.
func (c *Cluster) Homes(s *Shard) (homes []*Shard) {
	for s != c.Default() {
		s = cmp.Or(s.From, c.Default())
		homes = append(homes, s)
	}
	return homes
}

// Holders returns the names of the shards in which clients may have used the leases of the named one.
func (c *Cluster) Holders(home string) (names []string) {
	for _, s := range c.Served() {
		if s.Split != Copying && slices.Contains(c.Homes(s), c.Shard(home)) {
			names = append(names, s.Name)
		}
	}
	return names
}

// A NewShard is what an operator chooses for a shard that is split off. Zero values stand for the defaults.
type NewShard struct {
	Name     string
	Prefix   string
	Class    Class
	Replicas int
}

// BeginSplit returns c with a copying shard added. Every process keeps its place.
func (c *Cluster) BeginSplit(n NewShard) (*Cluster, error) { return c.beginSplit(n, c.file.Placement) }

// WithSplit returns c after a whole split. places has the machines of some of the new replicas, by their IDs.
func (c *Cluster) WithSplit(n NewShard, places map[string]string) (*Cluster, error) {
	placement := map[string]string{}
	maps.Copy(placement, c.file.Placement)
	maps.Copy(placement, places)
	begun, err := c.beginSplit(n, placement)
	if err != nil {
		return nil, err
	}
	return begun.EndSplit()
}

func (c *Cluster) beginSplit(n NewShard, placement map[string]string) (*Cluster, error) {
	prefix := strings.TrimSuffix(n.Prefix, "/") + "/"
	s := &source{file: c.file}
	if s.Placement = placement; len(s.Shards) == 0 {
		s.Shards = standardShards
	}
	added := shardEntry{Name: n.Name, Class: n.Class, Prefixes: []string{prefix}, Replicas: n.Replicas, Split: Copying}
	if from := c.Owner([]byte(prefix)); from != c.Default() {
		added.From, added.Class = from.Name, cmp.Or(n.Class, from.Class)
	}
	s.Shards = append(slices.Clip(s.Shards), added)
	return build(s, "", nil)
}

// EndSplit returns c with its copying shard as the owner of its keys.
func (c *Cluster) EndSplit() (*Cluster, error) {
	to := c.copying()
	if to == nil {
		return nil, errors.New("no shard is copying")
	}
	s := &source{file: c.file}
	s.Shards = slices.Clone(s.Shards)
	s.Shards[slices.IndexFunc(s.Shards, shardNamed(to.Name))].Split = SplitOff
	if kept := to.From.prefixesBut(to); len(kept) < len(to.From.Prefixes) {
		s.Shards[slices.IndexFunc(s.Shards, shardNamed(to.From.Name))].Prefixes = kept
	}
	return build(s, "", nil)
}

// WithoutSplit returns c as it was before it had a copying shard, or c itself if it has none.
func (c *Cluster) WithoutSplit() (*Cluster, error) {
	to := c.copying()
	if to == nil {
		return c, nil
	}
	f := c.file
	f.Shards, f.Placement = slices.DeleteFunc(slices.Clone(f.Shards), shardNamed(to.Name)), maps.Clone(f.Placement)
	f.Members, f.Moving = nil, moving{} // KeepingMembers brings them back
	for i := range to.Wanted {
		delete(f.Placement, replicaID(to.Name, i+1))
	}
	maps.DeleteFunc(f.Placement, func(name, _ string) bool { return strings.HasSuffix(name, "/"+to.Name) }) // the routers' ports for it
	before, err := build(&source{file: f}, "", nil)
	if err != nil {
		return nil, err
	}
	return (Change{From: c, To: before}).KeepingMembers()
}

func (s *Shard) prefixesBut(taker *Shard) []string {
	return slices.DeleteFunc(slices.Clone(s.Prefixes), func(prefix string) bool { return prefix == taker.Prefixes[0] })
}
