package simulation

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A stripedShard is a world for each stripe and one for their ordering group, on one clock. Each has
// faults of its own, short of a disaster. The ordering group's history is that of the whole shard.
type stripedShard struct {
	order   *world
	stripes []*world
	clients map[*world]*client

	through   []int64          // for each stripe, the revision through which the history has its changes
	putAt     map[int64]string // the key that was put at each revision
	unchecked map[int][]func() // for each stripe, the checks that wait for through
	acked     int64            // the newest revision of an acknowledged put
	frontiers []shardapi.Frontier
	deletes   []int64 // the revisions of acknowledged range deletes
	leasing   bool
}

// RunStriped is Run for a striped shard.
func RunStriped(seed uint64, trace io.Writer) (Result, error) {
	order := newWorld(seed, trace)
	s := &stripedShard{order: order, clients: map[*world]*client{}, putAt: map[int64]string{}, unchecked: map[int][]func(){}, leasing: true}
	for i := range pick(order, 2, 3) {
		s.stripes, s.through = append(s.stripes, order.newGroup(fmt.Sprint("stripe ", i))), append(s.through, 1)
	}
	groups := append(slices.Clip(s.stripes), order)
	return play(seed, groups, func() {
		for _, w := range groups {
			w.shard = s
			w.startMachines(3, 3)
			s.clients[w] = newClient(w, 0)
			if w.chance(0.7) {
				w.planFaults()
			}
		}
		s.work()
		order.runFor(order.between(2*time.Second, 6*time.Second))
		if order.chance(0.5) {
			s.cutPowerToAStripe()
		}
		for _, w := range groups {
			w.endFaults()
		}
		s.leasing = false
		for _, w := range groups {
			w.awaitRecovery()
		}
		s.awaitQuiet()
	})
}

// number returns the place of a stripe's world, or -1 for the ordering group's.
func (s *stripedShard) number(w *world) int { return slices.Index(s.stripes, w) }

func (s *stripedShard) emptyState(w *world) *state.Store {
	if w == s.order {
		return state.NewOrder(len(s.stripes))
	}
	return state.NewStripe(s.number(w))
}

func (s *stripedShard) clientFor(key string) *client {
	return s.clients[s.stripes[topology.StripeOf([]byte(key), len(s.stripes))]]
}

func (s *stripedShard) work() {
	w, h := s.order, &s.order.history
	w.after(w.between(0, 60*time.Millisecond), s.work)
	key := fmt.Sprint("key-", w.rand.IntN(2*sharedKeys))
	switch n, c := w.rand.IntN(40), s.clients[w]; {
	case n < 19:
		s.put(key, 0)
	case n < 35:
		stripe := s.clientFor(key)
		r := request{Command: shardapi.Command{Op: shardapi.OpRange, Body: etcdwire.EncodeRange(etcdwire.Op{Key: []byte(key)})}, reply: h.beginRead(key)}
		for _, m := range stripe.machines {
			stripe.send(m, r)
		}
	case !c.open || c.calls >= mostCalls:
	case n == 35:
		for number := range s.stripes {
			s.exclude(shardapi.Exclusion{Stripe: number})
		}
		c.call(shardapi.OpCompact, &etcdserverpb.CompactionRequest{Revision: slices.Min(s.through)}, func(shardapi.Reply) {})
	case n == 36:
		c.call(shardapi.OpDeleteAcross, &etcdserverpb.DeleteRangeRequest{Key: []byte("key-"), RangeEnd: []byte("key.")}, func(r shardapi.Reply) {
			if r.Code == shardapi.OK {
				s.deletes = append(s.deletes, r.Revision)
				w.note("range deleted", "revision", r.Revision)
			}
		})
	case s.leasing:
		id := int64(c.lastSeq + 1)
		key := fmt.Sprint(leasedPrefix, id)
		granted := h.beginRenewal(key)
		c.call(shardapi.OpLeaseGrant, &etcdserverpb.LeaseGrantRequest{ID: id, TTL: int64(leaseTTL / time.Second)}, func(r shardapi.Reply) {
			if granted(r) {
				s.put(key, id)
			}
		})
	}
}

