package leasecopy

import (
	"context"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/leaseaudit"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A router that dies in a Revoke leaves seals, which only the lender can settle. They must go while that is up.

const parallelLifts = 32

type sealSet map[shardapi.LeaseSeal]bool

// liftOldSeals lifts those of the shard's seals that its last call saw too, and returns them all. The next call makes up for a failure.
func (t *tender) liftOldSeals(ctx context.Context, before sealSet) sealSet {
	if leads, holdsCopies := t.Standing(); !leads || !holdsCopies || t.KeepsSeals() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, shardapi.SealPatience)
	defer cancel()
	reply := t.holder.Read(ctx, shardclient.Read{Op: shardapi.OpSealedCopies})
	if reply.Code != shardapi.OK {
		return before
	}
	seals := sealSet{}
	var lifting errgroup.Group
	lifting.SetLimit(parallelLifts)
	for r := codec.NewReader(reply.Body); r.Len() > 0 && r.Err() == nil; {
		seal := shardapi.LeaseSeal{LeaseCopy: shardapi.LeaseCopy{ID: r.Int(), Serial: r.Uint(), Shard: t.Shard.Name}, Number: r.Int()}
		if seals[seal] = true; !before[seal] || ctx.Err() != nil {
			continue
		}
		for _, lender := range t.lenders {
			lifting.Go(func() error { return t.lift(ctx, lender, seal) })
		}
	}
	_ = lifting.Wait()
	return seals
}

// lift follows the rule at shardapi.LeaseSeal, if the copy is that lender's. One whose lease has ended is left to the sweep.
func (t *tender) lift(ctx context.Context, lender client, seal shardapi.LeaseSeal) error {
	unrecorded, err := lender.copies(ctx, shardclient.Read{Op: shardapi.OpUnrecorded, Body: seal.LeaseCopy.Append(nil), Linearizable: true})
	if err != nil || len(unrecorded) > 0 {
		return err
	}
	ticket := admission.Ticket{Level: admission.System, Cost: admission.Cost(0)}
	reply := leaseaudit.Borrow(ctx, t.holder, lender, shardapi.LeaseCopy{ID: seal.ID, Shard: seal.Shard}, ticket)
	if reply.Code != shardapi.OK {
		return errorOf(shardapi.OpLeaseShare, reply)
	}
	seal.LeaseCopy = shardapi.LeaseCopy{ID: seal.ID}
	return errorOf(shardapi.OpLeaseUnseal, t.holder.Do(ctx, shardapi.OpLeaseUnseal, seal.Append(nil), ticket))
}
