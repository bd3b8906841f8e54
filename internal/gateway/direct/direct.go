// Package direct writes nodes' Events and Leases to their shards as an apiserver would, and answers in its place.
//
// It answers only a write that is cleared, that package objects takes, and whose swap succeeds. Of the apiserver's errors it words only
// a stale Lease's conflict and a missing Event's 404, after a linearizable read. It declines all else, which is then forwarded.
// No write is applied twice: a request is declined or shed only while every swap
// for it is known not to have been applied, and the first whose outcome is unknown ends it as Lost.
package direct

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/finder"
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
	bearers   *clearance.Bearers
	finder    *finder.Finder // nil unless it writes Events
	tables    map[clearance.Resource]*table
	unified   *store.Shard // the unified ports
	// atomicSeries is the form that the last probe of events.k8s.io has seen. While the apiservers' releases differ, either is one that they store.
	atomicSeries atomic.Bool
}

// A table is where one resource is stored.
type table struct {
	prefix  string
	shard   *store.Shard
	copies  *copies
	refusal refusal
}

func (t *table) key(namespace, name string) string { return t.prefix + namespace + "/" + name }

// Start returns a Writer that works until ctx ends. It remembers up to copyBytes of each resource's objects.
func Start(ctx context.Context, o Options, apiservers *upstream.Set, copyBytes int64, log *slog.Logger) (_ *Writer, err error) {
	d := &Writer{tables: map[clearance.Resource]*table{}, unified: store.Open(ctx, o.Cluster.Endpoints(nil), o.Trust.ClientTLS(), log)}
	for _, resource := range o.Resources {
		prefix := o.Cluster.EtcdPrefix + string(resource) + "/"
		endpoints := o.Cluster.Endpoints(o.Cluster.Owner([]byte(prefix)))
		if len(endpoints) == 0 {
			endpoints = o.Cluster.Endpoints(nil)
		}
		t := &table{prefix: prefix, shard: store.Open(ctx, endpoints, o.Trust.ClientTLS(), log), copies: newCopies(copyBytes)}
		if resource == clearance.Events { // on connections of its own, so that no write waits behind a scan
			d.finder = finder.New(store.Open(ctx, endpoints, o.Trust.ClientTLS(), log), prefix, apiservers)
		}
		d.tables[resource] = t
	}
	d.bearers = clearance.FollowBearers(ctx, apiservers)
	go o.Trust.Watch(ctx, log)
	d.Clearance, err = clearance.Start(ctx, clearance.Options{
		Settings: o.Settings, APIServers: clearance.APIServersOf(apiservers), Store: storedRules{d.unified, o.Cluster.EtcdPrefix},
		Probe: d.probe, ProbeAsNode: d.probeAsNode, Refusal: d.refusal, Log: log,
	})
	return d, err
}

func (d *Writer) refusal(resource clearance.Resource) error {
	return d.tables[resource].refusal.cause()
}

// Narrow is the finder's, for any GET. It needs the evidence for direct writes, which shows that the apiservers read their Events from this store.
func (d *Writer) Narrow(ctx context.Context, caller identity.Caller, namespace, path, query string) string {
	if d == nil || !caller.Known || path != "/api/v1/events" && (namespace == "" || path != corePath+namespace+"/events") || !d.Clearance.InForce(clearance.CreateEvent) {
		return query
	}
	return d.finder.Narrow(ctx, caller, namespace, query)
}

// Renews reports whether nodes can renew their Leases here with no apiserver. A nil Writer renews none.
func (d *Writer) Renews() bool { return d != nil && d.Clearance.ClearsAsARule(clearance.UpdateLease) }

// LeaseChanges reads the Leases whose names have a prefix. The Writer must write Leases.
func (d *Writer) LeaseChanges(ctx context.Context, namespace, prefix string, since int64) (store.Changes, error) {
	return d.unified.Changes(ctx, d.tables[clearance.Leases].key(namespace, prefix), since)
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
	node *identity.User
	target
	options
}

// Takes never waits. A nil Writer takes none.
func (d *Writer) Takes(caller identity.Caller, method, path, query string, fields []h2.Field) (r Request, ok bool) {
	if d == nil {
		return r, false
	}
	if caller.Node { // at any call, so that its token is known before a flood begins
		r.node = d.bearers.Node(caller)
	}
	if r.target, ok = targetOf(method, path); !ok || !r.readHeaders(fields) || !r.readQuery(query) || !d.Clearance.InForce(r.op) {
		return r, false
	}
	if !caller.Node {
		r.node = d.bearers.Node(caller)
	}
	return r, r.node != nil && r.openTo(r.node.GetName()) && d.Clears(r)
}

// Clears reports whether a request that was taken may be served now.
func (d *Writer) Clears(r Request) bool {
	return time.Now().Before(r.node.Until) && d.Clearance.Clears(r.op, r.node, r.namespace, r.name)
}