// exclude does what a router does for a read while it cannot reach a stripe.
func (s *stripedShard) exclude(e shardapi.Exclusion) {
	c := s.clients[s.order]
	if !c.open {
		return
	}
	c.router.submit(shardapi.OpExclude, e.Append(nil), time.Second, func(r shardapi.Reply) {
		switch body := codec.NewReader(r.Body); {
		case r.Code == shardapi.OK && e.Ticket != 0:
			c.note("stripe settled when asked", "stripe", e.Stripe)
			return
		case r.Code == shardapi.StripeAway && !e.Begun:
			c.note("stripe excluded", "stripe", e.Stripe)
			e.Begun = true
		case r.Code == shardapi.StripeReports && e.Ticket == 0:
			e.Ticket = body.Int()
		default:
			return
		}
		c.after(c.upTo(time.Second), func() { s.exclude(e) })
	})
}

// cutPowerToAStripe keeps one away for long enough to be excluded. Its replicas then start from their snapshots.
func (s *stripedShard) cutPowerToAStripe() {
	const outage = 2 * time.Second
	w := pick(s.order, s.stripes...)
	for _, m := range w.machines {
		m.cutPower()
		m.startAfter(outage + w.upTo(time.Second))
	}
	w.runFor(outage - outage/8)
	s.exclude(shardapi.Exclusion{Stripe: s.number(w)})
	w.runFor(outage / 8)
}

func (s *stripedShard) put(key string, lease int64) {
	c := s.clientFor(key)
	if !c.open || c.calls >= mostCalls {
		return
	}
	value, began := fmt.Sprint(s.number(c.world), "-", c.lastSeq+1), c.now
	check := s.order.history.beginPut(key, value)
	c.call(shardapi.OpPut, &etcdserverpb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease}, func(r shardapi.Reply) {
		if r.Code != shardapi.OK {
			check(r)
			return
		}
		c.history.newestAckedBegan = max(c.history.newestAckedBegan, began)
		s.onceRecorded(c.world, r.Revision, func() { check(r) })
	})
}

// onceRecorded waits for the history to have a stripe's revision. An incomplete leader acknowledges writes that cannot be read from it yet.
func (s *stripedShard) onceRecorded(stripe *world, revision int64, check func()) {
	s.acked = max(s.acked, revision)
	if number := s.number(stripe); s.through[number] < revision {
		s.unchecked[number] = append(s.unchecked[number], func() { s.onceRecorded(stripe, revision, check) })
		return
	}
	check()
}

// askOrder puts a stripe's report or question to every replica of the ordering group, and learns from each answer.
func (p *process) askOrder(op shardapi.Op, then func(shardapi.Directives)) {
	order, report := p.shard.order, p.store.Progress().Report
	report.Settled, report.Answered = p.settled.Settled, p.settled.Answered
	r := request{Command: shardapi.Command{Op: op, Body: report.Append(nil)}, reply: func(reply shardapi.Reply) {
		d, err := shardapi.ParseDirectives(reply.Body)
		if reply.Code != shardapi.OK {
			return
		}
		must(err)
		order.network.send(clientSide, clientSide, func() {
			p.once(&p.applyStalled, 0, func() {
				if !p.node.Status().Readable || p.store.Progress() == nil {
					return
				}
				if !p.node.Serving() {
					must(p.store.HoldOrdered(d, p.log.Entries, p.answerHeld))
				}
				must(p.store.Learn(d, p.answerHeld))
				p.shard.checkApplied(p)
				then(d)
			})
		})
	}}
	for _, m := range order.machines {
		order.network.send(clientSide, m.id, func() { m.receive(func(p *process) { p.serve(r) }) })
	}
}

// hold is applyEntry for a stripe. A follower, too, may ask for directives, as it does when a read needs them.
func (p *process) hold(data []byte, b *proposer.Batch) {
	if b != nil && b.Len() > 0 {
		p.unanswered[p.applied.Index] = b.Keep()
	}
	must(p.store.Hold(p.applied.Index, p.applied.Term, data, p.answerHeld))
	if p.node.Serving() {
		p.report()
	} else if p.chance(0.2) {
		p.askOrder(shardapi.OpDirectives, func(shardapi.Directives) {})
	}
}

// report also settles, if the ordering group's answer asks for that.
func (p *process) report() {
	p.askOrder(shardapi.OpReport, func(d shardapi.Directives) {
		had := p.settled
		if cmp.Or(d.Settle, had.Settled) == had.Settled && cmp.Or(d.Asked, had.Answered) == had.Answered {
			return
		}
		p.proposer.ReadAfterWrites(p.node, 1, p.monotonic(), func(ok bool) {
			if !ok {
				return
			}
			if d.Settle != 0 && p.store.Stats().Incomplete {
				p.note("incomplete stripe ended its exclusion")
			}
			p.settled.Settled, p.settled.Answered = max(p.settled.Settled, d.Settle), max(p.settled.Answered, d.Asked)
			p.later(0, p.report)
		})
	})
}

