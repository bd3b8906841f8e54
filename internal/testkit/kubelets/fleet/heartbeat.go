package fleet

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	coordinationclient "k8s.io/client-go/kubernetes/typed/coordination/v1"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// RepeatedUpdates counts the updates of a Lease that failed, and that the node sent again for the same renewal.
const RepeatedUpdates = "lease updates repeated"

// updateTries is how often a kubelet sends one renewal.
const updateTries = 5

// A heartbeat renews a node's Lease as a kubelet does: it updates the copy that it has, and reads the Lease only after a conflict.
type heartbeat struct {
	client     coordinationclient.LeaseInterface
	notes      *notebook
	readsFirst bool // which a kubelet does not

	lease   *coordinationv1.Lease // the last that an answer held
	inDoubt []time.Time           // the renewals sent since then, which may have been applied

	acknowledged         []int64 // the revisions of its renewals
	atAPIServer, atStore trail
}

func (h *heartbeat) create(ctx context.Context, owner *corev1.Node) (err error) {
	h.lease, err = h.client.Create(ctx, &coordinationv1.Lease{
		ObjectMeta: metav1.ObjectMeta{Name: owner.Name, OwnerReferences: []metav1.OwnerReference{{APIVersion: "v1", Kind: "Node", Name: owner.Name, UID: owner.UID}}},
		Spec:       coordinationv1.LeaseSpec{HolderIdentity: &owner.Name, LeaseDurationSeconds: new(int32(40)), RenewTime: new(metav1.NowMicro())},
	}, metav1.CreateOptions{})
	return err
}

// run renews until ctx ends. A renewal's time counts from when it was due, and covers all its tries.
func (h *heartbeat) run(ctx context.Context, every time.Duration) {
	for due := time.Now().Add(rand.N(every)); pause.For(ctx, time.Until(due)) && ctx.Err() == nil; due = due.Add(every) {
		h.notes.offer(record.Leases, due)
		at := due.Truncate(time.Microsecond)
		err := h.update(ctx, at)
		for try := 1; err != nil && try < updateTries && ctx.Err() == nil; try++ {
			h.notes.count(RepeatedUpdates)
			err = h.update(ctx, at)
		}
		outcome, why := Judge(err)
		h.notes.finish(record.Leases, due, outcome, why)
	}
}

func (h *heartbeat) update(ctx context.Context, at time.Time) error {
	ctx, cancel := call(ctx)
	defer cancel()
	if h.readsFirst && len(h.inDoubt) == 0 {
		if err := h.read(ctx); err != nil {
			return err
		}
	}
	lease := h.lease.DeepCopy()
	lease.Spec.RenewTime = &metav1.MicroTime{Time: at}
	stored, err := h.client.Update(ctx, lease, metav1.UpdateOptions{})
	switch {
	case err == nil:
		if stored.UID != lease.UID || !renewed(stored).Equal(at) || revision(stored) <= revision(lease) && !renewed(h.lease).Equal(at) {
			h.notes.wrong("the update of the Lease %v was answered with %v", lease, stored)
		}
		h.lease, h.inDoubt, h.acknowledged = stored, nil, append(h.acknowledged, revision(stored))
	case apierrors.IsConflict(err):
		if len(h.inDoubt) == 0 {
			h.notes.wrong("the Lease %s had a conflict, though every earlier update had been answered", lease.Name)
		}
		if h.read(ctx) == nil {
			h.inDoubt = nil // the others named a version that is gone
		}
	case !apierrors.IsTooManyRequests(err):
		h.inDoubt = append(h.inDoubt, at)
	}
	return err
}

func (h *heartbeat) read(ctx context.Context) error {
	current, err := h.client.Get(ctx, h.lease.Name, metav1.GetOptions{})
	if err == nil {
		h.check(renewed(current))
		h.lease = current
	}
	return err
}

// check takes the renewal found by a linearizable read, which must be the last renewal that was acknowledged, or a later one that is in doubt.
func (h *heartbeat) check(at time.Time) {
	if !at.Equal(renewed(h.lease)) && !slices.ContainsFunc(h.inDoubt, at.Equal) {
		h.notes.wrong("the Lease %s holds the renewal of %v, and the last that was acknowledged is of %v", h.lease.Name, at, renewed(h.lease))
	}
}

func renewed(lease *coordinationv1.Lease) time.Time {
	if lease == nil || lease.Spec.RenewTime == nil {
		return time.Time{}
	}
	return lease.Spec.RenewTime.Time
}
