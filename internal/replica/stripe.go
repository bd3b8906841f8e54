package replica

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/faults"
	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/cpuload"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/rounds"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

const (
	// With two reports on their way, an entry seldom waits for the one before it to be ordered.
	reportsAtOnce = 2
	reportRetry   = 10 * time.Millisecond
	// A stripe takes no more writes while so many wait for their revisions. Routers' credit keeps it far below that.
	maxUnorderedWrites = 1 << 17
	// The budget does not see their bytes either. So once none has run for stalledAfter, it takes no more than this.
	stalledAfter, maxStalledBytes = 250 * time.Millisecond, 4 << 20
	// A follower hears of revisions from its leader, and hangs up on the ordering group once it has not needed that for this long.
	orderRestsAfter = 30 * time.Second
	// A read waits this long for a report's answer that is on its way, before the replica asks the ordering group itself.
	answerWithin = 25 * time.Millisecond
	// A linearizable read waits this long for the writes before it to be ordered, and is then sent again.
	settleWithin = time.Second
)

// A stripe is the part of a stripe's replica that talks to the ordering group. Package state has the protocol.
type stripe struct {
	*core
	order *shardclient.Client
	noter state.LeaseNoter // the propose loop's

	unreported   chan struct{}
	reported     atomic.Uint64  // the index of the last entry that has been reported, or is being
	compactTo    compactionPlan // for the next report
	disowned     atomic.Bool    // the ordering group refused the last report
	learnedAt    atomic.Int64   // when it last followed an answer of the ordering group
	lookout      stripeLookout
	prefixKeys   resourcePrefixKeys
	fresh, quick *rounds.Asker[shardapi.Code] // pull: fresh does so linearizably, and quick does not
	byKey        *rounds.Asker[shardapi.Code] // as fresh, but settles only the ordering group's own writes
	getTook      atomic.Int64                 // the last that used byKey

	unanswered map[uint64]*proposer.Batch // by the index of their entries; the applier's
	unrun      atomic.Int64               // the size of unanswered
}

// newStripe returns nil unless the replica is a stripe's.
func (c *core) newStripe() *stripe {
	whole := c.self.Shard.Whole
	if whole == nil {
		return nil
	}
	c.proposer.Stripe(c.self.Shard.Edition.Stripes)
	now := c.now()
	return &stripe{
		lookout: stripeLookout{ranAt: now, movedAt: now, reachedAt: now},
		core:    c, unreported: make(chan struct{}, 1), unanswered: map[uint64]*proposer.Batch{},
		noter: state.LeaseNoter{Stripes: c.self.Shard.Edition.Stripes, MostUnused: state.MostUnusedLeases},
		fresh: rounds.NewAsker[shardapi.Code](), quick: rounds.NewAsker[shardapi.Code](), byKey: rounds.NewAsker[shardapi.Code](),
		order: shardclient.New(shardclient.Options{
			Cluster: c.Cluster, Shard: whole, Trust: c.Trust, Log: c.Log, Reports: true, RestAfter: orderRestsAfter,
		}),
	}
}

// beginOrderingLocked has the Proposer give out permits, once the replica is an ordering group's, and tells it how many stripes there are now.
func (c *core) beginOrderingLocked() {
	stripes := len(c.self.Shard.Stripes)
	if store := c.store.Load(); store.Orders() {
		stripes = store.Stats().Edition.Stripes
	}
	if stripes == 0 {
		return
	}
	if c.proposer.GatherReports(stripes); c.proposer.Orders() {
		return
	}
	tick := func() { c.drive(func(n *consensus.Node) { c.proposer.Tick(n, c.now()) }) }
	c.proposer.Order(proposer.Ordering{
		State: func() (uint64, int64) {
			stats := c.store.Load().Stats()
			return stats.Epoch, stats.Revision
		},
		TickIn: func(wait time.Duration) { time.AfterFunc(wait, func() { c.spawn(tick) }) },
	}, c.now())
}

// setStripedWaitsLocked tells the Proposer of a stripe or an ordering group what decides how long its next batch gathers.
func (c *core) setStripedWaitsLocked() {
	if c.stripe != nil || c.proposer.Orders() {
		c.proposer.SetShortage(cpuload.Now())
	}
	if c.stripe != nil {
		c.proposer.SetOrderPace(c.stripe.order.View().Pace)
	}
}

