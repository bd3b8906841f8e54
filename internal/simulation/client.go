package simulation

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"keyspace/internal/shardapi"
)

const (
	sharedKeys = 4
	leaseTTL   = 2 * time.Second
	mostCalls  = 4 // under way for one client
)

// A client does what a router does for its callers: it numbers writes in a
// session, and sends each to one replica after another until it has an answer.
type client struct {
	*world
	id      uint64
	pause   time.Duration // between calls, at most
	leader  *machine      // a guess
	leasing bool          // it may take new leases

	session uint64
	open    bool
	lastSeq uint64
	calls   []*call // under way, oldest first
}

// A call is one write, over all its attempts.
type call struct {
	shardapi.Command
	giveUpAt time.Duration
	attempts int
	done     func(shardapi.Reply) // gets Unknown if the client gives up
}

func newClient(w *world, id uint64) *client {
	c := &client{world: w, id: id, leader: pick(w, w.machines...), leasing: true}
	c.pause = pick(w, 60*time.Millisecond, 200*time.Millisecond, 600*time.Millisecond)
	c.restart()
	return c
}

// restart forgets the calls under way, and opens a new session.
func (c *client) restart() {
	c.session, c.open, c.calls = c.rand.Uint64()|1, false, nil
	c.call(shardapi.OpOpenSession, nil, func(r shardapi.Reply) {
		if c.open = r.Code == shardapi.OK; !c.open {
			c.restart()
		}
	})
}

func (c *client) work() {
	c.after(c.between(0, c.pause), c.work)
	if !c.open || len(c.calls) >= mostCalls {
		return
	}
	key := fmt.Sprint("key-", c.rand.IntN(sharedKeys))
	switch n := c.rand.IntN(40); {
	case n < 18:
		c.put(key, 0, func() {})
	case n < 37:
		c.read(key)
	case n == 37:
		c.call(shardapi.OpCompact, &etcdserverpb.CompactionRequest{Revision: c.history.revision}, func(shardapi.Reply) {})
	case c.leasing:
		c.holdLease()
	}
}

// read asks every replica, since one that wrongly believes it leads would answer too.
func (c *client) read(key string) {
	body, err := proto.Marshal(&etcdserverpb.RangeRequest{Key: []byte(key)})
	must(err)
	r := request{Command: shardapi.Command{Op: shardapi.OpRange, Body: body}, reply: c.history.beginRead(key)}
	for _, m := range c.machines {
		c.send(m, r)
	}
	c.readWitnessed(r)
}

// readWitnessed asks every replica to vouch for the reign that one of them knows of, which may be over.
func (c *client) readWitnessed(r request) {
	source := pick(c.world, c.machines...).process
	if source == nil {
		return
	}
	status := source.node.Status()
	reign := shardapi.Reign{History: status.Name(), Term: status.Term, Leader: status.Leader, Voters: len(source.members)}
	var answer *shardapi.Reply
	witnesses := 0
	for _, m := range c.machines {
		c.network.send(clientSide, m.id, func() {
			m.receive(func(p *process) {
				switch {
				case !p.inEpoch() || !p.node.Vouches(reign):
					return
				case p.id == reign.Leader:
					answer = new(p.store.Read(r.Op, r.Body, nil))
				default:
					witnesses++
				}
				if answer != nil && witnesses >= reign.Witnesses() {
					r.answer(*answer)
				}
			})
		})
	}
}

func (c *client) send(to *machine, r request) {
	c.network.send(clientSide, to.id, func() { to.receive(func(p *process) { p.serve(r) }) })
}

// put writes a value that no other write has, and calls then if that succeeds.
func (c *client) put(key string, lease int64, then func()) {
	value := fmt.Sprintf("%d-%d-%*s", c.id, c.lastSeq+1, pick(c.world, 1, 1, 1, 700), "")
	check := c.history.beginPut(key, value)
	c.call(shardapi.OpPut, &etcdserverpb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease}, func(r shardapi.Reply) {
		if check(r); r.Code == shardapi.OK {
			then()
		}
	})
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
		session := c.session
		c.after(c.between(0, leaseTTL), func() {
			if c.leasing && c.session == session && c.chance(0.7) {
				extend(shardapi.OpLeaseKeepAlive, &etcdserverpb.LeaseKeepAliveRequest{ID: id}, renewLater)
			}
		})
	}
	extend(shardapi.OpLeaseGrant, &etcdserverpb.LeaseGrantRequest{ID: id, TTL: int64(leaseTTL / time.Second)}, func() {
		c.put(key, id, renewLater)
	})
}

func (c *client) call(op shardapi.Op, body proto.Message, done func(shardapi.Reply)) {
	encoded, err := proto.Marshal(body)
	must(err)
	c.lastSeq++
	k := &call{
		Command:  shardapi.Command{Session: c.session, Seq: c.lastSeq, Op: op, Body: encoded},
		giveUpAt: c.now + c.between(300*time.Millisecond, 3*time.Second), done: done,
	}
	c.calls = append(c.calls, k)
	c.attempt(k)
}

func (c *client) attempt(k *call) {
	if c.now >= k.giveUpAt {
		c.finish(k, shardapi.Reply{Code: shardapi.Unknown})
		return
	}
	k.attempts++
	k.Floor = c.calls[0].Seq
	target, attempt := c.leader, k.attempts
	if c.chance(0.1) {
		target = pick(c.world, c.machines...) // perhaps a leader that has been replaced
	}
	retry := func() {
		if k.attempts == attempt && slices.Contains(c.calls, k) {
			if c.leader == target {
				c.leader = pick(c.world, c.machines...)
			}
			c.attempt(k)
		}
	}
	r := request{Command: k.Command, reply: func(reply shardapi.Reply) {
		c.network.send(target.id, clientSide, func() {
			if reply.Code == shardapi.Resend {
				c.after(c.between(0, 60*time.Millisecond), retry)
			} else if slices.Contains(c.calls, k) {
				c.leader = target
				c.finish(k, reply)
			}
		})
	}}
	c.send(target, r)
	c.after(c.between(50*time.Millisecond, 500*time.Millisecond), retry)
}

func (c *client) finish(k *call, reply shardapi.Reply) {
	if reply.Code == shardapi.NoSession {
		violated("acknowledged write lost: the session of client %d is gone", c.id)
	}
	c.calls = slices.DeleteFunc(c.calls, func(other *call) bool { return other == k })
	k.done(reply)
}
