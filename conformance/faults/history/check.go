package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// A Promise names one check.
type Promise string

// The promises that a history can break.
const (
	Judgeable    Promise = "the record is complete enough to judge"
	Saved        Promise = "an acknowledged write is saved"
	Once         Promise = "a write runs at most once"
	NotApplied   Promise = "a refused write is not applied"
	Settled      Promise = "a read settles a write that timed out"
	Linearizable Promise = "each key is linearizable"
	Ordered      Promise = "revisions are totally ordered"
	Snapshot     Promise = "a reply shows the keys as they were at its revision"
	Watched      Promise = "a watch has no gap, duplicate or disorder"
	NeverEarly   Promise = "a TTL lease never ends early"
	Expires      Promise = "a TTL lease ends"
)

// A Violation is evidence that a promise was broken.
type Violation struct {
	Promise  Promise
	Evidence string
}

func (v Violation) String() string { return fmt.Sprintf("BROKEN: %s: %s", v.Promise, v.Evidence) }

// mostPerPromise keeps one fault from burying the others in its consequences.
const mostPerPromise = 5

// A sighting is the highest revision that any client had seen at a time.
type sighting struct {
	at       time.Duration
	revision int64
}

type checker struct {
	*History
	log         []Event            // the changes that the first whole watch delivered
	byKey       map[string][]Event // the same, for each key
	byID        map[int64]Event    // the same, for each write
	reads       map[string][]Op    // each key's answered, linearizable gets, and the lists that have it as their prefix
	oldestGets  map[string][]Op    // of those, by key, in the order of sending
	oldestLists []Op               // likewise
	keys        []string           // of byKey, in order
	seen        []sighting
	leased      map[string]bool
	counts      map[Promise]int
	results     []Violation
}

// Check returns the promises that the history breaks, with a few examples of each.
func (h *History) Check() []Violation {
	c := &checker{
		History: h, byKey: map[string][]Event{}, byID: map[int64]Event{},
		reads: map[string][]Op{}, leased: map[string]bool{}, counts: map[Promise]int{},
	}
	first := slices.IndexFunc(h.Watches, func(w Watch) bool { return w.Whole })
	if first < 0 {
		return []Violation{{Judgeable, "no watch covers the run"}}
	}
	if log := h.Watches[first]; log.Compacted != 0 {
		// The store may say this to a watcher that lags, but it leaves nothing to compare with.
		return []Violation{{Judgeable, fmt.Sprintf("the log's watch was compacted at %d; keep more history", log.Compacted)}}
	}
	for _, l := range h.Leases {
		c.leased[l.Key] = true
	}
	for _, op := range h.Ops {
		if (!op.IsWrite() || op.Kind == Swap && !op.Wrote) && op.Outcome == Answered && !op.Stale {
			c.reads[op.Key] = append(c.reads[op.Key], op)
		}
	}
	c.readLog(h.Watches[first])
	c.keys = slices.Sorted(maps.Keys(c.byKey))
	c.findOldestReads()
	c.checkWrites()
	c.checkReplies()
	c.checkOrder()
	c.checkLinearizable()
	for i, w := range h.Watches {
		c.checkWatch(i, w)
	}
	c.checkLeases()
	return c.results
}

func (c *checker) broken(p Promise, format string, args ...any) {
	if c.counts[p]++; c.counts[p] <= mostPerPromise {
		c.results = append(c.results, Violation{p, fmt.Sprintf(format, args...)})
	}
}

func (c *checker) readLog(w Watch) {
	var last Event
	for _, e := range w.Events {
		if e.Key == "" {
			continue
		}
		if e.Revision < last.Revision || e.Revision == last.Revision && e.Key == last.Key {
			c.broken(Watched, "%+v follows %+v", e, last)
			continue
		}
		if before := c.at(e.Key, e.Revision); before != e.Previous && (before.ID != 0 || e.Previous != Version{}) {
			c.broken(Watched, "%+v does not follow the key's last change, %+v", e, before)
		}
		if e.ID != 0 {
			if earlier, twice := c.byID[e.ID]; twice {
				c.broken(Once, "%+v repeats %+v", e, earlier)
			} else {
				c.byID[e.ID] = e
			}
		}
		c.log, c.byKey[e.Key], last = append(c.log, e), append(c.byKey[e.Key], e), e
	}
}

// at returns a key as the log has it at a revision.
func (c *checker) at(key string, revision int64) Version {
	changes := c.byKey[key]
	i := sort.Search(len(changes), func(i int) bool { return changes[i].Revision > revision })
	if i == 0 || changes[i-1].ID == 0 {
		return Version{Key: key}
	}
	return changes[i-1].Version
}

func (c *checker) under(prefix string) []string {
	keys := c.keys[sort.SearchStrings(c.keys, prefix):]
	return keys[:sort.Search(len(keys), func(i int) bool { return !strings.HasPrefix(keys[i], prefix) })]
}

func (c *checker) findOldestReads() {
	var lists []Op
	c.oldestGets = map[string][]Op{}
	for key, reads := range c.reads {
		c.oldestGets[key] = oldestOf(slices.Clone(reads))
		lists = append(lists, slices.DeleteFunc(slices.Clone(reads), func(op Op) bool { return op.Kind != List })...)
	}
	c.oldestLists = oldestOf(lists)
}

