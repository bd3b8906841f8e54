package leaseparts

import (
	"context"
	"errors"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// An untimed part knows neither its home nor its time. An earlier release made it, or a recovered ordering group
// has it from its stripes. Nobody may ever name its lease again, so its shard's leader goes looking for the home.

// The signs that a home has an untimed part's lease, weakest first. Several homes may have leases with one ID.
const (
	noSign = iota
	mayHaveLostItsRecord
	listsItsShard
	hasItsGrant
	listsIt
)

func signOf(lease shardapi.LeaseFacts, part shardapi.LeasePart) int {
	switch record, listed := lease.PartIn(part.Shard); {
	case listed && record == part:
		return listsIt
	case lease.Kind != shardapi.WholeLease:
	case shardapi.NumberedAfter(lease.Grant, part.Number):
		return hasItsGrant
	case listed:
		return listsItsShard
	case lease.Unlisted:
		return mayHaveLostItsRecord
	}
	return noSign
}

func (shards Shards) timePart(ctx context.Context, part shardapi.LeasePart, homes []string) error {
	var best Home
	var lease shardapi.LeaseFacts
	var unheard error
	sign := noSign
	for i := 0; i < len(homes) && sign < listsIt; i++ {
		h := Home{Name: homes[i], Shards: shards}
		facts, err := h.Facts(ctx, part.ID)
		if unheard = errors.Join(unheard, err); signOf(facts, part) > sign {
			best, lease, sign = h, facts, signOf(facts, part)
		}
	}
	switch {
	case unheard != nil && sign < listsIt:
		return unheard
	case lease.Kind == shardapi.WholeLease:
		_, err := best.add(ctx, lease, part)
		return err
	case sign == listsIt:
		lease.Parts = []shardapi.LeasePart{part}
		return best.endParts(ctx, lease)
	}
	return shards.end(ctx, part)
}

// isSuccessor reports whether a holder has an open part of this very grant in place of the listed one.
func (h Home) isSuccessor(lease shardapi.LeaseFacts, listed shardapi.LeasePart, held shardapi.LeaseFacts) bool {
	return held.Kind == shardapi.OpenPart && held.Number != listed.Number && held.Home == h.Name && held.Grant == lease.Grant
}

// endSuccessors follows a Revoke's end of untimed parts. If timePart replaced one first, its keys are in a part that the home will now never list.
func (h Home) endSuccessors(ctx context.Context, lease shardapi.LeaseFacts, untimed []shardapi.LeasePart) error {
	return each(untimed, func(_ int, part shardapi.LeasePart) error {
		held, _, err := h.Shards.look(ctx, part)
		if err != nil || !h.isSuccessor(lease, part, held) {
			return err
		}
		part.Number = held.Number
		return h.Shards.end(ctx, part)
	})
}
