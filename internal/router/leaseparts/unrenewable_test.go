package leaseparts

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// withSavedLease has a's survivor know of lease 1, and no survivor know of a part.
func withSavedLease(t *testing.T, v version.Number) (*clients, Home) {
	c := &clients{newWorldAt(t, v, 0, "a", "x", "y"), map[grantName]*promise{}, map[string]int{}}
	h := Home{"a", c.reach, func() []string { return holders }, nil}
	c.runAlone(func(ctx context.Context) { c.grant(ctx, h, 1, "") })
	c.shards["a"].save()
	return c, h
}

func (c *clients) isConfirmed(h Home) bool {
	before := c.counts["keep-alives"]
	c.runAlone(func(ctx context.Context) { c.keepAlive(ctx, h, 1, "") })
	return c.counts["keep-alives"] > before
}

func (c *clients) mustPut(h Home, holder string) {
	c.Helper()
	before := c.counts["puts"]
	c.runAlone(func(ctx context.Context) { c.put(ctx, h, 1, holder) })
	if c.counts["puts"] == before {
		c.Fatalf("the put in %s failed", holder)
	}
}

// expireInHolders stops the home's time, so that its leases outlast their parts.
func (c *clients) expireInHolders() {
	c.shards["a"].down = true
	c.pass(ttl)
	c.shards["a"].down = false
	if c.keys() > 0 {
		c.Fatal("some keys have not expired")
	}
}

// losses are the ways in which a recovery can meet lease 1, which has had a key in x.
var losses = map[string]func(*clients, Home){
	"the home loses nothing": func(c *clients, h Home) {
		c.mustPut(h, "x")
		c.shards["a"].save()
		c.shards["a"].recoverFromSaved()
	},
	"the home loses a live part's record": func(c *clients, h Home) {
		c.mustPut(h, "x")
		c.shards["a"].recoverFromSaved()
	},
	"the home loses an expired part's record": func(c *clients, h Home) {
		c.mustPut(h, "x")
		c.expireInHolders()
		c.shards["a"].recoverFromSaved()
	},
	"the holder loses nothing": func(c *clients, h Home) {
		c.mustPut(h, "x")
		c.shards["x"].save()
		c.shards["x"].recoverFromSaved()
	},
	"the holder loses an expired part": func(c *clients, h Home) {
		c.mustPut(h, "x")
		c.expireInHolders()
		c.shards["x"].recoverFromSaved()
	},
	"the holder loses a part's opening": func(c *clients, h Home) {
		c.runAlone(func(ctx context.Context) {
			if _, err := h.makePart(ctx, c.peek("a", 1), shardapi.LeasePart{ID: 1, Shard: "x"}); err != nil {
				c.Error(err)
			}
		})
		c.shards["x"].save()
		c.mustPut(h, "x")
		c.expireInHolders()
		c.shards["x"].recoverFromSaved()
	},
}

// afterEachLoss also has a put come first, which makes or opens whatever part is missing.
func afterEachLoss(t *testing.T, test func(*clients, Home)) {
	for name, lose := range losses {
		for _, putsFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", put: ", putsFirst), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c, h := withSavedLease(t, version.Newest)
					lose(c, h)
					if putsFirst {
						c.mustPut(h, "x")
					}
					test(c, h)
				})
			})
		}
	}
}

func TestNoLeaseIsRenewedAcrossARecovery(t *testing.T) {
	afterEachLoss(t, func(c *clients, h Home) {
		for range 4 {
			if c.peek("a", 1).Kind != shardapi.WholeLease {
				c.Fatal("the lease has ended before its TTL")
			}
			if c.isConfirmed(h) {
				c.Fatal("a keep-alive was confirmed")
			}
			for _, s := range c.shards {
				s.save()
				s.restore()
			}
			c.pass(ttl / 4)
		}
		if c.peek("a", 1).Kind != shardapi.NoLease || c.keys() > 0 {
			c.Errorf("refused keep-alives have kept the lease, or %d keys, beyond the TTL", c.keys())
		}
	})
}

// y has lost nothing, and gets its part only afterwards.
func TestNoShardVouchesForALeaseAcrossARecovery(t *testing.T) {
	afterEachLoss(t, func(c *clients, h Home) {
		c.mustPut(h, "y")
		c.runAlone(func(ctx context.Context) {
			for _, shard := range []string{"a", "y"} {
				if err, forLock := h.Shards.Vouch(ctx, shard, 1), h.Shards.VouchForLock(ctx, shard, 1); !errors.Is(err, ErrUnrenewable) || !errors.Is(forLock, ErrUnrenewable) {
					c.Errorf("%s says %v, and %v for a lock", shard, err, forLock)
				}
			}
		})
	})
}

