package leaseparts

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// withSavedLease has a's survivor know of lease 1, and of no part.
func withSavedLease(t *testing.T, v version.Number) (*clients, Home) {
	c := &clients{newWorldAt(t, v, 0, "a", "x", "y"), map[grantName]*promise{}, map[string]int{}}
	h := Home{"a", c.reach, func() []string { return holders }, nil}
	c.runAlone(func(ctx context.Context) { c.grant(ctx, h, 1, "") })
	c.shards["a"].save()
	return c, h
}

const manyLeases = 4100

// overflow uses more leases in x than that remembers, and lets them expire while their home is down.
func (c *clients) overflow(h Home, whileLive func()) {
	c.runAlone(func(ctx context.Context) {
		for id := range int64(manyLeases) {
			if c.peek("a", 10+id).Kind == shardapi.NoLease {
				c.grant(ctx, h, 10+id, "")
			}
			c.put(ctx, h, 10+id, "x")
		}
	})
	whileLive()
	c.expireInHolders()
	c.shards["a"].recoverFromSaved()
}

// churn uses more new leases in x than that remembers, and lets them expire. Their home loses nothing.
func (c *clients) churn(h Home, firstID int64) {
	c.runAlone(func(ctx context.Context) {
		for id := range int64(manyLeases) {
			c.grant(ctx, h, firstID+id, "")
			c.put(ctx, h, firstID+id, "x")
		}
	})
	c.expireInHolders()
	c.shards["a"].save()
}

// expireInHolders stops the home's time, so that its leases outlast their parts.
func (c *clients) expireInHolders() {
	c.shards["a"].down = true
	for range 20 { // an entry expires only so many
		c.pass(ttl)
	}
	c.shards["x"].save()
	c.shards["x"].restore()
	c.shards["a"].down = false
}

func (c *clients) isConfirmed(h Home, id int64) bool {
	before := c.counts["keep-alives"]
	c.runAlone(func(ctx context.Context) { c.keepAlive(ctx, h, id, "") })
	return c.counts["keep-alives"] > before
}

func TestNoKeepAliveIsConfirmedHoweverManyUnlistedPartsHaveExpired(t *testing.T) {
	for _, first := range []string{"nothing", "a put", "a search", "another recovery"} {
		t.Run(fmt.Sprint(first, " comes first"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, h := withSavedLease(t, version.Newest)
				home := c.shards["a"]
				c.runAlone(func(ctx context.Context) { c.put(ctx, h, 1, "x") })
				c.overflow(h, func() {})
				c.runAlone(func(ctx context.Context) {
					switch first {
					case "a put":
						c.put(ctx, h, 1, "x")
					case "a search":
						if _, err := h.Listed(ctx, 1); err != nil {
							t.Error(err)
						}
					case "another recovery":
						home.save()
						home.recoverFromSaved()
					}
				})
				for range 2 {
					if c.isConfirmed(h, 1) {
						t.Fatal("a keep-alive was confirmed, though the lease's key has expired")
					}
					home.save()
					home.restore()
				}
				if c.peek("a", 1).Kind != shardapi.WholeLease {
					t.Error("the lease has ended before its TTL")
				}
				c.runAlone(func(ctx context.Context) {
					if reply, err := h.Revoke(ctx, admission.Ticket{}, 1, AnyGrant); err != nil || reply.Code != shardapi.OK {
						t.Errorf("a Revoke gets %v: %v", reply.Code, err)
					}
					c.grant(ctx, h, 2, "")
				})
				if !c.isConfirmed(h, 2) {
					t.Error("a new lease cannot be renewed")
				}
			})
		})
	}
}

// The event shard's memory is always full.
func TestPartsThatAreForgottenButWereListedFailNoKeepAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withSavedLease(t, version.Newest)
		c.overflow(h, c.shards["a"].save)
		if !c.isConfirmed(h, 1) {
			t.Error("a lease with no part cannot be renewed")
		}
	})
}

func TestListingsAfterTheLastGrantAreNotTakenForLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withSavedLease(t, version.Newest)
		c.runAlone(func(ctx context.Context) {
			for id := range int64(manyLeases) {
				c.grant(ctx, h, 10+id, "")
			}
		})
		c.overflow(h, c.shards["a"].save)
		if !c.isConfirmed(h, 1) {
			t.Error("a lease with no part cannot be renewed, though nothing was lost")
		}
	})
}

