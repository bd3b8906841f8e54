package stripes

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A modelShard stands for the replicas of a striped shard, and the connections to them. It needs a fake clock.
type modelShard struct {
	hop        time.Duration // each way
	inFlight   int           // the pages that a connection holds
	failOneIn  int           // of the pages, or none if it is 0
	olderBuild bool          // its replicas push no frontier, and no page without events

	mu        sync.Mutex
	random    *rand.Rand
	changed   chan struct{} // closed when anything below changes
	frontier  shardapi.Frontier
	events    [][]event // of each stripe
	reached   []int64   // by each stripe
	down      []bool
	requests  int
	sentBytes int
}

const (
	modelValueBytes = 1 << 10
	pagesInFlight   = 4
	theOrder        = -1
)

func newModelShard(stripes int, seed uint64) *modelShard {
	return &modelShard{
		hop: time.Millisecond, inFlight: pagesInFlight, random: rand.New(rand.NewPCG(seed, 0)), changed: make(chan struct{}),
		frontier: shardapi.Frontier{Revision: 1, Last: make([]int64, stripes), Terms: make([]uint64, stripes)},
		events:   make([][]event, stripes), reached: make([]int64, stripes), down: make([]bool, stripes),
	}
}

func (m *modelShard) connect() *Client {
	var stripes []Shard
	for number := range m.events {
		stripes = append(stripes, modelGroup{shard: m, number: number})
	}
	return New(modelGroup{shard: m, number: theOrder}, stripes, noGap)
}

func (m *modelShard) update(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	close(m.changed)
	m.changed = make(chan struct{})
}

func (m *modelShard) draw(below int) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.random.IntN(below)
}

// write takes a revision in one stripe, which hears of it after a delay. Without an event it is like a failed Txn.
func (m *modelShard) write(stripe int, hasEvent bool, delay time.Duration) (revision int64) {
	m.update(func() {
		m.frontier.Revision++
		revision = m.frontier.Revision
		m.frontier.Last[stripe] = revision
		if hasEvent {
			m.addEventLocked(stripe)
		}
	})
	time.AfterFunc(delay, func() { m.update(func() { m.reached[stripe] = max(m.reached[stripe], revision) }) })
	return revision
}

// deleteRange changes all stripes at one revision. They hear of it only with a later write, or when they are asked.
func (m *modelShard) deleteRange() (revision int64) {
	m.update(func() {
		m.frontier.Revision++
		revision = m.frontier.Revision
		for stripe := range m.events {
			m.frontier.Last[stripe] = revision
			m.addEventLocked(stripe)
		}
	})
	return revision
}

func (m *modelShard) addEventLocked(stripe int) {
	kv := etcdwire.KeyValue{Key: fmt.Appendf(nil, "key-%02d", stripe), Value: make([]byte, modelValueBytes), Mod: m.frontier.Revision, Version: 1}
	m.events[stripe] = append(m.events[stripe], event{revision: kv.Mod, key: kv.Key, raw: etcdwire.AppendEvent(nil, &kv, nil)})
}

// between returns the shard's events after one revision, and through another, as a reply must have them.
func (m *modelShard) between(after, through int64) (raw []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var all []event
	for _, list := range m.events {
		all = append(all, upTo(list, max(after, through))[len(upTo(list, after)):]...)
	}
	slices.SortFunc(all, func(a, b event) int { return compareEvents(&a, &b) })
	for _, e := range all {
		raw = append(raw, e.raw...)
	}
	return raw
}

// A modelGroup is the ordering group or a stripe.
type modelGroup struct {
	strandedGroup
	shard  *modelShard
	number int
}

// A modelFrame is a reply on its way.
type modelFrame struct {
	reply   shardapi.Reply
	last    bool
	arrives time.Time
}

func (g modelGroup) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	reply, _ := g.Borrow(ctx, q)
	return reply
}

// Borrow is as unhelpful as shardclient's may be: pages still come after the read has failed.
func (g modelGroup) Borrow(ctx context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	m := g.shard
	m.update(func() { m.requests++ })
	serving, hangUp := context.WithCancel(ctx)
	defer hangUp()
	frames, answer := make(chan modelFrame, m.inFlight), make(chan shardapi.Reply, 2)
	go func() {
		defer close(frames)
		g.serve(serving, q, frames)
	}()
	go g.receive(q, frames, answer)
	for {
		select {
		case reply := <-answer:
			return reply, nil
		case <-q.Urges:
			m.update(func() { m.requests++ })
			time.AfterFunc(m.hop, g.pull)
		case <-ctx.Done():
			return shardapi.Reply{Code: shardapi.Unknown}, nil
		}
	}
}

