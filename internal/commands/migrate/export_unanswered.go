package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// Grants and revokes take no condition, and etcd may run one any time after its client has left. A late grant would bring back
// a lease that has ended, and a late revoke would delete the keys of a later grant. So no run cuts over to an etcd that may still get one.
// That holds because each is sent only once, a key stands in etcd from before it is sent until it is answered, and a run that finds that key refuses.

// A run that is stopped still waits for the answers, for answerGrace, but only for pastDeadline beyond a freeze's end, before its fence lapses.
const answerGrace, pastDeadline = 5 * time.Second, time.Second

const useAnotherEtcd = "export to a new, empty etcd at another address"

// finalErrors are answers after which etcd will not run the call.
var finalErrors = []error{rpctypes.ErrLeaseExist, rpctypes.ErrLeaseNotFound, rpctypes.ErrNoSpace, rpctypes.ErrTooManyRequests}

// unanswered keeps a key standing in an etcd while calls of one kind have had no answer.
type unanswered struct {
	in        *etcd
	key, kind string

	mu     sync.Mutex
	users  int   // of the key
	failed error // after which the key must stay as it is
}

// checkNoneIsLost reads the key, which no earlier run can change once this one has its mark.
func (u *unanswered) checkNoneIsLost(ctx context.Context) error {
	found, err := u.in.get(ctx, u.key)
	if err != nil || len(found.Kvs) == 0 {
		return err
	}
	return u.in.named(fmt.Errorf("an earlier run had no answer to a %s, which could still run there: %s", u.kind, useAnotherEtcd))
}

// behindKey calls do while the key stands, with a context that outlasts ctx by the grace for answers.
func (u *unanswered) behindKey(ctx context.Context, do func(steady context.Context) error) error {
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
	if err := u.addUsers(steady, 1); err != nil {
		return err
	}
	err := do(steady)
	if failed := u.addUsers(steady, -1); !errors.Is(err, failed) {
		return errors.Join(err, failed)
	}
	return err
}

// addUsers puts the key for the first user, and deletes it after the last.
func (u *unanswered) addUsers(ctx context.Context, n int) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	before := u.users
	if u.users += n; u.failed == nil && min(before, u.users) == 0 {
		u.failed = u.in.Write(ctx, []keyValue{{Key: []byte(u.key), Version: int64(u.users)}})
	}
	return u.failed
}

// send makes one call about a lease from behind the key. It does not use clientv3, which would repeat the call.
func (u *unanswered) send(steady context.Context, id int64, do func(context.Context, pb.LeaseClient) (any, error)) error {
	_, err := call(steady, u.in, func(ctx context.Context) (any, error) {
		reply, err := do(ctx, pb.NewLeaseClient(u.in.ActiveConnection()))
		return reply, rpctypes.Error(err)
	})
	if err == nil || slices.ContainsFunc(finalErrors, func(final error) bool { return errors.Is(err, final) }) {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.failed == nil {
		u.failed = fmt.Errorf("the %s of lease %x may yet run, so %s: %w", u.kind, id, useAnotherEtcd, err)
	}
	return u.failed
}

func (e *etcd) grantLease(ctx context.Context, id, ttl int64) error {
	return e.grants.behindKey(ctx, func(steady context.Context) error {
		return e.grants.send(steady, id, func(ctx context.Context, c pb.LeaseClient) (any, error) {
			return c.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: ttl}, grpc.WaitForReady(true))
		})
	})
}

func (e *etcd) revoke(ctx context.Context, ids ...int64) error {
	if len(ids) == 0 {
		return nil
	}
	return e.revokes.behindKey(ctx, func(steady context.Context) error {
		return each(ctx, ids, func(_ context.Context, id int64) error {
			err := e.revokes.send(steady, id, func(ctx context.Context, c pb.LeaseClient) (any, error) {
				return c.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: id})
			})
			if errors.Is(err, rpctypes.ErrLeaseNotFound) {
				return nil
			}
			return err
		})
	})
}

// checkNoCallIsLost refuses an etcd in which either key stands.
func (e *etcd) checkNoCallIsLost(ctx context.Context) error {
	return errors.Join(e.grants.checkNoneIsLost(ctx), e.revokes.checkNoneIsLost(ctx))
}
