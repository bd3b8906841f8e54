// Package split moves one prefix's keys from their shard to a new one,
// while clients use them.
//
// At most one of the two shards serves those keys, and their replicated state
// says which: the new shard serves nobody until its load ends, and that comes
// after the old one has fenced the keys off. The fence stays until the old shard has
// given them up for good. So a router with the wrong map can only be refused. A Mover keeps no record of its own; each method
// finds out what is done, and can be interrupted and repeated.
package split

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/commands/purge"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

const (
	loadName = "split"
	// revisionGap puts the new shard past any revision that a client can hear
	// from the old one before every router has switched.
	revisionGap = 1 << 30
	// shortRound is a round of catching up after which so little is left that clients can wait for it.
	shortRound = 100 * time.Millisecond
)

// A Mover belongs to one goroutine.
type Mover struct {
	source, target *livecopy.Shard
	lenders        []*livecopy.Shard // of the keys' TTL leases; the first is source
	ranges         []shardapi.KeyRange
	kept           shardapi.Ownership // by the source, as the cluster file has it
	say            func(format string, args ...any)
}

// NewMover connects to target and to the shards that it takes keys and leases from. say reports progress.
func NewMover(c *topology.Cluster, target *topology.Shard, store *trust.Store, say func(string, ...any)) *Mover {
	var lenders []*livecopy.Shard
	for _, s := range c.Lenders(target) {
		lenders = append(lenders, livecopy.Connect(c, s, store))
	}
	prefix := target.Prefixes[0]
	bare := prefix[:len(prefix)-1]
	return &Mover{
		source: lenders[0], target: livecopy.Connect(c, target, store), lenders: lenders, say: say, kept: c.Ownership(target.From),
		ranges: []shardapi.KeyRange{{Start: []byte(bare), End: []byte(bare + "\x00")}, {Start: []byte(prefix), End: []byte(bare + "0")}},
	}
}

// Close ends the Mover's connections.
func (m *Mover) Close() {
	for _, s := range m.lenders {
		s.Client.Close()
	}
	m.target.Client.Close()
}

// Move copies the keys, and returns with them fenced off in the old shard
// and served by the new one. Clients wait until routers are told, so the cutover and
// announce, which tells them, run under steady, which ends only if another command may be at work.
func (m *Mover) Move(ctx, steady context.Context, announce func(context.Context) error) error {
	if _, err := m.target.Do(ctx, shardapi.OpBeginLoad, []byte(loadName)); err != nil {
		return err
	}
	target, err := m.target.MoveState(ctx)
	if err != nil {
		return err
	}
	if !target.Loading {
		if fenced, err := m.fenced(ctx); !fenced {
			return cmp.Or(err, errors.New("both shards serve the keys, so one must have been restored: move them by hand"))
		}
		return announce(steady)
	}
	// An earlier attempt may have stopped with the fence up.
	if err := m.fence(ctx, shardapi.Open); err != nil {
		return err
	}
	copier := m.newCopier()
	if err := copier.Prepare(ctx, nil); err != nil { // shards need no following in the background
		return fmt.Errorf("nothing has moved; run the command again to go on: %w", err)
	}
	// If the rounds stay long, the pause will be as long as one.
	if err := copier.CloseIn(ctx, shortRound); err != nil && !errors.Is(err, livecopy.ErrOutpaced) {
		return fmt.Errorf("nothing has moved; run the command again to go on: %w", err)
	}
	began := time.Now()
	if err := m.cutOver(steady, copier); err != nil {
		return fmt.Errorf("the keys are out of reach until the command is run again: %w", err)
	}
	if err := announce(steady); err != nil {
		return err
	}
	m.say("%s has the keys, after a pause of %v", m.target.Name, time.Since(began).Round(time.Millisecond))
	return nil
}

func (m *Mover) newCopier() *livecopy.Copier {
	m.source.Followed = m.ranges
	c := &livecopy.Copier{
		Owners: func([]byte) (from, to livecopy.Store) { return m.source, m.target },
		Same:   livecopy.SameInAll, Hold: m.copyLease, Say: m.say,
	}
	for _, keys := range m.ranges {
		c.Routes = append(c.Routes, livecopy.Route{From: m.source, To: m.target, Keys: keys})
	}
	return c
}

// copyLease asks each lender in turn, since the source may hold only a copy itself.
func (m *Mover) copyLease(ctx context.Context, use livecopy.LeaseUse) (err error) {
	for _, lender := range m.lenders {
		if err = m.target.Borrow(ctx, lender, use.ID); !errors.Is(err, livecopy.ErrNoLease) {
			break
		}
	}
	return err
}

func (m *Mover) cutOver(ctx context.Context, copier *livecopy.Copier) error {
	if err := m.fence(ctx, shardapi.NoAccess); err != nil {
		return err
	}
	if err := copier.CatchUp(ctx); err != nil {
		return err
	}
	_, err := m.target.Do(ctx, shardapi.OpEndLoad, codec.AppendInt(nil, copier.Copied(m.source)+revisionGap))
	return err
}

// Purge has the old shard give the keys up, delete its copy and lift the fence. From its first
// step that shard refuses every router with the old map, so they should all have been restarted.
// The Mover's own cluster file must say that the split is done.
func (m *Mover) Purge(ctx context.Context) error {
	target, err := m.target.MoveState(ctx)
	if err != nil {
		return err
	}
	if target.Loading || target.Load != loadName {
		return fmt.Errorf("%s has not finished its copy, so %s keeps the keys", m.target.Name, m.source.Name)
	}
	if _, err := m.source.Do(ctx, shardapi.OpOwn, m.kept.Append(nil)); err != nil {
		return err
	}
	discarding := purge.Purge{List: m.leftIn, Delete: func(ctx context.Context, step shardapi.KeyRange) error {
		_, err := m.source.Do(ctx, shardapi.OpDiscard, step.Append(nil))
		return err
	}}
	for _, keys := range m.ranges {
		if err := discarding.Run(ctx, keys); err != nil {
			return err
		}
	}
	return m.fence(ctx, shardapi.Open)
}

// Purged reports whether the old shard has neither a fence around the keys nor any of them.
func (m *Mover) Purged(ctx context.Context) (bool, error) {
	for _, keys := range m.ranges {
		if left, err := m.leftIn(ctx, keys); err != nil || len(left) > 0 {
			return false, err
		}
	}
	fenced, err := m.fenced(ctx)
	return !fenced && err == nil, err
}

// leftIn returns the first keys that the old shard has in a range.
func (m *Mover) leftIn(ctx context.Context, keys shardapi.KeyRange) (left [][]byte, err error) {
	_, kvs, err := m.source.Page(ctx, etcdwire.Op{Key: keys.Start, End: keys.End, Limit: purge.StepKeys, KeysOnly: true})
	for _, kv := range kvs {
		left = append(left, kv.Key)
	}
	return left, err
}

func (m *Mover) fence(ctx context.Context, level shardapi.FenceLevel) error {
	for _, keys := range m.ranges {
		if _, err := m.source.Do(ctx, shardapi.OpFence, shardapi.Fence{Keys: keys, Level: level}.Append(nil)); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mover) fenced(ctx context.Context) (bool, error) {
	source, err := m.source.MoveState(ctx)
	return slices.ContainsFunc(source.Fences, func(f shardapi.Fence) bool {
		return f.Level == shardapi.NoAccess && slices.Equal(f.Keys.Start, m.ranges[1].Start)
	}), err
}
