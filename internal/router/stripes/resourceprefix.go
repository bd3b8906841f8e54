package stripes

import (
	"context"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// kube-apiserver gets a key such as /registry/pods only for the shard's revision, and from 1.38 on does so before every GET.
// That key belongs to one stripe, and etcd lets anybody store it. So each stripe tells the ordering group whether it has any
// such key. While it has none, the frontier answers those gets, even if the stripe is down.

// SeemsToLack reports whether a PrefixRound is likely to answer the get of a resource's prefix. It never blocks.
func (c *Client) SeemsToLack(prefix []byte) bool {
	f := c.calm.latest.Load()
	return f == nil || lacks(f, prefix)
}

func lacks(f *shardapi.Frontier, prefix []byte) bool {
	return f.NoResourcePrefix.Has(topology.StripeOf(prefix, len(f.Last)))
}

// A PrefixRound is a Round for gets of resources' prefixes, whatever their stripes.
type PrefixRound struct{ Round }

// NextPrefixRound returns one that begins after this call.
func (c *Client) NextPrefixRound() PrefixRound { return PrefixRound{c.NextRound()} }

// Borrow answers a linearizable OpGets. It passes the keys that may exist.
func (r PrefixRound) Borrow(ctx context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	if r.client.order.View().Overdue() {
		return shardapi.Reply{Code: shardapi.NoLeader}, nil
	}
	s := r.settle(ctx)
	if s.code != shardapi.OK {
		return shardapi.Reply{Code: s.code}, nil
	}
	reply, outlasts := shardapi.Reply{Revision: s.Revision}, r.client.floorIsLogged(ctx, &s.Frontier)
	for keys := codec.NewReader(q.Body); keys.Len() > 0; {
		if lacks(&s.Frontier, keys.Bytes()) && outlasts {
			reply.Body = etcdwire.AppendAbsent(reply.Body)
		} else {
			reply.Body = etcdwire.AppendPassed(reply.Body)
		}
	}
	return reply, nil
}

// floorIsLogged waits until some stripe has the floor by which a frontier has settled writes, so that this outlasts a recovery of the ordering group.
func (c *Client) floorIsLogged(ctx context.Context, f *shardapi.Frontier) bool {
	if slices.ContainsFunc(f.Terms, func(term uint64) bool { return term != 0 }) {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	logged := make(chan bool, len(c.stripes))
	for _, stripe := range c.stripes {
		go func() { logged <- stripe.Read(ctx, logsTheFloor).Code == shardapi.OK }()
	}
	for range c.stripes {
		if <-logged {
			return true
		}
	}
	return false
}

// logsTheFloor is answered once a stripe has logged all that the ordering group has decided. It is a get, which waits for no permit, of a key that cannot exist.
var logsTheFloor = shardclient.Read{Op: shardapi.OpGets, Body: codec.AppendBytes(nil, ""), Linearizable: true, ByKey: true}
