package simulation

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/replica/mirror"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A restriping is a shard that changes its stripes under faults. The old edition may have none, and the change may be called off.
type restriping struct {
	*world    // the shard's own group, which has the history
	old, next *stripedShard
	routers   []*changingRouter
	serial    int64 // of the last value or lease
	working   bool

	latest                shardapi.Editions // of the replica that last applied an entry
	switchedAt, compacted int64
	through               map[*world]int64 // the revision through which the history has a group's changes
	unchecked             []func()         // wait for through
}

// RunRestriping is Run for a shard whose stripes change.
func RunRestriping(seed uint64, trace io.Writer) (Result, error) {
	w := newWorld(seed, trace)
	w.normal = seed%2 == 1
	r := &restriping{world: w, working: true, through: map[*world]int64{}}
	r.old, r.next = r.newEdition(0, pick(w, 0, 2, 3)), r.newEdition(7, pick(w, 1, 2, 3, 4))
	w.shard = r.old
	groups := slices.Concat(r.old.groups(), r.next.stripes)
	return play(seed, groups, func() {
		missesSwitch := w.chance(0.2) && len(r.next.stripes) > 1 // as a catastrophe needs
		for _, group := range groups {
			if group.startMachines(3, 3); w.chance(0.6) && (group != w || !missesSwitch) {
				group.planFaults()
			}
		}
		w.network.tied = w.chance(0.8)
		r.routers = []*changingRouter{r.startRouter(), r.startRouter()}
		r.work()
		if w.runFor(w.between(time.Second, 5*time.Second)); missesSwitch {
			w.require(recoveryLimit, "the shard is not founded", func() bool { return w.leader() != nil })
			r.next.laggard = pick(w, w.machines...)
			r.next.laggard.cutPower()
		}
		r.change()
		for _, group := range groups {
			if group != w || !missesSwitch {
				group.endFaults()
			}
		}
		if r.awaitEnd(); missesSwitch && r.switchedAt > 0 {
			r.old.historyEnded, r.next.routers = true, []*stripedRouter{r.next.startRouter()}
			r.next.playCatastrophe()
			w.note("switch lost and recovered")
		}
	})
}

func (r *restriping) newEdition(number uint64, stripes int) *stripedShard {
	s := &stripedShard{order: r.world, edition: number, change: r}
	for i := range stripes {
		s.stripes = append(s.stripes, r.newGroup(fmt.Sprint("edition ", number, " stripe ", i)))
		s.stripes[i].shard = s
	}
	return s
}

// holders returns the groups that have an edition's keys.
func (s *stripedShard) holders() []*world {
	if len(s.stripes) == 0 {
		return []*world{s.order}
	}
	return s.stripes
}

// change plays the controller, whose orders may come late and twice.
func (r *restriping) change() {
	calledOffAt := time.Duration(math.MaxInt64)
	if r.chance(0.2) {
		calledOffAt = r.now + r.upTo(4*time.Second)
	}
	var plan func()
	plan = func() {
		edition := r.next.asEdition()
		if r.now >= calledOffAt && r.chance(0.7) {
			edition.Stripes = 0
		}
		r.tell(shardapi.OpPlanEdition, edition.Append(nil))
		r.after(r.between(0, time.Second), plan)
	}
	plan()
	r.runFor(r.between(time.Second, 8*time.Second))
}

func (w *world) tell(op shardapi.Op, body []byte) {
	w.askAll(request{Command: shardapi.Command{Op: op, Body: body}, reply: func(shardapi.Reply) {}})
}

func (r *restriping) serving() *stripedShard {
	if r.switchedAt > 0 {
		return r.next
	}
	return r.old
}

