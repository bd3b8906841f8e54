package host

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
)

// setAsideLeavers takes the files of replicas that the site no longer runs out
// of data/. If one ever came back, they would pass for current.
func (s *site) setAsideLeavers() error {
	entries, err := os.ReadDir(s.dir.path("data"))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		r := s.cluster.Replica(entry.Name())
		if r == nil || s.runs(r.Machine) {
			continue
		}
		aside := s.dir.path("moved", r.ID)
		if err := errors.Join(s.forgetWitness(r.Process()), os.RemoveAll(aside)); err != nil {
			return err
		}
		if err := os.Rename(s.dir.dataDir(r.ID), aside); err != nil {
			return err
		}
	}
	return disk.OS().SyncDir(s.dir.path("data"))
}

// deleteLeavers deletes at the pace of a bulk shard, since freeing a large file at once stalls other syncs.
func (d dir) deleteLeavers() error {
	root := d.path("moved")
	leavers, err := os.ReadDir(root)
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
	id := wal.Identity{Cluster: s.cluster.ID, Shard: m.Shard.Name, Replica: s.cluster.Replica(m.ID).RaftID}
	return wal.RemoveMachineWitness(id, s.dir.dataDir(m.ID))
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
