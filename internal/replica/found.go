package replica

import (
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
)

// Found makes the files of one replica of a new, empty shard. The shard starts once all its replicas are up.
func Found(cluster *topology.Cluster, id, dataDir string) error {
	self, err := find(cluster, id)
	if err != nil {
		return err
	}
	return FoundFrom(cluster, id, dataDir, 0, writeEmpty(self.Shard))
}

// FoundNewest is Found for a new cluster. That has no older build to go back to, so its first leader puts the newest version in force.
func FoundNewest(cluster *topology.Cluster, id, dataDir string) error {
	if err := Found(cluster, id, dataDir); err != nil {
		return err
	}
	return requireNewest(cluster, id, dataDir)
}

// FoundRestored is FoundFrom for a backup. Whatever that one's cluster version, its new epoch begins by the newest one's rules.
func FoundRestored(cluster *topology.Cluster, id, dataDir string, epoch uint64, writeState func(io.Writer) error) error {
	if err := FoundFrom(cluster, id, dataDir, epoch, writeState); err != nil {
		return err
	}
	return requireNewest(cluster, id, dataDir)
}

func writeEmpty(group *topology.Shard) func(io.Writer) error {
	return func(w io.Writer) error {
		store := EmptyState(group)
		defer store.Close()
		if group.Split == topology.Copying {
			if err := store.AwaitSplit(); err != nil {
				return err
			}
		}
		snapshot := store.Snapshot()
		defer snapshot.Close()
		_, err := snapshot.WriteTo(w)
		return err
	}
}

// FoundFrom is Found for a shard that starts with the state that writeState writes.
//
// If epoch is above that state's own, the first leader jumps the revision before it
// serves. Once a majority that was given the same state serves, any other replica drops its own and copies it.
func FoundFrom(cluster *topology.Cluster, id, dataDir string, epoch uint64, writeState func(io.Writer) error) error {
	self, err := find(cluster, id)
	if err != nil {
		return err
	}
	// A witness left by an earlier life of this directory would take the new log for an old copy.
	if err := wal.RemoveMachineWitness(identity(cluster, self), dataDir); err != nil {
		return err
	}
	origin := xxhash.New()
	hashState := func(w io.Writer) error { return writeState(io.MultiWriter(w, origin)) }
	if err := wal.Found(disk.OS(), dataDir, identity(cluster, self), members(self.Shard), hashState); err != nil || epoch == 0 {
		return err
	}
	log, err := wal.Open(wal.Options{FS: disk.OS(), Dir: dataDir, Identity: identity(cluster, self)})
	if err != nil {
		return err
	}
	return errors.Join(log.SetLineage(wal.Lineage{History: wal.History{Epoch: epoch}, Origin: origin.Sum64()}), log.Close())
}
