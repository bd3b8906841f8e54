package migrate

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAnExportDoesNotShortenALeaseThatHasMoreThanItsTTL(t *testing.T) {
	t.Parallel()
	const ttl, grace = 600, 8 * time.Second
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(bump)

	// What an import leaves once most of its minute has passed.
	planned := must(host.OpenDir(cluster.Dir))(t).Cluster
	home := livecopy.Connect(planned, planned.Default(), nil)
	defer home.Client.Close()
	must(livecopy.TakeOver(t.Context(), home))(t)
	lease := shardapi.LoadedLease{ID: 1, TTL: ttl, Remaining: ttl*time.Second + grace}
	earliestEnd := time.Now().Add(lease.Remaining)
	for _, step := range []shardapi.Step{
		{Op: shardapi.OpBeginLoad, Body: []byte("an etcd")},
		{Op: shardapi.OpLoad, Body: shardapi.Load{Leases: []shardapi.LoadedLease{lease}}.Append(nil)},
		{Op: shardapi.OpEndLoad, Body: codec.AppendInt(nil, 1)},
	} {
		must(0, home.Step(t.Context(), step))(t)
	}

	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	left := must(cluster.Dial(nil, endpoint).TimeToLive(t.Context(), 1))(t)
	// etcd rounds the time down.
	if early := time.Until(earliestEnd) - time.Duration(left.TTL+1)*time.Second; early > 0 || left.GrantedTTL != ttl {
		t.Errorf("the lease has a TTL of %d, and ends %v early", left.GrantedTTL, early)
	}
}
