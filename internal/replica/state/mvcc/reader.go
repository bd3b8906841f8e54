package mvcc

import "example.com/keyspace.git/internal/wire/shardapi"

// A step of a Reader is this much work, where a byte copied counts as one.
// It takes in the order of 100 µs.
const (
	StepBytes = 512 << 10
	visitCost = 256 // of looking at one version

	// A Reader that has detached holds up only Reclaim, so it takes longer steps, unless that waits.
	detachedStepBytes = 4 * StepBytes
)

// A View is a moment in history.
type View struct {
	revision int64
	// If partial, the versions of that revision from this position on are hidden.
	partial bool
	end     int64
}

// At returns the view after a revision.
func At(revision int64) View { return View{revision: revision} }

// During returns the view after the first changes of a revision that is still in the log.
func (db *DB) During(revision, changes int64) View {
	return View{revision: revision, partial: true, end: db.positionOf(revision) + changes}
}

// A Reader reads a DB in steps. The revisions that it reads must stay at or
// after Reclaim's horizon until it is done.
type Reader struct {
	// Pause is called between steps, and the DB may change during it. Only the
	// writer may leave it nil, and then reads in one long step.
	Pause func()
	// Detach, if not nil, is called when the rest of a step needs only the History.
	// From then until the next Pause, writes may run beside the Reader, but Reclaim may not.
	Detach func()
	// Visited counts the keys whose versions have been looked at. It is the caller's to clear.
	Visited int64

	db      *DB
	history *History // db's own, unless the Reader has detached
	frozen  History
	work    int
	stopped bool
	cursor  cursor
	resume  []byte
}

// Reset begins a series of reads of db.
func (r *Reader) Reset(db *DB) {
	if r.db != db {
		r.cursor.shape = 0
	}
	r.db, r.history, r.work, r.stopped = db, &db.History, 0, false
}

// ResetDetached is Reset for a Reader that begins as if it had detached when history was frozen. It can only read Changes.
func (r *Reader) ResetDetached(db *DB, history *History) {
	r.Reset(db)
	r.history = history
}

func (r *Reader) detached() bool { return r.history != &r.db.History }

func (r *Reader) detach() {
	if r.Detach != nil && !r.detached() {
		r.frozen, r.history = r.db.Frozen(), &r.frozen
		r.Detach()
	}
}

// attach ends the step if the Reader has detached, and reports whether the DB is still there.
func (r *Reader) attach() bool {
	if r.detached() {
		r.pause()
	}
	return r.proceed()
}

// Stop ends all reads until Reset, with incomplete results and without another look at the DB.
// It may be called from Pause or between reads.
func (r *Reader) Stop() { r.stopped = true }

// Copied counts bytes that the caller has handled toward the present step.
func (r *Reader) Copied(n int) { r.work += n }

func (r *Reader) tired() bool {
	if r.detached() {
		return r.work >= detachedStepBytes || r.db.reclaimWaits.Load()
	}
	return r.work >= StepBytes && r.Pause != nil
}

// proceed pauses if a step is over, and reports whether the DB is still there.
func (r *Reader) proceed() bool {
	if r.tired() {
		r.pause()
	}
	return !r.stopped
}

func (r *Reader) pause() {
	if !r.stopped {
		r.work, r.history = 0, &r.db.History
		r.Pause()
	}
}

// back returns the newest version in the view, a deletion too, from v down its chain.
func (r *Reader) back(v *Version, view View) *Version {
	h := r.history
	v.verifyKey()
	for r.work += visitCost; v != nil && h.hidden(v, view); r.work += visitCost {
		if far := h.log.widen(v.position) - int64(v.skip); v.skip != 0 && far >= h.log.first && h.hidden(h.logged(far), view) {
			v = h.logged(far)
		} else {
			v = h.versions.at(v.prev)
		}
		v.verifyKey()
	}
	return v
}

func (r *Reader) visible(e entry, view View) *Version {
	r.Visited++
	if v := r.back(r.db.versions.at(e.ref()), view); v != nil && !v.Deleted() {
		return v
	}
	return nil
}

// Get returns a key's version in the view, or nil.
func (r *Reader) Get(key []byte, view View) *Version {
	if !r.proceed() {
		return nil
	}
	c := &r.cursor
	if r.Pause == nil {
		c = r.db.cursor // the writer is about to need this place
	}
	if r.db.index.seek(c, key); !c.found {
		r.work += visitCost
		return nil
	}
	return r.visible(c.entry(), view)
}

// entries is node.each in steps. It reports whether it came to the end of the range.
func (r *Reader) entries(keys shardapi.KeyRange, skip sieve, yield func(entry) bool) bool {
	x := &r.db.index
	for r.proceed() {
		interrupted := false
		finished := x.root.each(x, keys, skip, func(e entry) bool {
			if interrupted = r.tired(); interrupted {
				r.resume = append(r.resume[:0], x.keyOf(e)...)
				return false
			}
			return yield(e)
		})
		if !interrupted {
			return finished
		}
		keys.Start = r.resume
	}
	return false
}

// Scan yields the versions of a range's keys in the view, in order, until yield returns false.
func (r *Reader) Scan(keys shardapi.KeyRange, view View, yield func(*Version) bool) {
	skip := sieve{deletedBy: view.revision}
	if view.partial {
		skip.deletedBy--
	}
	r.entries(keys, skip, func(e entry) bool {
		v := r.visible(e, view)
		return v == nil || yield(v)
	})
}

// Count returns the number of a range's keys in the view.
//
// A subtree in which no key has come or gone since the view is counted by its total. Any
// other is counted key by key, once: the later pages of a list find the result.
func (r *Reader) Count(keys shardapi.KeyRange, view View) (total int64) {
	for r.proceed() {
		n, finished := r.countIn(r.db.index.root, keys, view)
		if total += n; finished {
			break
		}
		keys.Start = r.resume
	}
	return total
}

func (r *Reader) countIn(n *node, keys shardapi.KeyRange, view View) (total int64, finished bool) {
	// Only the root is entered when its view's revision may still be being written.
	reusable := n != r.db.index.root && len(keys.Start) == 0 && len(keys.End) == 0 && !view.partial
	memo := &n.pastCounts[view.revision%int64(len(n.pastCounts))]
	if past := memo.Load(); reusable && past != nil && past.revision == view.revision {
		return past.keys, true
	}
	first, last := n.overlap(keys)
	for i := first; i <= last; i++ {
		// A step ends only between nodes, so that each is counted whole and can be remembered.
		if i > first && n.children[i].node != nil && r.tired() {
			r.resume = append(r.resume[:0], n.bounds.at(i-1)...)
			return total, false
		}
		count, finished := r.countChild(&n.children[i], n.within(keys, i, first, last), view)
		if total += count; !finished {
			return total, false
		}
	}
	if reusable {
		memo.Store(&pastCount{view.revision, total})
	}
	return total, true
}

func (r *Reader) countChild(ch *child, keys shardapi.KeyRange, view View) (total int64, finished bool) {
	current := ch.resized < view.revision || ch.resized == view.revision && !view.partial
	switch {
	case current && len(keys.Start) == 0 && len(keys.End) == 0:
		return ch.live, true
	case ch.node != nil:
		return r.countIn(ch.node, keys, view)
	}
	var room [leafKeys]entry
	entries := r.db.index.entriesIn(&room, ch.leaf, keys)
	if current {
		return countLive(entries), true
	}
	r.db.index.eachEntry(entries, func(e entry) bool {
		if r.visible(e, view) != nil {
			total++
		}
		return true
	})
	return total, true
}
