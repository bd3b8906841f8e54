package leaseparts

import (
	"context"
	"errors"
	"testing"
)

// Lease 2 is granted after the loss.
func TestACensusNeverContradictsVouch(t *testing.T) {
	afterEachLoss(t, func(c *clients, h Home) {
		c.mustPut(h, "y")
		c.runAlone(func(ctx context.Context) {
			c.grant(ctx, h, 2, "")
			c.put(ctx, h, 2, "x")
			census, err := h.Shards.TakeCensus(ctx, []string{"a", "x", "y"})
			if err != nil {
				c.Error(err)
			}
			for shard, leases := range census {
				for id := range leases {
					is, known := census.Unrenewable(shard, id)
					if err := h.Shards.Vouch(ctx, shard, id); known && is != errors.Is(err, ErrUnrenewable) || id == 2 && !known {
						c.Errorf("of lease %d in %s, the census says %v, %v, and Vouch %v", id, shard, is, known, err)
					}
				}
			}
			if len(census["a"]) != 2 {
				c.Errorf("the home has %v", census["a"])
			}
		})
	})
}
