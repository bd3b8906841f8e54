package leaseparts

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

var seeds = flag.Uint64("seeds", 60, "how many runs TestPartsKeepThePromisesOfALease makes")

const ttl = 8 * time.Second

var homes, holders = []string{"a", "b"}, []string{"x", "y"}

type grantName struct {
	home   string
	serial uint64
}

// A promise is what clients have been told of one grant.
type promise struct {
	id       int64
	until    time.Time
	revoking bool
	revoked  bool
	// recovered is the number of the first recovery of a shard with one of its keys, or 0.
	recovered int
	keys      map[string]string // their shards, once their puts are acknowledged
}

// clients use two homes that grant the same few IDs again and again.
type clients struct {
	*world
	promises map[grantName]*promise
	counts   map[string]int
}

func (c *clients) promiseOf(home string, lease shardapi.LeaseFacts) *promise {
	name := grantName{home, lease.Grant}
	if c.promises[name] == nil {
		c.promises[name] = &promise{id: lease.ID, keys: map[string]string{}}
	}
	return c.promises[name]
}

// peek looks into a shard as no client could.
func (c *clients) peek(shard string, id int64) shardapi.LeaseFacts {
	facts, _ := shardapi.ParseLeaseFacts(c.shards[shard].run(shardapi.OpLeaseFacts, shardapi.LeasePart{ID: id}.Append(nil)).Body)
	return facts
}

func (c *clients) has(shard, key string) bool {
	page, _ := shardapi.ParsePage(c.shards[shard].run(shardapi.OpRange, etcdwire.EncodeRange(etcdwire.Op{Key: []byte(key)})).Body)
	return page.Count > 0
}

func (c *clients) grant(ctx context.Context, h Home, id int64, _ string) {
	sent, request := time.Now(), AskingFacts(etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, int64(ttl.Seconds())), 2, id))
	switch h.Shards(h.Name).Do(ctx, shardapi.OpLeaseGrant, request, admission.Ticket{}).Code {
	case shardapi.OK:
		c.promiseOf(h.Name, c.peek(h.Name, id)).until = sent.Add(ttl)
	case shardapi.LeaseExists:
		_ = h.Free(ctx, id) // for the next
	default:
	}
}

func (c *clients) put(ctx context.Context, h Home, id int64, holder string) {
	before := c.peek(h.Name, id)
	loan, err := h.Join(ctx, id, holder)
	if err != nil && CodeOf(err) != shardapi.LeaseNotFound {
		return
	}
	if part, ok := c.write(ctx, id, holder, loan.Append(nil)); ok && (part.Home != h.Name || part.Grant < before.Grant) {
		c.Errorf("a put on %s's lease %+v got %+v", h.Name, before, part)
	}
}

// putBlindly takes any part that is open, as a put does whose ID a router has drawn.
func (c *clients) putBlindly(ctx context.Context, _ Home, id int64, holder string) {
	c.write(ctx, id, holder, nil)
}

func (c *clients) write(ctx context.Context, id int64, holder string, loans []byte) (part shardapi.LeaseFacts, ok bool) {
	key := fmt.Sprint(ctx.Value(callerKey{}))
	request := etcdwire.WithLoans(etcdwire.AppendInt(etcdwire.AppendBytes(nil, 1, []byte(key)), 3, id), loans)
	if c.shards[holder].Do(ctx, shardapi.OpPut, request, admission.Ticket{}).Code != shardapi.OK {
		return part, false
	}
	part = c.peek(holder, id)
	c.promiseOf(part.Home, part).keys[key] = holder
	c.counts["puts"]++
	return part, true
}

func (c *clients) keepAlive(ctx context.Context, h Home, id int64, _ string) {
	sent, recoveries := time.Now(), c.counts["recoveries"]
	reply := h.Shards(h.Name).Do(ctx, shardapi.OpLeaseKeepAlive, AskingFacts(etcdwire.AppendInt(nil, 1, id)), admission.Ticket{})
	if granted, _ := etcdwire.Int(reply.Body, 3); granted == 0 {
		return
	}
	lease, _ := FactsIn(reply.Body)
	switch p := c.promiseOf(h.Name, lease); CodeOf(h.Renew(ctx, lease)) {
	case shardapi.OK:
		if p.recovered != 0 && p.recovered <= recoveries && c.version >= 11 {
			c.Errorf("a keep-alive of %+v was confirmed across a recovery", lease)
		}
		if c.counts["keep-alives"]++; sent.Add(ttl).After(p.until) {
			p.until = sent.Add(ttl)
		}
	case shardapi.LeaseNotFound:
		c.counts["leases that a part has ended"]++
	default:
	}
}

