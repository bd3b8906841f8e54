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

// awaitsTimedListing reports whether a listed part is untimed, or has been replaced by one that the home does not list yet.
func (h Home) awaitsTimedListing(lease, held shardapi.LeaseFacts) bool {
	if held.Fate == shardapi.PartHeld {
		return held.Kind == shardapi.UntimedPart
	}
	return h.HasKeysOf(lease, held)
}

// listTimedPart comes before a Revoke seals the list. It returns LeaseChanged if the Revoke should read the lease again.
func (h Home) listTimedPart(ctx context.Context, lease shardapi.LeaseFacts, listed shardapi.LeasePart) error {
	_, err := h.add(ctx, lease, listed)
	if err != nil && CodeOf(err) != shardapi.LeaseNotFound {
		return err
	}
	return h.failure(shardapi.LeaseChanged)
}
