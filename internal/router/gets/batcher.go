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
	// Found takes a RangeResponse without its header, which is valid during the call only.
	Found(revision int64, response []byte)
	// Failed takes Underpriced or ResponseTooLarge for a get that needs a read of its own.
	Failed(code shardapi.Code, retryAfter time.Duration)
}

// A Source is what a Batcher reads.
type Source interface {
	Borrow(context.Context, shardclient.Read) (shardapi.Reply, *link.Buffer)
}

// A Batcher gathers the gets of one Raft group. So many have a turn at a time, and the others wait by level and flow.
// It is safe for concurrent use.
type Batcher struct {
	source Source
	turns  int
	epoch  time.Time

	mu       sync.Mutex
	waiting  *admission.Queue[Get]
	gathered []Get // have a turn, and are in no batch yet
	taken    int   // turns
	batches  int   // under way
	leaving  bool  // one of those has yet to take its gets
	leftAt   time.Duration
	alarm    *time.Timer
	alarmAt  time.Duration // 0 unless it is set
}

// NewBatcher returns a Batcher with so many turns. Quiet flows have a quarter as many again.
func NewBatcher(source Source, turns int) *Batcher {
	b := &Batcher{source: source, turns: turns, epoch: time.Now(), waiting: admission.NewQueue[Get]()}
	b.alarm = time.AfterFunc(time.Hour, b.ring)
	b.alarm.Stop()
	return b
}

// Submit starts a get. It never blocks, and may call Failed before it returns.
func (b *Batcher) Submit(t admission.Ticket, get Get) {
	now := time.Since(b.epoch)
	retryAfter, refused := b.waiting.Bars(now, t)
	if !refused {
		retryAfter, refused = b.push(now, t, get)
	}
	if refused {
		get.Failed(shardapi.Refused, retryAfter)
	}
}

func (b *Batcher) push(now time.Duration, t admission.Ticket, get Get) (retryAfter time.Duration, refused bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.taken < b.turns { // so none waits
		b.gathered, b.taken = append(b.gathered, get), b.taken+1
	} else if retryAfter, ok := b.waiting.Push(now, t, get); !ok {
		return retryAfter, true
	}
	b.advanceLocked(now)
	return 0, false
}

// advanceLocked gives out the free turns, and sends a batch off if one is due.
func (b *Batcher) advanceLocked(now time.Duration) {
	for b.waiting.Len() > 0 {
		if b.taken >= b.turns && (b.taken >= b.turns+b.turns/4 || !b.waiting.NextIsQuiet()) {
			b.ringByLocked(now, now+shedEvery)
			break
		}
		get, _ := b.waiting.Pop(now)
		b.gathered, b.taken = append(b.gathered, get), b.taken+1
	}
	switch due := b.leftAt + gatherFor; {
	case len(b.gathered) == 0 || b.leaving || b.batches == maxBatches:
	case b.batches < eagerBatches || len(b.gathered) >= fullBatch || now >= due:
		b.leaving, b.leftAt = true, now
		b.batches++
		go b.runBatch()
	default:
		b.ringByLocked(now, due)
	}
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

// runBatch takes its gets only once it runs, so those that came in one read of a socket mostly stay together.
func (b *Batcher) runBatch() {
	batch := batches.Get().(*batch)
	defer batch.recycle()

	b.mu.Lock()
	size := min(len(b.gathered), fullBatch)
	batch.gets = append(batch.gets, b.gathered[:size]...)
	b.gathered, b.leaving = slices.Delete(b.gathered, 0, size), false
	b.advanceLocked(time.Since(b.epoch))
	b.mu.Unlock()

	batch.serve(b.source)

	b.mu.Lock()
	b.taken, b.batches = b.taken-size, b.batches-1
	b.advanceLocked(time.Since(b.epoch))
	b.mu.Unlock()
}
