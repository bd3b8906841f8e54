package leaseparts

import (
	"context"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// withUntimedParts returns a home whose lease 1 an earlier release has lent to each holder, for one key. It outlasts the tests.
func withUntimedParts(t *testing.T, seed uint64) (*clients, Home) {
	c := &clients{newWorldAt(t, version.Newest, seed, "a", "x", "y"), map[grantName]*promise{}, map[string]int{}}
	do := func(shard string, op shardapi.Op, body []byte) {
		if code := c.shards[shard].run(op, body).Code; code != shardapi.OK {
			t.Fatalf("the operation %d failed in %s with code %d", op, shard, code)
		}
	}
	do("a", shardapi.OpLeaseGrant, etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, 3600), 2, 1))
	for _, holder := range holders {
		do("a", shardapi.OpLeaseShare, shardapi.LeasePart{ID: 1, Shard: holder}.Append(nil))
		part, _ := c.peek("a", 1).PartIn(holder)
		do(holder, shardapi.OpLeaseAdopt, part.Append(nil))
		put := etcdwire.AppendInt(etcdwire.AppendBytes(nil, 1, []byte("key")), 3, 1)
		do(holder, shardapi.OpPut, etcdwire.WithLoans(put, shardapi.Loan{ID: 1, AnyPart: true}.Append(nil)))
	}
	return c, Home{"a", c.reach, func() []string { return holders }, nil}
}

func (c *clients) timeParts(ctx context.Context, holder string) {
	_ = Home{Name: holder, Shards: c.reach}.DoChore(ctx, shardapi.TimeParts, []string{"a"}) // it is done again
}

// deliverOneThat runs a waiting call that matches, and reports whether there was any.
func (w *world) deliverOneThat(matches func(*call) bool) bool {
	synctest.Wait()
	var others, own []*call
	w.inTurn(func() {
		for _, c := range w.waiting {
			if matches(c) {
				own = append(own, c)
			} else {
				others = append(others, c)
			}
		}
		w.waiting = own
	})
	w.deliver(math.MaxInt32)
	w.inTurn(func() { w.waiting = append(w.waiting, others...) })
	return len(own) > 0
}

const revoker, timer = 0, 1

// startRevoke returns a channel that tells whether the Revoke said that the lease is gone.
func (c *clients) startRevoke(h Home) <-chan bool {
	gone := make(chan bool, 1)
	go func() {
		reply, err := h.Revoke(context.WithValue(c.Context(), callerKey{}, revoker), admission.Ticket{}, 1, AnyGrant)
		gone <- err == nil && (reply.Code == shardapi.OK || reply.Code == shardapi.LeaseNotFound)
	}()
	synctest.Wait()
	return gone
}

// stepRevoke runs the Revoke's next call, or lets it end its pause.
func (c *clients) stepRevoke() {
	if !c.deliverOneThat(func(c *call) bool { return c.caller == revoker }) {
		c.pass(SealedRetry)
	}
}

// replaceAtStep has x replace its untimed part after so many steps of a Revoke. The home has yet to hear of the new part.
func replaceAtStep(t *testing.T, steps int) (*clients, <-chan bool) {
	c, h := withUntimedParts(t, 0)
	go c.timeParts(context.WithValue(c.Context(), callerKey{}, timer), "x")
	for c.deliverOneThat(func(c *call) bool { return !c.op.IsWrite() }) {
	}
	gone := c.startRevoke(h)
	for range steps {
		c.stepRevoke()
	}
	c.deliverOneThat(func(c *call) bool { return c.caller == timer })
	if listed, _ := c.peek("a", 1).PartIn("x"); steps == 0 && (c.peek("x", 1).Kind != shardapi.OpenPart || listed.Number >= shardapi.FirstPartNumber) {
		t.Fatalf("the holder has %+v, and the home lists %+v", c.peek("x", 1), listed)
	}
	return c, gone
}

// mostSteps is more than a Revoke of two untimed parts takes.
const mostSteps = 36

func TestARevokeEndsAPartThatReplacesAnUntimedOneAtAnyStep(t *testing.T) {
	for steps := range mostSteps {
		synctest.Test(t, func(t *testing.T) {
			c, gone := replaceAtStep(t, steps)
			for range mostSteps - steps {
				c.stepRevoke()
			}
			if len(gone) == 0 || !<-gone || c.keys() != 0 {
				t.Errorf("with the part replaced after %d steps, the Revoke failed or left some of %d keys", steps, c.keys())
			}
		})
	}
}

func TestARevokeOfUntimedPartsIsWholeWhereverItsRouterDies(t *testing.T) {
	outcomes := map[int64]int{}
	for replaced := range mostSteps {
		for dies := replaced; dies < mostSteps; dies++ {
			synctest.Test(t, func(t *testing.T) {
				c, _ := replaceAtStep(t, replaced)
				for range dies - replaced {
					c.stepRevoke()
				}
				c.dropWaiting()
				c.pass(2 * shardapi.ResendWithin)
				c.dropWaiting()
				for _, shard := range []string{"x", "y", "a"} {
					c.runAlone(func(ctx context.Context) {
						c.timeParts(ctx, shard)
						c.doChores(ctx, shard)
					})
				}
				want := int64(0)
				if c.peek("a", 1).Kind == shardapi.WholeLease {
					want = 2
				}
				if outcomes[want]++; c.keys() != want {
					t.Errorf("replaced after %d steps and killed after %d: %d keys are left, not %d", replaced, dies, c.keys(), want)
				}
			})
		}
	}
	if len(outcomes) != 2 {
		t.Errorf("the outcomes were %v", outcomes)
	}
}

// Calls overtake each other, fail, and run after they have timed out. The client repeats its Revoke until it is told that the lease is gone.
func TestNoKeyOfAnUntimedPartOutlastsARevoke(t *testing.T) {
	for seed := range 5 * *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, h := withUntimedParts(t, seed)
				h.Class = critical([]string{"a", "y"}[seed%2])
				gone := c.startRevoke(h)
				for number := 1; ; number++ {
					ctx := context.WithValue(c.Context(), callerKey{}, number)
					switch n := c.IntN(40); {
					case number > 5000:
						t.Fatal("no Revoke succeeds")
					case n == 0:
						go c.timeParts(ctx, holders[c.IntN(2)])
					case n == 1:
						go c.doChores(ctx, []string{"a", "x", "y"}[c.IntN(3)])
					case !c.hasWaiting():
						c.pass(200 * time.Millisecond)
					default:
						c.deliver(8)
					}
					if synctest.Wait(); len(gone) > 0 {
						if <-gone {
							break
						}
						gone = c.startRevoke(h)
					}
				}
				if c.keys() != 0 {
					t.Errorf("%d keys are left", c.keys())
				}
			})
		})
	}
}
