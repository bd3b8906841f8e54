package leaseparts

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A lease is unrenewable if it is older than a loss of writes in its home, or if one of its listed parts is older than a loss in that
// part's shard. Each shard knows only its own losses, and a part that is made later knows of none. So no one shard can vouch for a lease.
// Whoever relies on one asks them all: a keep-alive as it renews them, and a lock, an election or an export by Vouch.

// ErrUnrenewable is returned for a lease that a restore, a recovery or a reopening has left to expire.
var ErrUnrenewable = errors.New("the TTL lease is from before a loss of writes")

// Vouch returns ErrUnrenewable if no keep-alive would be confirmed for the lease that an ID stands for in a shard.
// It fails with LeaseNotFound if the lease has ended.
func (shards Shards) Vouch(ctx context.Context, shard string, id int64) error {
	held, _, err := shards.look(ctx, shardapi.LeasePart{ID: id, Shard: shard})
	if err != nil {
		return err
	}
	return shards.vouchFor(ctx, shard, held)
}

// bystanderPatience is how long a lock waits for shards whose losses cannot have touched its keys.
const bystanderPatience = time.Second

// VouchForLock is Vouch, except that the locks of a shard which has lost nothing outlast the outages of others.
func (shards Shards) VouchForLock(ctx context.Context, shard string, id int64) error {
	held, revision, err := shards.look(ctx, shardapi.LeasePart{ID: id, Shard: shard})
	switch {
	case err != nil:
		return err
	case shardapi.MayHaveLostWrites(revision):
		return shards.vouchFor(ctx, shard, held)
	}
	ctx, cancel := context.WithTimeout(ctx, bystanderPatience)
	defer cancel()
	if err := shards.vouchFor(ctx, shard, held); errors.Is(err, ErrUnrenewable) || CodeOf(err) == shardapi.LeaseNotFound {
		return err
	}
	return nil
}

// vouchFor takes what a shard has just said of the ID.
func (shards Shards) vouchFor(ctx context.Context, shard string, held shardapi.LeaseFacts) error {
	h := Home{Name: cmp.Or(held.Home, shard), Shards: shards}
	switch {
	case held.Kind == shardapi.NoLease || held.Kind == shardapi.ClosedPart:
		return h.failure(shardapi.LeaseNotFound)
	case held.Kind != shardapi.OpenPart || held.Unrenewable:
		return h.vouch(ctx, held)
	}
	lease, revision, err := shards.look(ctx, shardapi.LeasePart{ID: held.ID, Shard: h.Name})
	part := shardapi.LeasePart{ID: held.ID, Number: held.Number, Shard: shard}
	listed := slices.Contains(lease.Parts, part)
	switch {
	case err != nil:
		return err
	case lease.Kind == shardapi.WholeLease && (listed || h.claims(lease, held)):
		return h.vouch(ctx, lease)
	case listed || !shardapi.MayHaveLostWrites(revision):
		return h.failure(shardapi.LeaseNotFound)
	}
	// A home forgets a part only after it has ended. So if this one has not, the home has lost its lease.
	if again, _, err := shards.look(ctx, part); err != nil || again.Fate != shardapi.PartHeld {
		return cmp.Or(err, h.failure(shardapi.LeaseNotFound))
	}
	return ErrUnrenewable
}

func (h Home) vouch(ctx context.Context, lease shardapi.LeaseFacts) error {
	if isMarked(lease) {
		return ErrUnrenewable
	}
	older := make([]bool, len(lease.Parts))
	err := each(lease.Parts, func(i int, part shardapi.LeasePart) error {
		held, _, err := h.Shards.look(ctx, part)
		older[i] = err == nil && (held.Fate == shardapi.PartHeld && held.Unrenewable || held.Fate == shardapi.PartLost && wasTimed(part))
		return err
	})
	if slices.Contains(older, true) {
		return ErrUnrenewable
	}
	return err
}

// isMarked reports whether a lease's home knows by itself that it is unrenewable.
func isMarked(lease shardapi.LeaseFacts) bool { return lease.Unrenewable || lostUnderVersion10(lease) }

// wasTimed is false for an earlier release's record, whose holder may not know it by that number though it has lost nothing: see untimed.go.
func wasTimed(part shardapi.LeasePart) bool { return part.Number >= shardapi.FirstPartNumber }

// lostUnderVersion10 reports whether a lease is from before a restore or a recovery that did not itself make it unrenewable.
func lostUnderVersion10(lease shardapi.LeaseFacts) bool { return len(lease.Lost) > 0 }

// StopRenewals has the home record that a lease is unrenewable, so that keep-alives which are refused no longer give it time there.
func (h Home) StopRenewals(ctx context.Context, lease shardapi.LeaseFacts) error {
	if lease.Unrenewable = true; lease.Unlisted { // the record also says that all its parts are listed
		return h.search(ctx, lease)
	}
	return h.noteListed(ctx, lease)
}
