package host

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/pause"
)

// movedSuffix marks the files of a leaver that stay in data/, since that is a disk of its own.
const movedSuffix = ".moved"

// setAsideLeavers takes away the files of members that the site no longer runs, to make room for their successors, and of old copies.
// An old copy may have served alone, and so hold writes that no other replica has. Nothing deletes it.
func (s *site) setAsideLeavers(oldCopies []string) error {
	entries, err := os.ReadDir(s.dir.path("data"))
	if err != nil || s.unconfirmed {
		return err
	}
	for _, entry := range entries {
		id, here := entry.Name(), s.replica(entry.Name())
		owner, shard := s.ownerOf(s.dir.dataDir(id))
		switch {
		case shard == nil || shard.ReplicaID(owner.Replica) != id:
			continue
		case slices.Contains(oldCopies, id):
			err = errors.Join(wal.RemoveMachineWitness(owner, s.dir.dataDir(id)), s.dir.setAsideForGood(id))
		case here == nil || here.RaftID != owner.Replica:
			err = errors.Join(wal.RemoveMachineWitness(owner, s.dir.dataDir(id)), s.dir.setAsideMoved(id, owner.Replica))
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(disk.OS().SyncDir(s.dir.path("data")), s.forgetLeaversCaps())
}

// ownerOf returns the member whose log is in a folder. The shard is nil if that holds no log of this cluster.
func (s *site) ownerOf(folder string) (wal.Identity, *topology.Shard) {
	_, err := wal.PeekHistory(disk.OS(), folder, wal.Identity{})
	if foreign, ok := errors.AsType[*wal.ForeignError](err); ok && foreign.Owner.Cluster == s.cluster.ID {
		return foreign.Owner, s.cluster.Shard(foreign.Owner.Shard)
	}
	return wal.Identity{}, nil
}

func (d dir) setAsideMoved(id string, member uint64) error {
	name := fmt.Sprintf("%s.%d.%d", id, member, time.Now().UnixNano())
	err := os.Rename(d.dataDir(id), d.path("moved", name))
	if errors.Is(err, syscall.EXDEV) {
		return os.Rename(d.dataDir(id), d.dataDir(name+movedSuffix))
	}
	return err
}

func (d dir) setAsideForGood(id string) error {
	return os.Rename(d.dataDir(id), d.dataDir(fmt.Sprintf("%s.%d.old", id, time.Now().UnixNano())))
}

// forgetLeaversCaps keeps a router that comes back from bringing caps that were lifted meanwhile.
func (s *site) forgetLeaversCaps() error {
	entries, err := os.ReadDir(s.dir.path("run"))
	for _, entry := range entries {
		id, isCaps := strings.CutSuffix(entry.Name(), quota.CapsSuffix)
		if r := s.cluster.Router(id); isCaps && (r == nil || !s.runs(r.Machine)) {
			err = errors.Join(err, os.Remove(s.dir.path("run", entry.Name())))
		}
	}
	return err
}

// deleteLeavers deletes the files that have been set aside, if their group proves that their member was removed.
func (c asker) deleteLeavers(ctx context.Context) error {
	d := c.site.dir
	removed := func(folder string) bool { return c.wasRemoved(ctx, folder) }
	return errors.Join(d.deleteIn(d.path("moved"), "", removed), d.deleteIn(d.path("data"), movedSuffix, removed))
}

// wasRemoved asks the leader, since a cluster file may be wrong. The leader of another lineage cannot say, as it may lack what the folder has.
func (c asker) wasRemoved(ctx context.Context, folder string) bool {
	owner, shard := c.site.ownerOf(folder)
	if shard == nil {
		return false
	}
	history, unread := wal.PeekHistory(disk.OS(), folder, owner)
	ctx, cancel := context.WithTimeout(ctx, askAgain)
	defer cancel()
	_, report, err := c.Members(ctx, shard)
	for !report.Settled && pause.For(ctx, askAgain/40) { // leadership may just have moved
		_, report, err = c.Members(ctx, shard)
	}
	return unread == nil && err == nil && report.ProvesRemoval(owner.Replica) && (history.Name() == report.History || history == wal.History{})
}

// deleteIn deletes the folders with a suffix that may go, at the pace of a bulk shard, since freeing a large file at once stalls other syncs.
func (d dir) deleteIn(root, suffix string, mayGo func(folder string) bool) error {
	leavers, err := os.ReadDir(root)
	leavers = slices.DeleteFunc(leavers, func(entry fs.DirEntry) bool {
		return !strings.HasSuffix(entry.Name(), suffix) || !mayGo(filepath.Join(root, entry.Name()))
	})
	if err != nil || len(leavers) == 0 {
		return err
	}
	paced, err := disk.ForReplica(disk.Options{Dir: root, RunDir: d.path("run"), Bulk: true})
	if err != nil {
		return err
	}
	for _, leaver := range leavers {
		top := filepath.Join(root, leaver.Name())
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

func (s *site) forgetWitness(m topology.Process) error {
	return wal.RemoveMachineWitness(s.identity(m), s.dir.dataDir(m.ID))
}

func (s *site) identity(m topology.Process) wal.Identity {
	return wal.Identity{Cluster: s.cluster.ID, Shard: m.Shard.Name, Replica: m.Member}
}

// Release frees the shared memory that a stopped cluster's directory has on
// this machine. Call it before deleting the directory. If the cluster does run
// again, it recovers as it would after a reboot.
func Release(path string) error {
	s, err := openSite(path)
	if err != nil {
		return err
	}
	err = disk.RemovePace(s.dir.path("run"), s.dir.path("data"))
	for _, m := range s.processes() {
		if m.Kind == topology.ReplicaKind {
			err = errors.Join(err, s.forgetWitness(m))
		}
	}
	return err
}
