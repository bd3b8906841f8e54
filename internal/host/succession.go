package host

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

// A restore claims every machine in its file. It may be the cluster's successor, or only a trial beside a cluster that is alive.
//
// Invariant: a machine gives up its lineage only on a sign from that lineage's own stores. Either one of them has
// gone over to the restore, or most have been stopped. Silence is no sign, since this machine may be the one that is cut off.

// stoppedFor outlasts a restart of the stores by their service manager.
const stoppedFor = 5 * time.Second

var errStillAlive = errors.New("a restore on other machines names this one, but its own cluster may be alive, so it stays with that. " +
	"Give a trial a file with a new id. If the old cluster is gone, stop this machine, move its directory aside, and start it with a new one")

// checkEnded passes if the machine's lineage has ended in favour of another.
func (l *Local) checkEnded(ctx context.Context, j joiner, successor catalog.Lineage) error {
	stores := adminapi.Stores(j.site.cluster)
	for began := time.Now(); ; {
		all := l.views(ctx, addressesOf(stores), "/catalog?brief")
		if j.answers = all; len(all.of(successor)) > 0 {
			if len(j.site.ownReplicas()) == 0 && !j.mostStores(all.of(successor)) && j.isLed(j.state.Lineage) {
				return errLeftBehind // both run, and its clients must not be handed from one to the other
			}
			return nil
		}
		switch {
		case 2*l.countStopped(ctx, j.site.cluster, stores, all) <= len(stores):
			return errStillAlive
		case time.Since(began) > stoppedFor:
			return nil
		case !pause.For(ctx, askTimeout):
			return ctx.Err()
		}
	}
}

// countStopped counts the stores that have a new directory, or at whose addresses neither a supervisor nor a replica listens.
func (l *Local) countStopped(ctx context.Context, cluster *topology.Cluster, stores []*topology.Machine, all answers) int {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	mayRun := func(address string) bool {
		return !errors.Is(l.client.Get(ctx, address, "/process", nil), syscall.ECONNREFUSED)
	}
	var stopped atomic.Int64
	var asking sync.WaitGroup
	for _, m := range stores {
		asking.Go(func() {
			v, answered := all[m.AdminAddress]
			if answered && v.State.Revision == 0 || !answered && m.AdminAddress != l.address && !mayRun(m.AdminAddress) &&
				!slices.ContainsFunc(cluster.Processes(), func(p topology.Process) bool { return isReplica(p) && p.Machine == m && mayRun(p.AdminAddress) }) {
				stopped.Add(1)
			}
		})
	}
	asking.Wait()
	return int(stopped.Load())
}
