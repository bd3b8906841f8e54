package repair

import (
	"context"
	"fmt"
	"io"
	"slices"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// A group whose only replica has no log is restarted with no keys. But a recovered catalog may have forgotten that the replica moved,
// so the machines are first asked for the log of a later member. If one has that, the member gets its seat back.

// isEmpty reports whether every replica of a group answers that it has no log.
func isEmpty(ctx context.Context, client *adminapi.Client, group *topology.Shard) bool {
	return !slices.ContainsFunc(survey(ctx, client, group), func(s *replica.Status) bool { return s == nil || s.LogClosed || s.LastIndex > 0 })
}

// reseatMoved does that for each of a shard's groups. own may list machines that the catalog has forgotten.
func reseatMoved(ctx context.Context, own *adminapi.Client, name string, acceptLoss bool, progress io.Writer) error {
	client, err := own.Current(ctx)
	if err != nil || client.Cluster.Shard(name) == nil {
		return err
	}
	shard := client.Cluster.Shard(name)
	for _, group := range slices.Concat([]*topology.Shard{shard}, shard.Stripes) {
		if len(group.Replicas) > 1 {
			continue
		}
		machine, log, err := findMoved(ctx, client, slices.Concat(own.Cluster.Machines, client.Cluster.Machines), group)
		if machine == "" && err == nil {
			continue
		}
		switch logs, loaded := loadedLogs(ctx, client, group); {
		case len(logs) > 0:
			continue
		case err != nil:
			return err
		case !loaded:
			return fmt.Errorf("%s has yet to say whether it has a log: start it, and try again", group.Replicas[0].ID)
		}
		_, _ = fmt.Fprintf(progress, "the catalog has forgotten that %s moved to %s, which has its log in %q\n", group.Replicas[0].ID, machine, log.Folder)
		if err := reseat(ctx, client, group, machine, log.Member, acceptLoss); err != nil {
			return err
		}
	}
	return nil
}

// findMoved returns the idle log of a group's latest member, if that is later than the file's.
func findMoved(ctx context.Context, client *adminapi.Client, machines []*topology.Machine, group *topology.Shard) (machine string, latest adminapi.IdleLog, _ error) {
	latest.Member = group.Replicas[0].RaftID
	for name, s := range client.Patient().Supervisors(ctx, machines) {
		logs, err := client.IdleLogs(ctx, s, group.Name)
		if err != nil {
			return "", latest, fmt.Errorf("%s does not say whether it has a log of %s: %w", name, group.Name, err)
		}
		for _, log := range logs {
			if log.Member > latest.Member && group.ReplicaID(log.Member) == group.Replicas[0].ID {
				machine, latest = name, log
			}
		}
	}
	return machine, latest, nil
}

// reseat makes a member the only one of its group, and waits until it has started.
func reseat(ctx context.Context, client *adminapi.Client, group *topology.Shard, machine string, member uint64, acceptLoss bool) error {
	switch r := group.Replicas[0]; {
	case group.Wanted[0].Machine != machine:
		return fmt.Errorf("nothing was changed: to use that log, `keyspace apply` a file that places %s on %s, and run this command again. "+
			"To restart %s with no keys, take that folder out of the machine's directory", r.ID, machine, group.Name)
	case !acceptLoss:
		return fmt.Errorf("%w: to restart %s from that log, repeat with --accept-data-loss", errUnconfirmed, group.Name)
	}
	state, err := client.Catalog().Request(ctx, catalog.Request{Reseat: &catalog.Reseating{Group: group.Name, Member: member}})
	if err != nil {
		return err
	}
	if err := client.AwaitRevision(ctx, client.Cluster.Machine(machine), state.Revision); err != nil {
		return err
	}
	client = client.AsRunning(ctx)
	if logs, _ := loadedLogs(ctx, client, client.Cluster.Shard(group.Name)); len(logs) == 0 {
		return fmt.Errorf("%s has yet to open that log: run the command again", machine)
	}
	return nil
}
