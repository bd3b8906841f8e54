package repair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"sync/atomic"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// A machine that missed a change of stripes has the shard's keys only in the old ones. If it is the survivor, the shard goes back to those.

// findReversion returns how to take a shard back, or nil unless that is the only way to have keys in every stripe.
func findReversion(ctx context.Context, client *adminapi.Client, shard *topology.Shard) *catalog.Reversion {
	if shard.Whole != nil || shard.Edition.Number == 0 || leads(ctx, client, shard, always) {
		return nil
	}
	order, ok := loadedLogs(ctx, client, shard)
	to := catalog.Reversion{Shard: shard.Name}
	for _, s := range order {
		to.Edition = max(to.Edition, s.Edition)
	}
	if !ok || len(order) == 0 || to.Edition >= shard.Edition.Number || !hasLostAStripe(ctx, client, shard) {
		return nil
	}
	if !slices.ContainsFunc(order, func(s *replica.Status) bool { return !s.Unstriped }) {
		return &to
	}
	for _, s := range client.Patient().Supervisors(ctx, client.Cluster.Machines) {
		asking, stop := context.WithTimeout(ctx, leaderWithin)
		err := client.Get(asking, s.Address, fmt.Sprintf("/old-stripes?shard=%s&edition=%d", url.QueryEscape(shard.Name), to.Edition), &to.File)
		if stop(); err == nil {
			return &to
		}
	}
	return nil
}

// hasLostAStripe reports whether no replica that answers has ever had some stripe's keys. Most replicas of every stripe must answer, or those could return and serve.
func hasLostAStripe(ctx context.Context, client *adminapi.Client, shard *topology.Shard) bool {
	var lost atomic.Bool
	return eachStripe(shard, io.Discard, func(stripe *topology.Shard, _ io.Writer) error {
		logs, ok := loadedLogs(ctx, client, stripe)
		if !ok {
			return errors.New("too few replicas answer")
		}
		lost.CompareAndSwap(false, onlyMirrors(logs))
		return nil
	}) == nil && lost.Load()
}

// loadedLogs waits briefly until most of a group's replicas answer, and none is loading its data. It returns those that have any.
func loadedLogs(ctx context.Context, client *adminapi.Client, group *topology.Shard) (logs []*replica.Status, ok bool) {
	ok = soon(ctx, func() bool {
		logs = slices.DeleteFunc(survey(ctx, client, group), func(s *replica.Status) bool { return s == nil })
		return 2*len(logs) > len(group.Replicas) && !slices.ContainsFunc(logs, func(s *replica.Status) bool { return s.LogClosed || s.Replaying })
	})
	return slices.DeleteFunc(logs, func(s *replica.Status) bool { return s.LastIndex == 0 }), ok
}

// revert returns a client for the file with the earlier stripes, once the machines run those.
func revert(ctx context.Context, client *adminapi.Client, to catalog.Reversion, acceptLoss bool, progress io.Writer) (*adminapi.Client, error) {
	_, _ = fmt.Fprintf(progress, "what is left of %s is from before its stripes changed, and a new stripe has no copy of its keys; all writes since that change would be lost\n", to.Shard)
	if !acceptLoss {
		return nil, fmt.Errorf("%w: to take %s back to its old stripes, repeat with --accept-data-loss", errUnconfirmed, to.Shard)
	}
	state, err := client.Catalog().Request(ctx, catalog.Request{Revert: &to})
	if err != nil {
		return nil, err
	}
	_, _ = fmt.Fprintf(progress, "%s is back to its old stripes: for your next change, start from cluster.yaml in a machine's directory\n", to.Shard)
	if client, err = client.Current(ctx); err != nil {
		return nil, err
	}
	// A new stripe that still ran would make the recovered ordering group take up its edition.
	for name := range client.Patient().Supervisors(ctx, client.Cluster.Machines) {
		if err := client.AwaitRevision(ctx, client.Cluster.Machine(name), state.Revision); err != nil {
			return nil, fmt.Errorf("%s has not gone back to the old stripes: once it has, run the command again: %w", name, err)
		}
	}
	return client, eachStripe(client.Cluster.Shard(to.Shard), progress, func(stripe *topology.Shard, _ io.Writer) error {
		if _, ok := loadedLogs(ctx, client, stripe); !ok {
			return errors.New("most of its replicas have yet to load their data: run the command again")
		}
		return nil
	})
}
