package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/replica/wal"
)

// What a replica does while its disk is full, cannot be read, or has lost files.

const (
	// unreadableFor is how long a file must fail to be read before it is taken for damaged.
	unreadableFor = 10 * time.Second
	// mendTries may fail in a row, as when files are still being removed.
	mendTries = 3
)

// makeRoom returns an error if the disk takes no writes, even without the log that the snapshot covers.
func makeRoom(log *wal.Log) error {
	if log.CheckRoom() == nil {
		return nil
	}
	if err := log.Truncate(math.MaxUint64); err != nil {
		return err
	}
	return log.CheckRoom()
}

// An unwritableLog keeps its Node out of Raft. Such a Node still says how far its
// log reaches, which peers that have lost power must know before they can vote.
type unwritableLog struct{ consensus.Log }

func (l unwritableLog) Standing() wal.Standing {
	s := l.Log.Standing()
	s.Proven, s.Why = false, "it takes no writes"
	return s
}

// awaitRoom answers the peers' questions, and frees what it can, until the disk has room, a file is lost or ctx ends.
func (p *process) awaitRoom(ctx context.Context, log *wal.Log) error {
	c, err := newCore(p, log, false)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { c.fail(ctx.Err()) })()
	p.unwritable.Store(c)
	defer p.unwritable.Store(nil)
	return c.runLoops(context.WithoutCancel(ctx), c.applyLoop, c.shrinkLoop, func() {
		for c.await(time.After(reopenEvery)) {
			if damage := log.CheckFiles(); damage != nil {
				c.fail(damage)
			} else if log.CheckRoom() == nil {
				c.fail(errors.New("the disk has room again"))
			}
		}
	})
}

// shrinkLoop replaces the log of a replica that awaits room with a snapshot, if that is much smaller.
func (c *core) shrinkLoop() {
	hard, _, _ := c.log.InitialState() // which has no error
	for wait := reopenEvery; c.await(time.After(wait)); {
		var replayed bool
		c.drive(func(n *consensus.Node) { replayed = n.Status().Applied.Index >= hard.GetCommit() })
		if replayed && c.snapshotDue() {
			// With no new entries, no compaction's grace would end.
			if err := c.replaceFiles((*state.Store).CompactedSnapshot); err != nil && c.ctx.Err() == nil {
				c.Log.Warn("could not save a snapshot", "error", err)
			}
			wait = snapshotRetryAfter
		}
	}
}

// othersHoldAll reports whether a majority without this replica, whose log is closed, holds all the data.
// That is so if the shard has a leader that commits, or if the logs of a majority are intact, since each write reached one of them.
func (p *process) othersHoldAll(ctx context.Context) bool {
	replicas, intact := p.self.Shard.Replicas, map[uint64]int{} // by history
	return slices.ContainsFunc(replicas, func(r *topology.Replica) bool {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		var s Status
		if r == p.self || p.ask(ctx, r, http.MethodGet, "/status", &s) != nil || s.ID != r.ID {
			return false
		}
		if s.Intact && len(s.Voters) == len(replicas) { // while the shard grows, a write may have reached fewer
			intact[s.History]++
		}
		return s.Role == RoleLeader && s.Healthy || intact[s.History] > len(replicas)/2
	})
}

// mendFiles replaces missing or damaged files with a snapshot of the state, which may be their last copy.
// If that cannot be done it closes the core, and the peers rebuild the replica.
func (c *core) mendFiles(damage error) {
	c.Log.Error("saving the state in place of lost files", "cause", damage)
	for failures := 0; c.log.CheckFiles() != nil; {
		err := errors.New("the state is not ready to be saved")
		if c.readable.Load() {
			err = c.replaceFiles((*state.Store).Snapshot)
		}
		if err != nil {
			if failures++; failures == mendTries {
				c.fail(fmt.Errorf("%w; %w", damage, err))
			}
		}
		// Entries that the snapshot does not cover may keep a lost segment in use until the next.
		if !c.await(time.After(snapshotCheckEvery)) {
			return
		}
	}
}

func (c *core) replaceFiles(take func(*state.Store) *state.Snapshot) error {
	if err := c.log.Reclaim(); err != nil {
		return err
	}
	if err := c.save(take); err != nil {
		return err
	}
	if err := c.log.Truncate(math.MaxUint64); err != nil || c.log.CheckFiles() == nil {
		return err
	}
	// A lost segment has entries after the snapshot, and without a quorum no later one will cover them.
	if err := c.log.Rewrite(); err != nil {
		return err
	}
	return c.log.Truncate(math.MaxUint64)
}
