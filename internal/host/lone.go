package host

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/wal"
)

// A shard's only replica has nobody to prove its disk with. After a reboot that disk may be a copy from before
// the shard grew or moved, and the machine cannot tell that from a power cut. So such a replica does not start until
// a quorum of the catalog with other machines in it has the revision that this one runs, or an operator vouches for it.
//
// A founding may likewise be a second one. So a machine that would found a catalog alone first gives the leader
// of any other the time to claim it. If its own file names other machines, it also waits until one has answered.
// So does the catalog's only voter after a reboot, since the catalog may have got other voters and revisions since its disk was copied.
const loneFounderWait = 6 * time.Second

func (s *site) isAlone(id string) bool {
	r := s.replica(id)
	return r != nil && len(r.Shard.Replicas) == 1
}

// holdLoners keeps back the replicas that are alone in their shard, and have not run since the machine booted.
func (l *Local) holdLoners() {
	for _, r := range l.ownReplicas() {
		files, _ := os.ReadDir(l.dir.dataDir(r.ID)) // with none, it serves nothing
		if l.isAlone(r.ID) && len(files) > 0 && !l.ranSinceBoot(r.Process()) && (l.Source != fromInit || l.Revision > 0) {
			l.log.Warn("a shard's only replica has not run since the machine booted, so it waits for the other machines or `keyspace vouch`", "id", r.ID)
			l.unproven = append(l.unproven, r.ID)
		}
	}
}

// proveLoners ends their wait if the clerk's view shows that the machine runs the latest file.
func (l *Local) proveLoners(v adminapi.View) {
	if v.Leader != "" && !votesAlone(v) && v.State.Lineage == l.Lineage && v.State.FileRevision == l.Revision && v.Accepted == v.State.Revision {
		l.unproven = nil
	}
}

func (l *Local) mustSitOut() bool { return l.foundsAlone() || !l.whole && l.isUnprovenLoneVoter() }

func (l *Local) isUnprovenLoneVoter() bool {
	v := l.clerk.View()
	return v.State.Revision > 0 && votesAlone(v) && v.Standing != catalog.Seated
}

func votesAlone(v adminapi.View) bool {
	return len(v.State.Voters) == 1 && v.State.Voters[0].Machine == v.Machine
}

// endSittingOut lets the machine lead if it need wait no longer, and reports whether it did.
func (l *Local) endSittingOut(waited time.Duration, heard bool) bool {
	if l.mustSitOut() {
		knowsNobody := len(l.own.Machines) == 1
		if l.isUnprovenLoneVoter() { // a lone replica that waits for the operator has the same doubt
			knowsNobody = knowsNobody && len(l.clerk.Copy().Cluster.Machines) == 1 && len(l.standing.Load().unproven) == 0
		}
		if waited <= loneFounderWait || !heard && !knowsNobody {
			return false
		}
	}
	if l.isUnprovenLoneVoter() {
		_ = l.clerk.Vouch() // or it waits again at its next start
	}
	l.clerk.StandBack(0)
	return true
}

// foundsAlone reports whether the machine would found a catalog alone, for a lone replica that may have peers elsewhere by now.
func (l *Local) foundsAlone() bool {
	state := l.clerk.Copy()
	return state.Revision == 0 && len(state.Voters) == 1 && l.Source != fromBackup &&
		slices.ContainsFunc(l.ownReplicas(), func(r *topology.Replica) bool { return l.isAlone(r.ID) })
}

// vouchForLoner takes an operator's word that the directory of the replica with ?id= is not an old copy.
func (l *Local) vouchForLoner(r *http.Request) (any, error) {
	id := r.FormValue("id")
	if !slices.Contains(l.unproven, id) {
		return nil, errors.New("it does not answer, and does not wait to be vouched for")
	}
	l.log.Warn("an operator vouches for a shard's only replica", "id", id)
	l.unproven = slices.DeleteFunc(slices.Clone(l.unproven), func(other string) bool { return other == id })
	l.startMissing()
	return nil, nil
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

// outgrownIn returns the replicas that are to stay alone by the site's file, and have other members in a later one.
// The controller gives a lone replica a peer only once its machine has saved a file that wants one, so this directory is an old copy.
func (s *site) outgrownIn(later *topology.Cluster) (ids []string) {
	for _, r := range s.ownReplicas() {
		grown := later.Shard(r.Shard.Name)
		if !s.unconfirmed && s.isAlone(r.ID) && r.Shard.Settled() && grown != nil && (len(grown.Replicas) > 1 || grown.Replicas[0].RaftID != r.RaftID) {
			ids = append(ids, r.ID)
		}
	}
	return ids
}
