package repair

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// A recovered catalog may have forgotten that a group's replicas moved, or that it grew. So before a recovery chooses a log,
// the machines are asked for those of later members, and each such member gets its seat back.

// isEmpty reports whether every replica of a group answers that it has no log.
func isEmpty(statuses []*replica.Status) bool {
	return !slices.ContainsFunc(statuses, func(s *replica.Status) bool { return s == nil || s.LogClosed || s.LastIndex > 0 })
}

// reseatMoved does that for each of a shard's groups. own may list machines that the catalog has forgotten.
func reseatMoved(ctx context.Context, own *adminapi.Client, state catalog.State, name string, acceptLoss bool, progress io.Writer) error {
	client, err := own.Current(ctx)
	if err != nil || client.Cluster.Shard(name) == nil {
		return err
	}
	shard := client.Cluster.Shard(name)
	machines := sync.OnceValues(func() (census, error) {
		found, err := takeCensus(ctx, own, state)
		found.tellUnheard(progress)
		return found, err
	})
	for _, group := range slices.Concat([]*topology.Shard{shard}, shard.Stripes) {
		if leads(ctx, client, group, always) {
			continue
		}
		found, err := machines()
		if err != nil {
			return err
		}
		moved, err := findMoved(ctx, client, found.supervisors, group)
		if err != nil {
			return err
		} else if len(moved) == 0 {
			continue
		}
		if _, leader := settle(ctx, client, group); leader != "" {
			continue
		}
		var misplaced []string
		for _, log := range moved {
			id, seat := group.ReplicaID(log.Member), roster.Seat(log.Member)
			_, _ = fmt.Fprintf(progress, "the catalog has forgotten that %s ran on %s, which has its log in %q\n", id, log.Machine, log.Folder)
			if seat > len(group.Wanted) || group.Wanted[seat-1].Machine != log.Machine {
				misplaced = append(misplaced, id+" on "+log.Machine)
			}
		}
		switch {
		case len(misplaced) > 0:
			return fmt.Errorf("nothing was changed: to use those logs, `keyspace apply` a file that places %s, and run this command again, though `apply` says that the shard is down. "+
				"To recover %s without a log and lose its writes, take its folder out of the machine's directory", strings.Join(misplaced, " and "), group.Name)
		case !acceptLoss:
			return fmt.Errorf("%w: to restart %s from the most current of all its logs, repeat with --accept-data-loss", errUnconfirmed, group.Name)
		}
		if err := reseat(ctx, client, group, moved); err != nil {
			return err
		}
	}
	return nil
}

// findMoved returns the idle log of each seat's latest member, if that is later than the file's.
func findMoved(ctx context.Context, client *adminapi.Client, supervisors map[string]adminapi.Supervisor, group *topology.Shard) ([]adminapi.IdleLog, error) {
	listed := latestBySeat(group)
	logs, err := client.LatestIdleLogs(ctx, supervisors, group.Name)
	return slices.DeleteFunc(logs, func(log adminapi.IdleLog) bool { return log.Member <= listed[roster.Seat(log.Member)] }), err
}

// reseat lists members again, and waits until they have started. One that had such a seat stays beside its successor unless it has no log,
// since a later member may never have caught up.
func reseat(ctx context.Context, client *adminapi.Client, group *topology.Shard, moved []adminapi.IdleLog) error {
	to := catalog.Reseating{Group: group.Name}
	loadedLogs(ctx, client, group)
	statuses, revision := survey(ctx, client, group), client.Catalog().Latest(ctx).State.Revision
	for _, log := range moved {
		// A machine that never took a file without the member would run its log as if nothing had happened.
		if err := client.AwaitRevision(ctx, client.Cluster.Machine(log.Machine), revision); err != nil {
			return err
		}
		to.Members = append(to.Members, log.Member)
		for i, r := range group.Replicas {
			switch s := statuses[i]; {
			case roster.Seat(r.RaftID) != roster.Seat(log.Member):
			case s == nil || s.LogClosed:
				return fmt.Errorf("%s has yet to say whether it has a log: start `keyspace host` on %s, with a new directory if need be, and try again", r.ID, r.Machine.Name)
			case s.LastIndex == 0:
				to.Empty = append(to.Empty, r.RaftID)
			}
		}
	}
	state, err := client.Catalog().Request(ctx, catalog.Request{Reseat: &to})
	if err != nil {
		return err
	}
	if client, err = client.Current(ctx); err != nil {
		return err
	}
	for _, r := range client.Cluster.Shard(group.Name).Replicas {
		if i := slices.IndexFunc(group.Replicas, func(old *topology.Replica) bool { return old.RaftID == r.RaftID }); i >= 0 && statuses[i] == nil {
			continue
		}
		if err := client.AwaitRevision(ctx, r.Machine, state.Revision); err != nil {
			return err
		}
		if !soon(ctx, func() bool {
			s := survey(ctx, client, r.Shard)[slices.Index(r.Shard.Replicas, r)]
			return s != nil && !s.LogClosed && !s.Replaying && (s.LastIndex > 0 || !slices.Contains(to.Members, r.RaftID))
		}) {
			return fmt.Errorf("%s has yet to open its log: run the command again", r.Machine.Name)
		}
	}
	return nil
}
