package replica

import (
	"math"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
)

// Log that the snapshot covers is kept only so that peers need no snapshot. That is
// never worth a full disk, which would stop this replica and all that share it.
const (
	keepLogFor        = 10 * time.Second // enough for a peer to restart
	mostAllowances    = 4                // past this size, no log is kept for a follower that lags
	leastFreePerSpare = 2                // bytes that stay open to the log for each byte so kept
	diskCheckEvery    = time.Second
	shortCheckEvery   = 100 * time.Millisecond // while a disk of the shard is not ample
)

// A truncator drops the log that the snapshot covers, once no peer is likely to need it.
type truncator struct {
	*opening
	gauge     *diskGauge
	drive     driver
	allowance func() int64  // the size of the files at which a snapshot is due
	overdue   func() uint64 // the last entry that may have text which a sweep has discarded, and is kept for nobody who is away

	common   commonIndex // changes under the core's lock
	mark     uint64      // the applied index at markedAt
	markedAt time.Duration
	recent   atomic.Uint64 // the mark before that: no entry below it is kept for being recent
	declined atomic.Uint64 // the last entry that a peer on a full disk wants a snapshot in place of
	dropped  atomic.Uint64 // what declined was when the log was last dropped for that
}

// unwanted returns the last entry that should go though a member that is away lacks it, or 0.
func (t *truncator) unwanted() uint64 { return max(t.overdue(), t.declined.Load()) }

func (t *truncator) savedIndex() uint64 {
	newest, _ := t.log.Snapshot() // which has no error
	return newest.GetMetadata().GetIndex()
}

func (t *truncator) wantsSnapshot() bool {
	swept := t.overdue()
	return swept > 0 && t.savedIndex() <= swept || t.owesSnapshot()
}

// owesSnapshot reports whether a peer has declined entries that no snapshot covers yet.
func (t *truncator) owesSnapshot() bool { return t.savedIndex() < t.declined.Load() }

// declineLog serves POST /decline-log?after=N, by which a peer whose log ends there asks to be sent a snapshot, and not the later entries.
func declineLog(c *core, r *http.Request) error {
	after, err := strconv.ParseUint(r.FormValue("after"), 10, 64)
	stats := c.store.Load().Stats()
	shrunk := c.log.Sizes().Snapshot > stats.LiveBytes+stats.HistoryBytes // so one that it was given may not have fitted
	declined := c.truncator.declined.Load()
	underWay := c.truncator.dropped.Load() < declined
	if err != nil || underWay || after < declined && !shrunk {
		return err
	}
	through, err := c.log.EndSegment()
	if err == nil {
		c.truncator.declined.Store(through)
	}
	return err
}

// step truncates the log each keepLogFor, and whenever it crowds the disk.
func (t *truncator) step() {
	t.dropDeclined()
	recent, due := t.recent.Load(), t.now()-t.markedAt >= keepLogFor
	if due {
		t.drive(func(n *consensus.Node) { recent, t.mark = t.mark, n.Status().Applied.Index })
		t.markedAt = t.now()
	}
	if due || t.spareLogCrowdsDisk() {
		keepFrom := t.neededFrom(recent)
		if room, _ := t.gauge.measure(); !room.tight() && uint64(t.common) >= t.unwanted() {
			keepFrom = min(keepFrom, t.common.keepFrom(t.log))
		}
		t.truncateLog(keepFrom)
	}
	t.recent.Store(recent)
}

// dropDeclined drops the entries that a peer has declined as soon as a snapshot covers them, though they are recent and that peer lacks them.
func (t *truncator) dropDeclined() {
	declined := t.declined.Load()
	if declined > t.dropped.Load() && t.savedIndex() >= declined {
		t.truncateLog(declined + 1)
		t.dropped.Store(declined)
	}
}

// neededFrom lowers from to what a follower still needs, unless that has made the log far too large.
func (t *truncator) neededFrom(from uint64) uint64 {
	if t.log.Sizes().Total < mostAllowances*t.allowance() {
		t.drive(func(n *consensus.Node) { from = min(from, n.NeededFrom()) })
	}
	return from
}

func (t *truncator) spareLogCrowdsDisk() bool {
	sizes := t.log.Sizes()
	room, _ := t.gauge.measure()
	return leastFreePerSpare*(sizes.Total-sizes.Snapshot-sizes.SinceSnapshot) > room.open
}

// truncateLog drops what the snapshot covers below keepFrom, and the rest too if that crowds the disk.
func (t *truncator) truncateLog(keepFrom uint64) {
	err := t.log.Truncate(keepFrom)
	if err == nil && t.spareLogCrowdsDisk() {
		err = t.log.Truncate(math.MaxUint64)
	}
	if err != nil {
		t.Log.Warn("could not truncate the log", "error", err)
	}
}