// run returns when the core closes.
func (s *stripe) run() {
	defer s.order.Close()
	var loops sync.WaitGroup
	for range reportsAtOnce {
		loops.Go(s.reportLoop)
	}
	loops.Go(func() {
		s.fresh.Run(s.ctx, func() shardapi.Code { return s.pull(shardclient.Read{Linearizable: true}) })
	})
	loops.Go(s.pullForGetsLoop)
	loops.Go(func() { s.quick.Run(s.ctx, func() shardapi.Code { return s.pull(shardclient.Read{}) }) })
	loops.Go(s.mirrorLoop)
	loops.Wait()
}

// pullForGetsLoop asks the ordering group for the gets that have come, and meanwhile has the followers confirm this leader for them.
func (s *stripe) pullForGetsLoop() {
	atOnce := 1
	if s.self.Shard.Class.Policy().Floods { // its questions go with its reports
		atOnce = reportsAtOnce
	}
	gap := func() time.Duration { // or busy stripes would keep the ordering leader busy
		return max(topology.GapAfter(time.Duration(s.getTook.Load())), s.order.View().Pace)
	}
	s.byKey.RunPaced(s.ctx, gap, atOnce, func() shardapi.Code {
		s.drive(s.proposer.ConfirmDeferred)
		return s.pull(shardclient.Read{Linearizable: true, ByKey: true})
	})
}

// progress is zero until the state has been loaded.
func (s *stripe) progress() *state.Progress {
	if p := s.store.Load().Progress(); p != nil {
		return p
	}
	return new(state.Progress)
}

// stripingRefuses reports whether a stripe or an ordering group cannot take a write just now.
func (c *core) stripingRefuses(command *shardapi.Command) bool {
	if c.stripe != nil {
		p := c.stripe.progress()
		return p.Held.Slots-p.Ran.Slots > maxUnorderedWrites || p.WaitingBytes > maxStalledBytes && c.stripe.stalledFor() > stalledAfter
	}
	store := c.store.Load()
	return store.Orders() && (store.MayLackLease(command) || command.Op == shardapi.OpDeleteAcross && store.Backlogged())
}

// wrap makes the stripe's entry for a batch.
func (s *stripe) wrap(entry []byte, b *proposer.Batch) []byte {
	s.mu.Lock()
	epoch := s.node.Status().Epoch
	s.mu.Unlock()
	return s.progress().Wrap(entry, epoch, b.Slots(), b.Permit())
}

// hold is what a stripe does with a committed entry: it keeps it until it has revisions.
// The batch, if there is one, is answered when the entry runs.
func (s *stripe) hold(entry *raftpb.Entry, b *proposer.Batch, answerer state.Answerer) error {
	if b != nil && b.Len() > 0 && entry.GetIndex() > s.progress().Held.Index {
		s.unanswered[entry.GetIndex()] = b.Keep()
		s.unrun.Add(1)
	}
	if b == nil || b.MayCreateResourcePrefix() {
		s.prefixKeys.doubt(entry.GetIndex())
	}
	defer signal(s.unreported)
	return s.store.Load().Hold(entry.GetIndex(), entry.GetTerm(), entry.GetData(), answerer)
}

// answerHeld is the applier's state.Answerer. A write takes up its router's credit until it has run.
func (a *applier) answerHeld(index uint64) (func(int, shardapi.Reply), func()) {
	s := a.stripe
	b := s.unanswered[index]
	answer, finish := a.answerer(b)
	if b == nil {
		return answer, finish
	}
	return answer, func() {
		delete(s.unanswered, index)
		s.unrun.Add(-1)
		s.mu.Lock()
		s.deliveredLocked(b)
		s.wakeProposerLocked()
		s.mu.Unlock()
		finish()
	}
}

// An orderReply carries directives from the ordering group to the applier.
type orderReply struct {
	shardapi.Directives
	followed chan struct{} // closed afterwards, unless it is nil
}

func (s *stripe) learn(l *orderReply, answerer state.Answerer) error {
	if l.followed != nil {
		defer close(l.followed)
	}
	if faults.Enabled && faults.For(s.RunDir, s.DataDir).On(faults.Unordered) {
		return nil
	}
	store := s.store.Load()
	if !s.readable.Load() && !store.Stats().Incomplete || store.Progress() == nil {
		return nil // a new epoch may be about to begin, and all replicas must enter it from the same state
	}
	if !s.leads() {
		if err := store.HoldOrdered(l.Directives, s.log.Entries, answerer); err != nil {
			return err
		}
	}
	err := store.Learn(l.Directives, answerer)
	if s.learnedAt.Store(int64(s.now())); store.Behind() {
		signal(s.proposer.wake)
	}
	return err
}

