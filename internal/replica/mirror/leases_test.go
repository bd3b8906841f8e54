package mirror

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

var edition = shardapi.Edition{Number: 1, Stripes: 1}

// A change takes a shard without stripes to one stripe.
type change struct {
	testing.TB
	order, stripe *state.Store
	index         uint64
}

func newChange(tb testing.TB) *change {
	c := &change{TB: tb, order: state.New(), stripe: state.NewMirror(edition, 0)}
	tb.Cleanup(func() { c.order.Close(); c.stripe.Close() })
	return c
}

func (c *change) check(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

func entryOf(op shardapi.Op, body []byte) []byte {
	return state.Limits{}.EncodeEntry(0, (&shardapi.Command{Op: op, Body: body}).Append(nil))
}

func unanswered(uint64) (func(int, shardapi.Reply), func()) { return nil, func() {} }

func (c *change) do(op shardapi.Op, body []byte) { c.check(c.order.Apply(entryOf(op, body), nil)) }

func (c *change) grant(id, ttl int64) {
	c.do(shardapi.OpLeaseGrant, etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, ttl), 2, id))
}

// round reports whether the stripe is still a mirror afterwards.
func (c *change) round(maxBytes int) bool {
	shard, err := shardapi.ParseEditions(c.order.Read(shardapi.OpEditions, nil, nil).Body)
	c.check(err)
	r := Plan(c.stripe.Progress(), shard, 1)
	r.Read.MaxBytes = maxBytes
	var replies []shardapi.Reply
	for range r.Sources {
		op, body := r.Request()
		replies = append(replies, c.order.Read(op, body, nil))
	}
	step, note := r.Finish(replies)
	if step != nil {
		c.index++
		c.check(c.stripe.Hold(c.index, 1, c.stripe.Progress().Wrap(entryOf(shardapi.OpMirror, step.Append(nil)), 0, 0, shardapi.Permit{}), unanswered))
	}
	if note != nil {
		c.do(shardapi.OpNoteMirror, note.Append(nil))
	}
	_, mirrors := c.stripe.Progress().Mirror()
	return mirrors
}

// learn has the stripe follow its first directives, and returns their size.
func (c *change) learn() (size int) {
	for {
		body := c.order.Read(shardapi.OpDirectives, c.stripe.Progress().Append(nil), nil).Body
		d, err := shardapi.ParseDirectives(body)
		c.check(err)
		c.check(c.stripe.Learn(d, unanswered))
		if size += len(body); c.stripe.Progress().Done == d.Issued {
			return size
		}
	}
}

func (c *change) restart(store **state.Store) {
	var saved bytes.Buffer
	snapshot := (*store).Snapshot()
	_, err := snapshot.WriteTo(&saved)
	c.check(err)
	snapshot.Close()
	(*store).Close()
	*store, err = state.Restore(&saved)
	c.check(err)
}

func TestANewStripeHasTheShardsLeasesWhateverBecameOfThemWhileItCopied(t *testing.T) {
	const ids = 200
	for seed := range uint64(40) {
		c, dice, churn := newChange(t), rand.New(rand.NewPCG(seed, 0)), int(seed%8)
		ttls := map[int64]int64{}
		stir := func(times int) {
			for range times {
				if id := dice.Int64N(ids)*2 - ids + 1; ttls[id] == 0 {
					ttls[id] = 60 + dice.Int64N(1000)
					c.grant(id, ttls[id])
				} else {
					delete(ttls, id)
					c.do(shardapi.OpLeaseRevoke, etcdwire.AppendInt(nil, 1, id))
				}
			}
		}
		stir(ids)
		c.do(shardapi.OpPlanEdition, edition.Append(nil))
		for c.round(3 * bytesPerLease) {
			stir(churn)
			c.restart([]**state.Store{&c.order, &c.stripe}[dice.IntN(2)])
		}
		if size := c.learn(); churn == 0 && size > ids {
			t.Errorf("seed %d: the switch took %d bytes, though no lease had changed", seed, size)
		}
		for id := int64(-ids + 1); id < ids; id += 2 {
			const grantedTTLField = 4
			held, _ := etcdwire.Int(c.stripe.Read(shardapi.OpLeaseTimeToLive, etcdwire.AppendInt(nil, 1, id), nil).Body, grantedTTLField)
			if held != ttls[id] {
				t.Fatalf("seed %d: the stripe has lease %d with a TTL of %d, want %d", seed, id, held, ttls[id])
			}
		}
	}
}

// BenchmarkFirstDirectives times what a new stripe must do before its first write, after an hour of the flood.
func BenchmarkFirstDirectives(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		c := newChange(b)
		for range 549_000 {
			c.grant(rand.Int64(), 3660)
		}
		c.do(shardapi.OpPlanEdition, edition.Append(nil))
		for c.round(stepBytes) {
		}
		b.StartTimer()
		b.ReportMetric(float64(c.learn()), "bytes")
	}
}
