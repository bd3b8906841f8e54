package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/cpuload"
)

// A process is one run of a replica. It implements consensus.Outputs.
type process struct {
	*machine
	peers     []roster.Member // it has no address for any other
	peerEdits int
	log       *wal.Log
	opened    logEnd
	node      *consensus.Node
	store     *state.Store
	applied   consensus.Position
	conf      *roster.Roster  // at applied, or nil if that is not known
	saving    *state.Snapshot // on its way to disk, or nil

	slept     int      // ticks that a doze has left out
	stopped   func()   // runs when a clean stop is over
	deferred  []func() // steps that came due during a pause
	diskJobs  []consensus.DiskJob
	applyJobs []applyJob
	server
}

// An applyJob has, for each entry, the batch that awaits it, or nil.
type applyJob struct {
	consensus.ApplyJob
	batches []*proposer.Batch
}

func startProcess(m *machine, log *wal.Log) {
	p := &process{machine: m, log: log, opened: endOf(log), store: state.New()}
	p.server = server{proposer: proposer.New(m.class().Policy()), unanswered: map[uint64]*proposer.Batch{}, uptime: m.between(0, time.Hour) - m.now}
	p.proposer.Stripe(max(m.fellowStripes(), 1))
	p.proposer.SetShortage(cpuload.Shortage(p.uptime%3) / 2)
	m.process, p.noter.Stripes = p, m.fellowStripes()
	if p.beginOrdering(); m.shard != nil && m.shard.edition > 0 {
		p.later(0, p.feedMirror)
	}
	if log.Gap().After != 0 {
		p.note("start with a gap", "replica", p.id)
	}
	if log.Gap().Roster != "" {
		p.note("start with a change in a gap", "replica", p.id)
	}
	var err error
	p.node, err = consensus.New(consensus.Config{
		ID: m.member, Members: m.listed(), Log: log, Outputs: p, Name: func(id uint64) string { return fmt.Sprint("member ", id) },
		Rand: rand.New(rand.NewPCG(m.rand.Uint64(), 0)), Logger: m.trace.With("replica", m.id, "as", m.member), InflightBytes: cmp.Or(m.inflightBytes, 1<<20),
		Hasty: m.class().Policy().HastyElections, Dozes: m.dozes || m.fellowStripes() > 0,
		Placement: m.placement(), Clock: m.sealClock, LeapBytes: m.leapBytes,
	})
	must(err)
	p.later(m.between(0, m.tickEvery), p.tick)
	p.planSnapshot()
}

func (p *process) beginOrdering() {
	if s := p.shard; s != nil && p.world == s.order && !p.proposer.Orders() && (len(s.stripes) > 0 || p.store.Orders()) {
		p.proposer.Order(proposer.Ordering{
			State:  func() (uint64, int64) { return p.store.Stats().Epoch, p.store.Stats().Revision },
			TickIn: func(wait time.Duration) { p.later(wait, func() {}) },
		}, p.monotonic())
	}
}

// class is critical for the larger shards, as in a cluster.
func (w *world) class() topology.Class {
	if w.largest > 3 {
		return topology.Critical
	}
	if w.normal {
		return topology.Normal
	}
	return topology.Bulk
}

func (p *process) end() {
	p.process, p.endedAt = nil, p.now
	p.abandonSnapshot()
	p.store.Close()
}

// run takes a step now, after the pause if there is one, or never if the process has ended.
func (p *process) run(step func()) {
	switch {
	case p.process != p:
	case p.paused > 0:
		p.deferred = append(p.deferred, step)
	default:
		p.attempt(step)
		if p.process == p {
			if edits := p.node.PeerEdits(); edits != p.peerEdits {
				p.peers, p.peerEdits = p.node.Peers(), edits
			}
			p.history.checkStatus(p.member, p.node.Status())
			p.announce()
			p.planProposal()
		}
	}
}

func (p *process) later(delay time.Duration, step func()) { p.after(delay, func() { p.run(step) }) }

// once takes a step after a delay, and not while a fault stalls it.
func (p *process) once(stalled *int, delay time.Duration, step func()) {
	p.later(delay, func() {
		if *stalled > 0 {
			p.once(stalled, 20*time.Millisecond, step)
		} else {
			step()
		}
	})
}

// wake takes the steps that a pause held up, in any order.
func (p *process) wake() {
	for _, step := range p.deferred {
		p.later(p.between(0, 2*time.Millisecond), step)
	}
	p.deferred = nil
}

func (p *process) readClock() time.Duration { return p.now + p.clockOffset }

func (p *process) tick() {
	if err := p.log.Err(); err != nil {
		p.fail(err)
		return
	}
	p.later(p.tickEvery, p.tick)
	if p.slept++; p.node.Dozing() && p.slept < consensus.DozeFactor {
		return
	}
	p.slept = 0
	p.node.Late(p.lateness)
	p.node.SetSlowness(p.slowness)
	p.node.Tick()
	p.proposer.WatchFollowers(p.node, p.log.BytesThrough, p.monotonic())
}

// overWire returns m as a peer would decode it.
func overWire(m consensus.Message) func() consensus.Message {
	encoded := m.Append(nil)
	return func() consensus.Message {
		m, err := consensus.ParseMessage(encoded)
		must(err)
		return m
	}
}

func (p *process) Send(to uint64, m consensus.Message) {
	if p.proposer.Supersedes(to, m.Raft) || (p.loses != nil && p.loses(m)) {
		return
	}
	decode := overWire(m)
	send := func() { p.sendToPeer(to, func(peer *process) { peer.node.Step(decode()) }) }
	if len(m.Fill) > 0 {
		p.later(p.fillDelay(), send)
	} else {
		send()
	}
}

