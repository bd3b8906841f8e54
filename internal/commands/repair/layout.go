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
	"example.com/keyspace.git/internal/replica"
)

// A recovery takes a shard's members and stripes from the catalog. A copy with no quorum behind it may have missed a change, of any shard.
//
// Invariant: a shard's recovery goes by such a copy only if every store answers, and nothing shows that the copy lacks a machine or a change.
// Otherwise it takes `recover --catalog`, which is the operator's word that the copy overrules any that returns.

// ByCatalog recovers a shard as the catalog has it, and returns the client that has that file.
func ByCatalog(ctx context.Context, own *adminapi.Client, name, from string, acceptLoss bool, progress io.Writer) (*adminapi.Client, error) {
	if err := checkOneVersion(ctx, own.AsRunning(ctx)); err != nil {
		return nil, err
	}
	latest := own.Catalog().Latest(ctx)
	if latest.Leads {
		if err := reseatMoved(ctx, own, latest.State, name, acceptLoss, progress); err != nil {
			return nil, err
		}
	}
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
	doubt := vetCopy(ctx, own, latest.State, name)
	if needed && doubt != nil {
		if _, trouble := own.Catalog().Leader(ctx); trouble != nil {
			return nil, doubt
		}
	}
	switch {
	case !acceptLoss:
		tellLimit(latest.Machine, progress)
		return nil, err
	case doubt == nil && IsCatalogLost(ctx, current):
		if err := RecoverCatalog(ctx, own, true, progress); err != nil {
			return nil, err
		}
	case !needed:
		return current, nil
	}
	if current, err = own.Current(ctx); err != nil {
		return nil, err
	}
	return current, recoverShard(ctx, current, name, from, true, progress)
}

// vetCopy refuses a copy of the catalog if a later one may be left. One silent store is enough, since it and a wiped one were a majority.
func vetCopy(ctx context.Context, own *adminapi.Client, state catalog.State, name string) error {
	file, err := own.Cluster.ParseLater([]byte(state.File))
	if err != nil {
		return err
	}
	machines, outdated := file.Machines, isLater(own.Cluster, file, state.Leap)
	if outdated {
		machines = slices.Concat(machines, own.Cluster.Machines)
	}
	found, err := takeCensus(ctx, own, state)
	if err != nil {
		return err
	}
	if later := withLaterCopies(found.supervisors, state); len(later) > 0 {
		return fmt.Errorf("%s has a later copy of the catalog, which the other machines have yet to take: try again", later[0])
	}
	silent := found.unheard
	for _, m := range machines {
		counts := file.CanHoldReplicas(m) || isInSplit(file, name)
		if _, answers := found.supervisors[m.Name]; counts && !answers && !slices.Contains(silent, m.Name) {
			silent = append(silent, m.Name)
		}
	}
	switch {
	case len(silent) > 0:
		return errMayHaveMovedOn(silent)
	case outdated && layoutOf(own.Cluster, name) != layoutOf(file, name):
		return errCopyLacks("a change of the shard")
	case outdated && own.Cluster.Admission.OpenedBy(file.Admission) != "":
		return errCopyLacks("a denial")
	case outdated && len(notShutOut(state, own.Cluster.Removed)) > 0:
		return errCopyLacks("a machine's removal")
	}
	if sign := signOfMove(ctx, own.AsRunning(ctx)); sign != "" {
		return fmt.Errorf("the catalog has no quorum, and %s, so it may have moved to a machine that was added later. "+
			"Nothing was changed: start any such machine. If none is left, first run `keyspace recover --catalog`", sign)
	}
	return nil
}

// signOfMove says how the logs of some group disagree with the file, or returns "".
func signOfMove(ctx context.Context, client *adminapi.Client) string {
	for _, group := range client.Cluster.Shards {
		statuses := survey(ctx, client, group)
		switch {
		case group.Whole == nil && group.Split != topology.Copying && isEmpty(statuses):
			return group.Name + " has no data where its last copy says"
		case slices.ContainsFunc(statuses, func(s *replica.Status) bool { return s != nil && unlistedVoter(group, s) != "" }):
			return group.Name + " has a voter that its last copy lacks"
		}
	}
	return ""
}

func errCopyLacks(what string) error {
	return fmt.Errorf("the catalog has no quorum, and its last copy lacks %s that your file has. Nothing was changed: first run `keyspace recover --catalog` with that file", what)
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
// A machine that returns meanwhile can let a change of the shard end. A failure then counts only if the shard, as it is now, is down.
func recoverShard(ctx context.Context, client *adminapi.Client, name, from string, acceptLoss bool, progress io.Writer) error {
	err := recoverAsInFile(ctx, client, name, from, acceptLoss, progress)
	if err == nil || ctx.Err() != nil {
		return err
	}
	now := client.AsRunning(ctx)
	if layoutOf(now.Cluster, name) == layoutOf(client.Cluster, name) || recoverAsInFile(ctx, now, name, "", false, io.Discard) != nil {
		return err
	}
	_, _ = fmt.Fprintf(progress, "the layout of %s has changed meanwhile, and it serves\n", name)
	return nil
}

func recoverAsInFile(ctx context.Context, client *adminapi.Client, name, from string, acceptLoss bool, progress io.Writer) (err error) {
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
	if shard.CalledOff && mayHaveSwitched(ctx, client, shard) {
		_, _ = fmt.Fprintf(progress, "the change of %s's stripes has been called off: writes that only its new stripes took would be lost\n", name)
		tellAbandoned(ctx, client, shard.Spares, progress)
	}
	restart, began := Recover, time.Now()
	if len(shard.Stripes) > 0 {
		restart = RecoverStriped
	}
	// The catalog has it before the log is forced, so the cluster carries it out even if the command dies.
	calledOff := acceptLoss && wouldPutSwitchInDoubt(ctx, client, shard, from)
	if calledOff {
		if err := announceCallOff(ctx, client, shard); err != nil {
			return fmt.Errorf("a replica that does not answer may have switched to the new stripes of %s, so that change must first be called off: %w", name, err)
		}
	}
	if err := restart(ctx, client, shard, from, acceptLoss, progress); err != nil || !acceptLoss || !calledOff && !isSwitchInDoubt(ctx, client, shard, began) {
		return err
	}
	return callOff(ctx, client, shard, progress)
}
