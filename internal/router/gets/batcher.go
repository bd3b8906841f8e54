// Package gets makes one read of a Raft group for many clients' gets.
//
// A batch's read begins after all its gets have arrived, and ends before any is answered. So if it is linearizable,
// it is for each of them, and settles what a read of their own would. A get costs no goroutine, context or frame.
package gets

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/warm"
)

const (
	// A batch leaves at once while fewer than eagerBatches are under way, so a few callers never wait for each other.
	// Otherwise it leaves when it is full, or gatherFor after the last.
	eagerBatches = 4
	fullBatch    = 256
	gatherFor    = time.Millisecond
	// maxBatches bounds the bytes of replies under way, since each has about a page at most.
	maxBatches = 64

	shedEvery = 10 * time.Millisecond
)

// A Get is a client's call. Either Found or Failed is called, once, and must not block.
type Get interface {
	Key() []byte
	Tie() presence.Tie
	Canceled() bool
	Leaves(at time.Time)
	// Found takes a RangeResponse without its header, which is valid during the call only. The answer had come by readAt.
	Found(revision int64, response []byte, readAt time.Time)
	// Failed takes Underpriced or ResponseTooLarge for a get that needs a read of its own.
	Failed(code shardapi.Code, retryAfter time.Duration)
}

// A Source is what a Batcher reads.
type Source interface {
	Borrow(context.Context, shardclient.Read) (shardapi.Reply, *link.Buffer)
}

// A Round is a Source for the gets that have arrived before it has begun.
type Round interface {
	Source
	Begun() <-chan struct{}
}

// A Batcher gathers the gets of one Raft group. So many have a turn at a time, and the others wait by level and flow.
// It is safe for concurrent use.
type Batcher struct {
	open      func(*batch) // gives a new batch its source
	mostTurns int
	window    func() int // or nil
	epoch     time.Time

	mu       sync.Mutex
	waiting  *admission.Queue[Get]
	gathered []Get         // have a turn, and are in no batch yet
	line     presence.Line // of the last of those
	turns    int
	taken    int    // turns
	batches  int    // under way
	boarding *batch // the one of those that takes further gets, or nil
	leftAt   time.Duration
	alarm    *time.Timer
	alarmAt  time.Duration // 0 unless it is set
}

// NewBatcher returns a Batcher with so many turns. Quiet flows have a quarter as many again.
func NewBatcher(source Source, turns int) *Batcher {
	return newBatcher(func(b *batch) { b.source = source }, turns)
}

// NewRoundBatcher is NewBatcher for a group whose reads wait for rounds. A batch gathers until its round begins, which delays no get.
func NewRoundBatcher[R Round](next func() R, turns int) *Batcher {
	return newBatcher(func(b *batch) {
		round := next()
		b.source, b.begun = round, round.Begun()
	}, turns)
}

func newBatcher(open func(*batch), turns int) *Batcher {
	b := &Batcher{open: open, mostTurns: turns, turns: turns, epoch: time.Now(), waiting: admission.NewQueue[Get]()}
	b.alarm = time.AfterFunc(time.Hour, b.ring)
	b.alarm.Stop()
	return b
}

// KeepWithin has a new Batcher give no more turns than window returns.
func (b *Batcher) KeepWithin(window func() int) { b.window = window }

// Submit starts a get. It never blocks, and may call Failed before it returns.
func (b *Batcher) Submit(t admission.Ticket, get Get) {
	now := time.Since(b.epoch)
	retryAfter, refused := b.waiting.Bars(now, t)
	if !refused && !b.gather(get) {
		retryAfter, refused = b.push(now, t, get)
	}
	if refused {
		get.Failed(shardapi.Refused, retryAfter)
	}
}

// gather gives a get a turn if one is free, so that none waits. It then leaves with those that were read with it.
func (b *Batcher) gather(get Get) bool {
	tie := get.Tie() // once gathered, the get may end at any time
	b.mu.Lock()
	if b.taken >= b.turns {
		b.mu.Unlock()
		return false
	}
	first := len(b.gathered) == 0 || tie.Line != b.line || tie.Line == nil
	b.gathered, b.taken, b.line = append(b.gathered, get), b.taken+1, tie.Line
	full := len(b.gathered) == fullBatch
	b.mu.Unlock()
	if full {
		b.advance()
	} else if first {
		tie.AfterRead(b.advance)
	}
	return true
}

func (b *Batcher) advance() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advanceLocked(time.Since(b.epoch))
}

func (b *Batcher) push(now time.Duration, t admission.Ticket, get Get) (retryAfter time.Duration, refused bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if retryAfter, ok := b.waiting.Push(now, t, get); !ok {
		return retryAfter, true
	}
	b.advanceLocked(now)
	return 0, false
}

// advanceLocked gives out the free turns, and sends a batch off if one is due.
func (b *Batcher) advanceLocked(now time.Duration) {
	if b.window != nil {
		b.turns = min(b.mostTurns, b.window())
	}
	for b.waiting.Len() > 0 {
		if b.taken >= b.turns && (b.taken >= b.turns+b.turns/4 || !b.waiting.NextIsQuiet()) {
			b.ringByLocked(now, now+shedEvery)
			break
		}
		get, _ := b.waiting.Pop(now)
		b.gathered, b.taken = append(b.gathered, get), b.taken+1
	}
	if b.boarding != nil && b.boarding.takesMore() {
		b.boardLocked()
	}
	for len(b.gathered) > 0 && b.batches < maxBatches {
		if due := b.leftAt + gatherFor; b.batches >= eagerBatches && len(b.gathered) < fullBatch && now < due {
			b.ringByLocked(now, due)
			return
		}
		b.boarding, b.leftAt, b.batches = batches.Get().(*batch), now, b.batches+1
		b.open(b.boarding)
		b.boardLocked()
		go b.run(b.boarding)
	}
}

func (b *Batcher) boardLocked() {
	size := min(len(b.gathered), fullBatch-len(b.boarding.gets))
	b.boarding.gets = append(b.boarding.gets, b.gathered[:size]...)
	b.gathered = slices.Delete(b.gathered, 0, size)
}

func (b *Batcher) ringByLocked(now, at time.Duration) {
	if b.alarmAt == 0 || at < b.alarmAt {
		b.alarmAt = at
		b.alarm.Reset(at - now)
	}
}

// ring does what is due by time alone.
func (b *Batcher) ring() {
	var shed []Get
	b.mu.Lock()
	now := time.Since(b.epoch)
	b.alarmAt = 0
	b.waiting.Shed(now, func(get Get, _ time.Duration) { shed = append(shed, get) })
	b.advanceLocked(now)
	b.mu.Unlock()
	for _, get := range shed {
		get.Failed(shardapi.Refused, b.waiting.RetryHint())
	}
}

// run serves a batch. That takes gets until then, so those that came in one read of a socket mostly stay together.
func (b *Batcher) run(batch *batch) {
	warm.Stack()
	defer batch.recycle()
	if batch.begun != nil {
		<-batch.begun
	}
	b.mu.Lock()
	if b.boarding == batch {
		b.boarding = nil
	}
	b.mu.Unlock()

	size := len(batch.gets)
	batch.serve()

	b.mu.Lock()
	b.taken, b.batches = b.taken-size, b.batches-1
	b.advanceLocked(time.Since(b.epoch))
	b.mu.Unlock()
}
