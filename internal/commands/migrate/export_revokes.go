package migrate

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// A revoke is the one write that can delete keys and takes no condition, and etcd may run it any time after its client has left.
// A client may by then have granted that ID again. So revokesKey stands while a revoke has had no answer, and bars that etcd from later runs.

// A run that is stopped still waits for the answers, for answerGrace, but only for pastDeadline beyond a freeze's end, before its fence lapses.
const answerGrace, pastDeadline = 5 * time.Second, time.Second

// revokes is what an export knows of its revokes in one etcd.
type revokes struct {
	mu     sync.Mutex
	failed error // after which revokesKey must stay as it is
}

// checkNoRevokeIsLost reads revokesKey, which no earlier run can change once this one has its mark.
func (e *etcd) checkNoRevokeIsLost(ctx context.Context) error {
	found, err := e.get(ctx, revokesKey)
	if err != nil || len(found.Kvs) == 0 {
		return err
	}
	return e.named(errors.New("an earlier run had no answer to a revoke, which could still delete keys there: export to a new, empty etcd at another address"))
}

// revoke sends each request only once.
func (e *etcd) revoke(ctx context.Context, ids ...int64) error {
	r := &e.revokes
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failed == nil && len(ids) > 0 {
		r.failed = e.revokeBehindKey(ctx, ids)
	}
	return r.failed
}

func (e *etcd) revokeBehindKey(ctx context.Context, ids []int64) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	steady, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	defer context.AfterFunc(ctx, func() {
		grace := answerGrace
		if deadline, ok := ctx.Deadline(); ok {
			grace = min(grace, time.Until(deadline)+pastDeadline)
		}
		time.AfterFunc(grace, func() { stop(context.Cause(ctx)) })
	})()
	if err := e.Write(steady, []keyValue{{Key: []byte(revokesKey), Version: 1}}); err != nil {
		return err
	}
	var lost atomic.Bool
	err := each(ctx, ids, func(_ context.Context, id int64) error {
		_, err := call(steady, e, func(ctx context.Context) (*pb.LeaseRevokeResponse, error) {
			reply, err := pb.NewLeaseClient(e.ActiveConnection()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: id})
			return reply, rpctypes.Error(err)
		})
		if err == nil || errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return nil
		}
		lost.Store(true)
		return fmt.Errorf("the revoke of lease %x may yet run, so export to a new, empty etcd at another address: %w", id, err)
	})
	if lost.Load() {
		return err
	}
	return errors.Join(err, e.Write(steady, []keyValue{{Key: []byte(revokesKey)}}))
}
