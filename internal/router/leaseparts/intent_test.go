package leaseparts

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// withKeysInHolders returns a home whose lease 1 has a key in each holder.
func withKeysInHolders(t *testing.T) (*clients, Home) { return withKeysInHoldersAt(t, version.Newest) }

func withKeysInHoldersAt(t *testing.T, v version.Number) (*clients, Home) {
	c := &clients{newWorldAt(t, v, 0, "a", "x", "y"), map[grantName]*promise{}, map[string]int{}}
	h := Home{"a", c.reach, func() []string { return holders }, nil}
	c.runAlone(func(ctx context.Context) {
		c.grant(ctx, h, 1, "")
		c.shards["a"].save()
		c.put(ctx, h, 1, "x")
		c.put(ctx, h, 1, "y")
	})
	if c.keys() != 2 {
		t.Fatal("the puts failed")
	}
	return c, h
}

func (c *clients) keys() int64 { return c.shards["x"].Stats().Keys + c.shards["y"].Stats().Keys }

// critical makes a shard the decider.
func critical(name string) func(string) topology.Class {
	return func(shard string) topology.Class {
		if shard == name {
			return topology.Critical
		}
		return topology.Normal
	}
}

func TestARevokeIsWholeWhereverItsRouterDies(t *testing.T) {
	for _, decider := range []string{"a", "y"} {
		t.Run(decider+" decides", func(t *testing.T) { killRouterAtEachStep(t, decider) })
	}
}

func killRouterAtEachStep(t *testing.T, decider string) {
	outcomes := map[bool]int{}
	for steps := range 16 {
		synctest.Test(t, func(t *testing.T) {
			c, h := withKeysInHolders(t)
			h.Class = critical(decider)
			go c.revoke(context.WithValue(c.Context(), callerKey{}, 0), h, 1, "")
			synctest.Wait()
			for range steps {
				c.deliver(math.MaxInt32)
			}
			c.dropWaiting()
			revoked := c.peek(decider, 1).Kind == shardapi.NoLease
			if c.shards[decider].UnsettledRevokes() != nil {
				t.Errorf("after %d steps, the critical shard's reads wait", steps)
			}
			for _, name := range holders {
				holder := c.shards[name]
				holder.save()
				if holder.restore(); revoked && holder.Stats().Keys > 0 && holder.UnsettledRevokes() == nil {
					t.Errorf("after %d steps, a read of %s would find the key of a revoked lease", steps, name)
				}
			}
			c.pass(leastIntent)
			for _, name := range []string{"x", "y", "a"} {
				if c.runAlone(func(ctx context.Context) { c.doChores(ctx, name) }); c.shards[name].UnsettledRevokes() != nil {
					t.Errorf("after %d steps, the reads of %s go on waiting", steps, name)
				}
			}
			if outcomes[revoked]++; revoked && c.keys() != 0 || !revoked && c.keys() != 2 || revoked == (c.peek("a", 1).Kind == shardapi.WholeLease) {
				t.Errorf("after %d steps, %d keys are left, and the lease has ended: %t", steps, c.keys(), revoked)
			}
			c.pass(2 * shardapi.ResendWithin)
		})
	}
	if len(outcomes) != 2 {
		t.Errorf("the outcomes were %v", outcomes)
	}
}

func TestAnExpiredLeaseIsNotFoundOnlyOnceItsKeysAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withKeysInHolders(t)
		notFound := func() (said bool) {
			c.runAlone(func(ctx context.Context) {
				c.doChores(ctx, "a")
				reply, _ := h.Revoke(ctx, admission.Ticket{}, 1, AnyGrant)
				said = reply.Code == shardapi.LeaseNotFound
			})
			return said
		}
		c.shards["x"].down = true
		if c.pass(2 * ttl); notFound() {
			t.Error("the lease was not found, while a shard that is down has its key")
		}
		if c.shards["x"].down = false; !notFound() || c.keys() > 0 {
			t.Errorf("the next Revoke failed, or left some of %d keys", c.keys())
		}
	})
}

func TestASplitGivesNoPartToALeaseThatIsRevokedBetweenItsReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, h := withKeysInHolders(t)
		var followed error
		c.runAlone(func(ctx context.Context) {
			followed = Shards(func(name string) Shard {
				if name == h.Name {
					c.revoke(ctx, h, 1, "")
				}
				return c.reach(name)
			}).Follow(ctx, 1, "x", "y")
		})
		if part := c.peek("y", 1); CodeOf(followed) != shardapi.LeaseNotFound || part.Kind != shardapi.NoLease {
			t.Errorf("the new shard has %+v: %v", part, followed)
		}
	})
}

// ask returns the codes of a linearizable read of a key, and of a put of it on a lease.
func (s *testShard) ask(key string, lease int64) [2]shardapi.Code {
	return [2]shardapi.Code{
		s.ReadFor(state.Asker{Linearizable: true}, shardapi.OpRange, etcdwire.EncodeRange(etcdwire.Op{Key: []byte(key)}), nil).Code,
		s.run(shardapi.OpPut, etcdwire.AppendInt(etcdwire.AppendBytes(nil, 1, []byte(key)), 3, lease)).Code,
	}
}

