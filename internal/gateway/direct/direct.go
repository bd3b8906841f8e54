// Package direct writes nodes' Events and Leases to their shards as an apiserver would, and answers in its place.
//
// It answers only a write that is cleared, that package objects takes, and whose swap succeeds. Of the apiserver's errors it words only
// those in objects' refusals.go, after a linearizable read. It declines all else, which is then forwarded.
// No write is applied twice: a request is declined or shed only while every swap
// for it is known not to have been applied, and the first whose outcome is unknown ends it as Lost.
//
// audit.go logs a write as an apiserver would, and keys.go has what encryption adds.
package direct

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/util/cache"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/gateway/auditlog"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/encryption"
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
	// Encryption names a copy of the apiservers' configuration, or is clearance.None.
	Encryption string
}

// A Writer is safe for concurrent use.
type Writer struct {
	Clearance *clearance.Clearance
	bearers   *clearance.Bearers
	finder    *finder.Finder // nil unless it writes Events
	tables    map[clearance.Resource]*table
	unified   *store.Shard // the unified ports
	keys      *encryption.Keyring
	trials    trials
	audit     *auditlog.Log
	handBacks handBacks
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
// audit may be nil if it is given no writes, or o.Audits is false.
func Start(ctx context.Context, o Options, apiservers *upstream.Set, audit *auditlog.Log, copyBytes int64, log *slog.Logger) (_ *Writer, err error) {
	d := &Writer{tables: map[clearance.Resource]*table{}, unified: store.Open(ctx, o.Cluster.Endpoints(nil), o.Trust.ClientTLS(), log)}
	d.audit, d.handBacks = audit, handBacks{cache.NewExpiring()}
	d.keys, err = o.openKeys(ctx, log)
	if err != nil {
		return nil, fmt.Errorf("--encryption-provider-config: %w", err)
	}
	for _, resource := range o.Resources {
		prefix := o.Cluster.EtcdPrefix + string(resource) + "/"
		endpoints := o.Cluster.Endpoints(o.Cluster.Owner([]byte(prefix)))
		if len(endpoints) == 0 {
			endpoints = o.Cluster.Endpoints(nil)
		}
		t := &table{prefix: prefix, shard: store.Open(ctx, endpoints, o.Trust.ClientTLS(), log), copies: newCopies(copyBytes)}
		if resource == clearance.Events { // on connections of its own, so that no write waits behind a scan
			d.finder = finder.New(store.Open(ctx, endpoints, o.Trust.ClientTLS(), log), d.eventsKey, prefix, apiservers)
		}
		d.tables[resource] = t
	}
	d.bearers = clearance.FollowBearers(ctx, apiservers)
	go o.Trust.Watch(ctx, log)
	d.Clearance, err = clearance.Start(ctx, clearance.Options{
		Settings: o.Settings, APIServers: clearance.APIServersOf(apiservers), Store: storedRules{d.unified, o.Cluster.EtcdPrefix, d.keys},
		Keys:  d.keys,
		Probe: d.probe, ProbeAsNode: d.probeAsNode, Refusal: d.refusal, Log: log,
	})
	return d, err
}

func (o Options) openKeys(ctx context.Context, log *slog.Logger) (*encryption.Keyring, error) {
	if o.Encryption == clearance.None {
		return nil, nil
	}
	var resources []schema.GroupResource
	for _, resource := range o.Resources {
		resources = append(resources, resource.WithGroup())
	}
	return encryption.Open(ctx, o.Encryption, resources, log)
}

func (d *Writer) eventsKey() *encryption.Key {
	key, _ := d.keys.Key(clearance.Events.WithGroup()) // or nil
	return key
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
	origin auditlog.Origin
	terms  clearance.Terms // on which it was last cleared
}

// Takes never waits. A nil Writer takes none. It fills in the origin's headers.
func (d *Writer) Takes(caller identity.Caller, method string, origin auditlog.Origin, fields []h2.Field) (r Request, ok bool) {
	if d == nil {
		return r, false
	}
	if r.target, ok = targetOf(method, origin.Path); !ok || !r.readHeaders(fields) || !r.readQuery(origin.Query) || !d.Clearance.InForce(r.op) {
		if caller.Node { // at any call, so that its token is known before a flood begins
			d.bearers.Node(caller, clearance.Leases)
		}
		return r, false
	}
	r.node = d.bearers.Node(caller, r.op.Resource())
	if d.audit != nil {
		r.origin = origin
		r.origin.UserAgent, r.origin.ForwardedFor, r.origin.RealIP = h2.Value(fields, "user-agent"), h2.Value(fields, "x-forwarded-for"), h2.Value(fields, "x-real-ip")
	}
	ok = r.node != nil && r.openTo(r.node.GetName()) && d.Clears(&r)
	return r, ok
}

// Clears reports whether a request that was taken may be served now, and notes on which terms.
func (d *Writer) Clears(r *Request) (cleared bool) {
	r.terms, cleared = d.Clearance.Clears(r.op, r.node, r.namespace, r.name)
	return cleared && time.Now().Before(r.node.Until)
}
