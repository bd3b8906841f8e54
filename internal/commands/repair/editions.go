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

// AsSwitched returns a shard with its spares for stripes, if any of those has taken over. The file says so only some seconds later.
func AsSwitched(ctx context.Context, client *adminapi.Client, shard *topology.Shard) (*topology.Shard, error) {
	opened := func(s *replica.Status) bool { return s != nil && s.Opened }
	if !slices.ContainsFunc(shard.Spares, func(spare *topology.Shard) bool { return slices.ContainsFunc(survey(ctx, client, spare), opened) }) {
		return shard, nil
	}
	switched, err := client.Cluster.WithOneEdition(shard.Name, true)
	if err != nil {
		return nil, err
	}
	return switched.Shard(shard.Name), nil
}

// isSwitchInDoubt reports whether a shard's log may have lost a switch to spares that a missing replica has seen.
// If that one returned, its stripes would take over again, without the writes that came after the recovery.
func isSwitchInDoubt(ctx context.Context, client *adminapi.Client, shard *topology.Shard) bool {
	return slices.ContainsFunc(shard.Spares, func(spare *topology.Shard) bool { return slices.Contains(survey(ctx, client, spare), nil) }) &&
		!leads(ctx, client, shard, leadsWell)
}

// callOff ends a shard's change of stripes, and returns once the catalog has only one edition of them.
func callOff(ctx context.Context, client *adminapi.Client, shard *topology.Shard, progress io.Writer) error {
	err := requestCallOff(ctx, client, shard.Name)
	now := shard
	if err == nil && !soon(ctx, func() bool { now = client.AsRunning(ctx).Cluster.Shard(shard.Name); return now.Spares == nil }) {
		err = context.DeadlineExceeded
	}
	if err != nil {
		return fmt.Errorf("%s is recovered, but keep the missing machines off until `keyspace apply` with `stripes: %d` has called off its change of stripes: %w", shard.Name, len(shard.KeyGroups()), err)
	}
	if now.Edition == shard.Edition {
		_, _ = fmt.Fprintf(progress, "the change of %s's stripes is called off: to make it again, start from cluster.yaml in a machine's directory\n", shard.Name)
	}
	return nil
}

func requestCallOff(ctx context.Context, client *adminapi.Client, shard string) error {
	leader, err := client.Catalog().Leader(ctx)
	if err != nil {
		return err
	}
	file, err := client.Cluster.ParseLater([]byte(leader.State.File))
	if err != nil {
		return err
	}
	if file, err = file.WithOneEdition(shard, false); err != nil {
		return err
	}
	text, err := file.Encode()
	if err != nil {
		return err
	}
	_, err = client.Catalog().Request(ctx, catalog.Request{
		Operation: adminapi.NewOperation(catalog.Apply, "recover --shard "+shard), File: string(text), Healed: leader.State.Healing.Moves(),
	})
	return err
}
