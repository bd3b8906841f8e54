package change

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A recovered catalog can have forgotten a whole split, while machines still have the new shard's logs.
// If the old shard has given the keys up, those logs are the shard. If it has them again, they are abandoned, and no new shard may run them.

// RecallSplit puts such a shard back in the file, with its replicas where their logs are, and reports whether it did.
func RecallSplit(ctx context.Context, client *adminapi.Client, n topology.NewShard, out io.Writer) (bool, error) {
	if client.Cluster.Shard(n.Name) != nil {
		return false, nil
	}
	s := newSession(client, out)
	if err := s.look(ctx); err != nil {
		return false, err
	}
	done, err := s.cluster.WithSplit(n, nil)
	if err != nil {
		return false, nil //nolint:nilerr // Split reports it
	}
	shard := done.Shard(n.Name)
	logs, err := s.client.LatestIdleLogs(ctx, s.supervisors, n.Name)
	if err != nil {
		return false, err
	}
	if forgotten, err := s.isForgotten(ctx, done, shard, logs); !forgotten {
		return false, err
	}
	if seats := roster.Seat(logs[len(logs)-1].Member); seats > len(shard.Replicas) { // it has grown since
		n.Replicas = seats | 1
	}
	places := map[string]string{}
	for _, log := range logs {
		places[shard.ReplicaID(log.Member)] = log.Machine
	}
	split := catalog.ForgottenSplit{Shard: n.Name, Prefix: n.Prefix, Class: string(n.Class), Replicas: n.Replicas, Places: places}
	state, err := s.catalog.Request(ctx, catalog.Request{Recall: &split})
	if err != nil {
		return false, err
	}
	if err := cmp.Or(s.take(state), s.awaitMachines(ctx)); err != nil {
		return false, err
	}
	s.say("the catalog had forgotten this split, and now has %s again, in generation %d. If that shard stays down, run `keyspace recover --shard %[1]s`", n.Name, s.cluster.Generation)
	return true, s.restartRoutersOf(ctx, shard)
}

// isForgotten reports whether logs are those of a shard that has its keys by the file done. It fails if no split can go ahead either.
func (s *session) isForgotten(ctx context.Context, done *topology.Cluster, shard *topology.Shard, logs []adminapi.IdleLog) (bool, error) {
	from := s.cluster.Shard(shard.From.Name)
	abandoned := func() error {
		return fmt.Errorf("nothing has moved, since %s has the log of an earlier shard %s in %q: choose another name, or take such folders out of the machines' directories",
			logs[0].Machine, shard.Name, logs[0].Folder)
	}
	switch whole, err := s.client.Owns(ctx, from, s.cluster.Ownership(from)); {
	case len(logs) == 0 && (whole || err != nil):
		return false, nil //nolint:nilerr // Split reports a shard that is down
	case err != nil:
		return false, err
	case whole:
		return false, abandoned()
	}
	if i := slices.IndexFunc(logs, func(log adminapi.IdleLog) bool { return log.Split != nil }); i >= 0 {
		if err := s.checkLabel(shard, *logs[i].Split); err != nil {
			return false, err
		}
		kept, err := s.client.OwnsAny(ctx, from, done.Ownership(shard))
		if kept {
			err = abandoned()
		}
		return err == nil, err
	}
	// With no label, the logs are known to have these keys only if no others are missing.
	if fits, err := s.client.OwnsJust(ctx, from, done.Ownership(shard.From)); err != nil || fits && len(logs) > 0 {
		return err == nil, err
	}
	return false, fmt.Errorf("%s has given keys to a shard that the catalog has forgotten: start the machines that ran that, and repeat its split with the same prefix and name", from.Name)
}

func (s *session) checkLabel(shard *topology.Shard, label adminapi.SplitLabel) error {
	if label.Prefix != shard.Prefixes[0] {
		return fmt.Errorf("the catalog has forgotten %s, which was split off with the prefix %s: repeat its split with the same prefix", shard.Name, label.Prefix)
	}
	for _, earlier := range label.After {
		if s.cluster.Shard(earlier) == nil {
			return fmt.Errorf("first repeat the split of %s, which the catalog has forgotten too", earlier)
		}
	}
	return nil
}