func (p *process) answerHeld(index uint64) (func(int, shardapi.Reply), func()) {
	defer delete(p.unanswered, index)
	return p.answerer(p.unanswered[index])
}

// readStripe answers a linearizable read that has waited for the stripe's own log.
func (p *process) readStripe(r request) {
	held := p.store.Progress().Held.Slots
	p.askOrder(shardapi.OpDirectives, func(d shardapi.Directives) {
		if now := p.store.Progress(); now.Knows(d) && now.Ran.Slots >= held {
			r.answer(p.store.Read(r.Op, r.Body, nil))
		}
	})
}

// checkApplied requires every replica of a stripe to have the same keys at a revision, however it came there.
func (s *stripedShard) checkApplied(p *process) {
	h, stats, number := &s.order.history, p.store.Stats(), s.number(p.world)
	p.history.lastIndex, h.revision = max(p.history.lastIndex, p.applied.Index), max(h.revision, stats.Revision)
	if stats.Incomplete {
		return
	}
	if number < 0 {
		f, err := shardapi.ParseFrontier(p.store.Read(shardapi.OpFrontier, nil, nil).Body)
		must(err)
		s.frontiers = append(s.frontiers, f)
		return
	}
	if stats.Revision > s.through[number] {
		s.addChanges(p, number)
	}
	got := map[string]version{}
	for _, kv := range parsePage(p.store.Read(shardapi.OpRange, everything, nil)).Kvs {
		got[string(kv.Key)] = version{kv.ModRevision, string(kv.Value)}
	}
	for key := range h.versions {
		if want := h.valueAt(key, stats.Revision); s.clientFor(key).world == p.world && got[key] != want {
			violated("replicas of stripe %d disagree: at revision %d, %s was %+v, and is %+v on replica %d", number, stats.Revision, key, want, got[key], p.id)
		}
	}
}

func (s *stripedShard) addChanges(p *process, number int) {
	h := &s.order.history
	ask := shardapi.ChangesRequest{From: s.through[number] + 1, Ranges: []shardapi.KeyRange{{}}, MaxBytes: math.MaxInt32}
	changes, err := shardapi.ParseChanges(p.store.Read(shardapi.OpChanges, ask.Append(nil), nil).Body)
	must(err)
	var response etcdserverpb.WatchResponse
	must(proto.Unmarshal(changes.Events, &response))
	for _, e := range response.Events {
		key, v := string(e.Kv.Key), version{e.Kv.ModRevision, string(e.Kv.Value)}
		switch other, taken := s.putAt[v.revision]; {
		case taken:
			violated("revision %d changes both %s and %s", v.revision, other, key)
		case v.value != "":
			s.putAt[v.revision] = key
		case !strings.HasPrefix(key, leasedPrefix):
			h.versions[key] = append(h.versions[key], v)
			continue
		}
		h.add(key, v)
	}
	waiting := s.unchecked[number]
	s.through[number], s.unchecked[number] = changes.Through, nil
	for _, check := range waiting {
		check()
	}
}

// awaitQuiet waits until the history has all that the ordering group has promised, and checks that.
func (s *stripedShard) awaitQuiet() {
	h := &s.order.history
	frontiers, deletes, revision := s.frontiers, s.deletes, max(h.revision, s.acked)
	s.order.require(recoveryLimit, "a stripe does not reach the shard's revision", func() bool { return slices.Min(s.through) >= revision })
	for key, versions := range h.versions {
		number := s.number(s.clientFor(key).world)
		for _, f := range frontiers {
			if slices.ContainsFunc(versions, func(v version) bool { return f.Last[number] < v.revision && v.revision <= f.Revision }) {
				violated("a watch would miss a change of %s, which is in %v, by the frontier %+v", key, versions, f)
			}
		}
		for _, revision := range deletes {
			if v := h.valueAt(key, revision); v.value != "" && !strings.HasPrefix(key, leasedPrefix) {
				violated("the range delete at revision %d left %s", revision, key)
			}
		}
	}
}
