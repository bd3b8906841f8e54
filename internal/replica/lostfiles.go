package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/pause"
)

// What a replica does when files go missing, or prove damaged, while it runs. Its state may then be their last copy.

// mendTries may fail, as when files are still being removed.
const mendTries = 3

func (s *saver) replayed() (done bool) {
	var applied uint64
	s.drive(func(n *consensus.Node) { applied, done = n.Status().Applied.Index, true })
	return done && s.hasReplayed(applied)
}

// mendFiles replaces the files with a snapshot of the state, while the replica serves.
// If that cannot be done it closes the core, which must not go on to acknowledge what it cannot keep.
func (s *saver) mendFiles(damage error) {
	s.Log.Error("saving the state in place of lost files", "cause", damage)
	for failures := 0; s.log.CheckFiles() != nil; {
		var err error
		var empty bool
		s.drive(func(n *consensus.Node) { empty = n.Status().Applied.Index == 0 })
		switch {
		case !s.replayed():
		case empty || s.store.Load().Stats().Incomplete:
			err = errors.New("the state is not ready to be saved")
		default:
			err = s.replaceFiles((*state.Store).Snapshot, s.log.SaveSnapshot)
		}
		if err != nil {
			if failures++; failures == mendTries {
				s.fail(fmt.Errorf("%w; %w", damage, err))
			}
		}
		// Entries that the snapshot does not cover may keep a lost segment in use until the next.
		if !s.await(time.After(pause.ToBeat(snapshotCheckEvery))) {
			return
		}
	}
}

func (s *saver) replaceFiles(take func(*state.Store) *state.Snapshot, write snapshotWriter) error {
	if err := s.log.Reclaim(); err != nil {
		return err
	}
	if err := s.save(take, write); err != nil {
		return err
	}
	if err := s.log.Truncate(math.MaxUint64); err != nil || s.log.CheckFiles() == nil {
		return err
	}
	// A lost segment has entries after the snapshot, and without a quorum no later one will cover them.
	return s.log.Repack()
}

// closeState frees the state once the core's loops have ended. If files are lost it first saves the state as a new log,
// and keeps trying until that works, the peers can do without it, or ctx ends.
func (s *saver) closeState(ctx context.Context, endedAt *raftpb.SnapshotMetadata) {
	store := s.store.Load()
	defer store.Close()
	if endedAt == nil {
		return
	}
	damage := s.scrubLast()
	if damage == nil {
		return
	}
	s.noteTrouble(fmt.Errorf("saving its state: %w", damage))
	for began, wait := s.now(), reopenEvery; ; wait = min(2*wait, snapshotRetryAfter) {
		err := s.log.Salvage(endedAt, func(w io.Writer) error {
			snapshot := store.Snapshot()
			defer snapshot.Close()
			_, err := snapshot.WriteTo(w)
			return err
		})
		if err == nil || ctx.Err() != nil || s.now()-began > giveUpAfter && s.othersHoldAll(ctx) {
			return
		}
		s.noteTrouble(fmt.Errorf("its state is only in memory, so do not stop it: %w; %w", damage, err))
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
}