func TestOnlyALockInAShardThatHasHadALossNeedsTheHome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withSavedLease(t, version.Newest)
		c.shards["x"].recoverFromSaved()
		c.mustPut(h, "x")
		c.mustPut(h, "y")
		for _, down := range []bool{false, true} {
			c.shards["a"].down = down
			c.runAlone(func(ctx context.Context) {
				if x, y := h.Shards.VouchForLock(ctx, "x", 1), h.Shards.VouchForLock(ctx, "y", 1); (CodeOf(x) == shardapi.NoLeader) != down || !down && x != nil || y != nil {
					t.Errorf("whether the home is down is %v, and x says %v, and y %v", down, x, y)
				}
			})
		}
	})
}

func TestALeaseThatIsRevokedWhileItIsVouchedForHasNotBeenLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withSavedLease(t, version.Newest)
		c.shards["a"].recoverFromSaved()
		c.runAlone(func(ctx context.Context) {
			c.grant(ctx, h, 2, "")
			c.put(ctx, h, 2, "x")
			var revokesFirst Shards = func(name string) Shard {
				if name == "a" {
					_, _ = h.Revoke(ctx, admission.Ticket{}, 2, AnyGrant) // the verdict tells
				}
				return c.reach(name)
			}
			if err := revokesFirst.Vouch(ctx, "x", 2); CodeOf(err) != shardapi.LeaseNotFound {
				t.Errorf("got %v", err)
			}
		})
	})
}

// A recovery puts the newest version in force only in its own shard.
func TestAHomeOfVersion10RenewsNoLeaseWhoseLostPartIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withSavedLease(t, 10)
		c.mustPut(h, "x")
		c.shards["x"].recoverFromSaved()
		c.mustPut(h, "x")
		if c.isConfirmed(h) {
			t.Error("a keep-alive was confirmed")
		}
	})
}

// A backup has the home from after a Revoke, and the holder from before it.
func TestARevokeFindsTheKeysThatARestoreHasBroughtBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withSavedLease(t, version.Newest)
		revoke := func(want shardapi.Code) {
			c.runAlone(func(ctx context.Context) {
				if reply, err := h.Revoke(ctx, admission.Ticket{}, 1, AnyGrant); err != nil || reply.Code != want || c.keys() > 0 {
					t.Errorf("a Revoke gets code %d, and leaves %d keys: %v", reply.Code, c.keys(), err)
				}
			})
		}
		c.mustPut(h, "x")
		c.shards["x"].save()
		revoke(shardapi.OK)
		c.shards["a"].save()
		for _, s := range c.shards {
			s.recoverFromSaved()
		}
		if c.keys() != 1 {
			t.Fatal("the key has not come back")
		}
		revoke(shardapi.LeaseNotFound)
	})
}

func TestAnUnrenewableLeaseTakesPutsAndARevoke(t *testing.T) {
	afterEachLoss(t, func(c *clients, h Home) {
		c.isConfirmed(h)
		c.mustPut(h, "y")
		c.runAlone(func(ctx context.Context) {
			reply, err := h.Revoke(ctx, admission.Ticket{}, 1, AnyGrant)
			if err != nil || reply.Code != shardapi.OK || c.keys() > 0 {
				c.Errorf("a Revoke gets code %d, and leaves %d keys: %v", reply.Code, c.keys(), err)
			}
			c.grant(ctx, h, 1, "")
		})
		c.mustPut(h, "x")
		if !c.isConfirmed(h) {
			c.Error("a new lease with its ID cannot be renewed")
		}
	})
}

func TestARecoveryLeavesLeasesThatHaveNothingThereRenewable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withSavedLease(t, version.Newest)
		c.mustPut(h, "y")
		c.shards["x"].recoverFromSaved()
		c.mustPut(h, "x")
		if !c.isConfirmed(h) {
			t.Error("its keep-alive is not confirmed")
		}
	})
}

// The release before this one may have run the recovery, and left the search for parts to this one.
func TestNoLeaseIsRenewedAcrossARecoveryOfVersion10(t *testing.T) {
	for _, searchesFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, h := withSavedLease(t, 10)
			losses["the home loses a live part's record"](c, h)
			c.runAlone(func(ctx context.Context) {
				if searchesFirst {
					_, _ = h.Listed(ctx, 1) // the next step tells
				}
				for range 2 {
					if err := h.Renew(ctx, c.peek("a", 1)); !errors.Is(err, ErrUnrenewable) {
						t.Errorf("a keep-alive gets %v", err)
					}
				}
			})
		})
	}
}
