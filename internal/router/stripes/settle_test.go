package stripes

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// An excludingGroup is an ordering group that has one answer to every request for an exclusion.
type excludingGroup struct {
	strandedGroup
	answer shardapi.Code
}

func (g excludingGroup) Do(context.Context, shardapi.Op, []byte, admission.Ticket) shardapi.Reply {
	return shardapi.Reply{Code: g.answer, Revision: g.revision}
}

// A lendingGroup is a strandedGroup that a get can read.
type lendingGroup struct{ strandedGroup }

func (g lendingGroup) Borrow(ctx context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	return g.Read(ctx, q), nil
}

func TestAGetGoesOnWhileAnotherStripeIsOutOfReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		get := func(exclusion shardapi.Code) error {
			live := strandedGroup{revision: 7}
			c := New(excludingGroup{live, exclusion}, []Shard{lendingGroup{live}, stuckGroup{}})
			defer c.Close()
			reply, _ := c.readOne(t.Context(), c.stripes[0], shardapi.OK, shardclient.Read{Op: shardapi.OpRange, Linearizable: true})
			if reply.Code != shardapi.OK {
				return fmt.Errorf("the get ended with code %d", reply.Code)
			}
			return nil
		}
		if err := get(shardapi.OK); err != nil {
			t.Errorf("with a stripe that is down: %v", err)
		}
		knownbug.Shows(t, "a router that is cut from one stripe fails the gets of all", get(shardapi.StripeReports))
	})
}
