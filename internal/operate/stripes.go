package operate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"keyspace/internal/adminapi"
	"keyspace/internal/replica"
	"keyspace/internal/topology"
)

// RecoverStriped is Recover for each group of a striped shard that is down.
//
// An ordering group that loses part of its log may have given out revisions that it no longer knows of, and that only some
// of a stripe's replicas have used. So it can go on only if every stripe also starts again from one replica's log.
func RecoverStriped(ctx context.Context, client *adminapi.Client, shard *topology.Shard, from string, acceptLoss bool, progress io.Writer) error {
	if from != "" {
		return fmt.Errorf("%s is striped: with --from, name one stripe, such as %s", shard.Name, shard.Stripes[0].Name)
	}
	time.Sleep(settleFor) // so that a leader which has just lost its majority knows it
	leads := func(group *topology.Shard) bool {
		return slices.ContainsFunc(survey(ctx, client, group), func(s *replica.Status) bool {
			return s != nil && s.Role == replica.RoleLeader && s.Healthy
		})
	}
	down, orderLeads := slices.DeleteFunc(slices.Clone(shard.Stripes), leads), leads(shard)
	if !orderLeads {
		for _, stripe := range shard.Stripes {
			if !slices.Contains(down, stripe) && !awaitsOrder(ctx, client, stripe) {
				return fmt.Errorf("the ordering group of %s can be recovered only together with all its stripes, and %s is running: "+
					"start the ordering group's replicas, or restore a backup", shard.Name, stripe.Name)
			}
		}
		down = append(down, shard)
	}
	if len(down) == 0 {
		_, _ = fmt.Fprintf(progress, "every group of %s has a leader: there is nothing to recover\n", shard.Name)
	}
	var failures []error
	for _, group := range down {
		if err := Recover(ctx, client, group, "", acceptLoss, progress); err != nil && acceptLoss {
			return fmt.Errorf("%s: %w", group.Name, err)
		} else if err != nil {
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

// awaitsOrder reports whether a stripe has been recovered since it last heard from its ordering group.
func awaitsOrder(ctx context.Context, client *adminapi.Client, stripe *topology.Shard) bool {
	return slices.ContainsFunc(survey(ctx, client, stripe), func(s *replica.Status) bool {
		return s != nil && s.Role == replica.RoleLeader && s.AwaitsOrder
	})
}
