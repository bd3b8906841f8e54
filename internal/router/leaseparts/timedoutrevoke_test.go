package leaseparts

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

func TestARevokeThatTimesOutIsWholeAtEachVersion(t *testing.T) {
	for v := version.Oldest; v <= version.Newest; v++ {
		if err := stopHolderInRevoke(t, v); err != nil {
			t.Errorf("at version %d, %v", v, err)
		}
	}
}

// stopHolderInRevoke has x down from the moment that the home ends the lease, until the Revoke has timed out.
func stopHolderInRevoke(t *testing.T, v version.Number) (partial error) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withKeysInHoldersAt(t, v)
		var code shardapi.Code
		revoke := func(ctx context.Context) {
			reply, err := h.Revoke(ctx, admission.Ticket{}, 1, AnyGrant)
			if code = reply.Code; err != nil {
				t.Errorf("the Revoke was refused: %v", err)
			}
		}
		go revoke(context.WithValue(c.Context(), callerKey{}, 0))
		for synctest.Wait(); c.hasWaiting(); c.deliver(math.MaxInt32) {
			c.shards["x"].down = c.peek("a", 1).Kind != shardapi.WholeLease
		}
		if code != shardapi.Unknown || c.has("y", "0") {
			t.Fatalf("the Revoke got code %d, and left %d keys", code, c.keys())
		}
		c.shards["x"].down = false
		c.runAlone(func(ctx context.Context) { c.doChores(ctx, "a"); c.doChores(ctx, "x") })
		if c.has("x", "0") {
			partial = errors.New("one shard's key is gone, and another's stays")
		}
		if c.runAlone(revoke); code != shardapi.LeaseNotFound || c.keys() > 0 {
			t.Errorf("a repeated Revoke got code %d, and left %d keys", code, c.keys())
		}
	})
	return partial
}