func (r *restriping) awaitEnd() {
	r.require(2*recoveryLimit, "the change does not end", func() bool {
		return r.latest.Serving == r.next.asEdition() && r.latest.SwitchedAt == 0 || r.latest.Planned == shardapi.Edition{Number: r.next.edition}
	})
	switched := r.switchedAt > 0
	r.require(recoveryLimit, "no write succeeds after the change", r.writesSince(r.now))
	r.runFor(time.Second)
	r.working = false
	revision := r.history.revision
	r.require(recoveryLimit, "a write or the end of a lease does not show", func() bool {
		return r.recorded() >= revision && len(r.unchecked) == 0 && r.history.leasesEnded()
	})
	switch {
	case switched != (r.switchedAt > 0):
		violated("the shard switched to an edition that was called off")
	case !switched:
		r.note("change called off")
	case len(r.old.stripes) == 0:
		r.note("switched from no stripes")
	default:
		r.note("switched")
	}
}

// recorded returns the revision through which the history is whole.
func (r *restriping) recorded() int64 {
	least := int64(math.MaxInt64)
	for _, w := range r.serving().holders() {
		least = min(least, max(r.through[w], 1))
	}
	return least
}

func (r *restriping) onceRecorded(w *world, revision int64, check func()) {
	if r.through[w] >= revision || w.shard == r.old && r.switchedAt > 0 && r.through[w] >= r.switchedAt {
		check()
	} else {
		r.unchecked = append(r.unchecked, func() { r.onceRecorded(w, revision, check) })
	}
}

// readAny asks a replica that may be far behind.
func (w *world) readAny(op shardapi.Op, body []byte) shardapi.Reply {
	p := pick(w, w.machines...).process
	if p == nil || p.paused > 0 || !p.node.Status().Readable {
		return shardapi.Reply{Code: shardapi.Resend}
	}
	reply := p.store.Read(op, body, nil)
	if progress := p.store.Progress(); reply.Code == shardapi.FutureRevision && progress != nil {
		p.askOrder(shardapi.OpDirectives, progress.Report, func(shardapi.Directives) {})
	}
	return reply
}

func (p *process) mirrors() (is bool) {
	if progress := p.store.Progress(); progress != nil {
		_, is = progress.Mirror()
	}
	return is
}

// feedMirror begins rounds without waiting for the last, so many steps come late. Pages are tiny, so copies take many.
func (p *process) feedMirror() {
	r := p.shard.change
	if p.later(p.between(0, 60*time.Millisecond), p.feedMirror); !p.mirrors() || !p.node.Serving() {
		return
	}
	reply := r.readAny(shardapi.OpEditions, nil)
	if reply.Code != shardapi.OK {
		return
	}
	round := mirror.Plan(p.store.Progress(), parsed(shardapi.ParseEditions(reply.Body)), len(r.old.holders()))
	if round.Read.MaxBytes = pick(p.world, 1, 100, 10_000); r.switchedAt == 0 && !p.calm && p.chance(0.03) {
		round.Read.RevisionBytes = 1
	}
	p.finishRound(round, nil, 0)
}

func (p *process) finishRound(round mirror.Round, replies []shardapi.Reply, failures int) {
	const mostFailures = 10
	r := p.shard.change
	if len(replies) < len(round.Sources) {
		source := r.world
		if number := round.Sources[len(replies)]; number != mirror.Order {
			source = r.old.holders()[number]
		}
		reply := source.readAny(round.Request())
		if again := reply.Code == shardapi.Resend || reply.Code == shardapi.FutureRevision; again && failures < mostFailures {
			failures++
		} else {
			replies = append(replies, reply)
		}
		p.later(p.upTo(30*time.Millisecond), func() { p.finishRound(round, replies, failures) })
		return
	}
	step, note := round.Finish(replies)
	if step != nil {
		if step.Kind == shardapi.BeginMirror && p.chance(0.3) {
			step.To.Begun += 3 // as if compactions had often overtaken it
		}
		p.tell(shardapi.OpMirror, step.Append(nil))
		switch {
		case step.Kind == shardapi.BeginMirror && step.To.Steps > 1:
			p.note("mirror begun anew")
		case step.Kind == shardapi.LoadMirror && round.Read.Through > 0 && len(step.KVs) > 0:
			p.note("copied keys brought up to date")
		}
	}
	if next, more := round.After(step); more && p.chance(0.5) {
		p.finishRound(next, nil, 0)
	}
	if note != nil {
		if r.tell(shardapi.OpNoteMirror, note.Append(nil)); note.Needs > 0 {
			p.note("revisions skipped for a mirror")
		} else if r.switchedAt == 0 && !p.calm && p.chance(0.2) {
			pick(p.world, r.routers...).before.loseAnswers()
		}
	}
}

