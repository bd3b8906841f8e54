package state

import (
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// compactionGrace is how long history outlasts its compaction. Watches pull
	// their events, so one that is up to date may still be fetching revisions
	// when a client compacts them.
	compactionGrace = 3 * time.Second

	// A period ends after this long, or once it has retired this much.
	periodLength = 50 * time.Millisecond
	periodBytes  = 1 << 20
)

// A timeline maps revisions to the shard's clock and to the history that they made.
type timeline struct {
	periods     []period     // ascending; the first holds the compaction revision or a later one
	compactions []compaction // those still in their grace, ascending
	retired     int64        // mvcc.Totals.RetiredBytes as of the last period
}

// A period is a run of revisions.
type period struct {
	from, to               time.Duration // when the first and the last were written
	revision               int64         // the last
	retiredFrom, retiredTo int64         // mvcc.Totals.RetiredBytes before the first and after the last
}

type compaction struct {
	at       time.Duration
	revision int64
}

func (t *timeline) record(now time.Duration, revision, retired int64) {
	before := t.retired
	t.retired = retired
	if n := len(t.periods); n > 0 {
		if p := &t.periods[n-1]; now-p.from < periodLength && retired-p.retiredFrom < periodBytes {
			p.to, p.revision, p.retiredTo = now, revision, retired
			return
		}
	}
	t.periods = append(t.periods, period{now, now, revision, before, retired})
}

// periodOf returns the index of the first period that reaches a revision.
func (t *timeline) periodOf(revision int64) int {
	return sort.Search(len(t.periods), func(i int) bool { return t.periods[i].revision >= revision })
}

// writtenBy returns the last revision of the periods that had ended by a time, or 0.
func (t *timeline) writtenBy(when time.Duration) int64 {
	if i := sort.Search(len(t.periods), func(i int) bool { return t.periods[i].to > when }); i > 0 {
		return t.periods[i-1].revision
	}
	return 0
}

// age returns how long ago the first period began.
func (t *timeline) age(now time.Duration) time.Duration {
	if len(t.periods) == 0 {
		return 0
	}
	return now - t.periods[0].from
}

// settle returns the revision from which history must now be kept. A grace goes on for a write that may be sent again.
func (t *timeline) settle(now time.Duration, kept int64, ss *sessions) int64 {
	for len(t.compactions) > 0 && now-t.compactions[0].at >= compactionGrace {
		if c := t.compactions[0]; now-c.at < shardapi.ResendWithin && ss.needHistory(c.revision, now) {
			break
		}
		kept, t.compactions = t.compactions[0].revision, t.compactions[1:]
	}
	return kept
}

func (t *timeline) clone() timeline {
	return timeline{slices.Clone(t.periods), slices.Clone(t.compactions), t.retired}
}

func (k *keys) compact(body []byte) shardapi.Code {
	revision, ok := etcdwire.Int(body, 1)
	switch {
	case !ok:
		return shardapi.Malformed
	case revision > k.revision:
		return shardapi.FutureRevision
	}
	forDisk, _ := etcdwire.Int(body, forDiskField)
	k.noteCompaction(revision, forDisk != 0)
	if revision <= k.compacted {
		return shardapi.Compacted
	}
	k.compactTo(revision)
	if inMemory, _ := etcdwire.Int(body, inMemoryField); inMemory > 0 {
		k.limitUnsaved(math.MaxInt64, inMemory)
	}
	return shardapi.OK
}

func (k *keys) compactByAge(body []byte) shardapi.Code {
	code, revision := k.revisionOfAge(body)
	if revision > max(k.compacted, 0) {
		k.noteCompaction(revision, false)
		k.compactTo(revision)
	}
	return code
}

// revisionOfAge is how a client's Compact of that age begins. The timeline has no revision for unsaved history, so that goes now.
func (k *keys) revisionOfAge(body []byte) (code shardapi.Code, revision int64) {
	age, err := shardapi.ParseAge(body)
	if err != nil || age < 0 {
		return shardapi.Malformed, 0
	}
	k.limitUnsaved(time.Duration(age), 0)
	return shardapi.OK, k.timeline.writtenBy(k.clock - time.Duration(age))
}

func (k *keys) compactTo(revision int64) {
	t := &k.timeline
	k.compacted = revision
	first := t.periodOf(revision)
	k.keepCompactedPeriods(t.periods[:first])
	t.periods = t.periods[first:]
	t.compactions = append(t.compactions, compaction{k.clock, revision})
}

// revisionAge says how long ago a revision was written. It errs toward old, by a period at most.
func (x *execution) revisionAge(revision int64) shardapi.Code {
	if code := x.checkRevision(revision, x.compacted); code != shardapi.OK {
		return code
	}
	t := &x.store.timeline
	age := x.clock // the store's first revision, and an epoch's, are in no period
	if i := t.periodOf(revision); revision > 1 && i < len(t.periods) {
		age -= t.periods[i].from
	}
	x.out = shardapi.Age(age).Append(x.out)
	return shardapi.OK
}

// CompactionDue returns the revision that the leader should compact to, so that
// history is no older than maxAge and takes no more memory than maxHistoryBytes,
// or 0 if there is no need yet. A limit of 0 is no limit.
func (s *Store) CompactionDue(maxAge time.Duration, maxHistoryBytes int64) (revision int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	t := &s.timeline
	// Go somewhat past each limit, or compact well below it, so that compactions are few.
	if maxAge > 0 && t.writtenBy(s.clock-maxAge-maxAge/32) > s.compacted {
		revision = t.writtenBy(s.clock - maxAge)
	}
	if live := t.periods[t.periodOf(s.compacted+1):]; maxHistoryBytes > 0 && len(live) > 0 && t.retired-live[0].retiredFrom > maxHistoryBytes {
		i := sort.Search(len(live)-1, func(i int) bool { return t.retired-live[i].retiredTo <= maxHistoryBytes/8*7 })
		revision = max(revision, live[i].revision)
	}
	if revision <= s.compacted {
		return 0
	}
	return revision
}

// pins are the revisions from which reads and snapshots under way need history.
type pins struct {
	mu        sync.Mutex
	revisions []int64
}

// add must be called under either of the store's locks, with a revision that is still kept.
func (p *pins) add(revision int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.revisions = append(p.revisions, revision)
}

func (p *pins) remove(revision int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.revisions, revision)
	p.revisions = slices.Delete(p.revisions, i, i+1)
}

func (p *pins) horizon(kept int64) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, revision := range p.revisions {
		kept = min(kept, revision)
	}
	return kept
}
