package host

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/wal"
)

// A shard's only replica has nobody to prove its disk with. After a reboot that disk may be a copy from before
// the shard grew, and a founding may be a second one, by a file that does not even name the other machines.
// So the replica sits out the first rounds of asking, in which those offer their file.
// If they are all out of reach, nothing tells this from a power cut. But a founding
// by a file that names other machines goes on waiting, through restarts too, until one of them has been heard.
const loneRounds = 3

// unprovenLoners returns the site's replicas that are alone in their shard, and are new or have not run since the machine booted.
func (s *site) unprovenLoners() (ids []string) {
	for _, m := range s.processes() {
		if isReplica(m) && len(m.Shard.Replicas) == 1 && (s.Unheard || !s.ranSinceBoot(m)) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// ranSinceBoot reports whether a replica has run from this directory since the machine booted.
func (s *site) ranSinceBoot(m topology.Process) bool {
	witness, err := wal.MachineWitness(s.identity(m), s.dir.dataDir(m.ID))
	if err != nil {
		return false // the replica reports a failure
	}
	seen, err := witness.Load()
	return err == nil && seen.Write > 0
}

// outgrown returns the replicas that are alone in the given file, and have peers with data in a later one.
// A lone replica gains peers only once its own directory has their names, so this directory is an old copy.
func (c asker) outgrown(ctx context.Context, given, later *topology.Cluster) (ids []string) {
	if given == nil {
		return nil
	}
	for _, r := range replicasOn(given, given.Machine(c.site.Machines[0])) {
		if grown := later.Shard(r.Shard.Name); len(r.Shard.Replicas) == 1 && grown != nil &&
			slices.ContainsFunc(c.Patient().DescribeShard(ctx, grown).Replicas, func(peer adminapi.ReplicaStatus) bool { return peer.ID != r.ID && peer.Applied > 1 }) {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// barOldCopies stops replicas that their shard has outgrown, though too few machines answer for its file to be taken.
func (l *Local) barOldCopies(ids []string) {
	for _, id := range ids {
		if !slices.Contains(l.oldCopies, id) {
			l.log.Error("the shard has grown and gone on without this directory, so its replica here waits for the cluster's file", "id", id)
			l.oldCopies, l.sittingOut = append(l.oldCopies, id), append(l.sittingOut, id)
			l.stopInOrder([]topology.Process{l.cluster.Replica(id).Process()})
		}
	}
}

// noteHeard ends a founding's wait for another machine. answered says that one has.
func (l *Local) noteHeard(answered bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.Unheard || l.cancel == nil || !answered && len(l.cluster.Machines) > 1 {
		return nil
	}
	l.Unheard = false
	return l.saveHost()
}

// formerLoners returns the first machines of the shards that have grown, which the file may no longer name. They go by their addresses.
func (s *site) formerLoners() (machines []*topology.Machine) {
	for _, address := range s.Heritage.FirstMachines {
		if m := s.cluster.MachineAt(address); s.isStore(s.Machines[0]) && (m == nil || !s.runs(m)) {
			machines = append(machines, cmp.Or(m, &topology.Machine{Name: address, AdminAddress: address}))
		}
	}
	return machines
}

// possibleLoners is for a directory that an earlier release has left, which did not note where shards grew from.
// It returns the supervisors' addresses of the machines that may have been a first one.
func (s *site) possibleLoners() (addresses []string) {
	if s.cluster.Generation == 0 { // no shard has grown
		return nil
	}
	for _, m := range s.informants() {
		addresses = append(addresses, m.AdminAddress)
	}
	return addresses
}

// releaseLoners starts the lone replicas that have sat out, but for those that are known to be old copies.
func (l *Local) releaseLoners() {
	switch {
	case l.cancel == nil || len(l.sittingOut) == 0:
	case l.Unheard:
		l.noteDoubt(errors.New("a shard of one replica is founded once another machine of the file answers, since it may have grown there"))
	default:
		l.sittingOut = slices.DeleteFunc(l.sittingOut, func(id string) bool { return !slices.Contains(l.oldCopies, id) })
		l.startMissing()
	}
}
