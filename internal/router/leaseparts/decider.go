package leaseparts

import (
	"context"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// chooseDecider returns the part that is to decide a Revoke, or one with no Shard if the home is.
// It fails if a holder is down, since no read should wait for a Revoke that is sure to fail.
// It returns LeaseChanged once it has replaced an untimed part, which its holder could otherwise do under the Revoke.
func (h Home) chooseDecider(ctx context.Context, lease shardapi.LeaseFacts) (shardapi.LeasePart, error) {
	if err := h.settleIntent(ctx, h.Name, lease); err != nil { // an earlier try's, as below: its shard may not reach its decider
		return shardapi.LeasePart{}, err
	}
	stakes := make([]int, len(lease.Parts))
	err := each(lease.Parts, func(i int, part shardapi.LeasePart) error {
		held, _, err := h.Shards.look(ctx, part)
		if err != nil {
			return err
		}
		if h.awaitsTimedListing(lease, held) {
			return h.listTimedPart(ctx, lease, part)
		}
		if held.Home != h.Name {
			return nil
		}
		if held.Fate == shardapi.PartHeld {
			stakes[i] = h.stake(part.Shard, held)
		}
		return h.settleIntent(ctx, part.Shard, held)
	})
	if most := slices.Max(stakes); most > h.stake(h.Name, lease) {
		return lease.Parts[slices.Index(stakes, most)], err
	}
	return shardapi.LeasePart{ID: lease.ID}, err
}

// stake is higher the more a shard would lose by waiting for another's decision.
// One without keys on the lease loses nothing, but it may get one before the intent, which a critical shard must not risk.
func (h Home) stake(shard string, held shardapi.LeaseFacts) int {
	policy, least := topology.Normal.Policy(), topology.Bulk.Policy()
	if h.Class != nil {
		policy = h.Class(shard).Policy()
	}
	switch stake := 2 * (1 + least.Rank - policy.Rank); {
	case !held.Keyless:
		return stake
	case policy.Protected:
		return stake - 1
	}
	return 0
}

// settleIntent does to a shard's lease or part what its decider has decided, if it has. A whole lease must be h's.
// The decider had the intent before this shard did, so if it has it no longer, it has decided.
func (h Home) settleIntent(ctx context.Context, shard string, held shardapi.LeaseFacts) error {
	mine := shardapi.LeasePart{ID: held.ID, Number: held.Number, Shard: shard}
	switch {
	case held.Intent != 0 && held.Decider.Shard != "":
		return h.followPart(ctx, mine, held)
	case held.Intent != 0 && held.Home != "" && !held.Decides:
		return h.Shards.followHome(ctx, mine, held)
	}
	return nil
}

// followPart need not tell a Revoke from an expiry, since a part that expires ends its lease too.
func (h Home) followPart(ctx context.Context, mine shardapi.LeasePart, held shardapi.LeaseFacts) error {
	switch decider, _, err := h.Shards.look(ctx, held.Decider); {
	case err != nil || decider.Intent == held.Intent:
		return err
	case decider.Fate != shardapi.PartEnded:
		return h.Shards.dropIntent(ctx, mine, held.Intent)
	case held.Kind != shardapi.WholeLease:
		return h.Shards.end(ctx, mine)
	}
	if err := h.finish(ctx, held); CodeOf(err) != shardapi.LeaseNotFound {
		return err
	}
	return nil
}

func (shards Shards) followHome(ctx context.Context, part shardapi.LeasePart, held shardapi.LeaseFacts) error {
	h := Home{Name: held.Home, Shards: shards}
	lease, err := h.Facts(ctx, held.ID)
	switch listed, _ := lease.PartIn(part.Shard); {
	case err != nil || lease.Intent == held.Intent:
		return err
	case lease.Kind == shardapi.WholeLease || listed != part:
		return shards.dropIntent(ctx, part, held.Intent)
	}
	lease.Parts = []shardapi.LeasePart{part}
	return h.endParts(ctx, lease)
}
