package host

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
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
	return disk.OS().SyncDir(s.dir.path("data"))
}

// ownerOf returns the member whose log is in a folder. The shard is nil if that holds no log of this cluster.
func (s *site) ownerOf(folder string) (wal.Identity, *topology.Shard) {
	if owner, ok := wal.PeekOwner(disk.OS(), folder); ok && owner.Cluster == s.cluster.ID {
		return owner, s.cluster.Shard(owner.Shard)
	}
	return wal.Identity{}, nil
}

func (d dir) setAsideMoved(id string, member uint64) error {
	return d.setAsideAs(id, fmt.Sprintf("%s.%d.%d", id, member, time.Now().UnixNano()))
}

func (d dir) setAsideAs(id, name string) error {
	err := os.Rename(d.dataDir(id), d.path("moved", name))
	if errors.Is(err, syscall.EXDEV) {
		return os.Rename(d.dataDir(id), d.dataDir(name+movedSuffix))
	}
	return err
}

func (d dir) setAsideForGood(id string) error {
	return os.Rename(d.dataDir(id), d.dataDir(fmt.Sprintf("%s.%d.old", id, time.Now().UnixNano())))
}

func (s *site) forgetWitness(m topology.Process) error {
	return wal.RemoveMachineWitness(s.identity(m), s.dir.dataDir(m.ID))
}

func (s *site) identity(m topology.Process) wal.Identity {
	return wal.Identity{Cluster: s.cluster.ID, Shard: m.Shard.Name, Replica: m.Member}
}

func (s *site) catalogIdentity() wal.Identity { return wal.Identity{Cluster: s.cluster.ID} }

// Release frees the shared memory that a stopped cluster's directory has on
// this machine. Call it before deleting the directory. If the cluster does run
// again, it recovers as it would after a reboot.
func Release(path string) error {
	s, err := openSite(path)
	if err != nil {
		return err
	}
	err = errors.Join(disk.RemovePace(s.dir.path("run"), s.dir.path("data")), wal.RemoveMachineWitness(s.catalogIdentity(), string(s.dir)))
	for _, m := range s.processes() {
		if m.Kind == topology.ReplicaKind {
			err = errors.Join(err, s.forgetWitness(m))
		}
	}
	return err
}
