package change

import (
	"cmp"
	"context"
	"fmt"
	"io"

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
	from := s.cluster.Shard(shard.From.Name)
	switch whole, err := s.client.Owns(ctx, from, s.cluster.Ownership(from)); {
	case len(logs) == 0 && (whole || err != nil):
		return false, nil //nolint:nilerr // Split reports a shard that is down
	case err != nil:
		return false, err
	case whole:
		return false, fmt.Errorf("nothing has moved, since %s has the log of an earlier shard %s in %q: choose another name, or take such folders out of the machines' directories",
			logs[0].Machine, n.Name, logs[0].Folder)
	}
	if fits, err := s.client.OwnsJust(ctx, from, done.Ownership(shard.From)); err != nil {
		return false, err
	} else if !fits || len(logs) == 0 || roster.Seat(logs[len(logs)-1].Member) > len(shard.Replicas) {
		return false, fmt.Errorf("%s has given keys to a shard that the catalog has forgotten: start the machines that ran that, and repeat its split with the same prefix, name and flags", from.Name)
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
