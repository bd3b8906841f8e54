package router

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/gets"
	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/warm"
)

// A get is a client's read of one key, on its way in a batch. Like a write, it has no goroutine and is recycled.
type get struct {
	claim  claim
	call   *rpc.Call
	limit  int64 // of its Range
	place  admission.Place
	header [headerBytes]byte
	parts  [2][]byte
}

var getPool warm.Pool[get]

// A getWay is how gets reach one Raft group.
type getWay struct {
	linearizable, serializable *gets.Batcher
	byKey                      *gets.Batcher // for linearizable gets that need settle only their own keys
	group                      bars
	// These are nil unless the group is a stripe. All stripes share them.
	striped    *stripes.Client
	byOrdering *gets.Batcher // for the gets of a resource's prefix that the ordering group can answer
}

// bars is the part of a group's shardclient.Client that refuses floods.
type bars interface {
	Bars(admission.Ticket) (retryAfter time.Duration, barred bool)
	WouldBar(admission.Ticket) bool
	CountBarred(t admission.Ticket, requests int)
	CountShedGet(admission.Ticket)
	Enter(admission.Ticket) admission.Place
	Window() int
	SettlesByKey() bool
}

// serializable is a source whose reads may be stale.
type serializable struct{ gets.Source }

func (s serializable) Borrow(ctx context.Context, read shardclient.Read) (shardapi.Reply, *link.Buffer) {
	read.Linearizable = false
	return s.Source.Borrow(ctx, read)
}

// byKey is a source whose reads settle only their own keys.
type byKey struct{ gets.Source }

func (s byKey) Borrow(ctx context.Context, read shardclient.Read) (shardapi.Reply, *link.Buffer) {
	read.ByKey = true
	return s.Source.Borrow(ctx, read)
}

// newGetWays returns one for each of the groups that have a shard's keys.
func (s *shard) newGetWays(source gets.Source, groups []*topology.Shard) (ways []getWay) {
	turns := maxBatchedGets
	if s.Class.Policy().RationsWork {
		turns = rationedGets
	}
	turns = max(turns/len(groups), min(turns/mostTurnShares, leastBatchedGets))
	var way getWay
	if striped, ok := source.(*stripes.Client); ok {
		way.striped, way.byOrdering = striped, gets.NewRoundBatcher(striped.NextPrefixRound, maxBatchedGets)
	}
	for _, group := range groups {
		way.linearizable, way.serializable = linearizableGets(source, turns), gets.NewBatcher(serializable{source}, turns)
		way.byKey, way.group = s.getsByKey(source, turns), s.groups[group.Name]
		way.linearizable.KeepWithin(way.group.Window)
		way.byKey.KeepWithin(way.group.Window)
		ways = append(ways, way)
	}
	return ways
}

func linearizableGets(source gets.Source, turns int) *gets.Batcher {
	if striped, ok := source.(*stripes.Client); ok {
		return gets.NewRoundBatcher(striped.NextRound, turns)
	}
	return gets.NewBatcher(source, turns)
}

func (s *shard) getsByKey(source gets.Source, turns int) *gets.Batcher {
	if striped, ok := source.(*stripes.Client); ok && s.Class.Policy().Floods {
		return gets.NewRoundBatcher(striped.NextKeyRound, turns)
	}
	return gets.NewBatcher(byKey{source}, turns)
}

func (w *getWay) batcherForRevision(prefix []byte) *gets.Batcher {
	if w.striped != nil && w.striped.SeemsToLack(prefix) {
		return w.byOrdering
	}
	return w.linearizable
}

func (s *shard) getWayOf(key []byte) *getWay {
	ways := s.getWays
	if s.spares != nil && stripes.Serving(s.client) == s.spares {
		ways = s.spareWays
	}
	if len(ways) == 1 {
		return &ways[0]
	}
	return &ways[topology.StripeOf(key, len(ways))]
}

// startGet takes a prompt claim for a serializable get. It refuses any other whose swap would be refused.
// The get of a resource's prefix leads to no swap, and stands for the reads of all namespaces, so no flood bars it.
func startGet(call *rpc.Call, c claim, op *etcdwire.Op) {
	way := c.shard.getWayOf(c.key)
	batcher, beforeSwap := way.linearizable, c.ticket
	beforeSwap.Step = admission.Get
	forRevision := !c.prompt && etcdwire.IsResourcePrefix(c.key)
	if c.prompt {
		batcher = way.serializable
	} else if forRevision {
		batcher = way.batcherForRevision(c.key)
	} else if retryAfter, barred := way.group.Bars(beforeSwap); barred {
		c.fail(call, outcome{shardapi.Refused, retryAfter})
		return
	} else if way.group.SettlesByKey() && op.IsGetOfAnObject() {
		batcher = way.byKey
	}
	g := getPool.Get()
	g.claim, g.call, g.limit = c, call, op.Limit
	if !c.prompt && !forRevision {
		g.place = way.group.Enter(c.ticket)
	}
	batcher.Submit(c.ticket, g)
}

// Key is the one that is read.
func (g *get) Key() []byte { return g.claim.key }

// Leaves notes when its batch did.
func (g *get) Leaves(at time.Time) { g.claim.left = at }

// Tie is that of the call.
func (g *get) Tie() presence.Tie { return g.call.Tie() }

// Warm prepares for Found.
func (g *get) Warm() {
	warm.Object(g)
	g.call.Warm()
}

// Canceled reports whether the client has given up.
func (g *get) Canceled() bool { return g.call.Canceled() }

// Found answers the client.
func (g *get) Found(revision int64, response []byte, readAt time.Time) {
	if g.claim.count(shardapi.OK); !g.claim.prompt {
		g.call.ProbeForSwap(readAt)
	}
	g.parts = [2][]byte{g.claim.shard.appendHeader(g.header[:0], revision), response}
	g.call.Reply(g.parts[:]...)
	g.recycle()
}

// Failed answers the client, unless the key is to be read by itself.
func (g *get) Failed(code shardapi.Code, retryAfter time.Duration) {
	if code == shardapi.Refused && !g.claim.prompt {
		g.claim.shard.getWayOf(g.claim.key).group.CountShedGet(g.claim.ticket)
	}
	if large := code == shardapi.ResponseTooLarge; large || code == shardapi.Underpriced || code == shardapi.Restriped {
		(&query{claim: g.claim, op: etcdwire.Op{Key: g.claim.key, Limit: g.limit, Serializable: g.claim.prompt}, large: large}).serveOnePage(g.call)
	} else {
		g.claim.fail(g.call, outcome{code, retryAfter})
	}
	g.recycle()
}

func (g *get) recycle() {
	g.place.Leave()
	g.call, g.claim.key, g.parts[1] = nil, nil, nil
	getPool.Put(g)
}
