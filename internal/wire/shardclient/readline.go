package shardclient

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/keyspace.git/internal/wire/brief"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/held"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// readsPerLine small reads share a connection, and so their system calls, before another is used.
const readsPerLine = 16

// While a replica has yet to answer mostAbandoned reads of a line that nobody awaits, the line sends no more.
// Their callers' turns have gone to others, so nothing else bounds what would pile up at the replica.
const mostAbandoned = 64

// readLines are connections for one purpose. One moves large answers at the pace of a single core.
type readLines [4]readLine

// pick returns the first line with fewer than full reads under way, or else the least busy.
func (ls *readLines) pick(full int32) *readLine {
	least := &ls[0]
	for i := range ls {
		if load := ls[i].load.Load(); load < full {
			return &ls[i]
		} else if load < least.load.Load() {
			least = &ls[i]
		}
	}
	return least
}

// load returns how many reads are under way.
func (ls *readLines) load() (reads int32) {
	for i := range ls {
		reads += ls[i].load.Load()
	}
	return reads
}

func (r *replica) lineFor(q Read) (*readLine, link.Purpose) {
	switch {
	case q.ForFeed: // a replica pushes for one read on a connection, and a reader that is full holds that up
		return r.chases.pick(1), link.Feed
	case q.Bulk:
		return r.bulk.pick(1), link.Bulk
	case q.Op == shardapi.OpChanges && !q.Linearizable:
		return &r.feed, link.Feed
	case r.member.Shard.Wide(): // the other stripes keep the other cores busy
		return &r.reads[0], link.Reads
	default:
		return r.reads.pick(readsPerLine), link.Reads
	}
}

// A readLine is a connection that carries many reads at once. It is dialed on
// first use, and answers Resend to all that are waiting when it breaks.
type readLine struct {
	load atomic.Int32 // reads under way

	mu        sync.Mutex
	conn      *link.Conn
	early     []shardapi.ReadRequest // not yet sent, in the order of their IDs
	abandoned map[uint64]struct{}    // sent and called off, but not yet answered
	lastID    uint64
	waiting   map[uint64]waiter // nil while neither dialing nor connected
}

// A waiter is where the replies to one read go.
type waiter struct {
	answer       chan<- result
	partial      func(shardapi.Reply, func())
	op           shardapi.Op
	dictionaries packing.Set // with which its replies are to be unpacked
	refers       bool        // they may have references
	fed          *held.Fed
	bulk         bool
	client       *Client
}

// receive returns a reply as its reader's own, with the values of a page plain.
func (w *waiter) receive(conn *link.Conn, reply shardapi.Reply) result {
	if w.op == shardapi.OpChanges && reply.Code == shardapi.OK {
		return w.receiveChanges(reply)
	}
	r, unpacked := unpack(w.op, reply, w.dictionaries)
	if !unpacked {
		r.Reply, r.refers = reply, w.refers
		r.Body, r.buffer = conn.Keep(reply.Body)
	}
	return r
}

func (w *waiter) receiveChanges(reply shardapi.Reply) (r result) {
	withValues := func(restore func([]brief.Change) error) (err error) {
		r, err = expand(reply, w.dictionaries, restore)
		return err
	}
	if !w.refers {
		if withValues(nil) != nil {
			return failure(shardapi.Malformed)
		}
	} else if err := w.fed.Take(w.client.holding.own, withValues); err != nil {
		w.client.options.Log.Info("a page of changes will be read again, with all its values", "cause", err)
		return failure(shardapi.Resend)
	}
	return r
}

func (l *readLine) send(c *Client, target *replica, purpose link.Purpose, q Read, answer chan<- result) (id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == nil {
		l.waiting, l.abandoned = map[uint64]waiter{}, map[uint64]struct{}{}
		go l.run(c, target, purpose)
	}
	l.lastID++
	dictionaries := c.dictionariesFor(q)
	request := shardapi.ReadRequest{ID: l.lastID, Op: q.Op, Linearizable: q.Linearizable, ByKey: q.ByKey, Cheap: q.Cheap, MinRevision: q.MinRevision, Reign: q.reign, Body: q.Body}
	request.Dictionaries = dictionaries.ids
	if q.PackedWith != nil {
		dictionaries.set = nil // the caller unpacks
	}
	l.waiting[l.lastID] = waiter{answer: answer, partial: q.Partial, op: q.Op, dictionaries: dictionaries.set, fed: q.Fed, bulk: q.Bulk, client: c}
	if l.takesReadsLocked() {
		l.sendLocked(c, request)
	} else {
		early := request
		early.Body = bytes.Clone(q.Body)
		l.early = append(l.early, early)
	}
	return l.lastID
}

