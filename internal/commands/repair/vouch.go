package repair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// Vouch tells a machine's replicas, on the operator's word, that their disks are as they left
// them, so that they vote again without proof. It passes over those whose shard can prove them.
func Vouch(ctx context.Context, client *adminapi.Client, machine *topology.Machine, progress io.Writer) error {
	var failures []error
	vouched := 0
	for _, shard := range client.Cluster.Shards {
		for i, r := range shard.Replicas {
			if r.Machine != machine {
				continue
			}
			statuses := survey(ctx, client, shard)
			if slices.ContainsFunc(statuses, func(s *replica.Status) bool { return s != nil && s.Role == replica.RoleLeader && s.Healthy }) ||
				(statuses[i] != nil && statuses[i].Role != replica.RoleRecovering) {
				continue
			}
			address := r.AdminAddress
			if len(shard.Replicas) == 1 && statuses[i] == nil {
				address = machine.AdminAddress // its supervisor has not started it
			}
			if err := client.Post(ctx, address, "/vouch?id="+r.ID, nil, nil); err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", r.ID, err))
				continue
			}
			vouched++
			_, _ = fmt.Fprintf(progress, "%s votes again, with the log that it has\n", r.ID)
		}
	}
	if vouched+len(failures) == 0 {
		_, _ = fmt.Fprintf(progress, "no replica on %s needs vouching for\n", machine.Name)
	}
	return errors.Join(failures...)
}
