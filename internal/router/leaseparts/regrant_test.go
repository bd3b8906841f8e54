package leaseparts

import (
	"context"
	"testing"
	"testing/synctest"

	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A router frees an ID that has been in use before it grants that again.
func TestAnEndedLeasesIDCanBeGrantedWhileAnotherShardIsDown(t *testing.T) {
	freeAfterExpiry := func(down bool) (err error) {
		synctest.Test(t, func(t *testing.T) {
			c, h := withKeysInHolders(t)
			c.shards["x"].down = down
			c.pass(2 * ttl)
			if c.peek("a", 1).Kind != shardapi.NoLease {
				t.Fatal("the lease has not ended")
			}
			c.runAlone(func(ctx context.Context) { err = h.FreeEverywhere(ctx, 1) })
		})
		return err
	}
	if err := freeAfterExpiry(false); err != nil {
		t.Errorf("with all shards up: %v", err)
	}
	err := freeAfterExpiry(true)
	if err != nil && CodeOf(err) != shardapi.NoLeader {
		t.Fatal(err)
	}
	knownbug.Shows(t, "an ended lease's ID cannot be granted while another shard is down", err)
}
