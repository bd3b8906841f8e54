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
	"sync"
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
	// revisionGap puts the new shard past any revision that a client can hear
	// from the old one before every router has switched.
	revisionGap = 1 << 30
	// shortRound is a round of catching up after which so little is left that clients can wait for it.
	shortRound = 100 * time.Millisecond
)

// A Mover belongs to one goroutine.
type Mover struct {
	source, target *livecopy.Shard
	homes          []*livecopy.Shard // of the keys' TTL leases; the first is source
	ranges         []shardapi.KeyRange
	kept           shardapi.Ownership // by the source, as the cluster file has it
	leaseDates     sync.Map           // shardapi.LeaseFacts.After in the source, by ID
	say            func(format string, args ...any)
}

// NewMover connects to target and to the shards that it takes keys and leases from. say reports progress.
func NewMover(c *topology.Cluster, target *topology.Shard, store *trust.Store, say func(string, ...any)) *Mover {
	var homes []*livecopy.Shard
	for _, s := range c.Homes(target) {
		homes = append(homes, livecopy.Connect(c, s, store))
	}
	prefix := target.Prefixes[0]
	bare := prefix[:len(prefix)-1]
	return &Mover{
		source: homes[0], target: livecopy.Connect(c, target, store), homes: homes, say: say, kept: c.Ownership(target.From),
		ranges: []shardapi.KeyRange{{Start: []byte(bare), End: []byte(bare + "\x00")}, {Start: []byte(prefix), End: []byte(bare + "0")}},
	}
}

// Close ends the Mover's connections.
func (m *Mover) Close() {
	for _, s := range m.homes {
		s.Client.Close()
	}
	m.target.Client.Close()
}

// CheckSource refuses a shard that keeps clients out, since a new shard would let them in.
func (m *Mover) CheckSource(ctx context.Context) error {
	source, err := m.source.MoveState(ctx)
	switch {
	case len(source.Advisories.Alarms()) > 0:
		return fmt.Errorf("%s has an alarm, which a new shard would not have: `etcdctl alarm disarm` on its port lifts it", m.source.Name)
	case source.Loading || slices.ContainsFunc(source.Fences, func(f shardapi.Fence) bool { return len(f.Keys.Start)+len(f.Keys.End) == 0 }):
		return fmt.Errorf("an import or export has closed %s: see `keyspace status`", m.source.Name)
	}
	return err
}

