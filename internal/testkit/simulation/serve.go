package simulation

import (
	"math"
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	clusterversion "example.com/keyspace.git/internal/wire/version"
)

const beaconEvery = 250 * time.Millisecond

// A request is a read or a stripe's report, which needs no session.
type request struct {
	shardapi.Command
	reply func(shardapi.Reply)
	byKey *keyRead              // nil for a read that settles all
	late  func(shardapi.Permit) // if it is set, a read of the frontier may be answered with this instead
}

func (r request) answer(reply shardapi.Reply) {
	reply.Body = slices.Clone(reply.Body)
	r.reply(reply)
}

// A request is also the connection on which a Proposer answers it.
func (r request) Queue(kind link.Kind, payload func([]byte) []byte) {
	if kind == shardapi.FrameWriteAnswer {
		r.reply(parsed(shardapi.ParseWriteAnswer(payload(nil))).Reply)
	}
}

func (request) Flush()       {}
func (request) HungUp() bool { return false }

// A server is the part of a process that serves routers.
type server struct {
	proposer   *proposer.Proposer
	clock      consensus.ShardClock
	noter      state.LeaseNoter // which here has stripes forget every lease that they can
	routers    []*connection
	announced  shardapi.Beacon
	unanswered map[uint64]*proposer.Batch // held by a stripe, by index
	uptime     time.Duration              // less the time now. Unlike readClock, this clock never jumps
	planned    bool                       // a proposal is under way
	waking     bool                       // a step is planned for when the next one will be due
}

func (p *process) monotonic() time.Duration { return p.now + p.uptime }

func (p *process) inEpoch() bool { return p.store.Stats().Epoch >= p.node.Status().Epoch }

// announce follows each step. It tells the Proposer and the routers of the replica's role.
func (p *process) announce() {
	status := p.node.Status()
	role := shardapi.Beacon{History: status.Epoch, Term: status.Term, Serving: status.Serving && p.inEpoch()}
	changed := role != p.announced
	p.announced, role.Clock = role, p.monotonic()
	p.proposer.SetRole(role.Term, role.Serving, p.monotonic())
	p.proposer.Tick(p.node, p.monotonic())
	for _, c := range p.routers {
		if changed || c.beaconAt == 0 || p.now-c.beaconAt >= beaconEvery {
			c.beaconAt = p.now
			if role.Serving && p.settlesByKey() {
				role.HasEpoch, role.Stamp = true, p.proposer.Stamp(p.monotonic())
			}
			c.down.Queue(shardapi.FrameBeacon, role.Append)
			c.down.Flush()
		}
	}
}

func (p *process) hangUp(c *connection) {
	c.down.closed, c.down.hungUp = true, true
	p.routers = slices.DeleteFunc(p.routers, func(other *connection) bool { return other == c })
	p.proposer.Forget(&c.Router)
}

func (p *process) takeWrites(c *connection) {
	var received proposer.Batch
	pass := func() {
		if received.Len() > 0 {
			if p.store.Progress() != nil && p.store.Progress().Edition.Number > 0 {
				p.proposer.Mirrors(p.mirrors(), p.monotonic())
			}
			received.SettlesFailedSwaps = p.store.Progress() == nil && p.settlesByKey()
			p.proposer.Enqueue(&c.Router, &received, p.monotonic())
		}
	}
	for _, f := range c.unread {
		p.node.Rouse()
		if f.kind == shardapi.FrameHold {
			pass()
			p.proposer.Held(p.node, &c.Router, parsed(shardapi.ParseHold(f.payload)), p.monotonic())
			continue
		}
		if f.kind == shardapi.FrameRelease {
			p.proposer.Released(p.node, &c.Router, parsed(shardapi.ParseRelease(f.payload)), p.monotonic())
			continue
		}
		if f.kind == shardapi.FrameDemand {
			received.AddDemand(parsed(shardapi.ParseDemand(f.payload)))
			continue
		}
		w := parsed(shardapi.ParseWriteRequest(f.payload))
		if !received.Takes(&w) {
			pass()
		}
		received.Add(&c.Router, &w)
		if r := new(etcdwire.Request); (w.Command.Op == shardapi.OpPut || w.Command.Op == shardapi.OpTxn) && r.ParseCommand(&w.Command) == nil {
			received.NameLeases(r)
			nameKeys(&received, r)
		}
	}
	c.unread = nil
	pass()
}

func (p *process) serve(r request) {
	if p.node.Rouse(); r.Op.IsWrite() {
		var received proposer.Batch
		from := &proposer.Router{Conn: r}
		received.Add(from, &shardapi.WriteRequest{Term: p.node.Term(), AppendBy: math.MaxInt64, Command: r.Command})
		p.proposer.Enqueue(from, &received, p.monotonic())
		p.proposer.Forget(from)
		return
	}
	if r.byKey != nil && p.settlesByKey() {
		p.readKeys(r)
		return
	}
	done := func(ok bool) {
		p.later(p.upTo(time.Millisecond), func() {
			switch {
			case !ok:
				r.answer(shardapi.Reply{Code: shardapi.Resend})
			case p.store.Progress() != nil:
				p.readStripe(r)
			default:
				r.answer(p.store.Read(r.Op, r.Body, nil))
			}
		})
	}
	if r.late != nil && p.settlesByKey() {
		p.proposer.ReadUnlessLate(p.node, p.monotonic(), done, func(bar shardapi.Permit) { p.later(p.upTo(time.Millisecond), func() { r.late(bar) }) })
	} else {
		p.proposer.ReadAfterWrites(p.node, 1, p.monotonic(), done)
	}
}

// planProposal takes a batch and its stamp now, and proposes them a moment later.
func (p *process) planProposal() {
	due, wait := p.proposer.Due(p.node, proposer.Pressure{Behind: p.store.Behind, Unrun: len(p.unanswered)}, p.monotonic())
	if wait > 0 && !p.waking {
		p.waking = true
		p.later(wait, func() { p.waking = false })
	}
	if p.planned || !due {
		return
	}
	var own shardapi.Command
	if !p.inEpoch() {
		own = shardapi.Command{Op: shardapi.OpNewEpoch, Body: codec.AppendUint(nil, p.node.Status().Epoch)}
	}
	b := p.proposer.Take(p.node, p.monotonic())
	entry := state.EncodeEntry(p.clock.Stamp(p.readClock()), b.Commands(own, p.monotonic()))
	entry = p.noter.Note(p.store, entry, b.Leases())
	stats, wanted := p.store.Stats(), clusterversion.Oldest
	if stats.Revision > p.finalizesAfter() {
		wanted = clusterversion.Newest
	}
	if stats.Version < wanted {
		entry = wanted.Stamp(entry)
	}
	if progress := p.store.Progress(); progress != nil {
		entry = progress.Wrap(entry, p.node.Status().Epoch, b.Slots(), b.Permit())
	}
	p.planned = true
	p.later(p.upTo(2*time.Millisecond), func() {
		p.planned = false
		p.proposer.Propose(p.node, entry, p.monotonic())
	})
}

// finalizesAfter returns the revision after which leaders put the newer cluster version in force. A striped shard takes fewer in a run.
func (w *world) finalizesAfter() int64 {
	if w.shard != nil {
		return 20
	}
	return 200
}

// answerer returns what answers a batch, which may be nil, as its entry runs, and what to call afterwards.
func (p *process) answerer(b *proposer.Batch) (answer func(int, shardapi.Reply), finish func()) {
	if b == nil {
		return nil, func() {}
	}
	return b.Answer, func() {
		p.proposer.Delivered(b, p.monotonic())
		b.Flush()
	}
}