func (s *stripe) leads() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.role.serving
}

// reportLoop, while this replica leads, reports its committed entries to the ordering group, which gives them revisions.
func (s *stripe) reportLoop() {
	ticket := admission.Ticket{Level: admission.System, Cost: admission.Cost(0)}
	for s.awaitSignal(s.unreported) {
		p := s.progress()
		report := p.Report
		if _, mirrors := p.Mirror(); mirrors || !s.leads() || s.reported.Swap(report.Held.Index) == report.Held.Index {
			continue
		}
		due := s.compactTo.take()
		report.Compact, report.CompactForDisk = due.Revision, due.ForDisk
		report.Dozes = s.doze.on.Load()
		report.NoResourcePrefix = s.prefixKeys.absent(s.store.Load(), &report, s.now())
		if all := s.lookout.everywhere.Load(); all != nil && all.Epoch == report.Epoch {
			report.Everywhere = all.Logged
		}
		reply := s.order.Do(s.ctx, shardapi.OpReport, report.Append(nil), ticket)
		if store := s.store.Load(); reply.Code == shardapi.ClaimWanted && store.Progress() != nil && s.orderHasVersion() {
			reply = s.order.Do(s.ctx, shardapi.OpReport, store.Claim().Append(nil), ticket)
		}
		s.disowned.Store(reply.Code == shardapi.StripeAway)
		if d, err := shardapi.ParseDirectives(reply.Body); reply.Code == shardapi.OK && err == nil {
			s.applyJobs.put(applyJob{orderReply: &orderReply{Directives: d}})
			s.passOn(reply.Body)
			if n := len(d.List); n > 0 && d.List[n-1].Number < d.Issued {
				s.quick.Next()
			}
		} else if reply.Code != shardapi.StripeAway && s.await(time.After(reportRetry)) {
			s.reportAgain()
		}
	}
}

// orderHasVersion reports whether the ordering group runs by this stripe's cluster version, or a later one.
// A recovery raises the stripe's, and its claim must be judged by those rules.
func (s *stripe) orderHasVersion() bool {
	ctx, cancel := context.WithTimeout(s.ctx, shardapi.ResendWithin)
	defer cancel()
	reply := s.order.Read(ctx, shardclient.Read{Op: shardapi.OpEditions})
	order, err := shardapi.ParseEditions(reply.Body)
	return reply.Code == shardapi.OK && err == nil && order.Version >= s.versions.least()
}

// passOn gives the followers the answer to a report, so that they need not ask the ordering group.
// If no router reads from them, it waits for the next entry or heartbeat.
func (s *stripe) passOn(directives []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tellPeersLocked(frameDirectives, directives, !s.self.Shard.LeadersOnly())
}

func (s *stripe) tellPeersLocked(kind link.Kind, payload []byte, atOnce bool) {
	for _, p := range s.peers {
		if p.conn == nil {
			continue
		}
		if p.conn.Queue(kind, func(b []byte) []byte { return append(b, payload...) }); atOnce {
			p.conn.Flush()
		}
	}
}

// hearDirectives takes what a leader has passed on. They are the ordering group's committed state, and so are as good as a late answer of its own.
func (s *stripe) hearDirectives(from uint64, payload []byte) {
	d, err := shardapi.ParseDirectives(payload)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && s.node.Status().Leader == from { // which is of this replica's history
		s.applyJobs.put(applyJob{orderReply: &orderReply{Directives: d}})
	}
}

func (s *stripe) reportAgain() {
	s.reported.Store(math.MaxUint64)
	signal(s.unreported)
}

func (c *core) awaitSignal(wake <-chan struct{}) bool {
	select {
	case <-wake:
		return true
	case <-c.ctx.Done():
		return false
	}
}

