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
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A stripedShard is a world for each stripe and one for their ordering group, on one clock. Each has
// faults of its own, and a catastrophe may come last (rejoin.go). The ordering group's history is that of the whole shard.
type stripedShard struct {
	order     *world
	stripes   []*world
	edition   uint64
	change    *restriping // nil unless this is one of two editions, which then has the history
	laggard   *machine    // of the ordering group, if it is chosen already for a catastrophe
	routers   []*stripedRouter
	serial    int64 // of the last value or lease
	leaseEnds leaseEnds
	cutOff    *world        // a stripe that does not reach the ordering group, or nil
	stalledAt time.Duration // when it begins to say so

	through   []int64          // for each stripe, the revision through which the history has its changes
	putAt     map[int64]string // the key that was put at each revision
	unchecked map[int][]func() // for each stripe, the checks that wait for through
	acked     int64            // the newest revision of an acknowledged put
	frontiers []shardapi.Frontier
	deletes   []int64 // the revisions of acknowledged range deletes
	leasing   bool

	doubted      []string         // the values whose puts were given up
	settledAt    map[string]int64 // by such a value, the lowest revision of a read that began afterwards
	historyEnded bool
}

// RunStriped is Run for a striped shard.
func RunStriped(seed uint64, trace io.Writer) (Result, error) {
	order := newWorld(seed, trace)
	order.normal = seed%2 == 1
	s := &stripedShard{order: order, settledAt: map[string]int64{}, putAt: map[int64]string{}, unchecked: map[int][]func(){}, leasing: true}
	for i := range pick(order, 2, 3) {
		s.stripes, s.through = append(s.stripes, order.newGroup(fmt.Sprint("stripe ", i))), append(s.through, 1)
	}
	groups := s.groups()
	return play(seed, groups, func() {
		for _, w := range groups {
			w.shard = s
			w.startMachines(3, 3)
			if w.chance(0.7) {
				w.planFaults()
			}
		}
		order.network.tied = order.chance(0.8)
		s.routers = []*stripedRouter{s.startRouter(), s.startRouter()}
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
		if s.awaitQuiet(); order.chance(0.4) {
			s.playCatastrophe()
		} else if order.chance(0.4) {
			s.playSuccession()
		}
	})
}

// number returns the place of a stripe's world, or -1 for the ordering group's.
func (s *stripedShard) number(w *world) int { return slices.Index(s.stripes, w) }

func (s *stripedShard) emptyState(w *world) *state.Store {
	switch {
	case len(s.stripes) == 0:
		return state.New()
	case w == s.order:
		return state.NewOrder(s.asEdition())
	case s.edition > 0:
		return state.NewMirror(s.asEdition(), s.number(w))
	}
	return state.NewStripe(s.asEdition(), s.number(w))
}

func (s *stripedShard) asEdition() shardapi.Edition {
	return shardapi.Edition{Number: s.edition, Stripes: len(s.stripes)}
}

func (s *stripedShard) groups() []*world { return append(slices.Clip(s.stripes), s.order) }

func (s *stripedShard) stripeOf(key string) *world {
	return s.holders()[topology.StripeOf([]byte(key), len(s.holders()))]
}

func (s *stripedShard) work() {
	w, i := s.order, s.order.rand.IntN(len(s.routers))
	w.after(w.between(0, 60*time.Millisecond), s.work)
	if !w.calm && w.chance(0.01) {
		s.routers[i].freeze()
		s.routers[i] = s.startRouter()
	}
	s.routers[i].work()
}

// settle notes that some puts must not have a revision after a read's.
func (s *stripedShard) settle(values []string, revision int64) {
	for _, value := range values {
		s.settledAt[value] = min(cmp.Or(s.settledAt[value], revision), revision)
	}
}

