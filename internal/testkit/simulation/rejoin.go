package simulation

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A catastrophe is the last act of a striped shard. One stripe is cut off from the ordering group, and writes to it time out
// and are settled. Then that stripe, or every group, loses all disks but one, and the operator recovers them.
//
// The ordering group's survivor is behind. Each stripe's has the most current disk, so every acknowledged put must be kept, and
// no settled one may run. The history is not kept up, since a recovery changes revisions.
type catastrophe struct {
	*stripedShard
	acknowledged, timedOut []string // keys, which are put once
}

func (s *stripedShard) playCatastrophe() {
	c, w := &catastrophe{stripedShard: s}, s.order
	s.historyEnded, s.leasing = true, true
	laggard, whole := pick(w, w.machines...), w.chance(0.7)
	if s.laggard != nil {
		laggard, whole = s.laggard, true
	} else if whole {
		laggard.cutPower()
	}
	c.strandWrites()
	c.has(c.keyIn(s.stripes[1]))

	var older []int64
	leader := w.leader()
	if whole || leader != nil && leader.process.store.Stats().Version >= leaseRulesSince {
		older = w.history.grantedLeases()
	}
	lost := []*world{s.cutOff}
	if whole {
		lost = s.groups()
	}
	survivors := map[*world]*machine{w: laggard}
	for _, group := range lost {
		if group != w {
			survivors[group] = group.bestDisk()
		}
		group.loseAllBut(survivors[group])
	}
	for i, r := range s.routers {
		r.freeze()
		s.routers[i] = s.startRouter()
	}
	s.cutOff = nil
	for _, group := range lost {
		group.recoverFrom(survivors[group])
	}
	c.putEverywhere()
	c.checkNoneIsRenewed(older)
	c.check()
	if w.note("stripe recovered"); whole {
		w.note("ordering group recovered")
	}
}

// playSuccession is a milder last act. The read goes to an ordering leader that never knew of the writes, and the stripe simply returns.
func (s *stripedShard) playSuccession() {
	c, w := &catastrophe{stripedShard: s}, s.order
	c.strandWrites()
	w.runFor(max(s.stalledAt-w.now, 0)) // so that no write goes there under the next leader, whose floor would cover these too
	if leader := w.leader(); leader != nil {
		leader.kill()
		w.note("ordering leader replaced")
	}
	c.has(c.keyIn(s.stripes[1]))
	s.cutOff = nil
	c.putEverywhere()
	c.check()
	s.awaitQuiet()
}

// strandWrites cuts off the first stripe, and waits until some puts to it have timed out.
func (c *catastrophe) strandWrites() {
	c.putEverywhere()
	c.cutOff, c.stalledAt = c.stripes[0], c.order.now+2*time.Second
	for range 2 {
		c.put(c.cutOff)
	}
	c.order.require(recoveryLimit, "a put does not time out", func() bool { return len(c.timedOut) == 2 })
}

// bestDisk returns the machine that has written the most. That may not be the leader, whose followers can commit an entry without it.
func (w *world) bestDisk() *machine {
	best := w.machines[0]
	for _, m := range w.machines {
		if endOf(best.process.log).last.Before(endOf(m.process.log).last) {
			best = m
		}
	}
	return best
}

func (w *world) loseAllBut(survivor *machine) {
	for _, m := range w.machines {
		if m.cutPower(); m != survivor {
			m.amnesiac = true
			m.wipeDisk()
		}
		m.startAfter(w.upTo(time.Second))
	}
}

func (w *world) recoverFrom(survivor *machine) {
	w.require(recoveryLimit, "a survivor cannot be forced", func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.process == nil }) && survivor.process.node.Force(1) == nil
	})
	for _, m := range w.machines {
		if m != survivor {
			_ = m.process.node.Yield(1) // as in forceRecovery
		}
	}
}

func (c *catastrophe) keyIn(stripe *world) (key string) {
	for key == "" || c.stripeOf(key) != stripe {
		c.serial++
		key = fmt.Sprint("last-", c.serial)
	}
	return key
}

func (c *catastrophe) put(stripe *world) {
	key, cutOff := c.keyIn(stripe), stripe == c.cutOff
	pick(stripe, c.routers...).clients[stripe].call(shardapi.OpPut, &etcdserverpb.PutRequest{Key: []byte(key), Value: []byte(key)}, func(r shardapi.Reply) {
		if r.Code == shardapi.OK {
			c.acknowledged = append(c.acknowledged, key)
		} else if cutOff {
			c.timedOut = append(c.timedOut, key)
		}
	})
}

// repeat takes a step now and then, until it has had its effect.
func (c *catastrophe) repeat(otherwise string, step func(), done func() bool) {
	w, next := c.order, time.Duration(0)
	w.require(recoveryLimit, otherwise, func() bool {
		if w.now >= next {
			next = w.now + 300*time.Millisecond
			step()
		}
		return done()
	})
}

func (c *catastrophe) putEverywhere() {
	for _, stripe := range c.stripes {
		before := len(c.acknowledged)
		c.repeat("a stripe takes no put", func() { c.put(stripe) }, func() bool {
			return slices.ContainsFunc(c.acknowledged[before:], func(key string) bool { return c.stripeOf(key) == stripe })
		})
	}
}

func (c *catastrophe) has(key string) bool {
	var answer *shardapi.Reply
	c.repeat("a get is not answered", func() { c.get(key, func(r shardapi.Reply) { answer = &r }) }, func() bool { return answer != nil })
	return len(parsePage(*answer).Kvs) > 0
}

func (c *catastrophe) check() {
	for _, key := range c.acknowledged {
		if !c.has(key) {
			violated("acknowledged write lost: %s, in a recovery from the most current logs", key)
		}
	}
	for _, key := range c.timedOut {
		if c.has(key) {
			violated("the put of %s ran, though a read had settled it", key)
		}
	}
}
