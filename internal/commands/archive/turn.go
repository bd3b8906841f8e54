package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/wire/pause"
)

// A turn stands in for a lock, which a bucket lacks. The follower with the latest mark has it.
// One takes it only while the archive does not grow, so it relieves a follower that is dead or stuck, and no other.
type turn struct {
	storage Storage
	mark    string

	mu      sync.Mutex
	checked stamp // by the wall clock, which runs on while the machine is suspended
}

const (
	turnSuffix = ".follower"
	// A follower that works adds two segments to each shard within this time.
	growsWithin = 5 * segmentEvery / 2
)

var (
	errSucceeded = errors.New("another `keyspace backup --follow` has taken the archive over")
	errUnmarked  = errors.New("cannot write to the archive")
)

// takeTurn takes the names at the archive's top.
func takeTurn(ctx context.Context, s Storage, names []string) (*turn, error) {
	last := lastMark(names)
	if grows, err := grows(ctx, s, names); err != nil {
		return nil, err
	} else if grows {
		return nil, fmt.Errorf("%v is in use by another backup", s)
	}
	t := &turn{storage: s, mark: max(stampNow(), stampIn(last)+1).inName() + "_" + rand.Text() + turnSuffix}
	if err := s.Save(ctx, t.mark, backup.Writing(nil)); err != nil {
		return nil, fmt.Errorf("%w: %w", errUnmarked, err)
	}
	pause.For(ctx, segmentEvery) // for the mark of one that began at the same time
	if err := t.check(ctx); err != nil {
		return nil, err
	}
	for _, name := range names {
		if isMark(name) {
			_ = s.Remove(ctx, name) // or the next follower tries
		}
	}
	return t, nil
}

func isMark(name string) bool { return path.Ext(name) == turnSuffix && stampIn(name) != 0 }

func lastMark(names []string) (last string) {
	for _, name := range names {
		if isMark(name) {
			last = max(last, name)
		}
	}
	return last
}

// grows watches the folders among some names for new files.
func grows(ctx context.Context, s Storage, names []string) (bool, error) {
	ends := map[string]string{}
	for _, folder := range names {
		if !strings.HasSuffix(folder, "/") {
			continue
		}
		latest, err := s.ListIn(ctx, folder, folder+stampOf(time.Now().Add(-lately)).inName())
		if err != nil {
			return false, err
		} else if len(latest) > 0 {
			ends[folder] = slices.Max(latest)
		}
	}
	if len(ends) > 0 {
		pause.For(ctx, growsWithin)
	}
	for folder, end := range ends {
		if added, err := s.ListIn(ctx, folder, end); err != nil || len(added) > 1 { // one may have been on its way from a follower that is dead
			return true, err
		}
	}
	return false, nil
}

// check fails unless the follower had the turn a few seconds ago. A nil turn stands for a lock.
func (t *turn) check(ctx context.Context) error {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	now := stampNow()
	if now.time().Sub(t.checked.time()).Abs() < growsWithin {
		return nil
	}
	names, err := t.storage.ListIn(ctx, "", "")
	if err != nil {
		return err
	} else if lastMark(names) > t.mark {
		return errSucceeded
	}
	t.checked = now
	return nil
}
