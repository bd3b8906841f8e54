package client

import (
	"bytes"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// Get reads one key linearizably, as kube-apiserver does, and calls done exactly once, maybe before it returns.
// What it found is zero if the key is missing, and is valid only during that call. The key must
// not change until then. The turn is as for a Write. The answer has no Found, and has not Succeeded.
func (p *Pool) Get(key []byte, turn int, timeout time.Duration, done func(a Answer, found etcdwire.KeyValue)) {
	p.get(key, turn, timeout, done)
}

func (p *ownConns) get(key []byte, turn int, timeout time.Duration, done func(Answer, etcdwire.KeyValue)) {
	const keyField, limitField = 1, 3
	body := bodies.Get().(*[]byte)
	*body = etcdwire.AppendInt(etcdwire.AppendBytes((*body)[:0], keyField, key), limitField, 1)
	conn := p.connFor(turn)
	sent := conn != nil && conn.Go(pb.KV_Range_FullMethodName, *body, timeout, func(reply []byte, st *status.Status) {
		done(readGet(key, reply, st))
	})
	bodies.Put(body)
	if !sent {
		done(Answer{Outcome: record.Unsent, Why: noConnection}, etcdwire.KeyValue{})
	}
}

func readGet(key, reply []byte, st *status.Status) (a Answer, found etcdwire.KeyValue) {
	const kvsField, countField = 2, 4
	if st != nil {
		return failure(st), found
	}
	a.Revision = headerRevision(reply)
	count, ok := etcdwire.Int(reply, countField)
	if kv := etcdwire.Bytes(reply, kvsField); kv == nil {
		ok = ok && count == 0
	} else {
		ok = ok && count == 1 && found.Parse(kv) == nil && answersGet(found, key, a.Revision)
	}
	a.Malformed = !ok || a.Revision <= 0
	return a, found
}

// answersGet reports whether a key-value can be what a get of the key found at a revision.
func answersGet(found etcdwire.KeyValue, key []byte, revision int64) bool {
	return bytes.Equal(found.Key, key) && found.Mod > 0 && found.Mod <= revision
}
