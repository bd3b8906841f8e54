package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func TestALaterPageIsRefusedInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		s := &shard{pageTurns: newPageTurns(2)}
		must(t, s.pageTurns.all.Acquire(t.Context(), 2*shardapi.PageBytes)) // so no turn ever comes
		if reply, _ := s.ask(ctx, 0, shardclient.Read{Op: shardapi.OpRangeMore, Bulk: true}); reply.Code != shardapi.Refused {
			t.Errorf("without a turn it got code %d", reply.Code)
		}

		pool := readroom.NewPool(100)
		must(t, pool.Empty(admission.Ticket{}).Grow(ctx, 100)) // the one list that may outgrow the pool
		later := &room{pass: pool.Empty(admission.Ticket{})}
		if err := later.grow(ctx, 100); outcomeOf(err).code != shardapi.Refused {
			t.Errorf("without memory it got %v", err)
		}
	})
}
