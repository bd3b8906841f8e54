package router

import (
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// guardLeases keeps a client from deleting a key by moving it to a lease that then ends. Where it is denied deletes,
// it may put a key on a lease only if the key is new, or has a lease whose TTL is no longer.
func (p *port) guardLeases(c *claim, spans []etcdwire.Span) {
	earlier := 0
	for i := range spans {
		if put := &spans[i]; put.Lease != 0 && !p.rules.Permits(trust.Identity(c.peer.TLS), access.Delete, put.Key, nil) {
			c.guard = cmp.Or(c.guard, &guard{})
			c.guard.keys = append(c.guard.keys, string(put.Key))
			c.guard.marks = append(append(c.guard.marks, make([]byte, earlier-len(c.guard.marks))...), 1)
		}
		if spans[i].Put {
			earlier++
		}
	}
	if c.guard != nil && c.reading == etcdwire.ReadsIfFails { // which cannot repeat a write with marks as a read
		c.reading = etcdwire.MayRead
	}
}

// A guard has a write's shard make that check, in the write's own step.
// Until an upgrade is final the shard cannot, and the router makes it by a read just before each attempt. That does not compare TTLs.
type guard struct {
	keys           []string
	marks          []byte // see etcdwire.WithGuards
	body           []byte // without those
	byRead, passed bool
}

// around returns the body of a write's next attempt, or false if that must wait for checkThenSend.
func (g *guard) around(body []byte) (_ []byte, ready bool) {
	if g.body == nil {
		g.body = body
	}
	if !g.byRead {
		return etcdwire.WithGuards(g.body, g.marks), true
	}
	ready, g.passed = g.passed, false
	return g.body, ready
}

// turnsToReads is for a shard that has not understood a write. It reports whether marks may be why. g may be nil.
func (g *guard) turnsToReads() bool {
	if g == nil || g.byRead {
		return false
	}
	g.byRead = true
	return true
}

func (w *write) checkThenSend() {
	g, txn := w.claim.guard, new(pb.TxnRequest)
	request := g.body
	if w.Op == shardapi.OpPut {
		const success, put = 2, 2
		request = etcdwire.AppendBytes(nil, success, etcdwire.AppendBytes(nil, put, request))
	}
	malformed := proto.Unmarshal(request, txn)
	trial, err := proto.Marshal(trialOf(txn))
	if cmp.Or(malformed, err) != nil {
		w.Done(shardapi.Reply{Code: shardapi.Malformed})
		return
	}
	w.readThen(shardapi.OpReadTxn, trial, func(reply shardapi.Reply) {
		found := new(pb.TxnResponse)
		if g.passed = proto.Unmarshal(reply.Body, found) == nil && !g.wouldMove(txn, found); g.passed {
			w.claim.reading = etcdwire.NeverReads // since it has had its read
			w.send(w.Op, w.Body)
		} else {
			w.Done(shardapi.Reply{Code: shardapi.Denied})
		}
	})
}

// trialOf returns a Txn that takes the same path, and only finds the lease of each operation's key.
func trialOf(txn *pb.TxnRequest) *pb.TxnRequest {
	branch := func(ops []*pb.RequestOp) (reads []*pb.RequestOp) {
		for _, op := range ops {
			key := slices.Concat(op.GetRequestPut().GetKey(), op.GetRequestRange().GetKey(), op.GetRequestDeleteRange().GetKey())
			get := &pb.RangeRequest{Key: key, KeysOnly: true, SortTarget: pb.RangeRequest_VALUE} // with that target, the lease is not left out
			read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: get}}
			if inner := op.GetRequestTxn(); inner != nil {
				read.Request = &pb.RequestOp_RequestTxn{RequestTxn: trialOf(inner)}
			}
			reads = append(reads, read)
		}
		return reads
	}
	return &pb.TxnRequest{Compare: txn.Compare, Success: branch(txn.Success), Failure: branch(txn.Failure)}
}

// wouldMove is given the response to a Txn's trial.
func (g *guard) wouldMove(txn *pb.TxnRequest, found *pb.TxnResponse) bool {
	ops := txn.GetFailure()
	if found.GetSucceeded() {
		ops = txn.GetSuccess()
	}
	if len(ops) != len(found.GetResponses()) {
		return true
	}
	for i, op := range ops {
		put, kvs := op.GetRequestPut(), found.Responses[i].GetResponseRange().GetKvs()
		moves := put.GetLease() != 0 && len(kvs) > 0 && kvs[0].Lease == 0 && slices.Contains(g.keys, string(put.Key))
		if moves || g.wouldMove(op.GetRequestTxn(), found.Responses[i].GetResponseTxn()) {
			return true
		}
	}
	return false
}