// pull asks the ordering group for directives, with a read of the kind of q. It returns OK if the replica then has all that the shard had when it began.
func (s *stripe) pull(q shardclient.Read) shardapi.Code {
	patience := settleWithin
	if q.Linearizable { // it may have to wait for a far client's write
		patience = shardapi.ResendWithin
	}
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	for {
		before := s.progress()
		q.Op, q.Body = shardapi.OpDirectives, shardapi.Report{Edition: before.Edition, Stripe: before.Stripe, Done: before.Done}.Append(nil)
		reply := s.order.Read(ctx, q)
		d, err := shardapi.ParseDirectives(reply.Body)
		if reply.Code != shardapi.OK || err != nil {
			return shardapi.Resend
		}
		l := &orderReply{Directives: d, followed: make(chan struct{})}
		s.applyJobs.put(applyJob{orderReply: l})
		if !s.awaitSignal(l.followed) {
			return shardapi.Resend
		}
		switch after := s.progress(); {
		case after.Knows(d):
			return shardapi.OK
		case after.Done >= d.Issued || after.Done == before.Done:
			return shardapi.Resend
		}
	}
}

// catchUp readies the state for a read, and reports false if the read must be sent again. A linearizable one has waited for the
// stripe's own log. It must also see those writes run, and all that the ordering group has decided for the shard.
func (s *stripe) catchUp(q question) bool {
	if q.Op == shardapi.OpKeepUp {
		return s.hearsFromOrder()
	}
	if !q.Linearizable {
		behind := func() bool { return s.store.Load().Stats().Revision < q.MinRevision }
		if behind() {
			s.awaitAnswers(behind)
		}
		if behind() || q.Op == shardapi.OpHashKV || q.Op == shardapi.OpHashCheckpoint { // a compaction takes no revision, and hashes compare only once all have heard of it
			s.quick.Next()
		}
		return true
	}
	held := s.progress().Held.Slots
	pull := q.pull
	if pull == nil {
		pull = s.fresh.Next()
	} else {
		defer func() { s.getTook.Store(int64(s.now() - q.pulledAt)) }()
	}
	if !s.awaitSignal(pull.Done) || pull.Answer != shardapi.OK {
		return false
	}
	for floorKept, deadline := s.progress().FloorKept, s.now()+settleWithin; ; {
		p := s.progress()
		if q.pull != nil { // which may have come before the floor that has skipped one of those writes
			floorKept = p.FloorKept
		}
		ran := p.Ran.Slots >= held || q.runThrough != 0 && p.Ran.Index >= q.runThrough
		if ran && p.Logged >= floorKept {
			return true
		}
		select {
		case <-p.Outdated:
		case <-time.After(deadline - s.now()):
			return false
		}
	}
}

// hearsFromOrder asks the ordering group for directives, and reports whether it answered and has a leader in reach.
func (s *stripe) hearsFromOrder() bool {
	began := s.now()
	return s.awaitSignal(s.quick.Next().Done) && time.Duration(s.learnedAt.Load()) >= began && s.order.View().Healthy
}

// awaitAnswers waits briefly for the entries that are in the log to run, as long as a read is behind.
func (s *stripe) awaitAnswers(behind func() bool) {
	last, _ := s.log.LastIndex() // a log that fails ends the core
	for p, late := s.progress(), time.After(answerWithin); p.Ran.Index < last && behind(); p = s.progress() {
		select {
		case <-p.Outdated:
		case <-late:
			return
		}
	}
}

// EmptyState returns the state with which a group is founded.
func EmptyState(group *topology.Shard) *state.Store {
	switch {
	case group.IsSpare():
		return state.NewMirror(group.Edition, group.Stripe)
	case group.Whole != nil:
		return state.NewStripe(group.Edition, group.Stripe)
	case len(group.Stripes) > 0:
		return state.NewOrder(group.Edition)
	default:
		return state.New()
	}
}

// checkStriping refuses a state whose role (plain shard, stripe or ordering group) is not the one in the cluster file.
// It also forgets the writes that were waiting on the previous state.
func (c *core) checkStriping(store *state.Store) error {
	group, p, edition := c.self.Shard, store.Progress(), store.Stats().Edition
	if p == nil && edition.Number == group.Edition.Number && edition != group.Edition || (p != nil) != (group.Whole != nil) || p != nil && p.Stripe != group.Stripe {
		return fmt.Errorf("the data is not that of %s with the stripes that the cluster file gives it", group.Name)
	}
	if c.stripe != nil {
		clear(c.stripe.unanswered)
		c.stripe.unrun.Store(0)
	}
	return nil
}
