package stripes

import (
	"context"
	"testing"
	"testing/synctest"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// An excludingGroup is an ordering group that settles a stripe once it is asked in the right way.
type excludingGroup struct {
	strandedGroup
	first shardapi.Reply
	wants shardapi.Exclusion
}

func (g excludingGroup) Do(_ context.Context, _ shardapi.Op, body []byte, _ admission.Ticket) shardapi.Reply {
	if e, err := shardapi.ParseExclusion(body); err != nil || e != g.wants {
		return g.first
	}
	return shardapi.Reply{Revision: g.revision}
}

// A lendingGroup is a strandedGroup that a get can read.
type lendingGroup struct{ strandedGroup }

func (g lendingGroup) Borrow(ctx context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	return g.Read(ctx, q), nil
}

func TestAGetGoesOnWhileAnotherStripeIsOutOfReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		live := strandedGroup{revision: 7}
		for name, order := range map[string]excludingGroup{
			"is down":       {live, shardapi.Reply{Code: shardapi.StripeAway}, shardapi.Exclusion{Stripe: 1, Begun: true}},
			"still reports": {live, shardapi.Reply{Code: shardapi.StripeReports, Body: codec.AppendInt(nil, 5)}, shardapi.Exclusion{Stripe: 1, Ticket: 5}},
		} {
			c := New(order, []Shard{lendingGroup{live}, stuckGroup{}})
			if reply, _ := c.readOne(t.Context(), c.stripes[0], shardapi.OK, shardclient.Read{Op: shardapi.OpRange, Linearizable: true}); reply.Code != shardapi.OK {
				t.Errorf("with a stripe that %s, the get ended with code %d", name, reply.Code)
			}
			c.Close()
		}
	})
}
