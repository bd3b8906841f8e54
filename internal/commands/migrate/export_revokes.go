package migrate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// A revoke is the one write that can delete keys and takes no condition, and etcd may run it long after its client has left.
// So each is noted under revokesKey until it has been answered. A later run grants none of those IDs, and
// does not cut over, after which clients could grant them, while a member may still hold such a request.

// notedAtOnce keeps the note far below etcd's limit for a request.
const notedAtOnce = 2000

// unanswered is the value of revokesKey.
type unanswered struct {
	IDs     []int64  `json:"ids"`
	Members []string `json:"members"` // the URLs that they were sent to, unless those have since settled
}

// revokes is what an export knows of its revokes in one etcd.
type revokes struct {
	earlier unanswered // of earlier runs
	members []string   // of this one

	mu     sync.Mutex
	failed error // after which the note must stay as it is
}

func (e *etcd) writeNote(ctx context.Context, u unanswered) error {
	value, err := json.Marshal(u)
	if err != nil {
		return err
	}
	return e.Write(ctx, []keyValue{{Key: []byte(revokesKey), Value: value, Version: int64(min(len(u.IDs), 1))}})
}

// takeOverRevokes reads the note, which no earlier run can change once this one has its mark.
func (e *etcd) takeOverRevokes(ctx context.Context, o Options) error {
	e.revokes.members = o.Etcds.urls(e.Endpoints())
	found, err := e.get(ctx, revokesKey)
	if err != nil || len(found.Kvs) == 0 {
		return err
	}
	earlier := &e.revokes.earlier
	if err := json.Unmarshal(found.Kvs[0].Value, earlier); err != nil || !o.CutOver || len(earlier.Members) == 0 {
		return e.named(err)
	}
	fmt.Fprintf(o.Progress, "An earlier run had no answer to a revoke. Waiting until %v can no longer hold it.\n", earlier.Members)
	limited, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	err = all(earlier.Members, func(member string) error {
		if err := errors.Join(awaitMember(limited, o.Etcds, member), limited.Err()); err != nil {
			return fmt.Errorf("%s may still revoke a lease for an earlier run: resume or stop that member, or export to an empty etcd: %w", member, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	earlier.Members = nil
	return e.writeNote(ctx, *earlier)
}

// checkNotRevoked refuses a lease that an earlier run's revoke may yet end.
func (l etcdLease) checkNotRevoked() error {
	if slices.Contains(l.in.revokes.earlier.IDs, l.id) {
		return l.in.named(fmt.Errorf("it may still revoke the lease %x for an earlier run: revoke that lease in the cluster, or export to an empty etcd", l.id))
	}
	return nil
}

// revoke sends each request only once.
func (e *etcd) revoke(ctx context.Context, ids ...int64) error {
	r := &e.revokes
	r.mu.Lock()
	defer r.mu.Unlock()
	one := func(ctx context.Context, id int64) error {
		_, err := call(ctx, e, func(ctx context.Context) (*pb.LeaseRevokeResponse, error) {
			reply, err := pb.NewLeaseClient(e.ActiveConnection()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: id})
			return reply, rpctypes.Error(err)
		})
		if errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return nil
		}
		return err
	}
	for batch := range slices.Chunk(ids, notedAtOnce) {
		if r.failed == nil {
			r.failed = e.writeNote(ctx, unanswered{union(r.earlier.IDs, batch), union(r.earlier.Members, r.members)})
		}
		if r.failed == nil {
			r.failed = each(ctx, batch, one)
		}
	}
	if r.failed == nil && len(ids) > 0 {
		r.failed = e.writeNote(ctx, r.earlier)
	}
	return r.failed
}

func union[T cmp.Ordered](a, b []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
