package change

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A recovered catalog can have forgotten a whole split, while machines still have the new shard's logs.
// If the old shard has given the keys up, those logs are the shard. If it has them again, they are abandoned, and no new shard may run them.

// A Loss is the operator's consent to give up a forgotten shard's keys. It fails if a machine may still have some.
type Loss func(state catalog.State, lost *topology.Shard) error

// RecallSplit puts such a shard back in the file, with its replicas where their logs are, and reports whether it did.
// If it has no logs, that takes a loss which is not nil. It then gets one replica, which a recovery can begin empty.
func RecallSplit(ctx context.Context, client *adminapi.Client, n topology.NewShard, loss Loss, out io.Writer) (bool, error) {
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
	if forgotten, err := s.isForgotten(ctx, done, shard, logs, loss); !forgotten {
		return false, err
	}
	n = asItWas(n, shard, logs)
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
	next := "If that shard stays down, run"
	if len(logs) == 0 {
		next = "It has one replica, to which `keyspace apply` can add later, and no log. To begin it with no keys, run"
	}
	s.say("the catalog had forgotten this split, and now has %s again, in generation %d. %s `keyspace recover --shard %[1]s`", n.Name, s.cluster.Generation, next)
	return true, s.restartRoutersOf(ctx, shard)
}

// asItWas takes what the operator has left out from the logs' labels. shard is what the command's defaults give.
func asItWas(n topology.NewShard, shard *topology.Shard, logs []adminapi.IdleLog) topology.NewShard {
	if len(logs) == 0 {
		n.Replicas = 1
		return n
	}
	labelled := 0
	for _, log := range logs {
		if log.Split != nil {
			labelled, n.Class = max(labelled, log.Split.Replicas), cmp.Or(n.Class, topology.Class(log.Split.Class))
		}
	}
	seats := roster.Seat(logs[len(logs)-1].Member) // it may have grown since
	n.Replicas = max(cmp.Or(n.Replicas, labelled, len(shard.Replicas)), seats|1)
	return n
}

// isForgotten reports whether logs are those of a shard that has its keys by the file done. It fails if no split can go ahead either.
func (s *session) isForgotten(ctx context.Context, done *topology.Cluster, shard *topology.Shard, logs []adminapi.IdleLog, loss Loss) (bool, error) {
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
	case len(logs) == 0 && loss != nil:
		if err := cmp.Or(s.checkGivenUp(ctx, done, shard), loss(s.state, shard)); err != nil {
			return false, fmt.Errorf("nothing was changed, since %w", err)
		}
		return true, nil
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
	return false, fmt.Errorf("%s has given keys to a shard that the catalog has forgotten: start the machines that ran that, and repeat its split with the same prefix and name. "+
		"If no log of it is left, add --accept-data-loss", from.Name)
}

// checkGivenUp fails unless the old shard lacks all keys of a shard's prefix, and not as a part of a wider one. No log can confirm that prefix.
func (s *session) checkGivenUp(ctx context.Context, done *topology.Cluster, shard *topology.Shard) error {
	from, prefix := s.cluster.Shard(shard.From.Name), shard.Prefixes[0]
	wrong, err := s.client.OwnsAny(ctx, from, done.Ownership(shard))
	next := []byte(strings.TrimSuffix(prefix, "/") + "0") // the first key after the prefix, which any wider one has
	if err == nil && !wrong && done.Owner(next) == shard.From {
		var kept bool
		kept, err = s.client.Owns(ctx, from, shardapi.Ownership{Ranges: []shardapi.KeyRange{{Start: next, End: append(slices.Clone(next), 0)}}})
		wrong = !kept
	}
	if err == nil && wrong {
		return fmt.Errorf("%s is not a prefix that %s has given away: repeat the split with the same prefix", prefix, from.Name)
	}
	return err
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
