package leaseparts

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// SealedRetry is how long a write that has met a seal waits before it tries again.
const SealedRetry = 20 * time.Millisecond

// RevokeChecked revokes a grant unless check, which reads its keys, fails. ctx must end within shardapi.ResendWithin.
// With an error, nothing has been revoked.
//
// The invariant is that it deletes no key that check has not seen. It seals the lease, which fixes the list of parts, and then each of those.
// What is sealed takes no put. A seal lapses by its shard's clock, after ctx has ended, and before that only its sole user lifts it.
func (h Home) RevokeChecked(ctx context.Context, t admission.Ticket, id int64, grant uint64, check func() error) (reply shardapi.Reply, err error) {
	deadline, _ := ctx.Deadline()
	sealing, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline) // a seal whose answer is lost cannot be lifted
	defer cancel()
	seals, err := h.sealAll(sealing, id, grant)
	if err == nil {
		err = check()
	}
	if err == nil {
		reply, err = h.Revoke(ctx, t, id, grant)
	}
	if err != nil || reply.Code != shardapi.OK && reply.Code != shardapi.Unknown {
		h.Shards.lift(context.WithoutCancel(ctx), seals)
	}
	return reply, err
}

// A seal is the step that makes one, and once Replaces is set, the step that lifts it.
type seal struct {
	shard string
	shardapi.PartChange
}

func (shards Shards) toggle(ctx context.Context, s *seal) error {
	lifter, err := shards.write(ctx, s.shard, shardapi.OpSeal, s.Append(nil))
	s.Replaces = uint64(lifter.value)
	if CodeOf(err) == shardapi.StripeAway {
		return ShardError{Shard: s.shard, Code: shardapi.NoLeader}
	}
	return err
}

func (h Home) sealAll(ctx context.Context, id int64, grant uint64) ([]*seal, error) {
	seals := []*seal{{h.Name, shardapi.PartChange{LeasePart: shardapi.LeasePart{ID: id}, Grant: grant}}}
	if err := h.Shards.toggle(ctx, seals[0]); err != nil {
		return nil, err
	}
	lease, err := h.Facts(ctx, id)
	if err != nil || lease.Kind != shardapi.WholeLease || lease.Grant != grant {
		return seals, err
	}
	for _, part := range lease.Parts {
		seals = append(seals, &seal{part.Shard, shardapi.PartChange{LeasePart: part, Left: lease.Left}})
	}
	return seals, each(seals[1:], func(_ int, s *seal) error { return h.Shards.toggle(ctx, s) })
}

func (shards Shards) lift(ctx context.Context, seals []*seal) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = each(seals, func(_ int, s *seal) error { // or else they lapse
		if s.Replaces == 0 {
			return nil
		}
		return shards.toggle(ctx, s)
	})
}
