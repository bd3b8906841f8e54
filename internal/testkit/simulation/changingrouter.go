package simulation

import (
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A changingRouter does as stripes.Changing does, but hears of the switch only from its own answers.
type changingRouter struct {
	*restriping
	before, after *stripedRouter
	switched      bool
}

func (r *restriping) startRouter() *changingRouter {
	c := &changingRouter{restriping: r, after: r.next.startRouter()}
	if len(r.old.stripes) > 0 {
		c.before = r.old.startRouter()
	} else {
		c.before = &stripedRouter{stripedShard: r.old, clients: map[*world]*client{r.world: newClient(r.world, 0)}}
	}
	return c
}

func (c *changingRouter) current() *stripedRouter {
	if c.switched {
		return c.after
	}
	return c.before
}

// loseAnswers leaves some writes that have run in doubt, so that they are sent again, perhaps after the switch.
func (r *stripedRouter) loseAnswers() {
	router := r.clients[pick(r.order, r.holders()...)].router
	for i, c := range router.connections {
		if c == nil {
			continue
		}
		c.down.closed = true
		router.after(router.between(0, time.Second), func() {
			if router.connections[i] == c {
				c.up.closed, router.connections[i] = true, nil
				c.process.run(func() { c.process.hangUp(c) })
			}
		})
	}
}

func (r *restriping) work() {
	if !r.working {
		return
	}
	r.after(r.between(0, 60*time.Millisecond), r.work)
	c, key := pick(r.world, r.routers...), fmt.Sprint("key-", r.rand.IntN(3*sharedKeys))
	switch n, own := r.rand.IntN(40), c.current().clients[r.world]; {
	case n < 15:
		c.put(key, 0)
	case n < 21:
		cancel := c.put(key, 0)
		r.after(r.upTo(100*time.Millisecond), func() {
			if cancel() {
				pick(r.world, r.routers...).read(key)
			}
		})
	case n < 35:
		c.read(key)
	case own.calls >= mostCalls:
	case n == 35:
		own.call(shardapi.OpCompact, &etcdserverpb.CompactionRequest{Revision: max(r.recorded()-r.rand.Int64N(20), 1)}, func(shardapi.Reply) {})
	case n == 36:
		op := shardapi.OpDeleteAcross
		if len(c.current().stripes) == 0 {
			op = shardapi.OpDeleteRange
		}
		own.call(op, &etcdserverpb.DeleteRangeRequest{Key: []byte("key-"), RangeEnd: []byte("key-5")}, func(shardapi.Reply) {})
	default:
		r.serial++
		id := r.serial
		key := fmt.Sprint(leasedPrefix, id)
		granted := r.history.beginRenewal(key)
		own.call(shardapi.OpLeaseGrant, &etcdserverpb.LeaseGrantRequest{ID: id, TTL: int64(leaseTTL / time.Second)}, func(reply shardapi.Reply) {
			if granted(reply) {
				c.put(key, id)
			}
		})
	}
}

func (c *changingRouter) put(key string, lease int64) func() bool {
	c.serial++
	value, cancel := fmt.Sprint("value-", c.serial), func() bool { return false }
	check := c.history.beginPut(key, value)
	var send func(to *stripedRouter)
	send = func(to *stripedRouter) {
		stripe := to.stripeOf(key)
		cancel = to.clients[stripe].call(shardapi.OpPut, &etcdserverpb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease}, func(reply shardapi.Reply) {
			switch reply.Code {
			case shardapi.Restriped:
				c.switched = true
				c.note("write passed on")
				send(c.after)
			case shardapi.OK:
				c.onceRecorded(stripe, reply.Revision, func() { check(reply) })
			default:
				check(reply)
			}
		})
	}
	if to := c.current(); to.clients[to.stripeOf(key)].calls < mostCalls {
		send(to)
	}
	return func() bool { return cancel() }
}

func (c *changingRouter) read(key string) {
	check, from := c.history.beginRead(key), c.current()
	done := func(reply shardapi.Reply) {
		if reply.Code == shardapi.Restriped {
			c.switched = c.switched || c.chance(0.1)
		} else if reply.Code != shardapi.Resend && !c.old.historyEnded {
			c.onceRecorded(from.stripeOf(key), reply.Revision, func() { check(reply) })
		}
	}
	switch {
	case c.chance(0.5):
		from.getByKey(key, done)
	case len(from.stripes) > 0:
		from.get(key, done)
	default:
		c.askAll(request{Command: shardapi.Command{Op: shardapi.OpRange, Body: etcdwire.EncodeRange(etcdwire.Op{Key: []byte(key)})}, reply: done})
	}
}
