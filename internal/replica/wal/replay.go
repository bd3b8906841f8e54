package wal

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sync"
)

// A history is the segments that the newest manifest needs, oldest first. Only
// the last can be without a complete write.
type history []*scan

// lastWritten returns the segment that holds the last complete write.
func (h history) lastWritten() *scan {
	if last := h[len(h)-1]; len(last.records) > 0 {
		return last
	}
	return h[len(h)-2]
}

func (h history) lastWrite() uint64 { return h[len(h)-1].nextWrite() - 1 }

// readHistory scans the given segments from the newest back, as far as the
// newest manifest asks. It returns that manifest, if it got so far, even with an error.
func (d directory) readHistory(numbers []uint64) (history, manifest, error) {
	var (
		newestFirst history
		newest      manifest
	)
	for s, err := range d.scanBackward(numbers) {
		if err != nil {
			return nil, newest, err
		}
		if len(newestFirst) == 1 && newest.firstWrite == 0 && newestFirst[0].tail == tailBlank && !s.ended() {
			newestFirst = nil // made for an ending write that never came
		}
		if newest.firstWrite == 0 && len(s.records) > 0 {
			newest = s.records[len(s.records)-1].manifest
		}
		if err := d.checkLink(s, newestFirst); err != nil {
			return nil, newest, err
		}
		newestFirst = append(newestFirst, s)
		if newest.firstWrite >= s.number {
			slices.Reverse(newestFirst)
			return newestFirst, newest, nil
		}
	}
	return nil, newest, corrupt(d.file(numbers[0], segmentSuffix), 0, "the writes before this point are missing")
}

// readsAtOnce is how many long reads are made side by side. Checking them takes a core each.
const readsAtOnce = 4

// scanBackward yields the segments from the newest back. Once it has met a long one, it scans several at a time.
func (d directory) scanBackward(numbers []uint64) iter.Seq2[*scan, error] {
	const longBytes = 16 << 20
	return func(yield func(*scan, error) bool) {
		var (
			bufs  [readsAtOnce][]byte
			scans [readsAtOnce]*scan
			errs  [readsAtOnce]error
		)
		for rest := numbers; len(rest) > 0; {
			n := 1
			if cap(bufs[0]) >= longBytes {
				n = min(readsAtOnce, len(rest))
			}
			scanOne := func(i int) { scans[i], errs[i] = d.scanSegment(rest[len(rest)-1-i], &bufs[i]) }
			var others sync.WaitGroup
			for i := 1; i < n; i++ {
				others.Go(func() { scanOne(i) })
			}
			scanOne(0)
			others.Wait()
			for i := range n {
				if !yield(scans[i], errs[i]) {
					return
				}
			}
			rest = rest[:len(rest)-n]
		}
	}
}

// checkLink checks that s leads on to the segments after it, given newest first.
func (d directory) checkLink(s *scan, later history) error {
	path := d.file(s.number, segmentSuffix)
	switch {
	case s.tail == tailHole, len(later) > 0 && !s.ended():
		return corrupt(path, s.end, "a synced write is unreadable")
	case s.ended() && (len(later) == 0 || later[len(later)-1].number != s.nextWrite()):
		return corrupt(d.file(s.nextWrite(), segmentSuffix), 0, "the file is missing")
	}
	return nil
}

// slots returns the entries that stand after all overwrites: those before the gap, if there is one, and those from m.base on.
func (d directory) slots(h history, m manifest) (head, rest []slot, err error) {
	if m.firstWrite > h.lastWrite() {
		return nil, nil, corrupt(d.file(h.lastWritten().number, segmentSuffix), h.lastWritten().lastStart, "the log begins after its last write")
	}
	var records []*record
	last := m.base.index
	for _, s := range h {
		for i := range s.records {
			if rec := &s.records[i]; s.number+uint64(i) >= m.firstWrite && len(rec.slots) > 0 {
				records, last = append(records, rec), max(rec.firstIndex+uint64(len(rec.slots))-1, m.base.index)
			}
		}
	}
	last = cmp.Or(m.last, last)
	rest, whole := newestSlots(records, m.base.index, last)
	if whole && m.headEnd != 0 {
		head, whole = newestSlots(records, m.snapshot.index, m.headEnd)
	} else if m.snapshot.index < m.base.index || m.snapshot.index > last {
		whole = false
	}
	if !whole {
		return nil, nil, corrupt(d.file(h[0].number, segmentSuffix), 0, fmt.Sprintf("entries after %d are missing", min(m.base.index, m.snapshot.index)))
	}
	return head, rest, nil
}

// newestSlots returns the last that was written of each entry in (after, through], and whether all were.
func newestSlots(records []*record, after, through uint64) (slots []slot, whole bool) {
	var written uint64
	for _, rec := range records {
		written += uint64(len(rec.slots))
	}
	if through-after > written {
		return nil, false
	}
	slots = make([]slot, through-after)
	for _, rec := range records {
		for i, s := range rec.slots {
			if index := rec.firstIndex + uint64(i); index > after && index <= through {
				slots[index-after-1] = s
			}
		}
	}
	return slots, !slices.Contains(slots, slot{})
}
