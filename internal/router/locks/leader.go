package locks

import (
	"cmp"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/shardapi"
)

var errLeaderInDoubt = status.Error(codes.FailedPrecondition,
	"keyspace: the first candidate's lease is from before a restore, a recovery or a reopen, so it may not be the leader: ask again once that has expired")

// checkLeads refuses a key that is first in its line, if a loss of writes may have put it there: see win.
func (c *call) checkLeads(first *mvccpb.KeyValue, seenAt int64) error {
	if first.Lease == 0 || !shardapi.MayHaveLostWrites(seenAt) {
		return nil
	}
	err := c.port.CheckLease(c.stream.Context(), first.Key, first.Lease)
	if status.Code(err) == codes.FailedPrecondition {
		return errLeaderInDoubt
	}
	return err
}

// findLeader reads the first key of a line, and checks it.
func (c *call) findLeader(first *pb.RangeRequest) (*pb.RangeResponse, error) {
	var ending *mvccpb.KeyValue // whose lease ended before it could be checked
	for {
		found, err := c.kv().Range(c.reading(), first)
		if err != nil || len(found.Kvs) == 0 || proto.Equal(found.Kvs[0], ending) {
			return found, err
		}
		ending = found.Kvs[0]
		if err := c.checkLeads(ending, found.Header.Revision); !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
			return found, err
		}
	}
}

// leader takes a name, and gives the leader's key and value.
func (c *call) leader() error {
	l, err := c.line()
	if err != nil {
		return err
	}
	found, err := c.findLeader(l.first())
	switch {
	case err != nil:
		return err
	case len(found.Kvs) == 0:
		return concurrency.ErrElectionNoLeader
	}
	return c.reply(nil, found.Header, found.Kvs[0])
}

// observe is leader, again at every change.
func (c *call) observe() error {
	l, err := c.line()
	for at := int64(0); err == nil; {
		at, err = c.observeOneLeader(l, at)
	}
	return err
}

// observeOneLeader follows whoever leads at a revision, or next, and returns the revision that ends its turn. 0 is the latest.
func (c *call) observeOneLeader(l line, at int64) (ended int64, err error) {
	first := l.first()
	first.Revision = at
	var found *pb.RangeResponse
	err = c.persist(c.reading(), func() (err error) {
		found, err = c.findLeader(first)
		return err
	})
	if err != nil {
		return 0, err
	}
	header, leader := found.Header, new(mvccpb.KeyValue)
	if header.Revision = cmp.Or(at, header.Revision); len(found.Kvs) > 0 {
		leader = found.Kvs[0]
	} else if err := c.follow(l.key, l.end, header.Revision, func(h *pb.ResponseHeader, change *mvccpb.Event) (bool, error) {
		header, leader = h, change.Kv
		header.Revision = leader.ModRevision
		return false, c.checkLeads(leader, header.Revision)
	}); err != nil && !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		return 0, err
	}
	if err := c.reply(nil, header, leader); err != nil {
		return 0, err
	}
	err = c.follow(leader.Key, nil, header.Revision, func(h *pb.ResponseHeader, change *mvccpb.Event) (bool, error) {
		if change.Type == mvccpb.Event_DELETE {
			ended = change.Kv.ModRevision
			return false, nil
		}
		return true, c.reply(nil, h, change.Kv)
	})
	return ended, err
}
