package leaseparts

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// AnyGrant is for a Revoke of whichever lease has the ID.
const AnyGrant = ^uint64(0)

// Revoke ends a lease with all its parts: see intent.go. With an error, nothing has been revoked.
// The reply has no body. It is OK or LeaseNotFound only once no part is left.
func (h Home) Revoke(ctx context.Context, t admission.Ticket, id int64, grant uint64) (shardapi.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, shardapi.ResendWithin)
	defer cancel()
	for try := 0; ; try++ {
		reply, left, err := h.tryRevoke(ctx, t, id, grant, try)
		switch code := CodeOf(err); {
		case code == shardapi.LeaseChanged || code == shardapi.LeaseSealed || reply.Code == shardapi.LeaseChanged:
			if pause.For(ctx, SealedRetry) {
				continue
			}
			return shardapi.Reply{}, ShardError{h.Name, shardapi.Refused, time.Second}
		case err != nil:
			return shardapi.Reply{}, err
		case reply.Code == shardapi.LeaseNotFound: // its parts may have outlasted it
			left, err = h.Facts(ctx, id)
			if err == nil && left.Epoch != 0 && grant == AnyGrant && h.Holders != nil {
				if left, err = h.withStrayParts(ctx, id, func(held shardapi.LeaseFacts) bool { return held.Home == h.Name }); err != nil {
					return shardapi.Reply{}, err
				}
			}
		}
		if err != nil || h.endParts(ctx, left) != nil {
			return shardapi.Reply{Code: shardapi.Unknown}, nil // something may have been revoked
		}
		return reply, nil
	}
}

func (h Home) tryRevoke(ctx context.Context, t admission.Ticket, id int64, grant uint64, try int) (reply shardapi.Reply, left shardapi.LeaseFacts, err error) {
	if try > 0 || h.seemsToHaveParts(ctx, id) {
		lease, err := h.Listed(ctx, id)
		if err != nil {
			return reply, left, err
		}
		if lease.Kind == shardapi.WholeLease && len(lease.Parts) > 0 && (grant == AnyGrant || grant == lease.Grant) {
			return h.revokeEverywhere(ctx, t, lease, try)
		}
	}
	return h.revokeAtHome(ctx, t, id, grant, shardapi.NoParts)
}

// seemsToHaveParts may be wrong either way, which costs one try.
func (h Home) seemsToHaveParts(ctx context.Context, id int64) bool {
	if h.Holders == nil || len(h.Holders()) == 0 {
		return false
	}
	reply := h.Shards(h.Name).Read(ctx, shardclient.Read{Op: shardapi.OpLeaseFacts, Body: shardapi.LeasePart{ID: id}.Append(nil)})
	lease, err := shardapi.ParseLeaseFacts(reply.Body)
	return err == nil && len(lease.Parts) > 0
}

// revokeAtHome also returns what is left of the lease, if the reply is OK. intent is for shardapi.IntentField. With an error, nothing has been revoked.
func (h Home) revokeAtHome(ctx context.Context, t admission.Ticket, id int64, grant, intent uint64) (reply shardapi.Reply, left shardapi.LeaseFacts, err error) {
	request := AskingFacts(etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, id), shardapi.GrantField, int64(grant+1)))
	request = etcdwire.AppendInt(etcdwire.AppendInt(request, shardapi.IntentField, int64(intent)), shardapi.AtOnceField, 1)
	for {
		if reply = h.Shards(h.Name).Do(ctx, shardapi.OpLeaseRevoke, request, t); reply.Code != shardapi.PartsUnlisted {
			break
		}
		if _, err := h.Listed(ctx, id); err != nil {
			return reply, left, err
		}
	}
	if reply.Code == shardapi.OK {
		if left, err = FactsIn(reply.Body); err != nil {
			reply.Code = shardapi.Unknown
		}
	}
	reply.Body = nil
	return reply, left, nil
}