// cutPowerToAStripe keeps one away for long enough to be owed what it misses. Its replicas then start from their snapshots.
func (s *stripedShard) cutPowerToAStripe() {
	const outage = 2 * time.Second
	w := pick(s.order, s.stripes...)
	for _, m := range w.machines {
		m.cutPower()
		m.startAfter(outage + w.upTo(time.Second))
	}
	w.runFor(outage)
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
func (p *process) askOrder(op shardapi.Op, report shardapi.Report, then func(shardapi.Directives)) {
	p.askOrderBy(nil, op, report, then)
}

func (p *process) askOrderBy(byKey *keyRead, op shardapi.Op, report shardapi.Report, then func(shardapi.Directives)) {
	order := p.shard.order
	if p.shard.cutOff == p.world {
		return
	}
	if len(report.Wanted) > 0 {
		p.note("lease wanted again")
	}
	order.askAll(request{Command: shardapi.Command{Op: op, Body: report.Append(nil)}, byKey: byKey, reply: func(reply shardapi.Reply) {
		if reply.Code == shardapi.ClaimWanted && report.Claim == nil {
			p.later(0, p.claim)
		}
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
				if slices.ContainsFunc(d.List, func(d shardapi.Directive) bool { return d.Kind == shardapi.SkipEntries }) {
					p.note("entries skipped")
				}
				if p.store.Stats().Incomplete && p.node.Serving() {
					p.note("incomplete stripe ordered")
				}
				must(p.store.Learn(d, p.answerHeld))
				p.shard.checkApplied(p)
				then(d)
			})
		})
	}})
}

func (p *process) claim() {
	if report := p.store.Claim(); report.Claim != nil {
		p.askOrder(shardapi.OpReport, report, func(shardapi.Directives) {})
	}
}

// hold is applyEntry for a stripe. A follower, too, may ask for directives, as it does when a read needs them.
func (p *process) hold(data []byte, b *proposer.Batch) {
	if b != nil && b.Len() > 0 {
		p.unanswered[p.applied.Index] = b.Keep()
	}
	must(p.store.Hold(p.applied.Index, p.applied.Term, data, p.answerHeld))
	if p.mirrors() {
		return
	}
	if p.node.Serving() {
		p.askOrder(shardapi.OpReport, p.store.Progress().Report, func(shardapi.Directives) {})
	} else if p.chance(0.2) {
		p.askOrder(shardapi.OpDirectives, p.store.Progress().Report, func(shardapi.Directives) {})
	}
}

func (p *process) answerHeld(index uint64) (func(int, shardapi.Reply), func()) {
	defer delete(p.unanswered, index)
	return p.answerer(p.unanswered[index])
}

// readStripe answers a linearizable read that has waited for the stripe's own log.
func (p *process) readStripe(r request) {
	held := p.store.Progress().Held.Slots
	p.askOrder(shardapi.OpDirectives, p.store.Progress().Report, func(d shardapi.Directives) {
		learned, deadline := p.store.Progress(), p.now+time.Second
		var answer func()
		answer = func() {
			if now := p.store.Progress(); now.Ran.Slots >= held && now.Logged >= learned.FloorKept {
				r.answer(p.store.Read(r.Op, r.Body, nil))
			} else if p.now < deadline {
				p.later(10*time.Millisecond, answer)
			}
		}
		if learned.Knows(d) {
			answer()
		}
	})
}

// checkApplied requires every replica of a stripe to have the same keys at a revision, however it came there.
func (s *stripedShard) checkApplied(p *process) {
	h, stats, number := &s.order.history, p.store.Stats(), s.number(p.world)
	if p.mirrors() {
		return
	}
	p.history.lastIndex, h.revision = max(p.history.lastIndex, p.applied.Index), max(h.revision, stats.Revision)
	if s.change != nil && number < 0 {
		s.change.compacted = max(s.change.compacted, stats.CompactRevision)
	}
	if stats.Incomplete || s.historyEnded {
		return
	}
	if s.change != nil {
		s.change.checkApplied(p)
		return
	}
	if number < 0 {
		f, err := shardapi.ParseFrontier(p.store.Read(shardapi.OpFrontier, nil, nil).Body)
		must(err)
		s.frontiers = append(s.frontiers, f)
		s.leaseEnds.observe(p)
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
		if want := h.valueAt(key, stats.Revision); s.stripeOf(key) == p.world && got[key] != want {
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
		default:
			s.leaseEnds.checkDelete(key, v.revision)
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
	for _, value := range s.doubted {
		if at, read := h.revisionOf[value], s.settledAt[value]; read != 0 && at > read {
			violated("a read at revision %d did not settle %q, which is at revision %d", read, value, at)
		}
	}
	for key, versions := range h.versions {
		number := s.number(s.stripeOf(key))
		for _, f := range frontiers {
			if slices.ContainsFunc(versions, func(v version) bool { return f.Last[number] < v.revision && v.revision <= f.Revision }) {
				violated("a watch would miss a change of %s, which is in %v, by the frontier %+v", key, versions, f)
			}
		}
		for _, revision := range deletes {
			if v := h.valueAt(key, revision); v.value != "" && strings.HasPrefix(key, "key-") {
				violated("the range delete at revision %d left %s", revision, key)
			}
		}
	}
}
