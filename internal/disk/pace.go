package disk

import (
	"sync/atomic"
	"time"
)

// A pace spaces out the bulk bytes of all the processes on a disk. It lies in
// shared memory, so it is nothing but atomic words, and it recovers from a
// process that dies between two stores or a clock that jumps.
type pace struct {
	governor
	next       atomic.Int64 // Unix nanoseconds at which the bytes granted so far are paid for
	lastReport atomic.Int64 // Unix nanoseconds
	usual      atomic.Int64 // nanoseconds that a critical sync takes on a quiet disk

	windowStart atomic.Int64 // Unix nanoseconds; the rest is since then
	worstDelay  atomic.Int64 // nanoseconds by which a critical sync was late
	bytes       atomic.Int64 // granted to bulk writers

	quickest atomic.Int64 // bytes a second in the best bulk sync of the last quickestSyncs or so
}

const (
	// paceLayout is in the name of the shared file, which outlives a build. Raise it when a field of pace changes.
	paceLayout = 2

	paceWindow = 100 * time.Millisecond

	// A step may take quickSpan at the disk's best speed, and longestSpan at its average.
	quickSpan, longestSpan = time.Millisecond, 4 * time.Millisecond
	quickestSyncs          = 4096

	// A sync is late if it takes this much more than twice the usual time: nearly all that a renewal may take.
	syncSlack = 8 * time.Millisecond

	// With no report for this long there is no critical replica to protect. An idle one syncs more often.
	reportLifetime = 2 * time.Second

	quietBytesPerSecond = 4 << 20

	// No honest queue of writers is this long, so the clock has jumped.
	longestWait = 5 * time.Second
)

// report notes a critical sync that has just ended.
func (p *pace) report(now time.Time, took time.Duration) {
	// The usual time falls quickly and rises slowly, so it stays near the quiet disk's.
	// It does not rise beside bulk: steps grow with it, and would push it up without end.
	usual := time.Duration(p.usual.Load())
	switch {
	case usual == 0:
		usual = took
	case took < usual:
		usual -= (usual - took) / 8
	case p.achieved.Load() < quietBytesPerSecond:
		usual += min(took-usual, usual) / 16384
	}
	p.usual.Store(int64(usual))
	p.lastReport.Store(now.UnixNano())
	// One stall is late for every replica on the disk, and counts in one window only.
	for delay := int64(took - 2*usual - syncSlack); now.Add(-took).UnixNano() >= p.windowStart.Load(); {
		if worst := p.worstDelay.Load(); delay <= worst || p.worstDelay.CompareAndSwap(worst, delay) {
			break
		}
	}
	p.endWindow(now.UnixNano())
}

// protecting reports whether a critical replica uses the disk.
func (p *pace) protecting(now time.Time) bool {
	return time.Duration(now.UnixNano()-p.lastReport.Load()).Abs() <= reportLifetime
}

// stepBytes returns how much a writer may hand the disk at once: little enough that a
// critical sync behind it is not late, and enough that the syncs of steps do not slow the writer.
func (p *pace) stepBytes(now time.Time) int {
	const least, most = 128 << 10, 2 << 20
	if !p.protecting(now) {
		return most
	}
	span := 500*time.Microsecond + time.Duration(p.usual.Load())
	step := scale(p.achieved.Load(), span.Seconds())
	if !p.wary() {
		// Going by what was achieved alone is a trap where syncs are often slow: small
		// steps achieve little, and so stay small. The quickest shows what the disk can do,
		// unless it only allows bursts, which is why what was achieved still sets a bound.
		step = max(step, min(scale(p.quickest.Load(), quickSpan.Seconds()), scale(p.achieved.Load(), longestSpan.Seconds())))
	}
	return int(min(max(step, least), most))
}

// synced notes how long the disk took over some bulk bytes.
func (p *pace) synced(bytes int64, took time.Duration) {
	p.quickest.Store(max(perSecond(bytes, took), blend(&p.quickest, 0, quickestSyncs)))
}

// reserve grants bytes, and returns how long until they are due. Grants are due
// in the order they were made, so no writer starves.
func (p *pace) reserve(now time.Time, bytes int) time.Duration {
	at := now.UnixNano()
	p.bytes.Add(int64(bytes))
	if !p.protecting(now) {
		return 0
	}
	cost := int64(bytes) * int64(time.Second) / p.rate()
	for {
		next := p.next.Load()
		due := max(next, at)
		if due-at > int64(longestWait) {
			due = at
		}
		if p.next.CompareAndSwap(next, due+cost) {
			return time.Duration(due - at)
		}
	}
}

// endWindow steps the governor if the window is over and no other process is doing so.
func (p *pace) endWindow(at int64) {
	start := p.windowStart.Load()
	length := time.Duration(at - start)
	if length.Abs() < paceWindow || !p.windowStart.CompareAndSwap(start, at) {
		return
	}
	w := window{bytes: p.bytes.Swap(0), length: length, lateness: time.Duration(p.worstDelay.Swap(0))}
	if length > 0 {
		p.step(w)
	}
}