// Move copies the keys, and returns with them fenced off in the old shard and served by the new one.
// vet may object once they are copied. Clients wait until routers are told, so the cutover and
// announce, which tells them, run under steady, which ends only if another command may be at work.
func (m *Mover) Move(ctx, steady context.Context, vet, announce func(context.Context) error) error {
	if _, err := livecopy.TakeOver(ctx, m.source, m.target); err != nil {
		return err
	}
	if err := m.target.Step(ctx, shardapi.Step{Op: shardapi.OpBeginLoad, Body: []byte(shardapi.SplitLoad)}); err != nil {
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
	if err := m.fence(ctx, shardapi.Open, 0); err != nil {
		return err
	}
	following, stop := context.WithCancel(ctx)
	defer stop()
	copier := m.newCopier()
	if err = copier.Prepare(following, nil); err == nil { // a shard reports its failures when its changes are wanted
		err = vet(ctx)
	}
	if err == nil {
		err = copier.CloseIn(ctx, shortRound)
	}
	if err != nil && !errors.Is(err, livecopy.ErrOutpaced) { // the pause is then as long as a round
		return fmt.Errorf("nothing has moved; run the command again to go on: %w", err)
	}
	began := time.Now()
	if err := m.freeze(steady, copier); err != nil {
		_ = m.fence(steady, shardapi.Open, 0) // or else it lapses
		return fmt.Errorf("nothing has moved; run the command again to go on: %w", err)
	}
	if err := m.cutOver(steady, copier); err != nil {
		return fmt.Errorf("the keys may be out of reach until the command is run again: %w", err)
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
		Same:   livecopy.SameInAll, Hold: m.holdLease, Outlasted: m.hasOutlasted, Say: m.say,
	}
	for _, keys := range m.ranges {
		c.Routes = append(c.Routes, livecopy.Route{From: m.source, To: m.target, Keys: keys})
	}
	return c
}

// freeze copies the last changes behind a fence, which lapses if the command dies.
func (m *Mover) freeze(ctx context.Context, copier *livecopy.Copier) error {
	ctx, cancel := context.WithTimeout(ctx, livecopy.MaxFreeze)
	defer cancel()
	if err := m.fence(ctx, shardapi.Leaving, livecopy.FenceLapse); err != nil {
		return err
	}
	return copier.CatchUp(ctx)
}

// cutOver makes the fence last, which fails if it has lapsed, and opens the new shard.
func (m *Mover) cutOver(ctx context.Context, copier *livecopy.Copier) error {
	if err := m.source.Step(ctx, fenceStep(m.ranges[0], shardapi.Leaving, 0)); err != nil {
		return err
	}
	return m.endLoad(ctx, copier.Copied(m.source))
}

// endLoad opens the new shard, well past a revision of the old one.
func (m *Mover) endLoad(ctx context.Context, past int64) error {
	// The old shard's last reads may have settled writes that are still on their way, and will go to the new one. This read bars them there.
	if _, err := m.target.MoveState(ctx); err != nil {
		return err
	}
	source, err := m.source.MoveState(ctx)
	if err != nil {
		return err
	}
	return m.target.Step(ctx, shardapi.Step{Op: shardapi.OpEndLoad, Body: source.UnsureCreates.AppendLast(codec.AppendInt(nil, past+revisionGap))})
}

// Settle is for a Move that has died. It lifts the fence, unless the new shard has been opened, and then reports that routers are still to be told.
func (m *Mover) Settle(ctx context.Context) (cutOver bool, err error) {
	if fenced, err := m.fenced(ctx); !fenced {
		return false, err
	}
	if _, err := livecopy.TakeOver(ctx, m.source, m.target); err != nil {
		return false, err
	}
	target, err := m.target.MoveState(ctx)
	if err == nil && target.Loading {
		return false, m.fence(ctx, shardapi.Open, 0)
	}
	return target.Load == shardapi.SplitLoad, err
}

// HasOpened reports whether a split has opened the new shard.
func (m *Mover) HasOpened(ctx context.Context) (bool, error) {
	target, err := m.target.MoveState(ctx)
	return err == nil && !target.Loading && target.Load == shardapi.SplitLoad, err
}

// Reopen ends the load again, in a new shard that was recovered from a log before its opening. The Mover's own cluster file
// must say that the split is done. If the old shard has not begun to give the keys up, they are first copied once more.
func (m *Mover) Reopen(ctx context.Context, sourceOwns func(context.Context) (bool, error)) error {
	if target, err := m.target.MoveState(ctx); err != nil || !target.Loading {
		return err
	}
	owns, err := sourceOwns(ctx)
	if err == nil {
		_, err = livecopy.TakeOver(ctx, m.target)
	}
	if err == nil && owns {
		err = m.copyAgain(ctx)
	} else if err == nil {
		m.say("%s has given the keys up, so %s has only those that its log had copied", m.source.Name, m.target.Name)
	}
	if err != nil {
		return err
	}
	revision, err := m.source.Revision(ctx)
	if err != nil {
		return err
	}
	return m.endLoad(ctx, revision)
}

// copyAgain raises the fence first, since a recovery of the old shard may have lost that too.
func (m *Mover) copyAgain(ctx context.Context) error {
	if _, err := livecopy.TakeOver(ctx, m.source); err != nil {
		return err
	}
	if err := m.fence(ctx, shardapi.Leaving, 0); err != nil {
		return err
	}
	following, stop := context.WithCancel(ctx)
	defer stop()
	return m.newCopier().Prepare(following, nil)
}

// Purge has the old shard give the keys up, delete its copy and lift the fence. From its first
// step that shard refuses every router with the old map, so they should all have been restarted.
// The Mover's own cluster file must say that the split is done.
func (m *Mover) Purge(ctx context.Context) error {
	target, err := m.target.MoveState(ctx)
	if err != nil {
		return err
	}
	opened := target.Load == shardapi.SplitLoad
	if !opened { // it may have been recovered empty, and then only the old shard shows that there was a cutover
		if opened, err = m.fenced(ctx); !opened && err == nil {
			opened, err = m.Purged(ctx)
		}
		if err != nil {
			return err
		}
	}
	if target.Loading || !opened {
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
	// Any step of fencing would make the fence of a later split last, if that has died in its freeze.
	if fenced, err := m.fenced(ctx); !fenced {
		return err
	}
	if _, err := livecopy.TakeOver(ctx, m.source); err != nil {
		return err
	}
	return m.fence(ctx, shardapi.Open, 0)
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

func (m *Mover) fence(ctx context.Context, level shardapi.FenceLevel, lapse time.Duration) error {
	for _, keys := range m.ranges {
		if err := m.source.Step(ctx, fenceStep(keys, level, lapse)); err != nil {
			return err
		}
	}
	return nil
}

func fenceStep(keys shardapi.KeyRange, level shardapi.FenceLevel, lapse time.Duration) shardapi.Step {
	return shardapi.Step{Op: shardapi.OpFence, Lapse: lapse, Body: shardapi.Fence{Keys: keys, Level: level}.Append(nil)}
}

func (m *Mover) fenced(ctx context.Context) (bool, error) {
	source, err := m.source.MoveState(ctx)
	return slices.ContainsFunc(source.Fences, func(f shardapi.Fence) bool {
		return f.Level >= shardapi.NoAccess && slices.Equal(f.Keys.Start, m.ranges[1].Start)
	}), err
}
