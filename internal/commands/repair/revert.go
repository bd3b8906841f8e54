package repair

import (
	"cmp"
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
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A machine that missed a change of stripes has the shard's keys only in the old ones. If it is the survivor, the shard goes back to those.
// A catalog that is recovered from its copy forgets the change. If the shard's log has it, the file goes back to the stripes of that.

// findReversion returns how to give a shard the stripes of its log, or nil unless the file's are others and lack keys.
func findReversion(ctx context.Context, client *adminapi.Client, shard *topology.Shard) (*catalog.Reversion, error) {
	inFile := func(edition uint64) bool {
		return edition == shard.Edition.Number || shard.Spares != nil && edition == shard.Spares[0].Edition.Number
	}
	if shard.Whole != nil || leads(ctx, client, shard, func(s *replica.Status) bool { return !s.Replaying && inFile(s.Edition) }) {
		return nil, nil
	}
	order, ok := loadedLogs(ctx, client, shard)
	if !ok || len(order) == 0 {
		return nil, nil
	}
	best := slices.MaxFunc(order, func(a, b *replica.Status) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Edition, b.Edition))
	})
	to := &catalog.Reversion{Shard: shard.Name, Edition: best.Edition}
	forgotten := to.Edition > shard.Edition.Number
	switch {
	case inFile(to.Edition), !forgotten && !hasOutlived(ctx, client, shard, best) && !hasLostAStripe(ctx, client, shard):
		return nil, nil
	case best.Unstriped:
		return to, nil
	}
	for _, s := range client.Patient().Supervisors(ctx, client.Cluster.Machines) {
		asking, stop := context.WithTimeout(ctx, leaderWithin)
		err := client.Get(asking, s.Address, fmt.Sprintf("/old-stripes?shard=%s&edition=%d", url.QueryEscape(shard.Name), to.Edition), &to.File)
		if stop(); err == nil {
			return to, nil
		}
	}
	if !forgotten {
		return nil, nil
	}
	return nil, fmt.Errorf("the keys of %s are in edition %d of its stripes, which no machine that answers has: start one that ran them, or restore a backup", shard.Name, to.Edition)
}

// hasOutlived reports whether an ordering group's log was recovered, with other stripes, after the file's stripes last served.
func hasOutlived(ctx context.Context, client *adminapi.Client, shard *topology.Shard, order *replica.Status) bool {
	return order.Epoch > 0 && eachStripe(shard, io.Discard, func(stripe *topology.Shard, _ io.Writer) error {
		logs, ok := loadedLogs(ctx, client, stripe)
		if !ok || slices.ContainsFunc(logs, func(s *replica.Status) bool {
			return s.AwaitsOrder || max(s.Epoch, uint64(s.Revision>>shardapi.EpochShift)) >= order.Epoch
		}) {
			return errors.New("it may be the later")
		}
		return nil
	}) == nil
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

// revert returns a client for the file with the log's stripes, once the machines run those.
func revert(ctx context.Context, client *adminapi.Client, to catalog.Reversion, acceptLoss bool, progress io.Writer) (*adminapi.Client, error) {
	why := "what is left of %s is from before its stripes changed, so all writes that only its new stripes took would be lost\n"
	if to.Edition > client.Cluster.Shard(to.Shard).Edition.Number {
		why = "the catalog has forgotten the stripes that have the keys of %s\n"
	}
	_, _ = fmt.Fprintf(progress, why, to.Shard)
	tellAbandoned(ctx, client, client.Cluster.Shard(to.Shard).Stripes, progress)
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

// tellAbandoned names the replicas that have served some stripes, which a recovery is about to give up.
func tellAbandoned(ctx context.Context, client *adminapi.Client, stripes []*topology.Shard, progress io.Writer) {
	for _, stripe := range stripes {
		for i, s := range survey(ctx, client, stripe) {
			if s != nil && s.Opened {
				_, _ = fmt.Fprintf(progress, "%s on %s has %d keys as of revision %d, which the shard will not use\n", s.ID, stripe.Replicas[i].Machine.Name, s.Keys, s.Revision)
			}
		}
	}
}