// oldestOf keeps each linearizable read whose revision is below those of all that were sent later.
func oldestOf(reads []Op) (oldest []Op) {
	slices.SortFunc(reads, func(a, b Op) int { return cmp.Compare(b.Sent, a.Sent) })
	for _, read := range reads {
		if n := len(oldest); n == 0 || read.Revision < oldest[n-1].Revision {
			read.Saw = nil
			oldest = append(oldest, read)
		}
	}
	slices.Reverse(oldest)
	return oldest
}

// checkSettled holds a write in doubt to every later linearizable get of one of its keys, and to every later list, whatever its prefix.
func (c *checker) checkSettled(op Op, e Event) {
	keys := []string{op.Key, e.Key}
	if op.Kind == Clear {
		keys = c.under(op.Key)
	}
	settlers := [][]Op{c.oldestLists}
	for _, key := range keys {
		settlers = append(settlers, c.oldestGets[key])
	}
	for _, oldest := range settlers {
		i := sort.Search(len(oldest), func(i int) bool { return oldest[i].Sent > op.Returned })
		if i < len(oldest) && oldest[i].Revision < e.Revision {
			c.broken(Settled, "%+v was not seen by %+v, yet became %+v", op, oldest[i], e)
			return
		}
	}
}

// checkClear finds the first deletion under a Clear's prefix, and requires that its revision leaves no key there.
func (c *checker) checkClear(op Op, explained map[Version]bool) (first Event, logged bool) {
	for _, key := range c.under(op.Key) {
		for _, e := range c.byKey[key] {
			if e.ID == 0 && (!logged || e.Revision < first.Revision) {
				first, logged = e, true
			}
		}
	}
	for _, key := range c.under(op.Key) {
		explained[Version{Key: key, Revision: first.Revision}] = true
		if left := c.at(key, first.Revision); left.ID != 0 {
			c.broken(Ordered, "the range delete at revision %d leaves %+v", first.Revision, left)
		}
	}
	return first, logged
}

// checkWrites matches the writes with the log's changes, both ways.
func (c *checker) checkWrites() {
	explained := map[Version]bool{}
	for _, op := range c.Ops {
		if !op.IsWrite() {
			continue
		}
		e, logged := c.byID[op.ID]
		if op.Kind == Clear {
			e, logged = c.checkClear(op, explained)
		}
		switch {
		case op.Wrote && (!logged || e.Revision != op.Revision):
			c.broken(Saved, "%+v, but the log has %+v", op, e)
		case logged && op.Outcome == Refused:
			c.broken(NotApplied, "%+v, but the log has %+v", op, e)
		case logged && op.Outcome == Answered && !op.Wrote:
			c.broken(Once, "%+v lost its comparison, but the log has %+v", op, e)
		case logged && op.InDoubt():
			c.checkSettled(op, e)
		}
		if !logged || op.Kind == Clear {
			continue
		}
		explained[e.Version] = op.Kind == Delete || e.Key == op.Key
		if op.Kind == Delete {
			explained[Version{Key: op.Key, Revision: e.Revision}] = true
		}
	}
	for _, e := range c.log {
		if expiry := e.ID == 0 && c.leased[e.Key]; !expiry && !explained[e.Version] {
			c.broken(Once, "no request explains %+v", e)
		}
	}
}

// checkReplies compares what each reply showed with the log, up to the log's end.
func (c *checker) checkReplies() {
	for _, op := range c.Ops {
		if op.Outcome != Answered {
			continue
		}
		revision, covered := op.Revision, []string{op.Key}
		if op.Wrote {
			revision--
		}
		if op.Kind == List || op.Kind == Clear {
			covered = c.under(op.Key)
		}
		var want []Version
		for _, key := range covered {
			if v := c.at(key, revision); v.ID != 0 {
				want = append(want, v)
			}
		}
		if i := firstDifference(op.Saw, want); i >= 0 {
			c.broken(Snapshot, "the %s of %s sent at %v, at revision %d, shows %+v where the log has %+v",
				op.Kind, op.Key, op.Sent, op.Revision, op.Saw[i:min(i+1, len(op.Saw))], want[i:min(i+1, len(want))])
		}
	}
}

func firstDifference(a, b []Version) int {
	for i := range max(len(a), len(b)) {
		if i >= len(a) || i >= len(b) || a[i] != b[i] {
			return i
		}
	}
	return -1
}

// checkOrder requires that no reply is from before a revision that some client had seen when it was asked for.
func (c *checker) checkOrder() {
	var seen []sighting
	owner := map[int64]int64{}
	for _, op := range c.Ops {
		if op.Outcome == Answered {
			seen = append(seen, sighting{op.Returned, op.Revision})
		}
		if op.Wrote {
			if other, taken := owner[op.Revision]; taken {
				c.broken(Ordered, "write %d has the revision of %+v", other, op)
			}
			owner[op.Revision] = op.ID
		}
	}
	for _, e := range c.log {
		seen = append(seen, sighting{e.Received, e.Revision})
	}
	slices.SortFunc(seen, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(seen); i++ {
		seen[i].revision = max(seen[i].revision, seen[i-1].revision)
	}
	c.seen = seen
	for _, op := range c.Ops {
		if op.Outcome != Answered || op.Stale {
			continue
		}
		if known := c.seenBefore(op.Sent); op.Revision < known || op.Wrote && op.Revision == known {
			op.Saw = nil
			c.broken(Ordered, "%+v was sent after revision %d had been seen", op, known)
		}
	}
}

// seenBefore needs checkOrder to have run.
func (c *checker) seenBefore(t time.Duration) int64 {
	if i := sort.Search(len(c.seen), func(i int) bool { return c.seen[i].at >= t }); i > 0 {
		return c.seen[i-1].revision
	}
	return 0
}
