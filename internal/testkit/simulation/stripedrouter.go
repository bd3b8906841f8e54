package simulation

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A stripedRouter has a client for each group of a striped shard. They share a Docket and their callers' line.
type stripedRouter struct {
	*stripedShard
	clients    map[*world]*client
	cancels    []func() bool           // of its puts
	livesUntil map[int64]time.Duration // by the ID of each lease that it has asked for, on a clock that includes history.clockGain
}

func (s *stripedShard) startRouter() *stripedRouter {
	r := &stripedRouter{stripedShard: s, clients: map[*world]*client{}, livesUntil: map[int64]time.Duration{}}
	docket := session.NewDocket(func() time.Time { return time.Time{}.Add(s.order.now) })
	for _, w := range slices.Backward(s.groups()) {
		r.clients[w] = &client{world: w, router: startRouter(w, docket)}
		r.clients[w].router.line = r.clients[s.order].router.line
	}
	return r
}

// freeze stops the router for good, with its connections open. Its callers give up.
func (r *stripedRouter) freeze() {
	for _, cancel := range r.cancels {
		cancel()
	}
	for _, c := range r.clients {
		c.router.stopped = true
	}
	r.order.note("router frozen")
}

// stall holds back all that the router sends, so that it is a late holder of permits.
func (r *stripedRouter) stall(length time.Duration) {
	for _, c := range r.clients {
		for _, connection := range c.router.connections {
			if connection != nil {
				connection.up.stalledUntil = c.now + length
			}
		}
	}
}

func (r *stripedRouter) work() {
	w := r.order
	key := fmt.Sprint("key-", w.rand.IntN(2*sharedKeys))
	switch n, c := w.rand.IntN(40), r.clients[w]; {
	case n < 15:
		r.put(key, 0)
	case n == 15 && w.chance(0.5):
		r.deleteAndGiveUp(key)
	case n == 16 && !w.calm && w.chance(0.3):
		r.stall(w.between(100*time.Millisecond, 300*time.Millisecond))
		r.putAndGiveUp(key)
	case n < 21:
		r.putAndGiveUp(key)
	case n < 25:
		r.read(key)
	case n < 35:
		r.readByKey(key)
	case c.calls >= mostCalls:
	case n == 35:
		c.call(shardapi.OpCompact, &etcdserverpb.CompactionRequest{Revision: slices.Min(r.through)}, func(shardapi.Reply) {})
	case n == 36:
		c.call(shardapi.OpDeleteAcross, &etcdserverpb.DeleteRangeRequest{Key: []byte("key-"), RangeEnd: []byte("key.")}, func(reply shardapi.Reply) {
			if reply.Code == shardapi.OK {
				r.deletes = append(r.deletes, reply.Revision)
				w.note("range deleted", "revision", reply.Revision)
			}
		})
	case r.leasing:
		r.serial++
		id := r.serial
		key := fmt.Sprint(leasedPrefix, id)
		granted := w.history.beginRenewal(key)
		r.livesUntil[id] = w.now + w.history.clockGain + leaseTTL*9/10 // clocks drift
		c.call(shardapi.OpLeaseGrant, &etcdserverpb.LeaseGrantRequest{ID: id, TTL: int64(leaseTTL / time.Second)}, func(reply shardapi.Reply) {
			if granted(reply) {
				r.put(key, id)
			}
		})
	}
}

func (r *stripedRouter) put(key string, lease int64) (cancel func() bool) {
	c := r.clients[r.stripeOf(key)]
	if c.calls >= mostCalls {
		return func() bool { return false }
	}
	r.serial++
	value, began := fmt.Sprint(r.number(c.world), "-", r.serial), c.now
	check := r.order.history.beginPut(key, value)
	cancel = c.call(shardapi.OpPut, &etcdserverpb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease}, func(reply shardapi.Reply) {
		if reply.Code == shardapi.Unknown {
			r.doubted = append(r.doubted, value)
		}
		if reply.Code == shardapi.LeaseNotFound && c.now+r.order.history.clockGain < r.livesUntil[lease] && !r.historyEnded {
			violated("a stripe does not know lease %d, which has not run out", lease)
		}
		if reply.Code != shardapi.OK {
			check(reply)
			return
		}
		c.history.newestAckedBegan = max(c.history.newestAckedBegan, began)
		r.onceRecorded(c.world, reply.Revision, func() { check(reply) })
	})
	r.cancels = append(r.cancels, cancel)
	return cancel
}

