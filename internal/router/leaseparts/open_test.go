package leaseparts

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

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
