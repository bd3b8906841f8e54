package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

const (
	beaconEvery = 250 * time.Millisecond
	// While a large write crosses a thin link, roll calls wait behind it, and only beacons tell its router that there is no cut.
	arrivingBeaconEvery, arrivingBytes = 100 * time.Millisecond, 1 << 10
)

// A router is one router's write connection.
type router struct {
	proposer.Router
	conn      *link.Conn
	claim     *claim
	beaconAt  time.Duration // guarded by the core's lock
	excused   bool          // likewise: that beacon said that the next would be late
	complaint complaint     // likewise
	// accounted is how much had been received at the last frame's end or the last beacon.
	accounted atomic.Int64
}

func (r *router) beaconDue(received int64, now time.Duration) bool {
	since := now - r.beaconAt
	if r.excused && r.Dozes.Load() { // it gets one with the answer to each report
		return since >= beaconEvery+dozingBeatEvery
	}
	return r.beaconAt == 0 || since >= beaconEvery || since >= arrivingBeaconEvery && received-r.accounted.Load() >= arrivingBytes
}

// serveRouter takes a router's writes until the connection ends.
func (c *core) serveRouter(conn *link.Conn, cl *claim) {
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	large := &largeAnswers{conn: conn, waiting: newMailbox[shardapi.WriteAnswer]()}
	go large.send(ctx)

	failedSwaps := newMailbox[*proposer.FailedSwap]()
	r := &router{Router: proposer.Router{Conn: conn, SendLarge: large.put, Reread: failedSwaps.put}, conn: conn, claim: cl}
	go c.answerFailedSwaps(ctx, r, failedSwaps)
	c.mu.Lock()
	c.routers[r] = struct{}{}
	c.sendBeaconsLocked(false)
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		delete(c.routers, r)
		c.proposer.Forget(&r.Router)
		c.mu.Unlock()
	}()

	in := intake{core: c, from: r, ttls: map[int64]time.Duration{}}
	for {
		kind, payload, err := conn.Receive()
		if r.accounted.Store(conn.ReceivedBytes()); err == nil {
			c.rouse()
			err = in.take(kind, payload)
		}
		if err != nil {
			return
		}
		if !conn.More() || in.received.Full() {
			in.pass()
		}
	}
}

// An intake checks one router's writes outside the core's lock, and passes them on in groups.
type intake struct {
	*core
	from     *router
	request  etcdwire.Request
	received proposer.Batch
	refused  bool
	leases   leaseRation
	ttls     map[int64]time.Duration // of the TTL leases lately seen
}

func (in *intake) take(kind link.Kind, payload []byte) error {
	if kind == shardapi.FrameUnreached {
		return in.hearUnreached(in.from, payload)
	}
	if kind == shardapi.FrameHold {
		return in.takeHold(payload)
	}
	if kind == shardapi.FrameRelease {
		return in.takeRelease(payload)
	}
	if kind == shardapi.FrameDemand {
		demand, err := shardapi.ParseDemand(payload)
		in.received.AddDemand(demand)
		return err
	}
	w, err := shardapi.ParseWriteRequest(payload)
	if err != nil {
		return err
	}
	if refusal := in.check(w); refusal.Code != shardapi.OK {
		in.from.Refuse(&w, refusal)
		in.refused = true
		return nil
	}
	unsure := w.InDoubt && in.boundsUnsureCreate(w.Command.Op)
	w.Command.Unaffordable = unsure || w.InDoubt && in.lacksSpaceAgain(w)
	if in.from.conn.Version < version.KeyReads && !w.Permit.IsZero() && in.settlesByKey() {
		w.Tied = true // its router is being hung up on, and cannot show that no read of its key has overtaken it
	}
	if !in.received.Takes(&w) {
		in.pass()
	}
	in.received.Add(&in.from.Router, &w)
	if unsure {
		in.received.RefuseAs(shardapi.Compacted)
	}
	in.nameKeys(&w.Command)
	if op := w.Command.Op; in.stripe != nil && (op == shardapi.OpPut || op == shardapi.OpTxn) {
		in.received.NameLeases(&in.request)
	} else if op == shardapi.OpReport {
		report, _ := shardapi.ParseReport(w.Command.Body) // the state refuses a malformed one
		in.from.Dozes.Store(report.Dozes)
	}
	return nil
}

// nameKeys follows check, which has parsed a Put or a Txn.
func (in *intake) nameKeys(c *shardapi.Command) {
	if c.Op == shardapi.OpPut || c.Op == shardapi.OpTxn || c.Op == shardapi.OpDeleteRange && in.request.Parse(c.Op, c.Body) == nil {
		in.received.NameKeys(&in.request)
	} else if decidesIntent(c) {
		in.received.NameKeys(new(etcdwire.Request))
	}
}

// decidesIntent reports whether a command ends a lease only if that still has an intent. Gets of its keys wait for the intent, and need not overtake it.
func decidesIntent(c *shardapi.Command) bool {
	switch c.Op {
	case shardapi.OpLeaseRevoke:
		intent, _ := etcdwire.Int(c.Body, shardapi.IntentField)
		return intent != 0 && uint64(intent) != shardapi.NoParts
	case shardapi.OpPartEnd:
		change, err := shardapi.ParsePartChange(c.Body)
		return err == nil && change.Replaces != 0 && change.Replaces != shardapi.NoParts
	}
	return false
}

func (in *intake) takeHold(payload []byte) error {
	hold, err := shardapi.ParseHold(payload)
	if err == nil {
		in.pass()
		in.drive(func(n *consensus.Node) { in.proposer.Held(n, &in.from.Router, hold, in.now()) })
	}
	return err
}