func (l *readLine) takesReadsLocked() bool { return l.conn != nil && len(l.abandoned) < mostAbandoned }

func (l *readLine) sendLocked(c *Client, request shardapi.ReadRequest) {
	w := l.waiting[request.ID]
	if request.Held = c.heldFor(l.conn, request, w.fed, w.bulk); request.Held != nil {
		w.refers = true
		l.waiting[request.ID] = w
	}
	if request.ByKey && request.Linearizable && l.conn.Version >= version.KeyReads {
		l.conn.Send(shardapi.FrameKeyRead, request.Append)
	} else {
		l.conn.Send(shardapi.FrameRead, request.Append)
	}
}

func (l *readLine) sendEarlyLocked(c *Client) {
	if l.takesReadsLocked() {
		for _, request := range l.early {
			l.sendLocked(c, request)
		}
		l.early = nil
	}
}

// receivedBytes returns what the line's present connection has brought.
func (l *readLine) receivedBytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil {
		return 0
	}
	return l.conn.ReceivedBytes()
}

// forget stops waiting for a read, and calls it off if it has not been answered.
func (l *readLine) forget(id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, waits := l.waiting[id]; !waits {
		return
	}
	delete(l.waiting, id)
	if i, unsent := slices.BinarySearchFunc(l.early, id, func(q shardapi.ReadRequest, id uint64) int { return cmp.Compare(q.ID, id) }); unsent {
		l.early = slices.Delete(l.early, i, i+1)
		return
	}
	l.abandoned[id] = struct{}{}
	l.conn.Send(shardapi.FrameCancel, func(b []byte) []byte { return codec.AppendUint(b, id) })
}

// answered ends a read, and returns its waiter, which has no channel if there was none.
func (l *readLine) answered(c *Client, id uint64) waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.waiting[id]
	delete(l.waiting, id)
	delete(l.abandoned, id)
	l.sendEarlyLocked(c)
	return w
}

// passPartial hands over a reply that is not the read's last, unless nobody waits for it any more.
func (l *readLine) passPartial(conn *link.Conn, a shardapi.ReadAnswer) error {
	l.mu.Lock()
	w := l.waiting[a.ID]
	l.mu.Unlock()
	if w.partial == nil {
		return nil
	}
	r := w.receive(conn, shardapi.Reply{Revision: a.Reply.Revision, Body: a.Reply.Body})
	if r.Code != shardapi.OK {
		return packing.ErrCorrupt // the pages after it would leave a gap
	}
	w.partial(r.Reply, r.buffer.Recycle)
	return nil
}

func (l *readLine) run(c *Client, target *replica, purpose link.Purpose) {
	defer l.hangUp()
	address, there, release := target.member.Locate(*target.wanted.Load())
	defer release()
	if !c.tenure().Await(there) {
		return
	}
	conn, err := link.Dial(there, address, c.options.Trust.ClientTLSTo(c.options.Cluster.PassesFor(target.member)), c.hello(target, purpose))
	if err != nil {
		return
	}
	defer conn.CloseWith(there)()
	defer c.options.Trust.HoldDialed(conn.TLS, conn.Close)()

	l.mu.Lock()
	l.conn = conn
	l.sendEarlyLocked(c)
	l.mu.Unlock()

	for {
		kind, payload, err := conn.Receive()
		if err != nil {
			return
		}
		if kind == shardapi.FrameReadStamp {
			if c.hearReadStamp(target, payload) != nil {
				return
			}
			continue
		}
		a, err := shardapi.ParseReadAnswer(payload)
		if err != nil {
			return
		}
		if a.Reply.Code == shardapi.Partial {
			if l.passPartial(conn, a) != nil {
				return
			}
		} else if w := l.answered(c, a.ID); w.answer != nil {
			w.answer <- w.receive(conn, a.Reply)
		}
	}
}

func (l *readLine) hangUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range l.waiting {
		w.answer <- failure(shardapi.Resend)
	}
	l.conn, l.early, l.waiting, l.abandoned = nil, nil, nil, nil
}
