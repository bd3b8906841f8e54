package simulation

import (
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	sharedKeys = 4
	leaseTTL   = 2 * time.Second
	mostCalls  = 4 // under way for one client
)

// A client is a router and its callers.
type client struct {
	*world
	id      uint64
	pause   time.Duration // between calls, at most
	leasing bool          // it may take new leases
	open    bool          // it may make new calls

	router  *router
	lastSeq uint64
	calls   int // under way
}

func newClient(w *world, id uint64) *client {
	c := &client{world: w, id: id, leasing: true, open: true}
	c.pause = pick(w, 60*time.Millisecond, 200*time.Millisecond, 600*time.Millisecond)
	c.restart()
	return c
}

// restart forgets the calls under way, and starts a new router.
func (c *client) restart() {
	if c.router != nil {
		c.router.stopped = true
	}
	c.router, c.calls = startRouter(c.world, nil), 0
}

func (c *client) work() {
	c.after(c.between(0, c.pause), c.work)
	if !c.open || c.calls >= mostCalls {
		return
	}
	key := fmt.Sprint("key-", c.rand.IntN(sharedKeys))
	switch n := c.rand.IntN(40); {
	case n < 18:
		c.put(key, 0, func() {})
		if c.chance(0.3) {
			c.putAndGiveUp(key)
		}
	case n < 20:
		c.swapAheadOfAPut()
	case n < 37:
		c.readOrSwap(key)
	case n == 37:
		c.call(shardapi.OpCompact, &etcdserverpb.CompactionRequest{Revision: c.history.revision}, func(shardapi.Reply) {})
	case c.leasing:
		c.holdLease()
	}
}

func (c *client) readOrSwap(key string) {
	if c.chance(0.25) {
		c.swap(key)
	} else {
		c.read(key)
	}
}

// read asks every replica, since one that wrongly believes it leads would answer too.
func (c *client) read(key string) {
	if c.chance(0.7) {
		r := c.router.getByKey(key, c.history.beginRead(key))
		c.askAll(r)
		c.readVouched(r)
		return
	}
	body, err := proto.Marshal(&etcdserverpb.RangeRequest{Key: []byte(key)})
	must(err)
	r := request{Command: shardapi.Command{Op: shardapi.OpRange, Body: body}, reply: c.history.beginWideRead(key)}
	c.askAll(r)
	c.readVouched(r)
}

// readVouched asks every replica to vouch for the reign that one of them knows of, which may be over.
func (c *client) readVouched(r request) {
	source := pick(c.world, c.machines...).process
	if source == nil {
		return
	}
	status := source.node.Status()
	reign := shardapi.Reign{History: status.Name(), Term: status.Term, Leader: status.Leader, Roster: status.Roster, Voters: len(status.Voters)}
	var answer *shardapi.Reply
	vouches := 0
	answerIfVouched := func() {
		if answer != nil && vouches >= reign.VouchesNeeded() {
			r.answer(*answer)
		}
	}
	for _, m := range c.machines {
		c.network.send(clientSide, m.id, func() {
			m.receive(func(p *process) {
				switch {
				case p.member == reign.Leader && r.byKey != nil && p.inEpoch() && p.settlesByKey():
					vouched := request{Command: r.Command, byKey: &keyRead{keys: r.byKey.keys, reign: reign}, reply: func(reply shardapi.Reply) {
						answer = &reply
						answerIfVouched()
					}}
					p.readKeys(vouched)
					return
				case !p.inEpoch() || !p.proposer.Vouches(p.node, reign, p.monotonic()):
					return
				case p.member == reign.Leader:
					answer = new(p.store.Read(r.Op, r.Body, nil))
				default:
					vouches++
				}
				answerIfVouched()
			})
		})
	}
}

func (w *world) askAll(r request) {
	for _, m := range w.machines {
		w.network.send(clientSide, m.id, func() { m.receive(func(p *process) { p.serve(r) }) })
	}
}

// putAndGiveUp cancels a put while it may be anywhere on its way, and reads its key at once.
func (c *client) putAndGiveUp(key string) {
	cancel := c.put(key, 0, func() {})
	c.after(c.upTo(50*time.Millisecond), func() {
		if cancel() {
			c.note("write canceled")
			c.readOrSwap(key)
		}
	})
}

// put writes a value that no other write has, and calls then if that succeeds.
func (c *client) put(key string, lease int64, then func()) (cancel func() bool) {
	value := c.nextValue()
	check := c.history.beginPut(key, value)
	return c.call(shardapi.OpPut, &etcdserverpb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease}, func(r shardapi.Reply) {
		if check(r); r.Code == shardapi.OK {
			then()
		}
	})
}

func (c *client) nextValue() string {
	return fmt.Sprintf("%d-%d-%*s", c.id, c.lastSeq+1, pick(c.world, 1, 1, 1, 700), "")
}

// holdLease takes a lease, ties a key to it, renews it for a while and lets it go.
func (c *client) holdLease() {
	id := int64(c.lastSeq+1)<<8 | int64(c.id)
	key := fmt.Sprint(leasedPrefix, id)
	extend := func(op shardapi.Op, body proto.Message, then func()) {
		check := c.history.beginRenewal(key)
		c.call(op, body, func(r shardapi.Reply) {
			if check(r) {
				then()
			}
		})
	}
	var renewLater func()
	renewLater = func() {
		router := c.router
		c.after(c.between(0, leaseTTL), func() {
			if c.leasing && c.router == router && c.chance(0.7) {
				extend(shardapi.OpLeaseKeepAlive, &etcdserverpb.LeaseKeepAliveRequest{ID: id}, renewLater)
			}
		})
	}
	extend(shardapi.OpLeaseGrant, &etcdserverpb.LeaseGrantRequest{ID: id, TTL: int64(leaseTTL / time.Second)}, func() {
		c.put(key, id, renewLater)
	})
}

// call makes one write. done gets Unknown if that times out.
func (c *client) call(op shardapi.Op, body proto.Message, done func(shardapi.Reply)) (cancel func() bool) {
	c.lastSeq++
	c.calls++
	return c.router.submit(op, parsed(proto.Marshal(body)), c.between(300*time.Millisecond, 3*time.Second), func(r shardapi.Reply) {
		c.calls--
		done(r)
	})
}
