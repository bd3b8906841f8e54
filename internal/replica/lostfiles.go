package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/state"
)

// What a replica does when files go missing, or prove damaged, while it runs. Its state may then be their last copy.

// mendTries may fail, as when files are still being removed.
const mendTries = 3

// replayed reports whether the state has all that the log knew to be committed when it was opened.
func (c *core) replayed() (done bool) {
	c.drive(func(n *consensus.Node) { done = n.Status().Applied.Index >= c.replayTo })
	return done
}

// mendFiles replaces the files with a snapshot of the state, while the replica serves.
// If that cannot be done it closes the core, which must not go on to acknowledge what it cannot keep.
func (c *core) mendFiles(damage error) {
	c.Log.Error("saving the state in place of lost files", "cause", damage)
	for failures := 0; c.log.CheckFiles() != nil; {
		var err error
		var empty bool
		c.drive(func(n *consensus.Node) { empty = n.Status().Applied.Index == 0 })
		switch {
		case !c.replayed():
		case empty || c.store.Load().Stats().Incomplete:
			err = errors.New("the state is not ready to be saved")
		default:
			err = c.replaceFiles((*state.Store).Snapshot, c.log.SaveSnapshot)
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

func (c *core) replaceFiles(take func(*state.Store) *state.Snapshot, saver snapshotSaver) error {
	if err := c.log.Reclaim(); err != nil {
		return err
	}
	if err := c.save(take, saver); err != nil {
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

// closeState frees the state once the core's loops have ended. If files are lost it first saves the state as a new log,
// and keeps trying until that works, the peers can do without it, or ctx ends.
func (c *core) closeState(ctx context.Context) {
	store := c.store.Load()
	defer store.Close()
	damage := c.log.CheckFiles()
	if damage == nil || c.endedAt == nil {
		return
	}
	c.noteTrouble(fmt.Errorf("saving its state: %w", damage))
	for began, wait := c.now(), reopenEvery; ; wait = min(2*wait, snapshotRetryAfter) {
		err := c.log.Salvage(c.endedAt, func(w io.Writer) error {
			snapshot := store.Snapshot()
			defer snapshot.Close()
			_, err := snapshot.WriteTo(w)
			return err
		})
		if err == nil || ctx.Err() != nil || c.now()-began > giveUpAfter && c.othersHoldAll(ctx) {
			return
		}
		c.noteTrouble(fmt.Errorf("its state is only in memory, so do not stop it: %w; %w", damage, err))
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
}