// finish ends a lease that has outlasted one of its parts, and returns LeaseNotFound once it has. That is never early:
// the part would not have expired, had any keep-alive been acknowledged within the TTL.
func (h Home) finish(ctx context.Context, lease shardapi.LeaseFacts) error {
	reply, left, err := h.revokeAtHome(ctx, systemTicket(), lease.ID, lease.Grant, 0)
	if err != nil || reply.Code != shardapi.OK {
		return cmp.Or(err, h.failure(reply.Code))
	}
	_ = h.endParts(ctx, left) // or else they expire
	return h.failure(shardapi.LeaseNotFound)
}

// endParts ends the parts that the home still lists of a lease that has ended.
func (h Home) endParts(ctx context.Context, left shardapi.LeaseFacts) error {
	if left.Kind == shardapi.WholeLease {
		return nil
	}
	return each(left.Parts, func(_ int, part shardapi.LeasePart) error {
		err := h.Shards.end(ctx, part)
		if err == nil {
			_ = h.forget(ctx, part) // or else the home's leader does, once the lease's time is up
		}
		return err
	})
}

func (h Home) forget(ctx context.Context, part shardapi.LeasePart) error {
	_, err := h.Shards.write(ctx, h.Name, shardapi.OpLeaseForget, part.Append(nil))
	return err
}

// forgetEndedParts leaves the other parts of an expired lease to their timers.
func (h Home) forgetEndedParts(ctx context.Context, left shardapi.LeaseFacts) error {
	return each(left.Parts, func(_ int, part shardapi.LeasePart) error {
		if held, _, err := h.Shards.look(ctx, part); err != nil || held.Fate == shardapi.PartHeld {
			return err
		}
		return h.forget(ctx, part)
	})
}

func (shards Shards) end(ctx context.Context, part shardapi.LeasePart) error {
	_, err := shards.write(ctx, part.Shard, shardapi.OpPartEnd, shardapi.PartChange{LeasePart: part, AtOnce: true}.Append(nil))
	return err
}

// Free finishes the Revoke that keeps an ID from being granted. It fails with LeaseExists if the ID is in use.
func (h Home) Free(ctx context.Context, id int64) error {
	left, err := h.Facts(ctx, id)
	if err != nil {
		return err
	}
	return h.free(ctx, left)
}

func (h Home) free(ctx context.Context, left shardapi.LeaseFacts) error {
	if left.Kind != shardapi.NoLease {
		return h.failure(shardapi.LeaseExists)
	}
	return h.endParts(ctx, left)
}

// FreeEverywhere is Free that also ends the parts which are only waiting to expire. It must come before a client
// is granted one of the default shard's IDs again, since a put takes any part with such an ID for the right one.
func (h Home) FreeEverywhere(ctx context.Context, id int64) error {
	left, err := h.withStrayParts(ctx, id, func(held shardapi.LeaseFacts) bool { return held.Home == h.Name || held.Kind == shardapi.UntimedPart })
	if err != nil {
		return err
	}
	return h.free(ctx, left)
}

// withStrayParts is Facts with the parts that holders have of an ID, though the home does not list them.
// A restore leaves those if it has the home from after a lease's end and a holder from before it, and so does a home that loses a grant.
func (h Home) withStrayParts(ctx context.Context, id int64, isOurs func(held shardapi.LeaseFacts) bool) (shardapi.LeaseFacts, error) {
	holders := h.Holders()
	found := make([]shardapi.LeasePart, len(holders))
	err := each(holders, func(i int, holder string) error {
		held, _, err := h.Shards.look(ctx, shardapi.LeasePart{ID: id, Shard: holder})
		if isOurs(held) {
			found[i] = shardapi.LeasePart{ID: id, Number: held.Number, Shard: holder}
		}
		return err
	})
	if err != nil {
		return shardapi.LeaseFacts{}, err
	}
	left, err := h.Facts(ctx, id) // afterwards, so that it shows whether their leases have ended
	left.Parts = append(left.Parts, slices.DeleteFunc(found, func(p shardapi.LeasePart) bool { return p.ID == 0 || slices.Contains(left.Parts, p) })...)
	return left, err
}