func TestNewLeasesAfterARecoveryPushOutNoEarlierPart(t *testing.T) {
	for recoveries := 1; recoveries <= 2; recoveries++ {
		t.Run(fmt.Sprint(recoveries, " in a row"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, h := withSavedLease(t, version.Newest)
				home := c.shards["a"]
				c.runAlone(func(ctx context.Context) {
					c.grant(ctx, h, 2, "")
					home.save()
					c.put(ctx, h, 2, "x")
				})
				for i := range recoveries {
					home.recoverFromSaved()
					c.churn(h, int64(i+1)*10_000)
				}
				if !c.isConfirmed(h, 1) {
					t.Error("a lease with no part cannot be renewed, though only one listing was lost")
				}
				if c.isConfirmed(h, 2) {
					t.Error("a keep-alive was confirmed, though the lease's key has expired")
				}
			})
		})
	}
}

func TestNewLeasesAndASecondRecoveryHideNoEarlierLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withSavedLease(t, version.Newest)
		c.runAlone(func(ctx context.Context) { c.put(ctx, h, 1, "x") })
		c.overflow(h, func() {})
		c.churn(h, 10_000)
		c.shards["a"].recoverFromSaved()
		if c.isConfirmed(h, 1) {
			t.Error("a keep-alive was confirmed, though the lease's key has expired")
		}
	})
}

func TestASecondRecoveryKnowsOfItsOwnLoss(t *testing.T) {
	for _, clock := range []string{"right", "behind"} {
		t.Run("the clock is "+clock, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, h := withSavedLease(t, version.Newest)
				home := c.shards["a"]
				beginEpoch := func(epoch uint64) {
					home.run(shardapi.OpNewEpoch, codec.AppendBool(codec.AppendUint(nil, epoch), true))
				}
				if beginEpoch(100); clock == "right" {
					home.save()
				}
				c.runAlone(func(ctx context.Context) { c.put(ctx, h, 1, "x") })
				if c.overflow(h, func() {}); clock == "behind" {
					home.restore()
					beginEpoch(50)
				}
				if c.isConfirmed(h, 1) {
					t.Error("a keep-alive was confirmed, though the lease's key has expired")
				}
			})
		})
	}
}

func TestALossCountsOnlyAgainstLeasesFromBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withSavedLease(t, version.Newest)
		c.overflow(h, func() {})
		c.runAlone(func(ctx context.Context) { c.grant(ctx, h, 2, "") })
		c.shards["a"].save()
		c.shards["a"].recoverFromSaved()
		if !c.isConfirmed(h, 2) {
			t.Error("a lease cannot be renewed, though nothing was lost since its grant")
		}
	})
}

func TestALeaseWithNoPartIsRenewedThoughOthersPartsAreForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withSavedLease(t, version.Newest)
		c.overflow(h, func() {})
		var unconfirmed error
		if !c.isConfirmed(h, 1) {
			unconfirmed = errors.New("its keep-alive is not confirmed")
		}
		if lease := c.peek("a", 1); lease.Kind != shardapi.WholeLease || unconfirmed != nil && !lease.Unrenewable {
			t.Fatalf("the lease is now %+v", lease)
		}
		knownbug.Shows(t, "a lease with no part cannot be renewed if over 4,096 first uses of leases were lost", unconfirmed)
	})
}

func TestALeaseWithAPartFromBeforeFinalizeIsRenewedThoughOthersPartsAreForgotten(t *testing.T) {
	for _, searchesFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c, h := withSavedLease(t, version.First)
			c.runAlone(func(ctx context.Context) { c.put(ctx, h, 1, "x") })
			part, _ := c.peek("a", 1).PartIn("x")
			c.shards["x"].run(shardapi.OpPartRenew, shardapi.PartChange{LeasePart: part, Left: 100 * ttl}.Append(nil)) // to outlast the others
			for _, s := range c.shards {
				s.must(s.Apply(version.Newest.Stamp(state.EncodeEntry(s.clock, nil)), nil))
				s.save()
			}
			if c.overflow(h, func() {}); c.peek("x", 1).Kind != shardapi.OpenPart {
				t.Fatal("the part has ended")
			}
			if searchesFirst {
				c.runAlone(func(ctx context.Context) { _, _ = h.Listed(ctx, 1) })
			}
			var unconfirmed error
			if !c.isConfirmed(h, 1) {
				unconfirmed = errors.New("its keep-alive is not confirmed")
			}
			if lease := c.peek("a", 1); lease.Kind != shardapi.WholeLease || unconfirmed != nil && (searchesFirst || !lease.Unrenewable) {
				t.Fatalf("the lease is now %+v", lease)
			}
			if !searchesFirst {
				knownbug.Shows(t, "a part from before finalize does not save its lease if over 4,096 first uses of leases were lost", unconfirmed)
			}
		})
	}
}