func (c *clients) revoke(ctx context.Context, h Home, id int64, _ string) {
	lease := c.peek(h.Name, id)
	p, recoveries := c.promiseOf(h.Name, lease), c.counts["recoveries"]
	p.revoking = true
	if reply, err := h.Revoke(ctx, admission.Ticket{}, id, lease.Grant); err == nil && reply.Code == shardapi.OK {
		c.inTurn(func() {
			p.revoked = c.counts["recoveries"] == recoveries
			c.counts["revokes"]++
		})
	}
}

func (c *clients) doChores(ctx context.Context, shard string) {
	for _, chore := range []shardapi.LeaseChore{shardapi.SettleIntents, shardapi.ForgetParts} {
		_ = Home{Name: shard, Shards: c.reach}.DoChore(ctx, chore, homes) // it is done again
	}
}

func (c *clients) check() {
	for name, p := range c.promises {
		owed := !p.revoking && time.Now().Before(p.until)
		for key, holder := range p.keys {
			if owed && !c.has(holder, key) {
				c.Errorf("the key %s of %v has gone %v early", key, name, time.Until(p.until))
			} else if p.revoked && c.has(holder, key) {
				c.Errorf("the key %s of %v has outlasted its Revoke", key, name)
			}
		}
		if p.revoked {
			clear(p.keys)
		}
		if owed && c.peek(name.home, p.id).Kind != shardapi.WholeLease {
			c.Errorf("%v has ended %v early", name, time.Until(p.until))
		}
	}
}

// recoverHolder may lose keys, and bring back those of a revoked lease. It must end no lease.
func (c *clients) recoverHolder(holder string) {
	c.shards[holder].recoverFromSaved()
	c.counts["recoveries"]++
	for _, p := range c.promises {
		p.revoked = false
		if p.recovered == 0 && slices.Contains(slices.Collect(maps.Values(p.keys)), holder) {
			p.recovered = c.counts["recoveries"]
		}
		maps.DeleteFunc(p.keys, func(key, in string) bool { return in == holder && !c.has(in, key) })
	}
}

func (c *clients) step(number int) {
	home, holder := homes[c.IntN(4)/3], holders[c.IntN(2)]
	anyShard := c.shards[[]string{home, holder}[c.IntN(2)]]
	switch n := c.IntN(1000); {
	case n < 200:
		acts := []func(context.Context, Home, int64, string){c.grant, c.grant, c.put, c.put, c.put, c.putBlindly, c.keepAlive, c.keepAlive, c.keepAlive, c.revoke}
		act, id := acts[c.IntN(len(acts)-c.IntN(2))], 1+c.Int64N(2)
		go act(context.WithValue(c.Context(), callerKey{}, number), Home{home, c.reach, func() []string { return holders }, critical(anyShard.name)}, id, holder)
	case n < 260:
		c.pass(time.Duration(c.Int64N(int64(time.Second))))
	case n < 290:
		anyShard.down = c.IntN(5) == 0
	case n < 300:
		anyShard.save()
		anyShard.restore()
	case n < 303:
		c.recoverHolder(holder)
	case n < 318 && c.version > version.First:
		go c.doChores(context.WithValue(c.Context(), callerKey{}, number), anyShard.name)
	default:
		c.deliver(8)
	}
	synctest.Wait()
}

// Calls overtake each other, fail, and run after they have timed out. Shards stop with their clocks, and holders lose their latest writes.
func TestPartsKeepThePromisesOfALease(t *testing.T) {
	for v := version.Oldest; v <= version.Newest; v++ {
		t.Run(fmt.Sprint("version ", v), func(t *testing.T) { checkPromisesAt(t, v) })
	}
}

func checkPromisesAt(t *testing.T, v version.Number) {
	counts := map[string]int{}
	for seed := uint64(0); seed < *seeds && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) {
			c := &clients{newWorldAt(t, v, seed, "a", "b", "x", "y"), map[grantName]*promise{}, counts}
			for number := 0; number < 3000 && !t.Failed(); number++ {
				c.step(number)
				c.check()
			}
			c.expectAllToExpire()
			if t.Failed() {
				t.Log("the seed was", seed)
			}
		})
	}
	if t.Log(counts); len(counts) < 5 {
		t.Error("some outcome never came about")
	}
}

func (c *clients) expectAllToExpire() {
	for _, s := range c.shards {
		s.down = false
	}
	for c.hasWaiting() {
		c.deliver(8)
	}
	c.pass(ttl)
	for name, s := range c.shards {
		if keys := s.Stats().Keys; keys > 0 {
			c.Errorf("%s has %d keys a TTL after the last call", name, keys)
		}
	}
	c.pass(time.Minute)
	if c.version > version.First { // before that, time alone drops an expired lease's records
		for _, home := range homes {
			c.runAlone(func(ctx context.Context) { c.doChores(ctx, home) })
		}
	}
	for name, s := range c.shards {
		if left := s.Stats().Leases + int64(len(c.peek(name, 1).Parts)+len(c.peek(name, 2).Parts)); left > 0 {
			c.Errorf("%s is left with %d leases and records", name, left)
		}
	}
}
