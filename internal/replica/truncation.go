package replica

import (
	"math"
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

// truncateLoop is apart from snapshotLoop, since a disk fills fastest while a snapshot is being saved.
func (c *core) truncateLoop() {
	ticker := time.NewTicker(shortCheckEvery)
	defer ticker.Stop()
	var recent, mark uint64 // the applied index keepLogFor before markedAt, and at it
	var markedAt time.Duration
	var common commonIndex
	for c.await(ticker.C) {
		c.comparer.tellDigest()
		c.drive(func(n *consensus.Node) { common.exchange(n, c.peers) })
		if c.shareDiskRoom() {
			ticker.Reset(shortCheckEvery)
		} else {
			ticker.Reset(diskCheckEvery)
		}
		due := c.now()-markedAt >= keepLogFor
		if due {
			c.drive(func(n *consensus.Node) { recent, mark = mark, n.Status().Applied.Index })
			markedAt = c.now()
		}
		if due || c.spareLogCrowdsDisk() {
			keepFrom := c.neededFrom(recent)
			if room, _ := c.measureDisk(); !room.tight() {
				keepFrom = min(keepFrom, common.keepFrom(c.log))
			}
			c.truncateLog(keepFrom)
		}
	}
}

// neededFrom lowers from to what a follower still needs, unless that has made the log far too large.
func (c *core) neededFrom(from uint64) uint64 {
	if c.log.Sizes().Total < mostAllowances*c.diskAllowance() {
		c.drive(func(n *consensus.Node) { from = min(from, n.NeededFrom()) })
	}
	return from
}

func (c *core) spareLogCrowdsDisk() bool {
	sizes := c.log.Sizes()
	room, _ := c.measureDisk()
	return leastFreePerSpare*(sizes.Total-sizes.Snapshot-sizes.SinceSnapshot) > room.open
}

// truncateLog drops what the snapshot covers below keepFrom, and the rest too if that crowds the disk.
func (c *core) truncateLog(keepFrom uint64) {
	err := c.log.Truncate(keepFrom)
	if err == nil && c.spareLogCrowdsDisk() {
		err = c.log.Truncate(math.MaxUint64)
	}
	if err != nil {
		c.Log.Warn("could not truncate the log", "error", err)
	}
}