func (g modelGroup) receive(q shardclient.Read, frames <-chan modelFrame, answer chan<- shardapi.Reply) {
	failed := false
	for frame := range frames {
		time.Sleep(time.Until(frame.arrives))
		if !failed && g.shard.failOneIn > 0 && g.shard.draw(g.shard.failOneIn) == 0 {
			failed = true
			answer <- shardapi.Reply{Code: shardapi.Resend}
			time.Sleep(time.Duration(g.shard.draw(4)) * g.shard.hop)
		}
		if frame.last {
			answer <- frame.reply
		} else {
			q.Partial(frame.reply, func() { clear(frame.reply.Body) })
		}
	}
}

// pull has a stripe hear from the ordering group.
func (g modelGroup) pull() {
	if m := g.shard; g.number != theOrder {
		m.update(func() { m.reached[g.number] = m.frontier.Revision })
	}
}

// await returns when the group reaches a revision, and reports false if ctx ends first.
func (g modelGroup) await(ctx context.Context, revision int64) bool {
	for m := g.shard; ; {
		m.mu.Lock()
		reached, changed := m.frontier.Revision, m.changed
		if g.number != theOrder {
			reached = m.reached[g.number]
		}
		m.mu.Unlock()
		if reached >= revision {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

func (g modelGroup) serve(ctx context.Context, q shardclient.Read, frames chan<- modelFrame) {
	send := func(reply shardapi.Reply, last bool) {
		select {
		case frames <- modelFrame{reply, last, time.Now().Add(g.shard.hop)}:
		case <-ctx.Done():
		}
	}
	if !pause.For(ctx, g.shard.hop) {
		return
	}
	if g.number == theOrder {
		g.serveFrontiers(ctx, q, send)
	} else {
		g.serveChanges(ctx, q, send)
	}
}

func (g modelGroup) serveFrontiers(ctx context.Context, q shardclient.Read, send func(shardapi.Reply, bool)) {
	m, body := g.shard, codec.NewReader(q.Body)
	ctx, cancel := context.WithTimeout(ctx, time.Duration(body.Int()))
	defer cancel()
	for wanted, last := q.MinRevision, false; !last; {
		last = !g.await(ctx, wanted) || ctx.Err() != nil || m.olderBuild
		m.mu.Lock()
		reply := shardapi.Reply{Revision: m.frontier.Revision, Body: m.frontier.Append(nil)}
		m.mu.Unlock()
		send(reply, last)
		wanted = reply.Revision + 1
	}
}

func (g modelGroup) serveChanges(ctx context.Context, q shardclient.Read, send func(shardapi.Reply, bool)) {
	request, _ := shardapi.ParseChangesRequest(q.Body)
	ctx, cancel := context.WithTimeout(ctx, request.Wait)
	defer cancel()
	if q.MinRevision > 0 {
		g.pull()
	}
	for last := false; !last; g.await(ctx, request.From) {
		changes, reply := g.page(request)
		last = reply.Code != shardapi.OK || !request.Follow || ctx.Err() != nil
		if last || len(changes.Events) > 0 || changes.Through >= request.From && !g.shard.olderBuild {
			send(reply, last)
		}
		request.From = max(request.From, changes.Through+1)
	}
}

func (g modelGroup) page(request shardapi.ChangesRequest) (shardapi.Changes, shardapi.Reply) {
	m := g.shard
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.down[g.number] {
		return shardapi.Changes{}, shardapi.Reply{Code: shardapi.NoLeader}
	}
	changes := shardapi.Changes{Through: m.reached[g.number]}
	known := upTo(m.events[g.number], changes.Through)
	for _, e := range known[len(upTo(known, request.From-1)):] {
		if len(changes.Events) >= request.MaxBytes {
			changes.Through = e.revision - 1
			break
		}
		changes.Events = append(changes.Events, e.raw...)
	}
	m.sentBytes += len(changes.Events)
	return changes, shardapi.Reply{Revision: m.reached[g.number], Body: changes.Append(nil)}
}
