package leaseparts

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestTheRevisionOfAnyReadSettlesARevokeWhoseHomeIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withHoldersInDoubt(t, true)
		holder := c.shards["x"]
		answered := holder.UnsettledRevokes() == nil && holder.ask("other", 0)[0] == shardapi.OK
		revision := holder.Stats().Revision
		var late error
		if c.endDoubt(); answered && holder.Stats().Revision > revision {
			late = errors.New("the key went at a later revision")
		}
		knownbug.Shows(t, "A read of other keys may not settle a Revoke across shards that timed out", late)
	})
}

func TestNoKeepAliveIsConfirmedHoweverManyUnlistedPartsHaveExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withKeysInHolders(t)
		c.runAlone(func(ctx context.Context) {
			for id := range int64(4096) {
				c.grant(ctx, h, 2+id, "")
				c.put(ctx, h, 2+id, "x")
				c.put(ctx, h, 2+id, "y")
			}
		})
		c.shards["a"].down = true
		for range 20 { // an entry expires only so many
			c.pass(ttl)
		}
		c.shards["a"].recoverFromSaved()
		c.shards["a"].down = false
		var confirmed error
		if c.runAlone(func(ctx context.Context) { c.keepAlive(ctx, h, 1, "") }); c.counts["keep-alives"] > 0 && c.keys() == 0 {
			confirmed = errors.New("it was confirmed")
		}
		knownbug.Shows(t, "a keep-alive succeeds over expired keys if over 4,096 first uses of leases were lost", confirmed)
	})
}

func TestAListOfACriticalStripeHeedsNoLaterRevoke(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := withKeysInHolders(t)
		holder, all := c.shards["x"], etcdwire.EncodeRange(etcdwire.Op{Key: []byte{0}, End: []byte{0}})
		listed, _ := c.peek("a", 1).PartIn("x")
		c.runAlone(func(ctx context.Context) { holder.must(Shards(c.reach).intend(ctx, listed, 1<<62, time.Second)) })
		var held error
		if holder.ReadFor(state.Asker{Linearizable: true, Hurried: true}, shardapi.OpRange, all, nil).Code == shardapi.Resend {
			held = errors.New("it must be sent again")
		}
		knownbug.Shows(t, "Steady Revokes can starve lists in a critical shard with stripes", held)
	})
}
