package leasecopy

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A restore or a recovery can leave a copy that no lender has on record, whose keys
// would never expire. An audit records it again if its lease lives, and otherwise ends it.

const (
	parallelChecks = 32
	auditPause     = time.Second // between two audits
)

func (t *tender) wantAudit() {
	select {
	case t.auditDue <- struct{}{}:
	default:
	}
}

func (t *tender) auditWhenDue(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.auditDue:
		}
		if leads, holdsCopies := t.Standing(); leads && holdsCopies && t.audit(ctx) != nil {
			t.wantAudit()
		}
		pause.For(ctx, auditPause)
	}
}

func (t *tender) audit(ctx context.Context) error {
	for from := int64(math.MinInt64); ; from++ {
		held, err := t.holder.copies(ctx, shardclient.Read{Op: shardapi.OpHeldCopies, Body: codec.AppendInt(nil, from), Linearizable: true})
		if len(held) == 0 {
			return err
		}
		var checks errgroup.Group
		checks.SetLimit(parallelChecks)
		for _, c := range held {
			c.Shard, from = t.Shard.Name, c.ID
			checks.Go(func() error { return t.check(ctx, c) })
		}
		if err := checks.Wait(); err != nil || from == math.MaxInt64 {
			return err
		}
	}
}

// check ends a copy only once every lender has said, through its log, that it has no lease with that ID.
func (t *tender) check(ctx context.Context, c shardapi.LeaseCopy) error {
	for _, lender := range t.lenders {
		recorded, err := lender.copies(ctx, shardclient.Read{Op: shardapi.OpLeaseCopies, Body: codec.AppendInt(nil, c.ID), Linearizable: true})
		if err != nil || slices.Contains(recorded, c) {
			return err
		}
	}
	for _, lender := range t.lenders {
		reply, err := lender.write(ctx, shardapi.OpLeaseShare, shardapi.LeaseCopy{ID: c.ID, Shard: c.Shard})
		if reply.Code == shardapi.LeaseNotFound {
			continue
		}
		if err != nil {
			return err
		}
		shared, err := shardapi.ParseLeaseCopies(reply.Body)
		if err == nil && !slices.Contains(shared, c) {
			// The ID has been granted again, and keys that were written for that grant may be on this copy.
			_, err = t.holder.write(ctx, shardapi.OpLeaseAdopt, append(shared, c)...)
		}
		return err
	}
	return t.end(ctx, []shardapi.LeaseCopy{c})
}
