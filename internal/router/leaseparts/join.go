package leaseparts

import (
	"cmp"
	"context"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// joinTime is well within the minute by which a closed part outlasts its TTL.
const joinTime = 30 * time.Second

// Join sees that a holder has an open part of a lease, and returns the loan with which a put is sure to get that part.
func (h Home) Join(ctx context.Context, id int64, holder string) (shardapi.Loan, error) {
	const tries = 4 // others may be making the same part
	ctx, cancel := context.WithTimeout(ctx, joinTime)
	defer cancel()
	none := shardapi.Loan{ID: id, Before: shardapi.NoSuchLease}
	for try := 0; try < tries; {
		lease, err := h.Facts(ctx, id)
		if err != nil {
			return none, err
		}
		if lease.Kind != shardapi.WholeLease {
			return none, h.failure(shardapi.LeaseNotFound)
		}
		opened, err := h.join(ctx, lease, holder)
		switch {
		case err == nil:
			return opened.loan, nil
		case CodeOf(err) == shardapi.LeaseChanged:
			try++
		case CodeOf(err) != shardapi.LeaseSealed || !pause.For(ctx, SealedRetry):
			return none, err
		}
	}
	return none, ShardError{holder, shardapi.Refused, time.Second}
}

func (h Home) join(ctx context.Context, lease shardapi.LeaseFacts, holder string) (openPart, error) {
	if lease.Decider.Shard != "" { // a split's fence may keep the home from following that
		if held, _, err := h.Shards.look(ctx, lease.Decider); err != nil || held.Fate == shardapi.PartEnded {
			return openPart{}, cmp.Or(err, h.failure(shardapi.LeaseNotFound))
		}
	}
	part, listed := lease.PartIn(holder)
	if !listed {
		return h.add(ctx, lease, part)
	}
	held, revision, err := h.Shards.look(ctx, part)
	if err != nil || held.Fate == shardapi.PartHeld && held.Kind == shardapi.OpenPart {
		return openPart{loanOf(part, revision), held.Unrenewable}, err
	}
	opened, err := h.Shards.open(ctx, part, lease.Left)
	switch CodeOf(err) {
	case shardapi.LeaseChanged:
		if wasTimed(part) && !lease.Unrenewable { // the new part takes the place of the only sign of that loss
			if err := h.StopRenewals(ctx, lease); err != nil {
				return openPart{}, err
			}
		}
		return h.add(ctx, lease, part)
	case shardapi.LeaseNotFound:
		return opened, h.finish(ctx, lease)
	default:
		return opened, err
	}
}

// An openPart is what a holder has said of a part that takes keys.
type openPart struct {
	loan        shardapi.Loan
	unrenewable bool
}

func loanOf(part shardapi.LeasePart, seenAt int64) shardapi.Loan {
	return shardapi.Loan{ID: part.ID, Number: part.Number, Before: seenAt + 1}
}

// add makes, lists and opens a part, which takes over the keys of any untimed one with old's number.
func (h Home) add(ctx context.Context, lease shardapi.LeaseFacts, old shardapi.LeasePart) (openPart, error) {
	part, err := h.makePart(ctx, lease, old)
	if err != nil {
		return openPart{}, err
	}
	opened, err := h.listAndOpen(ctx, lease, part)
	if CodeOf(err) == shardapi.LeaseNotFound {
		if held, _, _ := h.Shards.look(ctx, part); held.Kind == shardapi.ClosedPart && held.Grant == lease.Grant {
			_ = h.Shards.end(ctx, part) // or else it expires
		}
	}
	return opened, err
}

func (h Home) makePart(ctx context.Context, lease shardapi.LeaseFacts, old shardapi.LeasePart) (shardapi.LeasePart, error) {
	wanted := shardapi.PartChange{LeasePart: old, Replaces: old.Number, Home: h.Name, Grant: lease.Grant, Since: lease.Since, After: lease.After, TTL: lease.TTL, Left: lease.Left}
	number, err := h.Shards.write(ctx, old.Shard, shardapi.OpPartMake, wanted.Append(nil))
	return shardapi.LeasePart{ID: old.ID, Number: uint64(number.value), Shard: old.Shard}, err
}

// listAndOpen fails with LeaseChanged if the home has listed another part in that shard since it told of the lease.
func (h Home) listAndOpen(ctx context.Context, lease shardapi.LeaseFacts, part shardapi.LeasePart) (openPart, error) {
	old, _ := lease.PartIn(part.Shard)
	left, err := h.Shards.write(ctx, h.Name, shardapi.OpPartList, shardapi.PartChange{LeasePart: part, Replaces: old.Number, Grant: lease.Grant}.Append(nil))
	if err != nil {
		return openPart{}, err
	}
	return h.Shards.open(ctx, part, time.Duration(left.value))
}

func (shards Shards) open(ctx context.Context, part shardapi.LeasePart, left time.Duration) (openPart, error) {
	renewed, err := shards.write(ctx, part.Shard, shardapi.OpPartRenew, shardapi.PartChange{LeasePart: part, Left: left}.Append(nil))
	return openPart{loanOf(part, renewed.revision), renewed.value != 0}, err
}

// Follow gives one shard a part of the lease that keys in another have, so that they can move there.
// It fails with LeaseChanged while the source's own part is untimed.
func (shards Shards) Follow(ctx context.Context, id int64, source, target string) error {
	held, _, err := shards.look(ctx, shardapi.LeasePart{ID: id, Shard: source})
	h := Home{Name: source, Shards: shards}
	switch {
	case err != nil:
		return err
	case held.Kind == shardapi.WholeLease:
		_, err = h.Join(ctx, id, target)
		return err
	case held.Kind == shardapi.UntimedPart:
		return h.failure(shardapi.LeaseChanged)
	case held.Kind != shardapi.OpenPart:
		return h.failure(shardapi.LeaseNotFound)
	}
	h.Name = held.Home
	lease, err := h.Facts(ctx, id)
	if err != nil {
		return err
	}
	switch listed, _ := lease.PartIn(source); {
	case lease.Kind == shardapi.WholeLease && (listed.Number == held.Number || h.claims(lease, held)):
		_, err := h.join(ctx, lease, target)
		return err
	case listed.Number == held.Number: // it has ended
		return h.failure(shardapi.LeaseNotFound)
	}
	// A home forgets a part only after it has ended, so this tells a Revoke that ran between the two reads.
	if again, _, err := shards.look(ctx, shardapi.LeasePart{ID: id, Number: held.Number, Shard: source}); err != nil || again.Fate != shardapi.PartHeld {
		return cmp.Or(err, h.failure(shardapi.LeaseNotFound))
	}
	// The source's part has outlasted its lease, and its keys keep the time that it has left.
	held.Since, held.After = held.Grant, held.GrantedAt
	part, err := h.makePart(ctx, held, shardapi.LeasePart{ID: id, Shard: target})
	if err == nil {
		_, err = shards.open(ctx, part, held.Left)
	}
	return err
}