// checkApplied requires every replica that has keys to have the history's, and a new stripe to have its past too.
func (r *restriping) checkApplied(p *process) {
	stats := p.store.Stats()
	if p.world == r.world {
		r.noteEditions(parsed(shardapi.ParseEditions(p.store.Read(shardapi.OpEditions, nil, nil).Body)))
	}
	through := stats.Revision
	switch {
	case !slices.Contains(p.shard.holders(), p.world):
		return
	case p.shard == r.next && (r.switchedAt == 0 || through < r.switchedAt):
		violated("a new stripe has opened at revision %d, and the switch is at %d", through, r.switchedAt)
	case p.shard == r.next:
		r.through[p.world] = max(r.through[p.world], r.switchedAt)
	case p.world != r.world && r.switchedAt > 0 && through > r.switchedAt:
		violated("an old stripe is at revision %d, after the switch at %d", through, r.switchedAt)
	case stats.Edition.Number > 0:
		through = r.switchedAt
	}
	if from := max(r.through[p.world], 1) + 1; from <= through {
		r.record(changesOf(p, from, through))
	}
	r.through[p.world] = max(r.through[p.world], through)
	if through == stats.Revision {
		r.checkKeys(p, through)
	}
	waiting := r.unchecked
	r.unchecked = nil
	for _, check := range waiting {
		check()
	}
}

func (r *restriping) noteEditions(e shardapi.Editions) {
	if e.SwitchedAt > 0 && r.switchedAt > 0 && e.SwitchedAt != r.switchedAt {
		violated("the switch is at revision %d and at %d", r.switchedAt, e.SwitchedAt)
	}
	r.switchedAt, r.latest = max(r.switchedAt, e.SwitchedAt), e
}

func changesOf(p *process, from, through int64) []etcdwire.KeyValue {
	q := shardapi.MirrorRead{Stripes: 1, From: from, Through: through, MaxBytes: math.MaxInt32, RevisionBytes: math.MaxInt32}
	return parsed(etcdwire.ParseKeyValues(parsed(shardapi.ParseMirrorPage(p.store.Read(shardapi.OpMirrorRead, q.Append(nil), nil).Body)).KVs))
}

func (r *restriping) record(changes []etcdwire.KeyValue) {
	h := &r.history
	for _, kv := range changes {
		if key, v := string(kv.Key), (version{kv.Mod, string(kv.Value)}); v.value == "" && !strings.HasPrefix(key, leasedPrefix) {
			h.versions[key] = append(h.versions[key], v)
		} else {
			h.add(key, v)
		}
	}
}

func (r *restriping) checkKeys(p *process, revision int64) {
	compacted := p.store.Stats().CompactRevision
	if p.shard == r.next && compacted > r.compacted {
		violated("a new stripe's history begins at revision %d, and the shard's at %d", compacted, r.compacted)
	}
	present, past := map[string]version{}, map[string][]version{}
	for _, kv := range changesOf(p, revision, 0) {
		present[string(kv.Key)] = version{kv.Mod, string(kv.Value)}
	}
	for _, kv := range changesOf(p, compacted, revision) {
		past[string(kv.Key)] = append(past[string(kv.Key)], version{kv.Mod, string(kv.Value)})
	}
	for key, versions := range r.history.versions {
		want := r.history.valueAt(key, revision)
		versions = slices.DeleteFunc(slices.Clone(versions), func(v version) bool { return v.revision < compacted || v.revision > revision })
		if p.shard.stripeOf(key) != p.world {
			want, versions = version{}, nil
		}
		if present[key] != want || !slices.Equal(past[key], versions) {
			violated("in edition %d, at revision %d, %s is %+v after %+v, and should be %+v after %+v", p.shard.edition, revision, key, present[key], past[key], want, versions)
		}
	}
}
