package router

import (
	"context"
	"testing"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A fakeShard answers a router's reads and writes as a test says.
type fakeShard struct {
	stripes.Shard
	read  func(context.Context, shardclient.Read) shardapi.Reply
	write func() shardapi.Reply
}

func (f fakeShard) Submit(w *session.Write) { go w.Caller.Done(f.write()) }

func (f fakeShard) Do(context.Context, shardapi.Op, []byte, admission.Ticket) shardapi.Reply {
	return f.write()
}

func (f fakeShard) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	return f.read(ctx, q)
}

func (f fakeShard) Borrow(ctx context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	return f.read(ctx, q), nil
}

// newFakeRouter returns a router of the unified port, whose shards of leases, pods, events and all else are fakes.
func newFakeRouter(t *testing.T, fake func(shard string) fakeShard) *router {
	r, _ := newIdleRouter(t, "main-a", "{name: leases, replicas: 1}, {name: pods, replicas: 1}")
	r.caps = quota.NewCaps(1)
	for _, of := range r.servedShards() {
		s, f := r.connect(of, nil), fake(of.Name)
		t.Cleanup(s.close)
		f.Shard = s.client
		r.shards[of] = &shard{
			Shard: of, router: r, client: f, meter: s.meter, readers: s.readers, gets: s.gets, promptGets: s.promptGets, txnReads: s.txnReads,
			renewals: s.renewals, getWays: s.newGetWays(f, s.KeyGroups()),
			lists: s.lists, listTries: s.listTries, pageTurns: s.pageTurns,
		}
	}
	return r
}
