package host

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/pause"
)

// A restore claims every machine in its file. It may be the cluster's successor, or only a trial beside a cluster that is alive.
//
// Invariant: a machine gives up its lineage only if one of that lineage's stores has gone over to the restore, or most have been stopped or silent
// ever since the restore first claimed it. Once it has seen both run, their absence is no sign, since they may only be cut off or rebooting.

const (
	// stoppedFor outlasts a restart of the stores by their service manager.
	stoppedFor = 5 * time.Second
	// silentFor outlasts a stall of the stores, or of the network.
	silentFor = 10 * time.Second
)

var errStillAlive = errors.New("a restore on other machines names this one, but its own cluster may be alive, so it stays with that. " +
	"Give a trial a file with a new id. If the old cluster is gone, stop this machine, move its directory aside, and start it with a new one")

// checkEnded passes if the machine's lineage has ended in favour of another.
func (l *Local) checkEnded(ctx context.Context, j joiner, successor catalog.Lineage) error {
	stores := adminapi.Stores(j.site.cluster)
	for began, ranAt := time.Now(), time.Now(); ; {
		all := l.views(ctx, addressesOf(stores), "/catalog?brief")
		if j.answers = all; len(all.of(successor)) > 0 {
			if len(j.site.ownReplicas()) == 0 && !j.mostStores(all.of(successor)) && j.isLed(j.state.Lineage) {
				return errLeftBehind // both run, and its clients must not be handed from one to the other
			}
			return nil
		}
		if slices.Contains(j.site.Trials, successor.ID) {
			return errStillAlive
		}
		stopped, silent := l.countAbsent(ctx, j.site.cluster, stores, all)
		if 2*stopped <= len(stores) {
			if ranAt = time.Now(); 2*(stopped+silent) <= len(stores) {
				return errors.Join(errStillAlive, l.noteTrial(successor))
			}
		}
		if time.Since(ranAt) > stoppedFor || 2*stopped <= len(stores) && time.Since(began) > silentFor {
			return nil
		} else if !pause.For(ctx, askTimeout) {
			return ctx.Err()
		}
	}
}

func (l *Local) noteTrial(lineage catalog.Lineage) (err error) {
	l.update(func() {
		if !slices.Contains(l.Trials, lineage.ID) {
			l.Trials = append(slices.Clip(l.Trials), lineage.ID)
			err = l.saveHost()
		}
	})
	return err
}

// countAbsent counts the stores of which neither the supervisor nor a replica answers. One is stopped if nothing listens there, or its directory is new.
func (l *Local) countAbsent(ctx context.Context, cluster *topology.Cluster, stores []*topology.Machine, all answers) (stopped, silent int) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	outcomes := make([][]error, len(stores))
	var asking sync.WaitGroup
	for i, m := range stores {
		addresses := []string{m.AdminAddress}
		for _, p := range cluster.ProcessesAt(m.Name) {
			if isReplica(p) {
				addresses = append(addresses, p.AdminAddress)
			}
		}
		outcomes[i] = make([]error, len(addresses))
		for k, address := range addresses {
			asking.Go(func() { outcomes[i][k] = l.client.Get(ctx, address, "/process", nil) })
		}
	}
	asking.Wait()
	mayListen := func(err error) bool { return !errors.Is(err, syscall.ECONNREFUSED) }
	isAnswer := func(err error) bool { return err == nil || adminapi.StatusOf(err) != 0 }
	for i, m := range stores {
		switch v, answered := all[m.AdminAddress]; {
		case answered && v.State.Revision > 0, !answered && m.AdminAddress == l.address:
		case answered, !slices.ContainsFunc(outcomes[i], mayListen):
			stopped++
		case !slices.ContainsFunc(outcomes[i], isAnswer):
			silent++
		}
	}
	return stopped, silent
}
