package leaseparts

import (
	"context"
	"slices"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// AnyGrant is for a Revoke of whichever lease has the ID.
const AnyGrant = ^uint64(0)

// Revoke ends a lease, and then its parts. The reply has no body. It is Unknown if the lease has ended and a part may not have.
func (h Home) Revoke(ctx context.Context, t admission.Ticket, id int64, grant uint64) shardapi.Reply {
	reply, left, err := h.revokeAtHome(ctx, t, id, grant)
	if reply.Code == shardapi.LeaseNotFound { // an earlier Revoke may have left parts
		left, err = h.Facts(ctx, id)
	}
	if err != nil || h.endParts(ctx, left) != nil {
		return shardapi.Reply{Code: shardapi.Unknown}
	}
	return reply
}

// revokeAtHome also returns what is left of the lease, if the reply is OK.
func (h Home) revokeAtHome(ctx context.Context, t admission.Ticket, id int64, grant uint64) (reply shardapi.Reply, left shardapi.LeaseFacts, err error) {
	request := AskingFacts(etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, id), shardapi.GrantField, int64(grant+1)))
	for {
		if reply = h.Shards(h.Name).Do(ctx, shardapi.OpLeaseRevoke, request, t); reply.Code != shardapi.PartsUnlisted {
			break
		}
		if _, err := h.Listed(ctx, id); err != nil {
			reply.Code = shardapi.NoLeader
			break
		}
	}
	if reply.Code == shardapi.OK {
		left, err = FactsIn(reply.Body)
	}
	reply.Body = nil
	return reply, left, err
}

// finish ends a lease that has outlasted one of its parts, and returns LeaseNotFound once it has. That is never early:
// the part would not have expired, had any keep-alive been acknowledged within the TTL.
func (h Home) finish(ctx context.Context, lease shardapi.LeaseFacts) error {
	reply, left, err := h.revokeAtHome(ctx, systemTicket(), lease.ID, lease.Grant)
	if reply.Code != shardapi.OK {
		return h.failure(reply.Code)
	}
	if err == nil {
		_ = h.endParts(ctx, left) // or else they expire
	}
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
			_, _ = h.Shards.write(ctx, h.Name, shardapi.OpLeaseForget, part.Append(nil)) // or else the record goes with the lease's time
		}
		return err
	})
}

func (shards Shards) end(ctx context.Context, part shardapi.LeasePart) error {
	_, err := shards.write(ctx, part.Shard, shardapi.OpPartEnd, shardapi.PartChange{LeasePart: part}.Append(nil))
	return err
}

// Free finishes the Revoke that keeps an ID from being granted. It fails with LeaseExists if the ID is in use.
func (h Home) Free(ctx context.Context, id int64) error {
	left, err := h.Facts(ctx, id)
	switch {
	case err != nil:
		return err
	case left.Kind != shardapi.NoLease:
		return h.failure(shardapi.LeaseExists)
	}
	return h.endParts(ctx, left)
}

// FreeEverywhere is Free that also ends the parts which are only waiting to expire. It must come before a client
// is granted one of the default shard's IDs again, since a put takes any part with such an ID for the right one.
func (h Home) FreeEverywhere(ctx context.Context, id int64) error {
	holders := h.Holders()
	found := make([]shardapi.LeasePart, len(holders))
	err := each(holders, func(i int, holder string) error {
		held, _, err := h.Shards.look(ctx, shardapi.LeasePart{ID: id, Shard: holder})
		if held.Home == h.Name || held.Kind == shardapi.UntimedPart {
			found[i] = shardapi.LeasePart{ID: id, Number: held.Number, Shard: holder}
		}
		return err
	})
	if err == nil {
		err = h.Free(ctx, id) // afterwards, so that it shows their leases to have ended
	}
	if err != nil {
		return err
	}
	found = slices.DeleteFunc(found, func(p shardapi.LeasePart) bool { return p.ID == 0 })
	return each(found, func(_ int, part shardapi.LeasePart) error { return h.Shards.end(ctx, part) })
}
