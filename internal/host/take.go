package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/clerk"
)

const takeAgain = time.Second

// followCatalog runs what each revision gives the machine.
func (l *Local) followCatalog(ctx context.Context) {
	for ctx.Err() == nil {
		latest := l.clerk.Copy()
		var again <-chan time.Time
		if l.takeLatest(ctx) != nil {
			again = time.After(takeAgain)
		}
		select {
		case <-latest.Stale:
		case <-again:
		case <-ctx.Done():
		}
	}
}

func (l *Local) takeLatest(ctx context.Context) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		return nil
	}
	defer l.startMissing() // after an error too, which leaves the old file in force
	err, trouble := l.take(ctx, l.clerk.Copy()), ""
	if err != nil {
		if trouble = "it cannot take the catalog's file: " + err.Error(); trouble != l.trouble {
			l.log.Error("this machine runs as it last did", "why", trouble)
		}
	}
	l.trouble = trouble
	return err
}

func (l *Local) take(ctx context.Context, to clerk.Copy) error {
	if to.State == l.taken || to.Revision == 0 {
		return nil
	}
	l.certificates.ShutOut(outcastsOf(to.Cluster, to.Removed)) // even if the file cannot be saved
	if why := l.misplacedIn(to.Cluster); why != "" {
		if why != l.misplaced {
			l.log.Warn("this machine runs nothing", "why", why)
		}
		l.misplaced, l.taken = why, to.State
		l.stopInOrder(l.processes())
		return nil
	}
	if next := l.after(to, l.clerk.Machine); !next.equal(&l.site) {
		if err := l.changeTo(ctx, next, l.hasMissed(to)); err != nil {
			return err
		}
	}
	if err := l.dir.saveCaps(to.Caps); err != nil {
		return err
	}
	l.misplaced, l.taken = "", to.State
	due := to.Operation.Restarting
	l.stopInOrder(slices.DeleteFunc(l.processes(), func(p topology.Process) bool {
		return p.Machine.Name != due.Machines[p.ID] || !to.Operation.Running() || l.workers[p.ID] == nil || l.workers[p.ID].revision >= due.Revision
	}))
	if to.Operation.Running() && slices.Contains(due.Supervisors, l.clerk.Machine) && l.isRenewable(&l.site) {
		l.log.Error("this supervisor could not run the machine's new program", "error", l.renew())
	}
	return nil
}

// misplacedIn says why a file gives this supervisor nothing to run, or returns "".
func (l *Local) misplacedIn(file *topology.Cluster) string {
	switch m := file.Machine(l.clerk.Machine); {
	case m == nil:
		return fmt.Sprintf("the cluster runs generation %d, which has no machine %s: `keyspace apply` adds or renames one", file.Generation, l.clerk.Machine)
	case m.AdminAddress != l.clerk.Address:
		return fmt.Sprintf("the cluster has %s at %s, and it listens at %s: run `keyspace apply`, or restart it with the cluster's file", m.Name, m.AdminAddress, l.clerk.Address)
	}
	return ""
}

// hasMissed reports whether the machine was away for an operation, which therefore has not restarted its routers.
func (l *Local) hasMissed(to clerk.Copy) bool {
	return !to.Operation.Running() && to.Operation.Begun > l.taken.Revision
}

// after returns the site as a revision leaves it.
func (s site) after(to clerk.Copy, name string) *site {
	if len(s.Machines) == 1 && s.Machines[0] != name {
		s.Machines, s.Formerly = []string{name}, s.Machines[0]
	}
	if to.Operation.Kind == catalog.Apply || s.Revision > 0 && to.Leap.Outdates(to.Cluster.Generation, s.cluster.Generation) {
		s.OwnRules = nil
	}
	if slices.Contains(to.Admitted, s.Unbidden) {
		s.Unbidden = 0
	}
	s.cluster, s.unconfirmed, s.Lineage, s.Revision, s.Removed = to.Cluster, false, to.Lineage, to.FileRevision, to.Removed
	s.Leap = to.Leap
	return &s
}

func (s *site) equal(other *site) bool {
	return s.Lineage == other.Lineage && s.Revision == other.Revision && slices.Equal(s.Removed, other.Removed) && s.OwnRules == other.OwnRules && s.Unbidden == other.Unbidden
}

// changeTo stops the processes that a file takes away, founds the groups that it adds, and saves the file.
func (l *Local) changeTo(ctx context.Context, next *site, missed bool) error {
	if err := l.clerk.Save(); err != nil { // or a restart could go back to an earlier file
		return err
	}
	unfounded, staying, oldCopies := next.unfoundedGroups(ctx, l.client, &l.site), next.processes(), l.outgrownIn(next.cluster)
	moved := l.Revision > 0 && l.Lineage != next.Lineage
	reverted := topology.Change{From: l.cluster, To: next.cluster}.Reverted()
	l.stopInOrder(slices.DeleteFunc(l.processes(), func(m topology.Process) bool {
		// Other machines may have been away too, so only the controller restarts a replica that serves.
		due := !isReplica(m) && (moved || (missed || reverted != nil) && NeedsRestart(l.cluster, next.cluster, m)) ||
			isReplica(m) && slices.Contains(reverted, m.Shard.Name) && next.cluster.Shard(m.Shard.Name).Edition.Number < m.Shard.Edition.Number
		return slices.ContainsFunc(staying, func(p topology.Process) bool { return p.ID == m.ID && p.Member == m.Member }) && !due && !slices.Contains(oldCopies, m.ID)
	}))
	if err := next.setAsideLeavers(oldCopies); err != nil {
		return err
	}
	if err := cmp.Or(next.setAsideEditions(&l.site), next.labelForgottenSplits(&l.site)); err != nil {
		return err
	}
	if err := errors.Join(next.bringBackStripes(), next.bringBackMembers(&l.site)); err != nil {
		return err
	}
	if err := next.foundNewGroups(unfounded); err != nil {
		return err
	}
	if err := next.save(); err != nil {
		return err
	}
	if l.certificates != nil && !slices.Equal(l.Removed, next.Removed) {
		_, _ = l.certificates.Reload() // its Watch reports a failure
	}
	if next.cluster.Generation != l.cluster.Generation {
		l.log.Info("the cluster changed", "generation", next.cluster.Generation)
	}
	l.site = *next
	l.unproven = slices.DeleteFunc(slices.Clone(l.unproven), func(id string) bool { return !l.isAlone(id) }) // the others have peers to prove them
	l.tidier.wake(l.Revision)
	return nil
}
