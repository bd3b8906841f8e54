// Package ledger matches what a store answered to writes with what its watches
// delivered. The answer and the delivery of one write may come in either
// order, on any goroutines.
//
// It finds a write delivered twice, a refused write delivered at all, a write
// delivered at another revision than the one acknowledged, and, in an Audit, an
// acknowledged write that its watch has passed over. A write costs twelve
// bytes, which are freed once it and its neighbours are settled.
package ledger

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
)

// An entry is one of these, or the stamp of the revision at which a write was acknowledged and is not delivered yet, or minus
// the stamp of that at which it was delivered and is not answered yet. A restored store's revisions leave no bits to spare.
const (
	sent     = 0                 // no answer and no delivery yet
	inDoubt  = math.MinInt64     // answered, but it may or may not have been applied
	rejected = math.MinInt64 + 1 // settled: the store said that it was not applied
	matched  = math.MinInt64 + 2 // settled: applied and delivered
)

// A stamp is never 0, so that it has a sign.
func stamp(revision int64) int64   { return revision + 1 }
func revisionOf(stamp int64) int64 { return stamp - 1 }

const (
	pageEntries = 1 << 16
	maxPages    = 1 << 18 // more than a day at 150,000 writes a second
)

type page struct {
	entries [pageEntries]atomic.Int64
	tags    [pageEntries]atomic.Uint32
	settled atomic.Int32
}

// A Ledger follows the writes of one flow. Use New.
type Ledger struct {
	opened atomic.Uint64
	pages  []atomic.Pointer[page] // nil before a page's first write, and after its last is settled
	grow   sync.Mutex
}

// New returns an empty Ledger.
func New() *Ledger { return &Ledger{pages: make([]atomic.Pointer[page], maxPages)} }

// Open numbers a write that is about to be sent. Audit hands the tag back.
// The caller must follow it with exactly one of Stored, Rejected and InDoubt.
func (l *Ledger) Open(tag uint32) (sequence uint64) {
	sequence = l.opened.Add(1) - 1
	slot := &l.pages[sequence/pageEntries]
	if slot.Load() == nil {
		l.grow.Lock()
		if slot.Load() == nil {
			slot.Store(new(page))
		}
		l.grow.Unlock()
	}
	slot.Load().tags[sequence%pageEntries].Store(tag)
	return sequence
}

// Stored notes that the store acknowledged a write. An error is a wrong answer.
func (l *Ledger) Stored(sequence uint64, revision int64) error {
	if revision < 0 {
		l.InDoubt(sequence)
		return fmt.Errorf("acknowledged at revision %d", revision)
	}
	if at, ok := l.answer(sequence, stamp(revision)); ok && at != revision {
		return revisionsDiffer(revision, at)
	}
	return nil
}

// Rejected notes that a write was not applied: it was refused, lost its
// comparison or was never sent. An error is a wrong answer.
func (l *Ledger) Rejected(sequence uint64) error {
	if at, ok := l.answer(sequence, rejected); ok {
		return rejectedYetDelivered(at)
	}
	l.settle(sequence)
	return nil
}

// InDoubt notes that a write may or may not have been applied.
func (l *Ledger) InDoubt(sequence uint64) { l.answer(sequence, inDoubt) }

// answer stores the entry, unless the write is delivered already: then it settles the write.
func (l *Ledger) answer(sequence uint64, entry int64) (deliveredAt int64, wasDelivered bool) {
	e := &l.pages[sequence/pageEntries].Load().entries[sequence%pageEntries]
	if e.CompareAndSwap(sent, entry) {
		return 0, false
	}
	deliveredAt = revisionOf(-e.Swap(matched))
	l.settle(sequence)
	return deliveredAt, true
}

// Delivered notes that a watch delivered a write. An error is a wrong answer.
func (l *Ledger) Delivered(sequence uint64, revision int64) error {
	if sequence >= l.opened.Load() {
		return errors.New("delivered, but never sent")
	}
	if revision < 0 {
		return fmt.Errorf("delivered at revision %d", revision)
	}
	p := l.pages[sequence/pageEntries].Load()
	if p == nil {
		return fmt.Errorf("delivered at revision %d, after it was refused or delivered", revision)
	}
	e := &p.entries[sequence%pageEntries]
	if e.CompareAndSwap(sent, -stamp(revision)) {
		return nil
	}
	entry := e.Load()
	if entry == rejected {
		return rejectedYetDelivered(revision)
	}
	if entry < 0 && entry != inDoubt || !e.CompareAndSwap(entry, matched) {
		return fmt.Errorf("delivered a second time, at revision %d", revision)
	}
	l.settle(sequence)
	if entry > 0 && entry != stamp(revision) {
		return revisionsDiffer(revisionOf(entry), revision)
	}
	return nil
}

func (l *Ledger) settle(sequence uint64) {
	slot := &l.pages[sequence/pageEntries]
	if slot.Load().settled.Add(1) == pageEntries {
		slot.Store(nil)
	}
}

func revisionsDiffer(acknowledged, delivered int64) error {
	return fmt.Errorf("acknowledged at revision %d, but delivered at %d", acknowledged, delivered)
}

func rejectedYetDelivered(revision int64) error {
	return fmt.Errorf("answered as not applied, but delivered at revision %d", revision)
}

// Coverage is where a revision lies for a watch.
type Coverage int

// A revision is one of these.
const (
	Ahead   Coverage = iota // the watch has not reached it
	Passed                  // the watch claims to have delivered everything up to it
	Skipped                 // a list took the place of the watch there
)

// Audit looks at the acknowledged writes that have not been delivered. It
// returns how many their watches have yet to reach, and the revisions of those
// that they have passed over, which are gaps.
func (l *Ledger) Audit(coverage func(tag uint32, revision int64) Coverage) (waiting int64, gaps []int64) {
	for n := range (l.opened.Load() + pageEntries - 1) / pageEntries {
		p := l.pages[n].Load()
		for i := 0; p != nil && i < pageEntries; i++ {
			entry := p.entries[i].Load()
			if entry <= 0 {
				continue
			}
			where := coverage(p.tags[i].Load(), revisionOf(entry))
			if where == Ahead {
				waiting++
			} else if where == Passed && p.entries[i].Load() == entry { // not delivered meanwhile
				gaps = append(gaps, revisionOf(entry))
			}
		}
	}
	return waiting, gaps
}
