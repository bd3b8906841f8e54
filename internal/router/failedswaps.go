package router

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A failed swap has brought its key's value, and still needs a linearizable read: see txnreads.go. To fetch a large value
// again would fill the leader's link in a wave of conflicts. So that read only asks whether the key is still at the same revision.
// If it is, the swap fails at the read's revision too, and with the same answer, since it looks at nothing else.

// A smaller value is simply read again, which takes one read however busy its key is.
const confirmFromBytes = 2 << 10

// A conflict is what a failed swap has read.
type conflict struct {
	found     []byte // a RangeResponse without its header
	unchanged []byte // a TxnRequest that succeeds while that holds
}

// conflictOf reports false unless the request is a swap, and its reply has the key's present value and is worth confirming.
func conflictOf(request, reply []byte) (c conflict, ok bool) {
	if len(reply) < confirmFromBytes {
		return c, false
	}
	var r etcdwire.Request
	if r.Parse(shardapi.OpTxn, request) != nil || !r.SwapsOrCreates() || r.Ops[len(r.Ops)-1].Revision != 0 {
		return c, false
	}
	const responses, responseRange, kvs, modRevision, count = 3, 1, 2, 3, 4
	kv := etcdwire.Bytes(etcdwire.Bytes(etcdwire.Bytes(reply, responses), responseRange), kvs)
	mod, _ := etcdwire.Int(kv, modRevision)
	c.found = etcdwire.AppendInt(etcdwire.AppendBytes(nil, kvs, kv), count, 1)

	const compares, target, key, compareMod = 1, 2, 3, 6
	compare := etcdwire.AppendBytes(etcdwire.AppendInt(nil, target, int64(pb.Compare_MOD)), key, r.Compares[0].Key)
	c.unchanged = etcdwire.AppendBytes(nil, compares, etcdwire.AppendInt(compare, compareMod, mod))
	return c, mod > 0
}

// confirm answers a failed swap with its conflict, unless the key has changed again.
func (w *write) confirm(c conflict) {
	w.readThen(shardapi.OpReadTxn, c.unchanged, func(reply shardapi.Reply) {
		if !etcdwire.Succeeded(reply.Body) {
			w.read(shardapi.OpReadTxn, etcdwire.WithoutSuccess(w.Body))
			return
		}
		w.claim.reading = etcdwire.NeverReads
		w.Done(shardapi.Reply{Revision: reply.Revision, Body: etcdwire.WrapResponse(c.found, 0, etcdwire.Range, reply.Revision)})
	})
}
