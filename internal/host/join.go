package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A restore keeps the cluster's ID and often its file, so machines that it left behind can look like the cluster.
//
// Invariant: a directory that holds a restore's data never follows an earlier lineage, unless that has a quorum
// and the same members, which makes it the restore of one machine beside a cluster that runs on.
// A machine that has a lineage leaves it only for a later restore's, as succession.go allows. For a new directory, see unbidden.go.

// A source is what a founder's replicas came from.
type source string

const (
	fromInit    source = "init"
	fromBackup  source = "backup"
	fromEarlier source = "earlier" // a directory that has run without a catalog, or has lost its copy
)

// A joiner is a machine that weighs another lineage.
type joiner struct {
	site    *site
	state   *catalog.State
	own     *topology.Cluster
	answers answers
}

var (
	errNobody     = errors.New("no machine that has run the cluster answers. Only a new cluster needs --init")
	errLeftBehind = errors.New("a restore has left this machine behind: stop it, move its directory aside, and start it with a new one")
)

// considerJoining takes the latest lineage among some answers that the machine may join, and otherwise notes why not.
func (l *Local) considerJoining(ctx context.Context, all answers) {
	j := joiner{&l.standing.Load().site, l.clerk.Copy().State, l.own, all}
	var refusal error
	for _, state := range all.latest() {
		if j.state.Revision > 0 && state.Lineage.Epoch <= j.state.Lineage.Epoch && !j.isOutlived(state.Lineage) {
			continue
		}
		file, err := l.clerk.Own.ParseLater([]byte(state.File))
		if err == nil && j.state.Revision > 0 && !j.hasStore(state.Lineage, file) {
			continue // a restore with a clock that was behind has left only routers with it
		}
		if err == nil {
			err = j.check(state, file, file.Machine(l.clerk.NameIn(file)) != nil)
		}
		if (err == nil || errors.Is(err, errLeftBehind)) && j.state.Revision > 0 {
			err = cmp.Or(l.checkEnded(ctx, j, state.Lineage), err)
		}
		if err == nil && j.site.unconfirmed && j.site.isBeingFounded(ctx, l.client, state, file) {
			err = errBeingFounded
		}
		if err == nil {
			l.log.Info("this machine joins the cluster", "generation", file.Generation)
			l.update(func() {
				l.outside, l.leftBehind = "", ""
				l.clerk.Take(state)
			})
			return
		}
		refusal = cmp.Or(refusal, err)
	}
	if j.site.unconfirmed && refusal == nil {
		if refusal = errNobody; j.anyStore(func(v adminapi.View) bool { return v.Founding }) {
			refusal = errBeingFounded
		}
	}
	l.noteRefusal(refusal)
}

func (l *Local) noteRefusal(refusal error) {
	if refusal == nil {
		return
	}
	l.update(func() {
		if errors.Is(refusal, errLeftBehind) {
			l.leftBehind = refusal.Error()
			l.stopInOrder(slices.DeleteFunc(l.processes(), isReplica))
		}
		if l.outside != refusal.Error() {
			l.outside = refusal.Error()
			l.log.Warn("this machine has not joined the cluster", "why", refusal)
		}
	})
}

// check passes if the machine may take a committed state of another lineage.
func (j joiner) check(state *catalog.State, file *topology.Cluster, listed bool) error {
	earlier := j.state.Revision == 0 && j.site.Source == fromEarlier
	switch {
	case !listed && (!earlier || !j.mostStores(j.answers.of(state.Lineage))): // or it learns that it has been dropped
		return fmt.Errorf("the cluster runs generation %d, which has no machine %s: `keyspace apply` adds one, and so does --join", file.Generation, j.site.Machines[0])
	case j.site.unconfirmed:
		if j.anyStore(func(v adminapi.View) bool { return v.Founding && v.State.Lineage.Epoch > state.Lineage.Epoch }) {
			return errors.New("other machines are being restored: restore this one too, or wait for them")
		}
	case j.state.Revision > 0:
		if !j.sameMembers(file) {
			return errLeftBehind
		}
	case j.site.Source == fromBackup:
		led := j.isLed(state.Lineage)
		if !led || !j.sameMembers(file) {
			return errors.New("it is restored, and waits for most machines with replicas to be. To join a cluster that runs on, that must have a quorum, and this machine its current file")
		}
	case earlier && !j.sameMembers(file) && state.Lineage.Epoch < slices.Min(j.site.epochs()):
		return errors.New("the machines that answer are from before its last restore")
	}
	return nil
}

// isOutlived reports whether the machine has only routers, and most machines that they would call are of another lineage.
func (j joiner) isOutlived(by catalog.Lineage) bool {
	return by != j.state.Lineage && len(j.site.ownReplicas()) == 0 && j.mostStores(j.answers.of(by))
}

// hasStore reports whether a machine answers for a lineage whose file gives it replicas.
func (j joiner) hasStore(lineage catalog.Lineage, file *topology.Cluster) bool {
	kin := j.answers.of(lineage)
	return slices.ContainsFunc(file.Stores(), func(m *topology.Machine) bool { _, answered := kin[m.AdminAddress]; return answered })
}

// sameMembers reports whether a file has each group of this machine's replicas as its own does.
func (j joiner) sameMembers(file *topology.Cluster) bool {
	return !slices.ContainsFunc(j.site.ownReplicas(), func(r *topology.Replica) bool {
		group := file.Shard(r.Shard.Name)
		return group == nil || !slices.Equal(group.Listed(), r.Shard.Listed())
	})
}

// isLed reports whether a lineage has a leader. A machine without replicas has no members to compare, so its file must give that one some.
func (j joiner) isLed(lineage catalog.Lineage) bool {
	for address, v := range j.answers.of(lineage) {
		if v.Leads && (len(j.site.ownReplicas()) > 0 || slices.Contains(j.site.cluster.Stores(), j.site.cluster.MachineAt(address))) {
			return true
		}
	}
	return false
}

func (j joiner) anyStore(is func(adminapi.View) bool) bool {
	return slices.ContainsFunc(j.own.Stores(), func(m *topology.Machine) bool {
		v, answered := j.answers[m.AdminAddress]
		return answered && is(v)
	})
}

func (j joiner) mostStores(among answers) bool {
	stores := adminapi.Stores(j.site.cluster)
	absent := slices.DeleteFunc(slices.Clone(stores), func(m *topology.Machine) bool { _, ok := among[m.AdminAddress]; return ok })
	return 2*len(absent) < len(stores)
}
