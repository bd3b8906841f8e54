package client

import (
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// Values append a key's value, as an objects.Maker does.
type Values interface {
	Append(b, key []byte, stamp objects.Stamp) []byte
}

// A Write is one of kube-apiserver's three transactions: create, update or delete.
type Write struct {
	Key      []byte
	Expected int64  // the key's mod_revision; 0 to create it
	Values   Values // nil to delete the key
	Stamp    objects.Stamp
	Lease    int64
	Read     bool // read the key if the comparison fails, as all but a create do
	Turn     int  // writes with the same turn take the same connection; 0 for each in rotation
}

// An Answer is what came of a Write.
type Answer struct {
	// Outcome is Stored whenever the transaction ran, also if its comparison failed.
	Outcome   record.Outcome
	Why       string // for the other outcomes
	Succeeded bool
	Revision  int64
	Found     *mvccpb.KeyValue // what the key held if the comparison failed; nil if it was missing
	Malformed bool
}

var bodies = sync.Pool{New: func() any { return new([]byte) }}

// Write sends w and calls done exactly once, maybe before it returns. w.Key may be reused on return.
func (p *Pool) Write(w *Write, timeout time.Duration, done func(Answer)) { p.write(w, timeout, done) }

func (p *ownConns) write(w *Write, timeout time.Duration, done func(Answer)) {
	body := bodies.Get().(*[]byte)
	*body = w.AppendTxn((*body)[:0])
	read, conn := w.Read, p.connFor(w.Turn)
	sent := conn != nil && conn.Go(pb.KV_Txn_FullMethodName, *body, timeout, func(reply []byte, st *status.Status) {
		done(ReadAnswer(reply, st, read))
	})
	bodies.Put(body)
	if !sent {
		done(Answer{Outcome: record.Unsent, Why: noConnection})
	}
}

// AppendTxn encodes a TxnRequest by hand: the generated code would cost more than the rest of the generator.
func (w *Write) AppendTxn(b []byte) []byte {
	swap := etcdwire.Swap{Key: w.Key, Expected: w.Expected, Lease: w.Lease, Read: w.Read}
	if w.Values == nil {
		return swap.Append(b, nil)
	}
	return swap.Append(b, func(b []byte) []byte { return w.Values.Append(b, w.Key, w.Stamp) })
}

// ReadAnswer reads the reply to a Write. Unless read is set and the comparison has failed, it leaves no garbage.
func ReadAnswer(reply []byte, st *status.Status, read bool) Answer {
	const succeededField = 2
	if st != nil {
		return failure(st)
	}
	revision := headerRevision(reply)
	succeeded, ok := etcdwire.Int(reply, succeededField)
	a := Answer{Succeeded: succeeded != 0, Revision: revision, Malformed: !ok || revision <= 0}
	if a.Succeeded || !read {
		return a
	}
	var response pb.TxnResponse
	if proto.Unmarshal(reply, &response) != nil || len(response.Responses) != 1 || response.Responses[0].GetResponseRange() == nil {
		a.Malformed = true
	} else if kvs := response.Responses[0].GetResponseRange().Kvs; len(kvs) > 0 {
		a.Found = kvs[0]
	}
	return a
}

func failure(st *status.Status) Answer { return Answer{Outcome: OutcomeOf(st), Why: st.Message()} }

// OutcomeOf says how a call that has ended is counted.
func OutcomeOf(st *status.Status) record.Outcome {
	switch {
	case st.Err() == nil:
		return record.Stored
	case refusal(st):
		return record.Refused
	}
	return record.Unknown
}

// refusal reports whether an error says that a request was not applied. It goes
// by the message, as clientv3 does: etcd 3.7 sends "too many requests" with the code Unknown.
func refusal(st *status.Status) bool {
	message := st.Message()
	return message == rpctypes.ErrTooManyRequests.Error() || message == rpctypes.ErrNoSpace.Error() || message == rpctypes.ErrNoLeader.Error()
}

// headerRevision returns the revision of a response that begins with its header, as all do, or else 0.
func headerRevision(response []byte) int64 {
	const headerField, revisionField = 1, 3
	field, _, n := protowire.ConsumeTag(response)
	if n < 0 || field != headerField {
		return 0
	}
	header, _ := protowire.ConsumeBytes(response[n:])
	revision, _ := etcdwire.Int(header, revisionField)
	return revision
}
