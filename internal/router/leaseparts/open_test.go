package leaseparts

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"

	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestARevokeIsFinishedThoughItsHomeGoesDownAsItCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withKeysInHolders(t)
		go c.revoke(context.WithValue(c.Context(), callerKey{}, 0), h, 1, "")
		for synctest.Wait(); c.peek("a", 1).Kind == shardapi.WholeLease && c.hasWaiting(); {
			c.deliver(math.MaxInt32)
		}
		c.dropWaiting()
		c.shards["a"].down = true
		c.pass(ttl / 2)
		c.dropWaiting()
		c.shards["a"].down = false // the router stays dead
		c.runAlone(func(ctx context.Context) { c.doChores(ctx, "x"); c.doChores(ctx, "y") })
		var left error
		if c.keys() > 0 {
			left = errors.New("keys are left")
		}
		knownbug.Shows(t, "a Revoke leaves keys if its lease's shard goes down as it commits", left)
		if c.runAlone(func(ctx context.Context) { c.revoke(ctx, h, 1, "") }); c.keys() > 0 {
			t.Error("another Revoke leaves them too")
		}
		c.pass(2 * shardapi.ResendWithin)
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
