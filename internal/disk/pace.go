package disk

import (
	"sync/atomic"
	"time"
)

// A pace is the rate at which all the processes on a disk together write bulk
// bytes. It lies in shared memory, so it is nothing but atomic words, any values
// of which are harmless: a process may die between two stores, and the clock may jump.
//
// Critical replicas report how late their syncs are. Once in each window a bulk
// writer lowers the rate by the share of the window that the worst sync lost, or
// raises it if writers had to wait. The two balance when about 1% of the time
// is lost, which is what a p99 can bear.
type pace struct {
	rate       atomic.Int64 // bytes a second; zero until the first window ends
	next       atomic.Int64 // Unix nanoseconds at which the bytes granted so far are paid for
	lastReport atomic.Int64 // Unix nanoseconds
	caution    atomic.Int64 // how many more times the rate is to rise only a little

	windowStart atomic.Int64 // Unix nanoseconds; the rest is since then
	worstDelay  atomic.Int64 // nanoseconds by which a critical sync was late
	bytes       atomic.Int64 // granted to bulk writers
	busy        atomic.Int64 // nanoseconds that they spent in syncs
	waits       atomic.Int64 // times that one had to wait
}

const (
	paceWindow = 100 * time.Millisecond

	startRate = 64 << 20
	minRate   = 4 << 20 // bulk work goes on however the critical syncs fare
	maxRate   = 64 << 30

	// After it has fallen the rate creeps up, and leaps if that does no harm.
	cautiousWindows = 40
	cautiousGrowth  = 1.02
	boldGrowth      = 1.25

	// A disk on which bulk writers spend less than this share of the time is not
	// slow because of them, and holding them back further would buy nothing.
	harmlessBusyShare = 0.25

	// With no report for this long there is no critical replica to protect. An idle one syncs more often.
	reportLifetime = 2 * time.Second

	// No honest queue of writers is this long, so the clock has jumped.
	longestWait = 5 * time.Second
)

// report notes a critical sync that took delay longer than it should.
func (p *pace) report(now time.Time, delay time.Duration) {
	p.lastReport.Store(now.UnixNano())
	for {
		worst := p.worstDelay.Load()
		if int64(delay) <= worst || p.worstDelay.CompareAndSwap(worst, int64(delay)) {
			return
		}
	}
}

func (p *pace) currentRate() int64 {
	if rate := p.rate.Load(); rate >= minRate {
		return min(rate, maxRate)
	}
	return startRate
}

// stepBytes returns how much a writer may hand the disk at once: what takes about 2 ms.
func (p *pace) stepBytes() int { return int(min(max(p.currentRate()/500, 128<<10), 4<<20)) }

// reserve grants bytes, and returns how long until they are due. Grants are due
// in the order they were made, so no writer starves.
func (p *pace) reserve(now time.Time, bytes int) time.Duration {
	at := now.UnixNano()
	p.endWindow(at)
	p.bytes.Add(int64(bytes))
	if time.Duration(at-p.lastReport.Load()).Abs() > reportLifetime {
		p.waits.Add(1) // lets the steps grow
		return 0
	}
	cost := int64(bytes) * int64(time.Second) / p.currentRate()
	for {
		next := p.next.Load()
		due := max(next, at)
		if due-at > int64(longestWait) {
			due = at
		}
		if p.next.CompareAndSwap(next, due+cost) {
			if due > at {
				p.waits.Add(1)
			}
			return time.Duration(due - at)
		}
	}
}

// endWindow sets a new rate if the window is over and no other writer is doing so.
func (p *pace) endWindow(at int64) {
	start := p.windowStart.Load()
	length := time.Duration(at - start)
	if length.Abs() < paceWindow || !p.windowStart.CompareAndSwap(start, at) {
		return
	}
	delay, bytes := time.Duration(p.worstDelay.Swap(0)), float64(p.bytes.Swap(0))
	busy, waited := time.Duration(p.busy.Swap(0)), p.waits.Swap(0) > 0
	if length < 0 {
		return
	}
	rate, achieved := float64(p.currentRate()), bytes/length.Seconds()
	switch {
	case delay > 0 && busy.Seconds() > harmlessBusyShare*length.Seconds():
		lost := min(delay.Seconds()/length.Seconds(), 0.25)
		rate = min(rate, max(achieved*(1-2*lost), harmlessBusyShare*bytes/busy.Seconds()))
		p.caution.Store(cautiousWindows)
	case waited && rate < 4*achieved: // no use in a rate far above what writers ask for
		if p.caution.Add(-1) >= 0 {
			rate *= cautiousGrowth
		} else {
			rate *= boldGrowth
		}
	}
	p.rate.Store(int64(max(rate, minRate)))
}
