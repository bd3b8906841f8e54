package locks

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/v3/concurrency"
)

const (
	// ownLeaseTTL is for the lease of a call that names none, as in etcd.
	ownLeaseTTL = 60
	// withdrawalTime is how long a call tries to give up its place. After that the place goes with its lease.
	withdrawalTime = 30 * time.Second
)

// A line is the keys under a name. The oldest holds the lock, or leads.
type line struct {
	key, end []byte
	shard    string
}

func (c *call) line() (l line, err error) {
	name := c.request.Bytes[1]
	l = line{key: slices.Concat(name, []byte{'/'}), end: slices.Concat(name, []byte{'/' + 1})}
	l.shard, err = c.port.ShardOf(l.key, l.end)
	return l, err
}

func (l line) first() *pb.RangeRequest {
	return &pb.RangeRequest{Key: l.key, RangeEnd: l.end, SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND, Limit: 1}
}

// upTo asks for a place's key, and the one before it.
func (l line) upTo(p *place) *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: l.key, RangeEnd: l.end, SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_DESCEND, Limit: 2,
		MaxCreateRevision: p.created, KeysOnly: true,
	}
}

// A place is a lease's key in a line. All calls with that name and lease share it, through any router, and a call
// that has failed may withdraw it at any later time. Two rules keep that from freeing a lock which another call has won:
//
//   - A call wins only while the key is first and its own write is the last.
//   - A call withdraws the key only while its own write is the last, and only if no call can have won before
//     that write: the write created the key, or the key was seen to be behind another afterwards.
type place struct {
	key, value       []byte
	lease            int64
	created, written int64 // revisions
	mayWithdraw      bool
	header           *pb.ResponseHeader // of the last step
}

// ifKept runs op unless the place has been lost.
func (p *place) ifKept(op *pb.RequestOp) *pb.TxnRequest {
	kept := &pb.Compare{Key: p.key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: p.created}}
	return &pb.TxnRequest{Compare: []*pb.Compare{kept}, Success: []*pb.RequestOp{op}}
}

// takeTurn puts the request's lease in the line of its name, and returns once it is first.
func (c *call) takeTurn(value []byte) (*place, error) {
	l, err := c.line()
	if err != nil {
		return nil, err
	}
	arrived, err := c.arrivals.enter(c.stream.Context(), source{c.stream.Peer().ID, l.shard})
	if err != nil {
		return nil, err
	}
	c.arrived = arrived
	defer arrived()
	defer time.AfterFunc(longestTurn, arrived).Stop()
	p, err := c.join(l, value)
	if err != nil {
		return nil, err
	}
	c.joined = true
	err = cmp.Or(c.awaitFirst(l, p), c.stream.Context().Err())
	if err != nil && !errors.Is(err, concurrency.ErrSessionExpired) && !c.withdraw(p) {
		err = rpctypes.ErrGRPCTimeout // a refusal would say that nothing was written
	}
	return p, err
}

func (c *call) join(l line, value []byte) (*place, error) {
	p := &place{value: value, lease: c.request.Ints[2]}
	if p.lease == 0 {
		granted, err := pb.NewLeaseClient(c.conn).LeaseGrant(c.writing(), &pb.LeaseGrantRequest{TTL: ownLeaseTTL})
		if err != nil {
			return nil, err
		}
		p.lease = granted.ID
	}
	p.key = fmt.Appendf(slices.Clip(l.key), "%x", p.lease)
	done, err := c.kv().Put(c.writing(), &pb.PutRequest{Key: p.key, Value: value, Lease: p.lease, PrevKv: true})
	if err != nil {
		return nil, err
	}
	p.written, p.mayWithdraw = done.Header.Revision, done.PrevKv == nil
	p.created = cmp.Or(done.PrevKv.GetCreateRevision(), p.written)
	return p, nil
}

func (c *call) awaitFirst(l line, p *place) error {
	for {
		found, err := c.look(l.upTo(p))
		if err != nil {
			return err
		}
		own := slices.IndexFunc(found.Kvs, func(kv *mvccpb.KeyValue) bool { return bytes.Equal(kv.Key, p.key) })
		switch p.header = found.Header; {
		case own < 0:
			return concurrency.ErrSessionExpired
		case own == len(found.Kvs)-1:
			return c.win(p, found.Kvs[own])
		}
		p.mayWithdraw = true
		err = c.follow(found.Kvs[own+1].Key, nil, found.Header.Revision, func(_ *pb.ResponseHeader, change *mvccpb.Event) (bool, error) {
			return change.Type != mvccpb.Event_DELETE, nil
		})
		if err != nil && !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return err
		}
	}
}

// win takes a place that has been seen to be first, unless its lease is older than a loss of writes.
// That may have lost the holder's key, or given it a later revision, and the holder's lease has yet to run out.
func (c *call) win(p *place, first *mvccpb.KeyValue) error {
	ctx := c.stream.Context()
	err := c.persist(ctx, func() error { return c.port.CheckLease(ctx, p.key, p.lease) })
	switch {
	case errors.Is(err, rpctypes.ErrGRPCLeaseNotFound):
		return concurrency.ErrSessionExpired
	case err != nil || first.ModRevision == p.written:
		return err
	}
	return c.writeAgain(p)
}

// writeAgain wins a place that is first, and that another call has written since this one did. It puts back this call's value.
func (c *call) writeAgain(p *place) error {
	done, err := c.kv().Txn(c.writing(), p.ifKept(put(&pb.PutRequest{Key: p.key, Value: p.value, IgnoreLease: true})))
	if p.mayWithdraw = false; err == nil && !done.Succeeded {
		return concurrency.ErrSessionExpired
	}
	p.header = done.GetHeader()
	return err
}

// withdraw reports whether it has deleted the key.
func (c *call) withdraw(p *place) bool {
	if !p.mayWithdraw {
		return false
	}
	ctx, cancel := context.WithTimeout(c.cleaningUp(), withdrawalTime)
	defer cancel()
	last := &pb.Compare{Key: p.key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: p.written}}
	var done *pb.TxnResponse
	_ = c.persist(ctx, func() (err error) { // done stays nil if it fails
		done, err = c.kv().Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{last}, Success: []*pb.RequestOp{remove(p.key)}})
		return err
	})
	return done.GetSucceeded()
}
