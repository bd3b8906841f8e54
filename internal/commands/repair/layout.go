package repair

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A recovery takes a shard's members and stripes from the catalog. A copy with no quorum behind it may have missed a change, of any shard.
//
// Invariant: a shard's recovery never makes such a copy overrule a later one. It restarts the catalog only if every machine answers and none
// has a later copy. Otherwise it leaves the catalog to the machines that return, and refuses if there is a sign that they would undo its work.

// ByCatalog recovers a shard as the catalog has it, and returns the client that has that file.
func ByCatalog(ctx context.Context, own *adminapi.Client, name, from string, acceptLoss bool, progress io.Writer) (*adminapi.Client, error) {
	latest := own.Catalog().Latest(ctx)
	current, err := own.Current(ctx)
	if err != nil {
		return nil, err
	}
	if latest.Leads || latest.State.Revision == 0 { // a catalog that has not been founded has made no change
		return current, recoverShard(ctx, current, name, from, acceptLoss, progress)
	}
	var plan bytes.Buffer
	err = recoverShard(ctx, current, name, from, false, &plan)
	needed := errors.Is(err, errUnconfirmed)
	if !needed || !acceptLoss {
		_, _ = plan.WriteTo(progress)
	}
	if !needed && (err != nil || !acceptLoss) {
		return current, err
	}
	isLast, doubt := vetCopy(ctx, own, latest.State, name)
	if needed && doubt != nil {
		if _, trouble := own.Catalog().Leader(ctx); trouble != nil {
			return nil, doubt
		}
	}
	switch {
	case !acceptLoss:
		return nil, err
	case isLast && IsCatalogLost(ctx, current):
		leader, err := restartCatalog(ctx, own, latest, nil)
		if err != nil {
			return nil, err
		}
		_, _ = fmt.Fprintf(progress, "%s leads the catalog: run `keyspace apply` with your latest cluster file\n", leader.Machine)
	case !needed:
		return current, nil
	}
	if current, err = own.Current(ctx); err != nil {
		return nil, err
	}
	return current, recoverShard(ctx, current, name, from, true, progress)
}

// vetCopy reports whether a copy of the catalog is known to be the last that is left. It refuses the copy if the machines that do not answer
// may have taken a shard elsewhere. One machine is no majority of a shard, unless an operator has shrunk that, which the caller's file then shows.
func vetCopy(ctx context.Context, own *adminapi.Client, state catalog.State, name string) (isLast bool, doubt error) {
	file, err := own.Cluster.ParseLater([]byte(state.File))
	if err != nil {
		return false, err
	}
	machines, outdated := file.Machines, own.Cluster.Generation > file.Generation
	if outdated {
		machines = slices.Concat(machines, own.Cluster.Machines)
	}
	supervisors := own.Patient().Supervisors(ctx, slices.Concat(file.Machines, own.Cluster.Machines))
	if later := withLaterCopies(supervisors, state); len(later) > 0 {
		return false, fmt.Errorf("%s has a later copy of the catalog, which the other machines have yet to take: try again", later[0])
	}
	var silent, stores []string
	for _, m := range machines {
		if _, answers := supervisors[m.Name]; answers || slices.Contains(silent, m.Name) {
			continue
		}
		if silent = append(silent, m.Name); !m.RunsOnlyRouters() || slices.Contains(file.Stores(), m) {
			stores = append(stores, m.Name)
		}
	}
	if isInSplit(file, name) && len(silent) > 0 {
		return false, errMayHaveMovedOn(silent)
	}
	switch changed := outdated && layoutOf(own.Cluster, name) != layoutOf(file, name); {
	case len(stores) > 1 || len(stores) == 1 && changed:
		return false, errMayHaveMovedOn(stores)
	case changed:
		return false, errors.New("the catalog has no quorum, and its last copy lacks a change of the shard that your file has. Nothing was changed: first run `keyspace recover --catalog`")
	}
	return len(silent) == 0 && !outdated, nil
}

func errMayHaveMovedOn(silent []string) error {
	return fmt.Errorf("the catalog has no quorum, and the shard may have moved on with the machines that do not answer (%s). Nothing was changed: start `keyspace host` there. "+
		"If they are gone for good, see that they stay off, and first run `keyspace recover --catalog`", adminapi.Abridge(silent, false))
}

// layoutOf spells out the groups of a shard, where their replicas are, and the shards that were split off it.
func layoutOf(file *topology.Cluster, name string) string {
	var parts []any
	for _, group := range file.Shards {
		if named := file.Shard(name); named != nil && (group.Served() == named.Served() || group.From == named.Served()) {
			for _, r := range group.Replicas {
				parts = append(parts, r.ID, r.Address, group.IsSpare())
			}
		}
	}
	return fmt.Sprintln(parts...)
}

// isInSplit reports whether a group gives or gets keys in a split that has not cut over.
func isInSplit(file *topology.Cluster, name string) bool {
	group := file.Shard(name)
	return group != nil && slices.ContainsFunc(file.Shards, func(s *topology.Shard) bool {
		return s.Split == topology.Copying && (s == group.Served() || s.From == group.Served())
	})
}

// recoverShard restarts those of a shard's groups that are down, or the one stripe that it is given.
func recoverShard(ctx context.Context, client *adminapi.Client, name, from string, acceptLoss bool, progress io.Writer) (err error) {
	shard := client.Cluster.Shard(name)
	if shard == nil {
		return fmt.Errorf("the cluster has no shard %q", name)
	}
	to, err := findReversion(ctx, client, shard)
	if err == nil && to != nil {
		client, err = revert(ctx, client, *to, acceptLoss, progress)
	}
	if err != nil {
		return err
	}
	if err := finishSwitch(ctx, client, client.Cluster.Shard(name), acceptLoss, progress); err != nil {
		return err
	}
	if shard, err = AsSwitched(ctx, client, client.Cluster.Shard(name)); err != nil {
		return err
	}
	restart, began := Recover, time.Now()
	if len(shard.Stripes) > 0 {
		restart = RecoverStriped
	}
	// The catalog has it before the log is forced, so the cluster carries it out even if the command dies.
	calledOff := acceptLoss && wouldPutSwitchInDoubt(ctx, client, shard, from)
	if calledOff {
		if err := requestCallOff(ctx, client, name); err != nil {
			return fmt.Errorf("a replica that does not answer may have switched to the new stripes of %s, so that change must first be called off: %w", name, err)
		}
	}
	if err := restart(ctx, client, shard, from, acceptLoss, progress); err != nil || !acceptLoss || !calledOff && !isSwitchInDoubt(ctx, client, shard, began) {
		return err
	}
	return callOff(ctx, client, shard, progress)
}
