package replica

import (
	"math"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/codec"
)

const (
	// One part in reservedDiskParts of each disk, up to mostReservedBytes, is kept free for critical shards.
	reservedDiskParts = 8
	mostReservedBytes = 512 << 20

	diskRoomLife = 2 * diskCheckEvery
	// freeWithin is how long a disk that has no room for busy writers is waited for, unless it is saving a snapshot.
	// That is time for a compaction, and for a snapshot that failed to be tried again.
	freeWithin = snapshotRetryAfter * 5 / 2
)

// A diskReserve is the free space that one replica must leave on its disk.
type diskReserve struct {
	size  int64 // of the disk
	floor int64 // with less than this free, its shard refuses busy writers
	quiet int64 // how far below the floor quiet writers may take this replica
	mates int64 // the replicas of its shard that share the disk, itself included
	saved int64 // the free space that a snapshot must leave
	least int64 // with less than this free, its log takes no writes

	keepsHistory bool // as far as it can, when the disk is tight
}

// reserveDisk returns the space that a replica must leave free on a disk of that size. Unless the replica is critical, it also
// wraps files so that its writes fail before the disk is full, whatever its leader admits.
func reserveDisk(files disk.FS, size int64, dir string, self *topology.Replica, cluster *topology.Cluster) (diskReserve, disk.FS) {
	reserved := min(size/reservedDiskParts, mostReservedBytes)
	r := diskReserve{size: size}
	for _, shard := range cluster.Shards {
		for _, other := range shard.Replicas {
			if shard.Served() == self.Shard.Served() && other.Machine.Host == self.Machine.Host {
				r.mates++
			}
		}
	}
	policy := self.Shard.Class.Policy()
	r.quiet, r.floor = reserved/4/r.mates, int64(float64(reserved)*policy.DiskLeft)
	r.keepsHistory = policy.HistoryTakesSpare
	if policy.Protected {
		return r, files
	}
	r.least, r.saved = reserved/4, reserved/2
	return r, disk.Leaving(files, dir, r.least, r.saved)
}

// loan returns how far the floor can be lowered before quiet writers would put the replica out of service.
func (r diskReserve) loan() int64 { return (r.floor-r.least)/r.mates - r.quiet }

// allowsSnapshot reports whether a replica could go on, and save a snapshot of so many bytes.
func (r diskReserve) allowsSnapshot(bytes, free int64) bool {
	return free >= r.least && bytes <= disk.SnapshotRoom(free, r.saved)
}

// A diskRoom is the space that a replica has left on its disk, in bytes.
type diskRoom struct {
	open     int64 // what its log may still add, with its reserve and its next snapshot set aside
	freeable int64 // what a compaction and a snapshot would free
	snapshot int64 // about the size of the next snapshot
	history  int64 // what the disk can well afford to keep, and so is not freeable
	stuck    bool  // it cannot save that snapshot, and so frees nothing
}

// forWriters returns the room in which writes are admitted. For busy writers the snapshot's size is subtracted
// again, since one that is being saved is counted both as used and as set aside. They are offered
// only a quarter of the rest, since measurements of the disks arrive late.
func (r diskRoom) forWriters(reserve diskReserve) quota.Room {
	return quota.Room{Open: (r.open - r.snapshot) / 4, Quiet: r.open + reserve.quiet}
}

// besideGap keeps as much room for filling a gap as the entries after it take, since those are written again each time that it is used up.
func (r diskRoom) besideGap(afterGap int64) diskRoom {
	r.open, r.freeable = r.open-afterGap, r.freeable+afterGap
	return r
}

var ampleDisk = diskRoom{open: math.MaxInt64 / 2}

func (r diskRoom) ample() bool { return r.forWriters(diskReserve{}).Ample() && !r.tight() }

// tight reports whether it is time to free what can be.
func (r diskRoom) tight() bool { return r.open-r.snapshot < r.freeable }

// full reports whether waiting would bring no room.
func (r diskRoom) full() bool {
	return r.open-r.snapshot+r.freeable <= spareLogBytes || r.stuck && r.exhausted()
}