func (in *intake) takeRelease(payload []byte) error {
	release, err := shardapi.ParseRelease(payload)
	if err == nil {
		in.drive(func(n *consensus.Node) { in.proposer.Released(n, &in.from.Router, release, in.now()) })
	}
	return err
}

func (in *intake) pass() {
	if in.received.Len() > 0 {
		in.enqueue(in.from, &in.received)
	}
	if in.refused {
		in.from.conn.Flush()
		in.refused = false
	}
}

// check decides whether a write may enter the log.
func (in *intake) check(w shardapi.WriteRequest) shardapi.Reply {
	op := w.Command.Op
	if !op.IsWrite() || op == shardapi.OpNewEpoch || op == shardapi.OpAddDictionary || op == shardapi.OpSweep ||
		op == shardapi.OpCheckpoint || op == shardapi.OpVerdict || op == shardapi.OpRaiseFloor || op == shardapi.OpExclude || w.Command.Session == 0 {
		return shardapi.Reply{Code: shardapi.Malformed}
	}
	if w.Tied && w.Permit.IsZero() && len(in.self.Shard.Served().Stripes) > 0 { // it has no permit, so no read would settle it
		return shardapi.Reply{Code: shardapi.Malformed}
	}
	if op == shardapi.OpPut || op == shardapi.OpTxn {
		if in.request.ParseCommand(&w.Command) != nil {
			return shardapi.Reply{Code: shardapi.Malformed}
		}
		for i := range in.request.Ops {
			if put := &in.request.Ops[i]; put.Kind == etcdwire.Put && !in.Cluster.EveryShardKey(put.Key) && !in.Cluster.MayStore(in.self.Shard.Served(), put.Key) {
				return shardapi.Reply{Code: shardapi.WrongKey}
			}
		}
	}
	if in.comparer.suspended() || op == shardapi.OpReport && in.isOfCalledOffStripe(w.Command.Body) {
		return shardapi.Reply{Code: shardapi.Resend}
	}
	if w.InDoubt {
		return shardapi.Reply{} // it may be in the log already, and only the log can tell its router
	}
	if in.stripe != nil && op != shardapi.OpMirror && op != shardapi.OpOpenSession && in.stripe.mirrors() {
		return shardapi.Reply{Code: shardapi.Resend}
	}
	if in.boundsUnsureCreate(op) {
		return shardapi.Reply{Code: shardapi.Compacted}
	}
	if in.stripingRefuses(&w.Command) || in.leases.refuses(&w.Command, in.store.Load().QueuedDirectives, in.now) {
		return proposer.Crowded
	}
	return in.afford(w)
}

// boundsUnsureCreate needs a Txn to have been parsed.
func (in *intake) boundsUnsureCreate(op shardapi.Op) bool {
	return op == shardapi.OpTxn && in.store.Load().BoundsUnsureCreate(&in.request)
}

func (c *core) beaconLocked(now time.Duration) shardapi.Beacon {
	status, stats := c.node.Status(), c.store.Load().Stats()
	healthy := c.role.healthy && (!c.role.serving || !c.unordered())
	beacon := shardapi.Beacon{
		History: status.Name(), Epoch: status.Epoch, HasEpoch: true, Term: c.role.term, Index: status.Applied.Index,
		Serving: c.role.serving, Readable: c.role.readable, Healthy: healthy, Stalled: c.stripe != nil && c.stripe.lookout.stopped.Load(), LinkTaken: c.relayer.linkTaken(),
		Dozing: c.role.dozing, Clock: now, Revision: stats.Revision, Bytes: stats.LiveBytes + stats.HistoryBytes, BudgetBytes: c.Share().BudgetBytes,
		Dictionary: stats.Dictionary, Dictionaries: c.store.Load().Dictionaries().Sum(),
		Roster: status.Roster, Voters: len(status.Voters), Voteless: !slices.Contains(status.Voters, c.self.RaftID),
	}
	if c.role.suspended {
		beacon.Serving, beacon.Readable, beacon.Healthy = false, false, false
	}
	if beacon.Serving && stats.Version >= version.KeyReads {
		beacon.Stamp = c.proposer.Stamp(now)
	}
	beacon.LinkCritical = c.link.carriesCriticalLeader(beacon.Serving && c.self.Shard.Class.Policy().Protected)
	return beacon
}

// sendBeaconsLocked sends a beacon to each router that is due one, or to all.
func (c *core) sendBeaconsLocked(all bool) {
	now := c.now()
	beacon := c.beaconLocked(now)
	for r := range c.routers {
		if beacon.SentPerSecond == 0 && r.conn.Remote() && c.sharesFeeds() {
			beacon.SentPerSecond = c.link.sentPerSecond(now)
		}
		switch {
		case !all && !r.beaconDue(r.conn.ReceivedBytes(), now):
		case c.honours(r.claim):
			r.queueBeacon(beacon)
			r.conn.Flush()
		default:
			r.conn.Close() // it dials again, and is told why
		}
	}
}

func (r *router) queueBeacon(b shardapi.Beacon) {
	b.SilentFor, b.Dozing = r.conn.SilentFor(), b.Dozing || r.Dozes.Load() && b.Serving
	r.beaconAt, r.excused = b.Clock, b.Dozing
	r.accounted.Store(r.conn.ReceivedBytes())
	r.conn.Queue(shardapi.FrameBeacon, b.Append)
}

// sharesFeeds reports whether routers choose which of the group's replicas sends them changes.
func (c *core) sharesFeeds() bool { return !c.self.Shard.Wide() && !c.store.Load().Orders() }
