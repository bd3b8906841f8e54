package host

import (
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
)

// movedSuffix marks the files of a leaver that stay in data/, since that is a disk of its own.
const movedSuffix = ".moved"

// setAsideLeavers takes away the files of replicas that the site no longer runs, and
// old copies. If one ever came back, they would pass for current.
// An old copy may have served alone, and so hold writes that no other replica has. Nothing deletes it.
func (s *site) setAsideLeavers(oldCopies []string) error {
	entries, err := os.ReadDir(s.dir.path("data"))
	if err != nil || s.unconfirmed {
		return err
	}
	for _, entry := range entries {
		r := s.cluster.Replica(entry.Name())
		setAside := s.dir.setAsideMoved
		switch {
		case r == nil:
			continue
		case slices.Contains(oldCopies, r.ID):
			setAside = s.dir.setAsideForGood
		case s.runs(r.Machine):
			continue
		}
		if err := s.forgetWitness(r.Process()); err != nil {
			return err
		}
		if err := setAside(r.ID); err != nil {
			return err
		}
	}
	return errors.Join(disk.OS().SyncDir(s.dir.path("data")), s.forgetLeaversCaps())
}

func (d dir) setAsideMoved(id string) error {
	aside, beside := d.path("moved", id), d.dataDir(id+movedSuffix)
	if err := errors.Join(os.RemoveAll(aside), os.RemoveAll(beside)); err != nil {
		return err
	}
	err := os.Rename(d.dataDir(id), aside)
	if errors.Is(err, syscall.EXDEV) {
		return os.Rename(d.dataDir(id), beside)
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

func (d dir) deleteLeavers() error {
	return errors.Join(d.deleteIn(d.path("moved"), ""), d.deleteIn(d.path("data"), movedSuffix))
}

// deleteIn deletes the folders with a suffix at the pace of a bulk shard, since freeing a large file at once stalls other syncs.
func (d dir) deleteIn(root, suffix string) error {
	leavers, err := os.ReadDir(root)
	leavers = slices.DeleteFunc(leavers, func(entry fs.DirEntry) bool { return !strings.HasSuffix(entry.Name(), suffix) })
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
	return wal.Identity{Cluster: s.cluster.ID, Shard: m.Shard.Name, Replica: s.cluster.Replica(m.ID).RaftID}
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
