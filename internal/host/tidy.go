package host

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	tidyAgain = 30 * time.Second
	keptAgain = 5 * time.Second // while old stripes wait
	proofWait = 2 * time.Second // leadership may just have moved
)

// droppedPrefix marks files that need no more proof to be deleted.
const droppedPrefix = "dropped."

// A tidier knows whether the files that have been set aside have had their turn since the machine's file last changed.
type tidier struct {
	due, done atomic.Uint64 // revisions
	woken     chan struct{}
}

func (t *tidier) wake(revision uint64) {
	t.due.Store(revision)
	select {
	case t.woken <- struct{}{}:
	default:
	}
}

func (t *tidier) busy() bool { return t.due.Load() != t.done.Load() }

// keepTidy deletes the files that have been set aside, once their shard proves that it has no need of them.
func (l *Local) keepTidy(ctx context.Context) {
	for ctx.Err() == nil {
		l.mu.Lock()
		now, revision := l.site, l.tidier.due.Load()
		l.mu.Unlock()
		again, whole := tidyAgain, map[string]bool{}
		mayGo := func(folder string) bool {
			kept, ok := now.keptIn(folder)
			if !ok {
				return now.wasRemoved(ctx, l.client, folder, l.log)
			}
			shard := now.cluster.Shard(kept.Shard)
			if shard.Edition.Number <= kept.Edition {
				return false
			}
			if _, asked := whole[shard.Name]; !asked {
				again, whole[shard.Name] = keptAgain, isWhole(ctx, l.client, shard)
			}
			return whole[shard.Name]
		}
		if err := errors.Join(now.dir.deleteIn(now.dir.path("moved"), "", mayGo), now.dir.deleteIn(now.dir.path("data"), movedSuffix, mayGo)); err != nil {
			l.log.Warn("the files of a replica that has left could not be deleted", "error", err)
		}
		l.tidier.done.Store(revision)
		select {
		case <-l.tidier.woken:
		case <-time.After(again):
		case <-ctx.Done():
		}
	}
}

// wasRemoved asks the leader, since the catalog only has the group's word. The leader of another history cannot say, as it may lack what the folder has.
// The files also stay while a member is down, in case the shard needs them to recover.
func (s *site) wasRemoved(ctx context.Context, client *adminapi.Client, folder string, log *slog.Logger) bool {
	owner, shard := s.ownerOf(folder)
	if shard == nil {
		return false
	}
	history, unread := wal.PeekHistory(disk.OS(), folder, owner)
	if unread != nil {
		log.Warn("the files of a replica that has left cannot be read, so they stay: delete them once its shard is healthy", "folder", folder, "error", unread)
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, proofWait)
	defer cancel()
	for {
		_, report, err := client.Members(ctx, shard)
		if err == nil && report.Settled && !slices.ContainsFunc(report.In(roster.Voter), func(id uint64) bool { return report.Health[id] == roster.Down }) {
			return report.ProvesRemoval(owner.Replica) && (history.Name() == report.History || history == wal.History{})
		}
		if !pause.For(ctx, proofWait/40) {
			return false
		}
	}
}

// deleteIn deletes the folders with a suffix that may go, slowly, since freeing a large file at once stalls other syncs.
func (d dir) deleteIn(root, suffix string, mayGo func(folder string) bool) error {
	leavers, err := os.ReadDir(root)
	leavers = slices.DeleteFunc(leavers, func(entry fs.DirEntry) bool {
		return !strings.HasSuffix(entry.Name(), suffix) || !isDropped(entry) && !mayGo(filepath.Join(root, entry.Name()))
	})
	if err != nil || len(leavers) == 0 {
		return err
	}
	paced, err := disk.ForReplica(disk.Options{Dir: root, RunDir: d.path("run"), Bulk: true, Leisurely: true})
	if err != nil {
		return err
	}
	for _, leaver := range leavers {
		// The proof is read from the files, so the name must stand for it if the deletion is interrupted.
		top := filepath.Join(root, droppedPrefix+strings.TrimPrefix(leaver.Name(), droppedPrefix))
		if !isDropped(leaver) {
			if err := errors.Join(os.Rename(filepath.Join(root, leaver.Name()), top), disk.OS().SyncDir(root)); err != nil {
				return err
			}
		}
		err := filepath.WalkDir(top, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			return paced.Remove(name)
		})
		if err := errors.Join(err, os.RemoveAll(top)); err != nil {
			return err
		}
	}
	return nil
}

func isDropped(folder fs.DirEntry) bool { return strings.HasPrefix(folder.Name(), droppedPrefix) }