func (p *process) Persist(job consensus.DiskJob) {
	if p.diskJobs = append(p.diskJobs, job); len(p.diskJobs) == 1 {
		p.planWrite()
	}
}

// planWrite writes the jobs that are queued now. The Node hears of it a moment later.
func (p *process) planWrite() {
	jobs := p.diskJobs
	p.once(&p.diskStalled, p.diskDelay(), func() {
		gap, copied := p.log.Gap(), p.log.Standing().Copied
		if err := consensus.Write(p.log, jobs); errors.Is(err, consensus.ErrSuperseded) || errors.Is(err, consensus.ErrGapDropped) || p.amnesiac && errors.Is(err, consensus.ErrBehind) {
			p.amnesiac = true
			p.kill()
			p.startAfter(time.Millisecond)
			return
		} else if errors.Is(err, consensus.ErrStopped) {
			if p.log.Standing().Seal.Keepers != 0 {
				p.note("sealed", "replica", p.id)
			}
			p.kill()
			p.stopped()
			return
		} else if err != nil {
			p.fail(err)
			return
		}
		p.noteGap(gap, copied)
		p.checkStanding()
		p.later(p.upTo(time.Millisecond), func() {
			if p.diskJobs = p.diskJobs[len(jobs):]; len(p.diskJobs) > 0 {
				p.planWrite()
			}
			p.node.Persisted(jobs...)
		})
	})
}

type logEnd struct {
	history wal.History
	term    uint64
	last    consensus.Position
}

func endOf(log *wal.Log) logEnd {
	hard, _, err := log.InitialState()
	must(err)
	last, err := log.LastIndex()
	must(err)
	term, err := log.Term(last)
	must(err)
	return logEnd{log.Standing().History, hard.GetTerm(), consensus.Position{Term: term, Index: last}}
}

func (p *process) checkStanding() {
	switch s := p.log.Standing(); {
	case s.Lost && !p.amnesiac && !p.newcomer:
		violated("replica %d takes its log for an old one, but its disk kept all that was synced", p.id)
	case s.Lost:
		p.misled = false
	case s.Proven && p.misled:
		if end := endOf(p.log); end != p.opened {
			violated("replica %d has gone on to %+v from an old disk, on its witness's word", p.id, end)
		}
	case s.Proven:
		p.checkTrust()
		p.amnesiac, p.newcomer = false, false
	}
}

// checkTrust catches an old disk that is trusted as it is, whether or not that goes on to lose a write.
func (p *process) checkTrust() {
	end := endOf(p.log)
	if was := p.trusted; p.amnesiac && end == p.opened && was.history == end.history && (end.term < was.term || end.last.Before(was.last)) {
		violated("replica %d trusts a disk that ends at %+v, though it had reached %+v", p.id, end, was)
	}
	p.trusted = end
}

func (p *process) Apply(job consensus.ApplyJob) {
	if p.applyJobs = append(p.applyJobs, applyJob{job, p.proposer.Committed(job.Entries, p.monotonic())}); len(p.applyJobs) == 1 {
		p.planApply()
	}
}

// planApply applies the oldest job. The Node hears of it a moment later.
func (p *process) planApply() {
	job := p.applyJobs[0]
	p.once(&p.applyStalled, p.upTo(2*time.Millisecond), func() {
		stamped := job.Restore
		p.conf = nil
		if job.Restore {
			p.restore()
		}
		for i, e := range job.Entries {
			p.applyEntry(e, job.batches[i])
			stamped = stamped || len(e.Data) > 0
		}
		if err := p.log.Require(p.store.Stats().Version); err != nil {
			p.fail(err)
			return
		}
		p.later(p.upTo(time.Millisecond), func() {
			if p.beginOrdering(); stamped && !p.node.Serving() {
				p.clock.Follow(p.store.Stats().Clock, p.readClock())
			}
			if p.applyJobs = p.applyJobs[1:]; len(p.applyJobs) > 0 {
				p.planApply()
			}
			for _, b := range job.batches {
				if b != nil {
					p.proposer.Applied(b)
				}
			}
			p.node.Applied(job.ApplyJob, p.applied)
			p.conf = p.node.Roster()
			p.history.checkRoster(p)
		})
	})
}

func (p *process) applyEntry(e *raftpb.Entry, b *proposer.Batch) {
	if e.GetIndex() <= p.applied.Index {
		return // a snapshot has covered it
	}
	if e.GetIndex() != p.applied.Index+1 {
		violated("replica %d applies entry %d after %d", p.id, e.GetIndex(), p.applied.Index)
	}
	p.applied = consensus.Position{Term: e.GetTerm(), Index: e.GetIndex()}
	if len(e.Data) > 0 && p.store.Progress() != nil {
		p.hold(e.Data, b)
	} else if len(e.Data) > 0 {
		var decoded state.DecodedEntry
		must(decoded.Decode(e.Data))
		if (p.id+e.GetIndex())%2 == 0 {
			decoded.ParseAll() // as a replica does when entries are waiting
		}
		answer, finish := p.answerer(b)
		p.store.SetTerm(e.GetTerm())
		must(p.store.ApplyDecoded(&decoded, answer))
		finish()
	}
	p.history.checkApplied(p)
}

func (p *process) restore() {
	clear(p.unanswered)
	p.abandonSnapshot()
	meta, err := p.log.ReadSnapshot(func(r io.Reader) error {
		store, err := state.Restore(r)
		if err == nil {
			p.store.Close()
			p.store = store
		}
		return err
	})
	must(err)
	p.applied = consensus.Position{Term: meta.GetTerm(), Index: meta.GetIndex()}
	p.history.checkApplied(p)
}
