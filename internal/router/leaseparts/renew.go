package leaseparts

import (
	"context"
	"errors"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// Renew gives every part the time that its lease has just been given. If one has ended, it ends the lease.
// It fails while a shard that may have an unlisted part does not answer.
func (h Home) Renew(ctx context.Context, lease shardapi.LeaseFacts) error {
	if lease.Unrenewable {
		return ErrUnrenewable
	}
	err := each(lease.Parts, func(_ int, part shardapi.LeasePart) error { return h.renewPart(ctx, lease, part) })
	switch {
	case err == nil && lease.Unlisted:
		err = h.search(ctx, lease)
		if err == nil && lostUnderVersion10(lease) {
			return ErrUnrenewable
		}
	case errors.Is(err, ErrUnrenewable) && !lease.Unlisted:
		_ = h.StopRenewals(ctx, lease) // or else the next keep-alive does
	}
	return err
}

// renewPart never makes a lost part again, since that part's keys may have expired.
func (h Home) renewPart(ctx context.Context, lease shardapi.LeaseFacts, part shardapi.LeasePart) error {
	opened, err := h.Shards.open(ctx, part, lease.Left)
	if CodeOf(err) == shardapi.LeaseChanged && !wasTimed(part) {
		opened, err = h.add(ctx, lease, part)
		if err != nil {
			return err
		}
	}
	switch {
	case CodeOf(err) == shardapi.LeaseNotFound:
		return h.finish(ctx, lease)
	case CodeOf(err) == shardapi.LeaseChanged || opened.unrenewable:
		return ErrUnrenewable
	}
	return err
}

// claims reports whether what a holder has is a part of a lease.
func (h Home) claims(lease, held shardapi.LeaseFacts) bool {
	return held.Home == h.Name && lease.Includes(held)
}

// HasKeysOf reports whether the keys that a holder has under a lease's ID are that lease's, given what Survey found there.
// A part that replaces an untimed one has its keys, and is open, before the home lists it in that one's place.
func (h Home) HasKeysOf(lease, held shardapi.LeaseFacts) bool {
	return held.Fate == shardapi.PartHeld || held.Kind == shardapi.OpenPart && held.Home == h.Name && held.Grant == lease.Grant
}

// search lists the parts that the home has lost track of. It fails unless every holder says whether it has one.
func (h Home) search(ctx context.Context, lease shardapi.LeaseFacts) error {
	if h.Holders == nil {
		return h.failure(shardapi.NoLeader)
	}
	err := each(h.Holders(), func(_ int, holder string) error {
		part, listed := lease.PartIn(holder)
		held, _, err := h.Shards.look(ctx, part)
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
		err = h.noteListed(ctx, lease)
	}
	if CodeOf(err) == shardapi.LeaseNotFound { // the part that was not found may not have been listed when it ended
		err = h.failure(shardapi.LeaseChanged)
	}
	return err
}

// noteListed tells the home that it lists all of a lease's parts, and whether the lease is unrenewable.
func (h Home) noteListed(ctx context.Context, lease shardapi.LeaseFacts) error {
	unrenewable := lease.Unrenewable || lostUnderVersion10(lease)
	listed := shardapi.PartChange{LeasePart: shardapi.LeasePart{ID: lease.ID}, Grant: lease.Grant, Epoch: lease.Epoch, Unrenewable: unrenewable}
	_, err := h.Shards.write(ctx, h.Name, shardapi.OpPartsListed, listed.Append(nil))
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
