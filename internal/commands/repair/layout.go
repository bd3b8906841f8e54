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

// A recovery takes a shard's members and stripes from the catalog. A copy with no quorum behind it may have missed a change of those,
// and a machine that returned with that change would undo the recovery. So such a copy is first made the latest, by recovering the catalog.

// A Restart recovers a shard as a client's file has it. Unless acceptLoss is set, it only says what it would do.
type Restart func(current *adminapi.Client, acceptLoss bool, progress io.Writer) error

// ByCatalog runs a Restart by a file that no returning machine can overrule, and returns the client that has that.
func ByCatalog(ctx context.Context, own *adminapi.Client, restart Restart, acceptLoss bool, progress io.Writer) (*adminapi.Client, error) {
	latest := own.Catalog().Latest(ctx)
	current, err := own.Current(ctx)
	if err != nil {
		return nil, err
	}
	if latest.Leads || latest.State.Revision == 0 { // a catalog that has not been founded has made no change
		return current, restart(current, acceptLoss, progress)
	}
	var plan bytes.Buffer
	err = restart(current, false, &plan)
	needed := errors.Is(err, errUnconfirmed)
	if !needed || !acceptLoss {
		_, _ = plan.WriteTo(progress)
	}
	if !needed && (err != nil || !acceptLoss || !IsCatalogLost(ctx, current)) {
		return current, err
	}
	if doubt := vetCopy(ctx, own, latest.State); doubt != nil {
		if _, trouble := own.Catalog().Leader(ctx); trouble != nil {
			return nil, doubt
		}
	}
	if !acceptLoss {
		return nil, fmt.Errorf("%w. Unless the catalog has a leader by then, that first restarts it from the copy on %s", err, latest.Machine)
	}
	if err := RecoverCatalog(ctx, own, true, progress); err != nil {
		return nil, err
	}
	if current, err = own.Current(ctx); err != nil {
		return nil, err
	}
	return current, restart(current, true, progress)
}

// vetCopy refuses a copy of the catalog if the machines that do not answer may have gone on without it. Only the operator can know that they stay off.
// One machine is no majority of a catalog or a shard, unless an operator has shrunk those, which the caller's file then shows.
func vetCopy(ctx context.Context, own *adminapi.Client, state catalog.State) error {
	file, err := own.Cluster.ParseLater([]byte(state.File))
	if err != nil {
		return err
	}
	machines, outdated := file.Machines, own.Cluster.Generation > file.Generation
	if outdated {
		machines = slices.Concat(machines, own.Cluster.Machines)
	}
	supervisors := own.Patient().Supervisors(ctx, slices.Concat(file.Machines, own.Cluster.Machines))
	var silent []string
	for _, m := range machines {
		if _, answers := supervisors[m.Name]; !answers && (!m.RunsOnlyRouters() || slices.Contains(file.Stores(), m)) && !slices.Contains(silent, m.Name) {
			silent = append(silent, m.Name)
		}
	}
	if len(silent) > 1 || len(silent) == 1 && outdated {
		return fmt.Errorf("the catalog has no quorum, and the shard may have moved on with the machines that do not answer (%s). Nothing was changed: start `keyspace host` there. "+
			"If they are gone for good, see that they stay off, and first run `keyspace recover --catalog`", adminapi.Abridge(silent, false))
	}
	for name, s := range supervisors {
		if s.State.Lineage == state.Lineage && s.State.FileRevision > state.FileRevision {
			return fmt.Errorf("%s has a later copy of the catalog, which the other machines have yet to take: try again", name)
		}
	}
	return nil
}

// RecoverShard restarts those of a shard's groups that are down, or the one stripe that it is given.
func RecoverShard(ctx context.Context, client *adminapi.Client, shard *topology.Shard, from string, acceptLoss bool, progress io.Writer) (err error) {
	if to := findReversion(ctx, client, shard); to != nil {
		if client, err = revert(ctx, client, *to, acceptLoss, progress); err != nil {
			return err
		}
		shard = client.Cluster.Shard(shard.Name)
	}
	if err := finishSwitch(ctx, client, shard, acceptLoss, progress); err != nil {
		return err
	}
	if shard, err = AsSwitched(ctx, client, shard); err != nil {
		return err
	}
	restart, began := Recover, time.Now()
	if len(shard.Stripes) > 0 {
		restart = RecoverStriped
	}
	if err := restart(ctx, client, shard, from, acceptLoss, progress); err != nil || !acceptLoss || !isSwitchInDoubt(ctx, client, shard, began) {
		return err
	}
	return callOff(ctx, client, shard, progress)
}
