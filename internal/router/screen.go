package router

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/traffic"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// longestRun requests are refused on one look at their flow's bar.
const longestRun = 64

// A screen is the rpc.Screen of a connection. It refuses what its Raft group's queue would, once the request had been
// made a call. It counts like requests together, since the counters are shared with the cores that read other connections.
type screen struct {
	*port
	peer    *rpc.Peer
	request etcdwire.Request
	hints   admission.Hints
	runs    [admission.Swap + 1]run // by step
}

// A run is like requests that have been refused and not yet counted. first has the sum of their costs.
type run struct {
	refused int
	first   traffic.Request
	shard   *shard
	group   bars
}

func (p *port) newScreen(peer *rpc.Peer) rpc.Screen { return &screen{port: p, peer: peer} }

// Refuses implements rpc.Screen.
func (s *screen) Refuses(method string, body []byte, behind time.Duration) (retryAfter time.Duration, refused bool) {
	step, ok := s.parse(method, body)
	if !ok {
		return 0, false
	}
	spans := s.request.Spans()
	shard, err := s.route("request", spans)
	verb := heaviestVerb(spans)
	ticket, key, allowed := s.classify(s.peer, verb, spans, len(body))
	if err != nil || !allowed || shard.ration != nil || ticket.Level <= admission.Critical || s.answersItself(key) {
		return 0, false
	}
	ticket.Step, ticket.Late = step, behind > admission.LateAfter
	r, group := &s.runs[step], shard.getWayOf(key).group
	last := &r.first.Ticket
	if r.refused == 0 || r.refused == longestRun || group != r.group || verb != r.first.Verb || ticket.Flow != last.Flow || ticket.Level != last.Level {
		if !group.WouldBar(ticket) {
			return 0, false
		}
		r.settle()
		r.shard, r.group = shard, group
		r.first = traffic.Request{Verb: verb, Ticket: ticket, Key: append(r.first.Key[:0], key...), Outcome: traffic.Refused}
	} else {
		last.Cost += ticket.Cost
	}
	r.refused++
	return s.hints.Retry(), true
}

// parse reports false for a request that is neither a linearizable get nor a write.
func (s *screen) parse(method string, body []byte) (step admission.Step, ok bool) {
	r, op := &s.request, shardapi.OpTxn
	switch method {
	case pb.KV_Range_FullMethodName:
		return admission.Get, r.Parse(shardapi.OpRange, body) == nil && r.Ops[0].IsPlainGet() && !r.Ops[0].Serializable
	case pb.KV_Put_FullMethodName:
		op = shardapi.OpPut
	case pb.KV_Txn_FullMethodName:
	default:
		return step, false
	}
	if ok = r.Parse(op, body) == nil && !r.ReadOnly(); ok && r.Swaps() {
		step = admission.Swap
	}
	return step, ok
}

// Settle implements rpc.Screen.
func (s *screen) Settle() {
	for i := range s.runs {
		s.runs[i].settle()
	}
}

func (r *run) settle() {
	if r.refused > 0 {
		r.first.Ticket.Cost /= r.refused
		r.group.CountBarred(r.first.Ticket, r.refused)
		r.shard.meter.RecordShed(r.first, r.refused)
		r.refused = 0
	}
}
