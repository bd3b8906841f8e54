package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// Vouch tells replicas, on the operator's word, that their disks are as they left them, so that they vote again without
// proof. It tells those of one machine, or all that answer if machine is nil. It passes over those whose shard can prove them.
func Vouch(ctx context.Context, client *adminapi.Client, machine *topology.Machine, progress io.Writer) error {
	meant := func(r *topology.Replica) bool { return machine == nil || r.Machine.Name == machine.Name }
	concerned := func(shard *topology.Shard) bool { return shard != nil && slices.ContainsFunc(shard.Replicas, meant) }
	shards := client.Cluster.Shards
	vouched, failures := make([][]string, len(shards)), make([]error, len(shards))
	var vouching sync.WaitGroup // each survey may wait for a dead machine
	for i, shard := range shards {
		if concerned(shard) {
			vouching.Go(func() { vouched[i], failures[i] = vouchInShard(ctx, client, shard, machine) })
		}
	}
	vouchInCatalog(ctx, client, machine, progress)
	vouching.Wait()
	all, err := slices.Concat(vouched...), errors.Join(failures...)
	for _, id := range all {
		_, _ = fmt.Fprintf(progress, "%s votes again, with the log that it has\n", id)
	}
	if len(all) == 0 && err == nil {
		_, _ = fmt.Fprintf(progress, "no replica on %s needs vouching for\n", cmp.Or(machine, &topology.Machine{Name: "any machine"}).Name)
	}
	return err
}

// vouchInShard returns the replicas that took the operator's word. For the whole cluster it succeeds only if the shard then commits.
func vouchInShard(ctx context.Context, client *adminapi.Client, shard *topology.Shard, machine *topology.Machine) (vouched []string, failures error) {
	statuses, lone := survey(ctx, client, shard), len(shard.Replicas) == 1
	if slices.ContainsFunc(statuses, func(s *replica.Status) bool { return s != nil && s.Role == replica.RoleLeader && s.Healthy }) {
		return nil, nil
	}
	for i, r := range shard.Replicas {
		address := r.AdminAddress
		switch silent := statuses[i] == nil; {
		case machine != nil && r.Machine != machine, !silent && statuses[i].Role != replica.RoleRecovering:
			continue
		case silent && lone:
			address = r.Machine.AdminAddress // its supervisor has not started it
		case silent && machine == nil:
			continue
		}
		if err := client.Post(ctx, address, "/vouch?id="+r.ID, nil, nil); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", r.ID, err))
		} else {
			vouched = append(vouched, r.ID)
		}
	}
	if machine != nil {
		return vouched, failures
	}
	// Once enough vote, the rest refuse, since their new leader can prove them.
	if _, _, err := AwaitLeader(ctx, client, shard); err != nil {
		return vouched, errors.Join(failures, err)
	}
	return vouched, nil
}
