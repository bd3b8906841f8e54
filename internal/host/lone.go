package host

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"os"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/wal"
)

// A shard's only replica has nobody to prove its disk with. After a reboot that disk may be a copy from before
// the shard grew or moved, and the machine cannot tell that from a power cut. So such a replica does not start until
// the other machines show that the cluster file has not changed since (see isCurrent), or an operator vouches for it.
//
// A founding may likewise be a second one. It sits out the first rounds of asking, in which the other machines offer
// their file. If its own file names any, it goes on waiting, through restarts too, until one of them has been heard.
const loneRounds = 3

// holdLoners keeps back the replicas that are alone in their shard, and are new or have not run since the machine booted.
func (l *Local) holdLoners() {
	for _, r := range l.ownReplicas() {
		files, _ := os.ReadDir(l.dir.dataDir(r.ID)) // with none, it serves nothing
		switch {
		case len(r.Shard.Replicas) > 1:
		case l.Unheard:
			l.sittingOut = append(l.sittingOut, r.ID)
		case len(files) > 0 && !l.ranSinceBoot(r.Process()):
			l.log.Warn("a shard's only replica has not run since the machine booted, so it waits for the other machines or `keyspace vouch`", "id", r.ID)
			l.sittingOut, l.unproven = append(l.sittingOut, r.ID), append(l.unproven, r.ID)
		}
	}
}

// isCurrent reports whether the answers of other machines prove that no command has made a later file than the site's.
// A command first reserves its generation on machines with most of the replicas, so any with half of them include one that knows.
func (s *site) isCurrent(answers map[string]adminapi.MachineFile) bool {
	all, agreeing := 0, 0
	for _, shard := range s.cluster.Shards {
		all += len(shard.Replicas)
	}
	for _, m := range adminapi.Stores(s.cluster) {
		if a, ok := answers[m.Name]; ok && !a.Unconfirmed && a.Generation == s.cluster.Generation && a.Heritage.Reserved <= a.Generation {
			agreeing += len(replicasOn(s.cluster, m))
		}
	}
	return 2*agreeing >= all
}

// vouchForLoner takes an operator's word that the directory of the replica with ?id= is not an old copy.
func (l *Local) vouchForLoner(r *http.Request) (any, error) {
	id := r.FormValue("id")
	switch {
	case slices.Contains(l.oldCopies, id):
		return nil, errors.New("its shard has replicas on other machines by now, and it waits for them")
	case !slices.Contains(l.sittingOut, id):
		return nil, errors.New("it does not answer, and does not wait to be vouched for")
	}
	l.log.Warn("an operator vouches for a shard's only replica", "id", id)
	l.unproven = slices.DeleteFunc(slices.Clone(l.unproven), func(other string) bool { return other == id })
	return nil, nil
}

// stillUnproven returns the unproven replicas that the site's file leaves here and alone. The others have peers to prove them.
func (s *site) stillUnproven() []string {
	return slices.DeleteFunc(slices.Clone(s.unproven), func(id string) bool {
		r := s.replica(id)
		return r == nil || len(r.Shard.Replicas) > 1
	})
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
// A peer that is silent may have data too, so the replicas that have only such peers are in doubt.
func (c asker) outgrown(ctx context.Context, given, later *topology.Cluster) (old, inDoubt []string) {
	if given == nil {
		return nil, nil
	}
	for _, r := range replicasOn(given, given.Machine(c.site.Machines[0])) {
		grown := later.Shard(r.Shard.Name)
		if len(r.Shard.Replicas) > 1 || grown == nil || len(grown.Replicas) == 1 && grown.Replicas[0].RaftID == r.RaftID {
			continue
		}
		peers := slices.DeleteFunc(c.Patient().DescribeShard(ctx, grown).Replicas, func(peer adminapi.ReplicaStatus) bool { return peer.Member == r.RaftID })
		switch {
		case slices.ContainsFunc(peers, func(peer adminapi.ReplicaStatus) bool { return peer.Applied > 1 }):
			old = append(old, r.ID)
		case slices.ContainsFunc(peers, func(peer adminapi.ReplicaStatus) bool { return !peer.Empty() }):
			inDoubt = append(inDoubt, r.ID)
		}
	}
	return old, inDoubt
}

// barOldCopies stops replicas that their shard may have outgrown, while too few machines answer for its file to be taken.
func (l *Local) barOldCopies(ids []string) {
	for _, id := range ids {
		if !slices.Contains(l.oldCopies, id) {
			l.log.Error("the shard has grown and may have gone on without this directory, so its replica here waits for its peers", "id", id)
			l.oldCopies, l.sittingOut = append(l.oldCopies, id), append(l.sittingOut, id)
			l.stopInOrder([]topology.Process{l.replica(id).Process()})
		}
	}
}

// noteHeard ends the waits that other machines' answers can end. They were asked by a site that was as then.
func (l *Local) noteHeard(then *site, answers map[string]adminapi.MachineFile) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unproven) > 0 && then.isCurrent(answers) {
		l.unproven = nil
	}
	if !l.Unheard || l.cancel == nil || len(answers) == 0 && len(l.cluster.Machines) > 1 {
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

// releaseLoners starts the lone replicas that have sat out, but for those that may be old copies.
func (l *Local) releaseLoners() {
	switch {
	case l.cancel == nil || len(l.sittingOut) == 0:
	case l.Unheard:
		l.noteDoubt(errors.New("a shard of one replica is founded once another machine of the file answers, since it may have grown there"))
	default:
		l.sittingOut = slices.DeleteFunc(l.sittingOut, func(id string) bool { return !slices.Contains(l.oldCopies, id) && !slices.Contains(l.unproven, id) })
		l.startMissing()
	}
}