// exhausted reports whether busy writers have next to no room now.
func (r diskRoom) exhausted() bool { return r.open-r.snapshot <= spareLogBytes }

func (r diskRoom) append(b []byte) []byte {
	return codec.AppendBool(codec.AppendInt(codec.AppendInt(codec.AppendInt(codec.AppendInt(b, r.open), r.freeable), r.snapshot), r.history), r.stuck)
}

// A diskGauge measures the room on a replica's disk, which depends on how its snapshots have lately fared.
type diskGauge struct {
	*opening
	saving    atomic.Bool  // a snapshot is being saved, and the last did not fail
	hopefulAt atomic.Int64 // when one was last saved, or the disk needed none
	full      atomic.Bool  // as of the last refresh
	mostBytes atomic.Int64 // likewise: how large the files may grow before a snapshot must make room
	failed    atomic.Bool  // the last snapshot
}

func newDiskGauge(o *opening) *diskGauge {
	g := &diskGauge{opening: o}
	g.hopefulAt.Store(int64(o.now()))
	return g
}

// measure returns the replica's room, and about the size of a snapshot once all that is freeable has gone.
func (g *diskGauge) measure() (room diskRoom, keptBytes int64) {
	stats, sizes := g.store.Load().Stats(), g.log.Sizes()
	free, _ := g.files.Free(g.DataDir) // on an error, assume that nothing is free
	room, keptBytes = roomWith((free-g.diskReserve.floor)/g.diskReserve.mates, stats, sizes, g.diskReserve.keepsHistory)
	keyBytes := min(stats.Used(), keptBytes)
	room.stuck = !g.saving.Load() && (!g.diskReserve.allowsSnapshot(keyBytes, free) || g.now()-time.Duration(g.hopefulAt.Load()) > freeWithin)
	return room, keptBytes
}

// roomWith is measure for a replica that may take so many more bytes.
func roomWith(free int64, stats state.Stats, sizes wal.Sizes, keepsHistory bool) (room diskRoom, keptBytes int64) {
	// The files reach twice a snapshot's size, the next is written beside them, and busy writers must leave room for two.
	const diskPerSnapshot = 5
	if keepsHistory {
		room.history = max(0, (free+sizes.Total)/diskPerSnapshot-stats.Used())
	}
	// A snapshot is no larger than the files that it replaces, unless writes have copied values.
	replaced := sizes.Snapshot + sizes.SinceSnapshot
	keptBytes, room.snapshot = min(stats.Used()+min(stats.HistoryBytes, room.history), replaced), min(stats.Used(), replaced)
	if !leanPromises(stats) {
		room.snapshot = min(stats.Used()+stats.HistoryBytes, replaced)
	}
	room.open, room.freeable = free-room.snapshot, sizes.Total-keptBytes+2*max(0, room.snapshot-keptBytes)
	return room, keptBytes
}

// refresh measures the room, and remembers what that says of the disk.
func (g *diskGauge) refresh() diskRoom {
	room, kept := g.measure()
	most := max(g.log.Sizes().Total+room.open-room.snapshot, g.gapWorthShrinking(kept)+spareLogBytes)
	if room.stuck {
		most = math.MaxInt64
	}
	g.mostBytes.Store(most)
	if g.full.Store(room.full()); !room.exhausted() {
		g.hopefulAt.Store(int64(g.now()))
	}
	return room
}

// awaitsSnapshot reports whether the files have used up their room, and waiting would bring more. It does not ask the disk.
func (g *diskGauge) awaitsSnapshot() bool {
	return g.log.Sizes().Total > g.mostBytes.Load()
}

// freeBy runs save, and notes how it goes.
func (g *diskGauge) freeBy(save func() error) error {
	g.saving.Store(!g.failed.Load())
	defer g.saving.Store(false)
	err := save()
	g.failed.Store(err != nil)
	if err == nil {
		g.hopefulAt.Store(int64(g.now()))
	}
	return err
}
