// Package direct writes nodes' Events and Leases to their shards as an apiserver would, and answers in its place.
//
// It answers only a write that is cleared, that package objects takes, and whose swap succeeds. It declines all else, which is then forwarded,
// so it words none of the apiserver's errors. No write is applied twice: a request is declined or shed only while every swap
// for it is known not to have been applied, and the first whose outcome is unknown ends it as Lost.
package direct

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/objects"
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

// Takes reports whether a request may be answered directly, as far as its caller and URL tell. It never waits. A nil Writer takes none.
func (d *Writer) Takes(caller *identity.User, method, path, query string) (Target, bool) {
	if d == nil || caller == nil || !caller.Node {
		return Target{}, false
	}
	t, ok := targetOf(caller.GetName(), method, path)
	return t, ok && plainQuery(query) && d.Clearance.Clears(t.op, caller, t.namespace, t.name)
}

// An Outcome is what became of a request. Unless it is Answered, nothing has been written to the caller.
type Outcome int

// The outcomes.
const (
	Answered Outcome = iota
	Declined         // nothing was applied, and an apiserver should judge it
	Shed             // nothing was applied, since the shard is busy
	Lost             // it may have been applied
)

// Answer serves a request that Takes has taken.
func (d *Writer) Answer(w http.ResponseWriter, t Target, header http.Header, body []byte) Outcome {
	json, ok := plainHeaders(header)
	if !ok {
		return Declined
	}
	write, revision, err := d.tables[t.op.Resource()].write(t.op, objects.Request{
		Namespace: t.namespace, Name: t.name, ContentType: header.Get("Content-Type"), UserAgent: header.Get("User-Agent"), Body: body, Now: time.Now(),
	})
	switch {
	case revision > 0:
		reply(w, t.op, write, revision, json)
		return Answered
	case errors.Is(err, store.ErrBusy) && t.op != clearance.UpdateLease:
		return Shed
	case err == nil, errors.Is(err, store.ErrBusy), errors.Is(err, store.ErrUnapplied):
		return Declined
	default:
		return Lost
	}
}

// write returns the revision at which it has stored an object, or 0.
func (t *table) write(op clearance.Op, r objects.Request) (_ objects.Write, revision int64, _ error) {
	if op == clearance.CreateEvent {
		return t.swap(op, r, "", store.Copy{})
	}
	key := t.key(r.Namespace, r.Name)
	if remembered, ok := t.copies.take(key); ok {
		if write, revision, err := t.swap(op, r, key, remembered); revision > 0 || err != nil {
			return write, revision, err
		}
	}
	found, err := t.shard.Peek(key)
	if found.Revision == 0 { // only an apiserver's linearizable read may say that the object is missing
		return objects.Write{}, 0, err
	}
	return t.swap(op, r, key, found)
}

// swap applies a request to a copy, and stores the result if the copy is still current. A create has no key yet.
func (t *table) swap(op clearance.Op, r objects.Request, key string, old store.Copy) (_ objects.Write, revision int64, _ error) {
	write, ok := apply(op, r, old)
	if !ok {
		return write, 0, nil
	}
	if key == "" {
		key = t.key(r.Namespace, write.Name)
	}
	revision, err := t.shard.Swap(key, old.Revision, write.Value)
	if revision > 0 {
		t.copies.put(key, store.Copy{Value: write.Value, Revision: revision})
	}
	return write, revision, err
}

func apply(op clearance.Op, r objects.Request, old store.Copy) (objects.Write, bool) {
	switch op {
	case clearance.CreateEvent:
		return objects.CreateEvent(r)
	case clearance.PatchEvent:
		return objects.PatchEvent(r, old.Value)
	default:
		return objects.UpdateLease(r, old.Value, old.Revision)
	}
}
