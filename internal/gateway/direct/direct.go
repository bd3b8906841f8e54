// Package direct writes nodes' Events and Leases to their shards as an apiserver would, and answers in its place.
//
// It answers only a write that is cleared, that package objects takes, and whose swap succeeds. It declines all else, which is then forwarded,
// so it words none of the apiserver's errors. No write is applied twice: a request is declined or shed only while every swap
// for it is known not to have been applied, and the first whose outcome is unknown ends it as Lost.
package direct

import (
	"context"
	"log/slog"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/trust"
)

// Options configures a Writer.
type Options struct {
	clearance.Settings
	Cluster *topology.Cluster
	Trust   *trust.Store // nil if the store has no TLS
}

// A Writer is safe for concurrent use.
type Writer struct {
	Clearance *clearance.Clearance
	tables    map[clearance.Resource]*table
	unified   *store.Shard // the unified ports
}

// A table is where one resource is stored.
type table struct {
	prefix string
	shard  *store.Shard
	copies *copies
}

func (t *table) key(namespace, name string) string { return t.prefix + namespace + "/" + name }

// Start returns a Writer that works until ctx ends. It remembers up to copyBytes of each resource's objects.
func Start(ctx context.Context, o Options, apiservers []*upstream.Server, copyBytes int64, log *slog.Logger) (_ *Writer, err error) {
	d := &Writer{tables: map[clearance.Resource]*table{}, unified: store.Open(ctx, o.Cluster.Endpoints(nil), o.Trust.ClientTLS(), log)}
	for _, resource := range o.Resources {
		t := &table{o.Cluster.EtcdPrefix + string(resource) + "/", d.unified, newCopies(copyBytes)}
		if own := o.Cluster.Endpoints(o.Cluster.Owner([]byte(t.prefix))); len(own) > 0 {
			t.shard = store.Open(ctx, own, o.Trust.ClientTLS(), log)
		}
		d.tables[resource] = t
	}
	go o.Trust.Watch(ctx, log)
	d.Clearance, err = clearance.Start(ctx, clearance.Options{Settings: o.Settings, APIServers: apiservers, Probe: d.probe, Log: log})
	return d, err
}

// EventLag is the Lag of the Events' shard.
func (d *Writer) EventLag() time.Duration {
	if t := d.tables[clearance.Events]; t != nil {
		return t.shard.Lag()
	}
	return 0
}

// A Request is one that may be written directly, as far as its head tells.
type Request struct {
	target
	headers
}

// Takes never waits. A nil Writer takes none.
func (d *Writer) Takes(caller *identity.User, method, path, query string, fields []h2.Field) (r Request, ok bool) {
	if d == nil || caller == nil || !caller.Node {
		return r, false
	}
	if r.target, ok = targetOf(caller.GetName(), method, path); ok {
		r.headers, ok = plainHeaders(fields)
	}
	return r, ok && plainQuery(query) && d.Clears(caller, r)
}

// Clears reports whether a request that was taken may be written now.
func (d *Writer) Clears(caller *identity.User, r Request) bool {
	return d.Clearance.Clears(r.op, caller, r.namespace, r.name)
}
