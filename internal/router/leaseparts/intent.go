package leaseparts

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A lease with parts is revoked in every shard or in none.
//
//  1. The router records an intent at the home, and then at each holder. It seals the lease there, and holds back every write and linearizable read of its keys.
//  2. It sees that its client still waits. So any read that begins once the client has given up meets the intent, or its outcome.
//  3. The home ends the lease if it still has the intent. That decides it. Time takes the home's intent away.
//  4. The router ends the parts. So do their holders' leaders, which ask the home what has come of each intent.
//
// A holder keeps its intent until it knows the outcome, or its part expires. Reads of other keys wait too, so that
// their revisions settle the Revoke, but only until the intent is overdue: a home that is down must not stop the holder.
const (
	// The home's intent lasts for leastIntent and the wait for the client, which is leastPatience and two round trips. Each try doubles both constants.
	leastIntent, leastPatience = 500 * time.Millisecond, 50 * time.Millisecond
	mostDoublings              = 2
	mostPatience               = 2500 * time.Millisecond
	// decisionTime is how much later a holder's intent is overdue. The home can elect another leader in it.
	decisionTime = 3 * time.Second
)

// An intent is one try to revoke a lease with parts.
type intent struct {
	Home
	name              uint64
	patience, lasting time.Duration
	asked             []shardapi.LeasePart // the holders that may have it
}

// revokeEverywhere returns LeaseChanged, in the reply or as the error, if it should be tried again. With an error, nothing has been revoked.
// left lists the parts that it has not seen ended.
func (h Home) revokeEverywhere(ctx context.Context, t admission.Ticket, lease shardapi.LeaseFacts, try int) (reply shardapi.Reply, left shardapi.LeaseFacts, err error) {
	// No read should wait for a Revoke that a dead shard or a silent client is sure to fail.
	if err := each(lease.Parts, func(_ int, part shardapi.LeasePart) error {
		held, _, err := h.Shards.look(ctx, part)
		if held.Intent != 0 && held.Home == h.Name { // an earlier try's, whose holder may not reach the home
			return h.Shards.settleIntent(ctx, part.Shard, held)
		}
		return err
	}); err != nil {
		return reply, left, err
	}
	trip, present := presence.Confirm(ctx)
	if !present || trip > mostPatience {
		return reply, left, ShardError{h.Name, shardapi.Refused, time.Second}
	}
	doublings := min(try, mostDoublings)
	i := intent{Home: h, name: rand.Uint64() | 1<<62, patience: min(leastPatience<<doublings+2*trip, mostPatience)}
	i.lasting = leastIntent<<doublings + i.patience

	if err = i.record(ctx, t, lease); err == nil {
		deciding, cancel := context.WithTimeout(presence.Detach(ctx), i.lasting+decisionTime)
		defer cancel()
		reply, left, err = h.revokeAtHome(deciding, systemTicket(), lease.ID, lease.Grant, i.name)
		if err == nil && reply.Code == shardapi.OK && h.endParts(deciding, left) == nil {
			left.Parts = nil
		}
	}
	if err != nil || reply.Code != shardapi.OK && reply.Code != shardapi.Unknown {
		i.withdraw(ctx, lease.ID)
	}
	if CodeOf(err) == shardapi.Malformed { // an upgrade is not final yet
		return h.revokeAtHome(ctx, t, lease.ID, lease.Grant, 0)
	}
	return reply, left, err
}

// record takes the first two steps.
func (i *intent) record(ctx context.Context, t admission.Ticket, lease shardapi.LeaseFacts) error {
	deadline, _ := ctx.Deadline()
	recording, cancel := context.WithDeadline(presence.Detach(ctx), deadline) // or else a step could land after its withdrawal
	defer cancel()
	step := shardapi.PartChange{LeasePart: shardapi.LeasePart{ID: lease.ID}, Grant: lease.Grant, Replaces: i.name, Left: i.lasting}
	if _, err := i.Shards.call(i.Name, func(s Shard) shardapi.Reply { return s.Do(recording, shardapi.OpIntend, step.Append(nil), t) }); err != nil {
		return err
	}
	recording, cancel = context.WithTimeout(recording, i.lasting)
	defer cancel()
	lease, err := i.Facts(recording, lease.ID) // since a part may have been listed meanwhile
	if err == nil {
		i.asked = lease.Parts
		err = each(i.asked, func(_ int, part shardapi.LeasePart) error {
			return i.Shards.intend(recording, part, i.name, i.lasting+decisionTime)
		})
	}
	if err != nil && recording.Err() == nil {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, i.patience)
	defer cancel()
	if _, present := presence.Confirm(waiting); err != nil || !present {
		return i.failure(shardapi.LeaseChanged)
	}
	return nil
}

// withdraw is for an intent that has not committed, and never will.
func (i *intent) withdraw(ctx context.Context, id int64) {
	ctx, cancel := context.WithTimeout(presence.Detach(ctx), time.Second)
	defer cancel()
	_ = each(append(i.asked, shardapi.LeasePart{ID: id, Shard: i.Name}), func(_ int, part shardapi.LeasePart) error { // or else it lapses
		return i.Shards.intend(ctx, part, i.name, 0)
	})
}

func (shards Shards) intend(ctx context.Context, part shardapi.LeasePart, name uint64, lasting time.Duration) error {
	_, err := shards.write(ctx, part.Shard, shardapi.OpIntend, shardapi.PartChange{LeasePart: part, Replaces: name, Left: lasting}.Append(nil))
	return err
}

// settleIntent does to a part what its home has decided, if it has. The home had the intent before the holder did, so if it has it no longer, it has decided.
func (shards Shards) settleIntent(ctx context.Context, holder string, held shardapi.LeaseFacts) error {
	h, part := Home{Name: held.Home, Shards: shards}, shardapi.LeasePart{ID: held.ID, Number: held.Number, Shard: holder}
	lease, err := h.Facts(ctx, held.ID)
	switch listed, _ := lease.PartIn(holder); {
	case err != nil || lease.Intent == held.Intent:
		return err
	case lease.Kind == shardapi.WholeLease || listed != part:
		return shards.intend(ctx, part, held.Intent, 0)
	}
	lease.Parts = []shardapi.LeasePart{part}
	return h.endParts(ctx, lease)
}