// putAndGiveUp cancels a put while it may be anywhere on its way, and at once has any router get its key, or make a read that settles all.
func (r *stripedRouter) putAndGiveUp(key string) {
	w, cancel := r.order, r.put(key, 0)
	w.after(w.upTo(100*time.Millisecond), func() {
		if !cancel() {
			return
		}
		w.note("write canceled")
		if reader := pick(w, r.routers...); w.chance(0.5) {
			reader.readByKey(key)
		} else {
			reader.read(fmt.Sprint("key-", w.rand.IntN(2*sharedKeys)))
		}
	})
}

func (r *stripedRouter) read(key string) {
	check, doubted := r.order.history.beginRead(key), r.doubted
	r.get(key, func(reply shardapi.Reply) {
		r.settle(doubted, reply.Revision)
		r.onceRecorded(r.stripeOf(key), reply.Revision, func() { check(reply) })
	})
}

func (r *stripedRouter) readByKey(key string) {
	check, doubted := r.order.history.beginRead(key), r.order.history.doubted[key]
	r.getByKey(key, func(reply shardapi.Reply) {
		r.settle(doubted, reply.Revision)
		r.onceRecorded(r.stripeOf(key), reply.Revision, func() { check(reply) })
	})
}

// get makes a linearizable read as package stripes does. It asks every replica, so done may be called several times, or never.
func (s *stripedShard) get(key string, done func(shardapi.Reply)) {
	stripe := s.stripeOf(key)
	get := request{Command: shardapi.Command{Op: shardapi.OpRange, Body: etcdwire.EncodeRange(etcdwire.Op{Key: []byte(key)})}, reply: func(reply shardapi.Reply) {
		if reply.Code != shardapi.Resend {
			done(reply)
		}
	}}
	s.readSettledFrontier(func(reply shardapi.Reply) {
		if reply.Code != shardapi.OK {
			return
		}
		f, number := parsed(shardapi.ParseFrontier(reply.Body)), s.number(stripe)
		if f.Edition < s.edition { // a recovery has lost the switch
			return
		} else if f.Edition > s.edition {
			done(shardapi.Reply{Code: shardapi.Restriped})
			return
		}
		if f.Terms[number] == 0 || stripe.chance(0.2) {
			stripe.askAll(get)
			return
		}
		m := pick(stripe, stripe.machines...)
		stripe.network.send(clientSide, m.id, func() {
			m.receive(func(p *process) {
				if stats := p.store.Stats(); p.node.Status().Readable && !stats.Incomplete && p.node.Term() == f.Terms[number] && stats.Revision >= f.Last[number] {
					reply := p.store.Read(get.Op, get.Body, nil)
					reply.Revision = max(reply.Revision, f.Revision)
					p.note("read by the frontier")
					get.answer(reply)
				}
			})
		})
	})
}

// readSettledFrontier plays the protocol at shardapi.HoldersLate.
func (s *stripedShard) readSettledFrontier(done func(shardapi.Reply)) {
	frontier := request{Command: shardapi.Command{Op: shardapi.OpFrontier}, reply: done}
	brisk := frontier
	brisk.late = func(bar shardapi.Permit) {
		s.order.askAll(frontier)
		command, barring, missing := shardapi.Command{Op: shardapi.OpBar}, &keyRead{keys: [][]byte{nil}, bar: bar}, len(s.stripes)
		for _, stripe := range s.stripes {
			barred := false
			stripe.askAll(request{Command: command, byKey: barring, reply: func(reply shardapi.Reply) {
				if barred || reply.Code != shardapi.OK {
					return
				}
				barred, missing = true, missing-1
				if missing == 0 {
					s.order.note("late holders barred")
					s.order.askAll(request{Command: command, byKey: barring, reply: done})
				}
			}})
		}
	}
	s.order.askAll(brisk)
}
