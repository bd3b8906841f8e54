package workload

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/conformance/faults/history"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/pause"
)

// call times a request, and judges its error as docs/etcd-api.md says to.
func (r *Run) call(ctx context.Context, limit time.Duration, request func(context.Context) error) (history.Call, error) {
	c := history.Call{Sent: r.Now(), Outcome: history.Lost}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := request(ctx)
	c.Returned = r.Now()
	switch {
	case err == nil:
		c.Outcome = history.Answered
		return c, nil
	case errors.Is(err, rpctypes.ErrTooManyRequests), errors.Is(err, rpctypes.ErrNoSpace),
		errors.Is(err, rpctypes.ErrNoLeader), errors.Is(err, rpctypes.ErrLeaseNotFound):
		c.Outcome = history.Refused
	case errors.Is(err, rpctypes.ErrTimeout), errors.Is(err, context.DeadlineExceeded), status.Code(err) == codes.DeadlineExceeded:
		c.Outcome = history.TimedOut
	}
	c.Error = err.Error()
	return c, err
}

// send makes a request and fills in its reply, but does not record it. The options are for a put.
func (r *Run) send(ctx context.Context, limit time.Duration, client *clientv3.Client, op history.Op, options ...clientv3.OpOption) history.Op {
	var data string
	if op.IsWrite() {
		op.ID = r.lastID.Add(1)
		if strings.HasSuffix(op.Key, tinyKeys) {
			op.Key += strconv.FormatInt(op.ID, 10)
		}
		data = string(valueOf(op.Key, op.ID))
		if op.Kind == history.Delete {
			data = string(valueOf(r.deleterOf(op.Key), op.ID))
		}
	}
	var saw []*mvccpb.KeyValue
	op.Call, _ = r.call(ctx, limit, func(ctx context.Context) error { // the Call has the error
		reply, err := client.Do(ctx, r.request(op, data, options))
		if err == nil {
			op.Revision, op.Wrote, saw = unpack(reply)
		}
		return err
	})
	for _, kv := range saw {
		if kv != nil {
			op.Saw = append(op.Saw, r.version(kv))
		}
	}
	return op
}

func (r *Run) request(op history.Op, data string, options []clientv3.OpOption) clientv3.Op {
	put := clientv3.OpPut(op.Key, data, append(options, clientv3.WithPrevKV())...)
	switch op.Kind {
	case history.Put:
		return put
	case history.Swap:
		unchanged := clientv3.Compare(clientv3.ModRevision(op.Key), "=", op.Expect)
		return clientv3.OpTxn([]clientv3.Cmp{unchanged}, []clientv3.Op{put}, []clientv3.Op{clientv3.OpGet(op.Key)})
	case history.Delete:
		return clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete(op.Key, clientv3.WithPrevKV()), clientv3.OpPut(r.deleterOf(op.Key), data)}, nil)
	case history.Clear:
		return clientv3.OpDelete(op.Key, clientv3.WithPrefix(), clientv3.WithPrevKV())
	case history.List:
		options = append(options, clientv3.WithPrefix())
	}
	if op.Stale {
		options = append(options, clientv3.WithSerializable())
	}
	return clientv3.OpGet(op.Key, options...)
}

// deleterOf returns the key whose put marks a delete, which a striped shard must keep beside the deleted one.
func (r *Run) deleterOf(key string) string {
	marker, stripes := r.Prefix+"deleter", max(r.Stripes, 1)
	for topology.StripeOf([]byte(marker), stripes) != topology.StripeOf([]byte(key), stripes) {
		marker += "+"
	}
	return marker
}

func unpack(reply clientv3.OpResponse) (revision int64, wrote bool, saw []*mvccpb.KeyValue) {
	if get := reply.Get(); get != nil {
		return get.Header.Revision, false, get.Kvs
	}
	if put := reply.Put(); put != nil {
		return put.Header.Revision, true, []*mvccpb.KeyValue{put.PrevKv}
	}
	if del := reply.Del(); del != nil {
		return del.Header.Revision, del.Deleted > 0, del.PrevKvs
	}
	txn := reply.Txn()
	first := txn.Responses[0]
	saw = append(first.GetResponseRange().GetKvs(), first.GetResponsePut().GetPrevKv())
	return txn.Header.Revision, txn.Succeeded, append(saw, first.GetResponseDeleteRange().GetPrevKvs()...)
}

func (r *Run) note(op history.Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Ops = append(r.record.Ops, op)
	if op.Wrote && !r.WroteSince(op.Sent) {
		r.lastWrite.Store(int64(op.Sent))
	}
}

// do makes a request and records it.
func (r *Run) do(client *clientv3.Client, op history.Op, options ...clientv3.OpOption) history.Op {
	op = r.send(r.ended, timeout, client, op, options...)
	r.note(op)
	return op
}

// insist repeats a request until it is answered, or patience runs out.
func (r *Run) insist(client *clientv3.Client, op history.Op) (history.Op, bool) {
	for deadline := time.Now().Add(patience); ; {
		done := r.do(client, op)
		if ok := done.Outcome == history.Answered; ok || time.Now().After(deadline) || !pause.For(r.ended, 200*time.Millisecond) {
			return done, ok
		}
	}
}