// withHolderInDoubt has had a Revoke's router die and its decider go down, either just after the commit or before. The holder is x.
func withHolderInDoubt(t *testing.T, decider string, commits bool) *clients {
	c, h := withKeysInHolders(t)
	h.Class = critical(decider)
	go c.revoke(context.WithValue(c.Context(), callerKey{}, 0), h, 1, "")
	for synctest.Wait(); c.hasWaiting() && (c.peek("x", 1).Intent == 0 || commits && c.peek(decider, 1).Kind != shardapi.NoLease); {
		c.deliver(math.MaxInt32)
	}
	c.shards[decider].down = true
	c.pass(ttl - time.Second/2)
	c.dropWaiting()
	return c
}

// endDoubt brings the decider back.
func (c *clients) endDoubt(name string) {
	decider := c.shards[name]
	decider.down, decider.clock = false, decider.clock+time.Second
	c.pass(0)
	c.runAlone(func(ctx context.Context) { c.doChores(ctx, "x"); c.doChores(ctx, "y") })
}

func TestAHolderNeverGuessesWhatHasBeenDecided(t *testing.T) {
	for _, decider := range []string{"a", "y"} {
		for _, commits := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				c := withHolderInDoubt(t, decider, commits)
				holder := c.shards["x"]
				holder.save()
				if holder.restore(); holder.ask("0", 1) != [2]shardapi.Code{shardapi.NoLeader, shardapi.LeaseSealed} {
					t.Error("the key that is in doubt is served")
				}
				if holder.ask("other", 0) != [2]shardapi.Code{} {
					t.Error("another key is in doubt")
				}
				if holder.UnsettledRevokes() == nil {
					t.Error("a read of another key gets a revision that does not settle the Revoke")
				}
				c.endDoubt(decider)
				want := map[bool]shardapi.Code{true: shardapi.LeaseNotFound}[commits]
				if got := holder.ask("0", 1); c.has("x", "0") == commits || c.has("y", "0") == commits || got != [2]shardapi.Code{shardapi.OK, want} || holder.UnsettledRevokes() != nil {
					t.Errorf("%d keys are left, and the codes are %v. %s had committed: %t", c.keys(), got, decider, commits)
				}
				c.pass(2 * shardapi.ResendWithin)
			})
		}
	}
}

func TestAPartDecidesNothingOnceItsIntentHasLapsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withHolderInDoubt(t, "y", false)
		held := c.peek("x", 1)
		c.endDoubt("y")
		if late := c.shards["y"].run(shardapi.OpPartEnd, shardapi.PartChange{LeasePart: held.Decider, Replaces: held.Intent}.Append(nil)); late.Code != shardapi.LeaseChanged || c.keys() != 2 {
			t.Errorf("a late commit got code %d, and left %d keys", late.Code, c.keys())
		}
		c.pass(2 * shardapi.ResendWithin)
	})
}

func TestARangeIsHeldBackOnlyByAnOverdueIntent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := withKeysInHolders(t)
		holder, all := c.shards["x"], etcdwire.EncodeRange(etcdwire.Op{Key: []byte{0}, End: []byte{0}})
		listed, _ := c.peek("a", 1).PartIn("x")
		holder.run(shardapi.OpIntend, shardapi.PartChange{LeasePart: listed, Replaces: 1 << 62, Left: time.Second}.Append(nil))
		for _, want := range [][2]shardapi.Code{{}, {shardapi.NoLeader, shardapi.LeaseSealed}} {
			got := [2]shardapi.Code{
				holder.ReadFor(state.Asker{Linearizable: true}, shardapi.OpRange, all, nil).Code,
				holder.run(shardapi.OpTxn, etcdwire.AppendBytes(nil, 2, etcdwire.AppendBytes(nil, 1, all))).Code,
			}
			if c.pass(time.Second); got != want {
				t.Errorf("a list and a Txn with one got %v, not %v", got, want)
			}
		}
	})
}

func TestARangeIsWrittenOverAKeyInDoubtOnlyAfterWaiting(t *testing.T) {
	deletion := etcdwire.AppendBytes(etcdwire.AppendBytes(nil, 1, []byte{0}), 2, []byte{0})
	for op, body := range map[shardapi.Op][]byte{shardapi.OpDeleteRange: deletion, shardapi.OpTxn: etcdwire.AppendBytes(nil, 2, etcdwire.AppendBytes(nil, 3, deletion))} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := withKeysInHolders(t)
			holder := c.shards["x"]
			listed, _ := c.peek("a", 1).PartIn("x")
			holder.run(shardapi.OpIntend, shardapi.PartChange{LeasePart: listed, Replaces: 1 << 62, Left: time.Second}.Append(nil))
			if first, second := holder.run(op, body).Code, holder.run(op, etcdwire.AfterWaiting(body)).Code; first != shardapi.LeaseSealed || second != shardapi.OK {
				t.Errorf("write %d got code %d, and %d after waiting", op, first, second)
			}
		})
	}
}
