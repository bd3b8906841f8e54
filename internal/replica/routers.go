package replica

import (
	"time"

	"keyspace/internal/admission"
	"keyspace/internal/codec"
	"keyspace/internal/etcdwire"
	"keyspace/internal/link"
	"keyspace/internal/shardapi"
	"keyspace/internal/state"
	"keyspace/internal/topology"
)

const (
	beaconEvery     = 250 * time.Millisecond
	busyBeaconEvery = 40 * time.Millisecond // to a router that is writing, whose window may move
	busyFor         = time.Second           // after its last write

	// Each key costs about this much beyond its own bytes, which a flood of tiny objects must pay for.
	keyOverheadBytes = 100
	leaseBytes       = 100 // of a TTL lease
)

// A router is one router's write connection.
type router struct {
	conn *link.Conn

	// The core's lock guards these.
	flows             int // with writes waiting there
	wroteAt, beaconAt time.Duration
}

func (r *router) answer(seq, term uint64, reply shardapi.Reply) {
	r.conn.Queue(shardapi.FrameWriteAnswer, shardapi.WriteAnswer{Seq: seq, Term: term, Reply: reply}.Append)
}

func (r *router) busy(now time.Duration) bool { return r.wroteAt != 0 && now-r.wroteAt < busyFor }

// serveRouter takes a router's writes until the connection ends.
func (c *core) serveRouter(conn *link.Conn) {
	r := &router{conn: conn}
	c.mu.Lock()
	c.routers[r] = struct{}{}
	c.sendBeaconsLocked(false)
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		delete(c.routers, r)
		c.mu.Unlock()
	}()

	in := intake{core: c, from: r}
	for {
		kind, payload, err := conn.Receive()
		if err == nil {
			err = in.take(kind, payload)
		}
		if err != nil {
			return
		}
		if !conn.More() || len(in.received.commands) >= fullBatchBytes {
			in.pass()
		}
	}
}

// An intake checks one router's writes outside the core's lock, and passes them on in groups.
type intake struct {
	*core
	from     *router
	request  etcdwire.Request
	received batch
	refused  bool
}

func (in *intake) take(kind link.Kind, payload []byte) error {
	if kind == shardapi.FrameDemand {
		r := codec.NewReader(payload)
		in.mu.Lock()
		in.from.flows = int(uint32(r.Uint()))
		in.mu.Unlock()
		return r.Err()
	}
	w, err := shardapi.ParseWriteRequest(payload)
	if err != nil {
		return err
	}
	if refusal := in.check(w); refusal.Code != shardapi.OK {
		in.from.answer(w.Command.Seq, w.Term, refusal)
		in.refused = true
		return nil
	}
	if w.Term != in.received.term {
		in.pass()
	}
	in.received.add(in.from, w)
	return nil
}

func (in *intake) pass() {
	if len(in.received.writes) > 0 {
		in.enqueue(in.from, &in.received)
		in.received.reset()
	}
	if in.refused {
		in.from.conn.Flush()
		in.refused = false
	}
}

// check decides whether a write may enter the log.
func (in *intake) check(w shardapi.WriteRequest) shardapi.Reply {
	op := w.Command.Op
	if !op.IsWrite() || op == shardapi.OpNewEpoch || w.Command.Session == 0 {
		return shardapi.Reply{Code: shardapi.Malformed}
	}
	if op == shardapi.OpLeaseGrant && !w.InDoubt {
		// A lease has no tenant, so it is refused last.
		if retryAfter, refuse := admission.OverBudget(budgetUsed(in.store.Load().Stats()), in.BudgetBytes, 0, 1); refuse {
			return shardapi.Reply{Code: shardapi.NoSpace, RetryAfter: retryAfter}
		}
	}
	if op != shardapi.OpPut && op != shardapi.OpTxn {
		return shardapi.Reply{}
	}
	if in.request.Parse(op, w.Command.Body) != nil {
		return shardapi.Reply{Code: shardapi.Malformed}
	}
	for _, span := range in.request.Spans() {
		if !span.Put || topology.EveryShardKey(span.Key) {
			continue
		}
		if !in.Cluster.MayStore(in.self.Shard, span.Key) {
			return shardapi.Reply{Code: shardapi.WrongKey}
		}
		// A write in doubt may be in the log already, and only the log can tell its router.
		if retryAfter, refuse := in.overBudget(span.Key); refuse && !w.InDoubt {
			return shardapi.Reply{Code: shardapi.NoSpace, RetryAfter: retryAfter}
		}
	}
	return shardapi.Reply{}
}

func (c *core) overBudget(key []byte) (retryAfter time.Duration, refuse bool) {
	store := c.store.Load()
	stats := store.Stats()
	used := budgetUsed(stats)
	if used < c.BudgetBytes/2 {
		return 0, false
	}
	held, tenants := store.TenantBytes(key)
	part := float64(held) / float64(max(stats.LiveBytes, 1))
	return admission.OverBudget(used, c.BudgetBytes, int64(part*float64(used)), tenants)
}

func budgetUsed(stats state.Stats) int64 {
	return stats.LiveBytes + keyOverheadBytes*stats.Keys + leaseBytes*stats.Leases
}

// sendBeaconsLocked sends a beacon to each router that is due one, or to all.
func (c *core) sendBeaconsLocked(all bool) {
	now, flows, busy := c.now(), 0, 0
	for r := range c.routers {
		if r.busy(now) {
			flows, busy = flows+r.flows, busy+1
		}
	}
	status, stats := c.node.Status(), c.store.Load().Stats()
	beacon := shardapi.Beacon{
		Epoch: status.Epoch, Term: c.role.term, Index: status.Applied.Index,
		Serving: c.role.serving, Readable: c.role.readable, Healthy: c.role.healthy,
		Clock: now, Revision: stats.Revision, Bytes: stats.LiveBytes + stats.HistoryBytes, BudgetBytes: c.BudgetBytes,
	}
	for r := range c.routers {
		every := beaconEvery
		if r.busy(now) {
			every = busyBeaconEvery
		}
		if !all && r.beaconAt != 0 && now-r.beaconAt < every {
			continue
		}
		if c.role.serving {
			beacon.Window = admission.Share(c.proposer.window.Size(), r.flows, flows, max(busy, 1))
		}
		r.beaconAt = now
		r.conn.Send(shardapi.FrameBeacon, beacon.Append)
	}
}
