package disk

import (
	"sync/atomic"
	"time"
)

// A bucket is the token bucket for the writes of all the processes on a disk. It reads no clock.
// It lives in shared memory, so it holds only atomic words, and it recovers
// from a process that dies between two stores or a clock that jumps.
type bucket struct {
	estimator
	provisioned atomic.Int64 // bytes a second that the operator says the disk has, or 0
	paidAt      atomic.Int64 // when the bytes granted so far are paid for. Times are Unix nanoseconds
	operations  operations

	reportedAt atomic.Int64 // when a critical sync last ended
	usual      atomic.Int64 // nanoseconds that one takes on a quiet disk
	lateUntil  atomic.Int64

	windowStart, late, bytes atomic.Int64
	sparedAt, awaitedAt      atomic.Int64 // when the last late sync ended that no commit waited for, and the last that one did wait for
}

const (
	// bucketLayout is in the name of the shared file, which outlives a build. Raise it when a field changes.
	bucketLayout = 7

	windowLength = 100 * time.Millisecond
	// Unused tokens accumulate for at most this long.
	bucketDepth = 50 * time.Millisecond

	// A sync is late if it takes this much more than twice the usual time: nearly all that a renewal may take.
	syncSlack = 8 * time.Millisecond

	// With no report for this long there is no critical replica to protect. An idle one syncs more often.
	reportLifetime = 2 * time.Second

	// A computed wait longer than this means that the clock has jumped.
	longestWait = 5 * time.Second
)

// report notes a critical sync that has just ended. Its bytes take tokens only while the bucket is not far in debt,
// so that critical writes cannot stop the other writers altogether.
func (b *bucket) report(now time.Time, bytes int, took time.Duration) {
	if b.paidAt.Load()-now.UnixNano() < int64(bucketDepth) {
		b.take(now, bytes)
	} else {
		b.bytes.Add(int64(bytes))
	}
	b.operations.report(now, operationsOf(bytes)+syncOperations)
	// The usual time follows quick syncs at once, so it stays near the quiet disk's.
	at, usual := now.UnixNano(), time.Duration(b.usual.Load())
	if usual == 0 {
		b.usual.Store(int64(min(took, syncSlack))) // the first may have met a flood, which would then pass for usual
	} else if took < usual {
		b.usual.Add(int64(took-usual) / 8)
	}
	b.reportedAt.Store(at)
	if b.isLate(took) { // one stall is late for every replica on the disk, and counts once
		b.late.Add(min(int64(took), max(at-b.lateUntil.Swap(at), 0)))
		if paidAt := b.paidAt.Load(); paidAt < at { // what writers have saved up in this stall would cause the next
			b.paidAt.CompareAndSwap(paidAt, at)
		}
	}

	start := b.windowStart.Load()
	if length := time.Duration(at - start); length.Abs() >= windowLength && b.windowStart.CompareAndSwap(start, at) {
		since := start - int64(windowLength)
		spared := b.sparedAt.Load() > since && b.awaitedAt.Load() <= since
		if w := (window{b.bytes.Swap(0), length, time.Duration(b.late.Swap(0)), spared}); length > 0 && start != 0 && b.step(w) {
			b.usual.Add(int64(syncSlack / 4)) // the disk has become slower
		}
	}
}

func (b *bucket) isLate(took time.Duration) bool {
	return took > 2*time.Duration(b.usual.Load())+syncSlack
}

// allowed returns the bytes a second that bulk writers may have, or 0 if no critical replica uses the disk.
func (b *bucket) allowed(now time.Time) int64 {
	if time.Duration(now.UnixNano()-b.reportedAt.Load()).Abs() > reportLifetime {
		return 0
	}
	if provisioned := b.provisioned.Load(); provisioned > 0 {
		return min(b.rate(), scale(provisioned, backOff))
	}
	return b.rate()
}

// stepBytes returns how much a writer may hand the disk at once: little enough that a
// critical sync behind it is not late, and enough that the syncs of steps do not slow the writer.
func (b *bucket) stepBytes(now time.Time) int {
	const most = 2 << 20
	rate, least := b.allowed(now), int64(128<<10)
	switch {
	case rate == 0:
		return most
	case rate < restingRate:
		least = 64 << 10
	case b.operations.provisioned.Load() > 0:
		least = 2 * operationBytes
	}
	return int(min(max(scale(rate/2, (500*time.Microsecond+time.Duration(b.usual.Load())).Seconds()), least), most))
}

// take grants bytes, and returns how long until they are due. Grants are due
// in the order they were made, so no writer starves.
func (b *bucket) take(now time.Time, bytes int) time.Duration {
	b.bytes.Add(int64(bytes))
	return grant(&b.paidAt, now, bytes, b.allowed(now))
}

// grant takes tokens that come at a rate, which is 0 if they are free, and returns how long until they are due.
func grant(paidUntil *atomic.Int64, now time.Time, tokens int, rate int64) time.Duration {
	if rate == 0 {
		return 0
	}
	for at := now.UnixNano(); ; {
		paidAt := paidUntil.Load()
		due := max(paidAt, at-int64(bucketDepth))
		if due-at > int64(longestWait) {
			due = at
		}
		if paidUntil.CompareAndSwap(paidAt, due+int64(tokens)*int64(time.Second)/rate) {
			return time.Duration(due - at)
		}
	}
}

// operate is take for operations.
func (b *bucket) operate(now time.Time, count int) time.Duration {
	if b.allowed(now) == 0 {
		return 0
	}
	return b.operations.take(now, count)
}
