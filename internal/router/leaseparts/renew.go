package leaseparts

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// Renew gives every part the time that its lease has just been given. If one has ended, it ends the lease.
// It fails while a shard that may have an unlisted part does not answer.
func (h Home) Renew(ctx context.Context, lease shardapi.LeaseFacts) error {
	err := each(lease.Parts, func(_ int, part shardapi.LeasePart) error {
		_, err := h.renew(ctx, lease, part)
		return err
	})
	if err == nil && lease.Unlisted {
		err = h.search(ctx, lease)
	}
	return err
}

func (h Home) renew(ctx context.Context, lease shardapi.LeaseFacts, part shardapi.LeasePart) (shardapi.Loan, error) {
	switch loan, err := h.Shards.open(ctx, part, lease.Left, lease.LastSerial); CodeOf(err) {
	case shardapi.LeaseChanged:
		return h.add(ctx, lease, part)
	case shardapi.LeaseNotFound:
		return loan, h.finish(ctx, lease)
	default:
		return loan, err
	}
}

// claims reports whether what a holder has is a part of a lease.
func (h Home) claims(lease, held shardapi.LeaseFacts) bool {
	return held.Home == h.Name && lease.Includes(held)
}

// mayHaveForgotten reports whether a lease can have had a part that expired unlisted, and that its holder no longer remembers.
// A part from after the loss is no proof against that, since a put makes one in place of any that is forgotten.
func (h Home) mayHaveForgotten(lease, held shardapi.LeaseFacts) bool {
	return held.Fate != shardapi.PartEnded && slices.ContainsFunc(lease.Lost, func(lost shardapi.LostDates) bool {
		hadIt := held.Kind == shardapi.OpenPart && h.claims(lease, held) && held.ListedAt < lost.From
		return !hadIt && slices.ContainsFunc(held.Forgot, func(date uint64) bool {
			// A clock that is behind can begin an epoch below one that was lost.
			return lost.Has(date) || date>>shardapi.EpochShift > lease.LastSerial>>shardapi.EpochShift
		})
	})
}

// search lists the parts that the home has lost track of. It fails unless every holder says whether it has one.
// If one cannot know, it makes the lease unrenewable and returns LeaseChanged.
func (h Home) search(ctx context.Context, lease shardapi.LeaseFacts) error {
	if h.Holders == nil {
		return h.failure(shardapi.NoLeader)
	}
	var unrenewable atomic.Bool
	err := each(h.Holders(), func(_ int, holder string) error {
		part, listed := lease.PartIn(holder)
		held, _, err := h.Shards.lookFor(ctx, part, h.Name)
		if h.mayHaveForgotten(lease, held) {
			unrenewable.Store(true)
		}
		switch {
		case err != nil, listed && (held.Fate == shardapi.PartHeld || held.Number == part.Number):
		case held.Kind == shardapi.UntimedPart: // whose holder is about to find its home
			err = ShardError{holder, shardapi.Refused, time.Second}
		case h.claims(lease, held):
			part.Number = held.Number
			_, err = h.listAndOpen(ctx, lease, part)
		}
		return err
	})
	if err == nil {
		listed := shardapi.PartChange{LeasePart: shardapi.LeasePart{ID: lease.ID}, Grant: lease.Grant, Epoch: lease.Epoch, Unrenewable: unrenewable.Load()}
		_, err = h.Shards.write(ctx, h.Name, shardapi.OpPartsListed, listed.Append(nil))
	}
	// The part that was not found may not have been listed when it ended.
	if CodeOf(err) == shardapi.LeaseNotFound || err == nil && unrenewable.Load() {
		err = h.failure(shardapi.LeaseChanged)
	}
	return err
}

// Listed is Facts with every part listed.
func (h Home) Listed(ctx context.Context, id int64) (shardapi.LeaseFacts, error) {
	const searches = 4 // a part may be made or end during each
	for range searches {
		lease, err := h.Facts(ctx, id)
		if err != nil || !lease.Unlisted {
			return lease, err
		}
		if err := h.search(ctx, lease); err != nil && CodeOf(err) != shardapi.LeaseChanged {
			return lease, err
		}
	}
	return shardapi.LeaseFacts{}, ShardError{h.Name, shardapi.Refused, time.Second}
}

// Survey returns the facts of each of a lease's listed parts. If one has ended, it ends the lease.
func (h Home) Survey(ctx context.Context, lease shardapi.LeaseFacts) ([]shardapi.LeaseFacts, error) {
	parts := make([]shardapi.LeaseFacts, len(lease.Parts))
	return parts, each(lease.Parts, func(i int, part shardapi.LeasePart) (err error) {
		if parts[i], _, err = h.Shards.look(ctx, part); parts[i].Fate == shardapi.PartEnded {
			return h.finish(ctx, lease)
		}
		return err
	})
}
