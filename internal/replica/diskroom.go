package replica

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/wire/codec"
)

const (
	// The end of each disk is set aside for critical shards: this part of it, up to this much.
	reservedDiskParts = 8
	mostReservedBytes = 512 << 20

	diskRoomLife = 2 * diskCheckEvery
)

// A diskReserve is the free space that one replica must leave on its disk.
type diskReserve struct {
	floor int64 // below which its shard refuses busy writers
	quiet int64 // of its part of the floor, that quiet writers may still take
	mates int64 // the replicas of its shard that share the disk, itself included
}

// reserveDisk returns what a replica must leave, and files that keep it from the last of the disk whatever its leader lets in.
func reserveDisk(files disk.FS, dir string, self *topology.Replica, cluster *topology.Cluster) (diskReserve, disk.FS, error) {
	size, err := disk.Capacity(dir)
	reserved := min(size/reservedDiskParts, mostReservedBytes)
	var r diskReserve
	for _, shard := range cluster.Shards {
		for _, other := range shard.Replicas {
			if shard.Served() == self.Shard.Served() && other.Machine.Host == self.Machine.Host {
				r.mates++
			}
		}
	}
	policy := self.Shard.Class.Policy()
	r.quiet, r.floor = reserved/4/r.mates, int64(float64(reserved)*policy.DiskLeft)
	if policy.Protected {
		return r, files, err
	}
	return r, disk.Leaving(files, dir, reserved/4, reserved/2), err
}

// A diskRoom is how a replica stands with its disk.
type diskRoom struct {
	open     int64 // that its log may add, with its reserve and its next snapshot set aside
	freeable int64 // that a compaction and a snapshot would open to busy writers
	snapshot int64 // about the size of the next
}

// forWriters returns the room in which writes are admitted. Busy writers leave the snapshot's size a second
// time, since one that is being saved counts twice. They see a quarter, since news of a disk comes late.
func (r diskRoom) forWriters(reserve diskReserve) quota.Room {
	return quota.Room{Open: (r.open - r.snapshot) / 4, Quiet: r.open + reserve.quiet}
}

var ampleDisk = diskRoom{open: math.MaxInt64 / 2}

func (r diskRoom) ample() bool { return r.forWriters(diskReserve{}).Ample() && !r.tight() }

// tight reports whether it is time to free what can be.
func (r diskRoom) tight() bool { return r.open-r.snapshot < r.freeable }

// full reports whether waiting would bring no room.
func (r diskRoom) full() bool { return r.open-r.snapshot+r.freeable <= spareLogBytes }

func (r diskRoom) append(b []byte) []byte {
	return codec.AppendInt(codec.AppendInt(codec.AppendInt(b, r.open), r.freeable), r.snapshot)
}

// measureDisk returns the replica's room, and about the size of a snapshot of its keys alone.
func (c *core) measureDisk() (room diskRoom, keyBytes int64) {
	stats, sizes := c.store.Load().Stats(), c.log.Sizes()
	free, _ := c.files.Free(c.DataDir) // a disk that does not say has none
	// A snapshot is no larger than the files that it replaces, unless writes have copied values.
	replaced := sizes.Snapshot + sizes.SinceSnapshot
	keyBytes = min(stats.Used(), replaced)
	next := keyBytes
	if !leanPromises(stats) {
		next = min(stats.Used()+stats.HistoryBytes, replaced)
	}
	return diskRoom{
		open: (free-c.diskReserve.floor)/c.diskReserve.mates - next, freeable: sizes.Total - keyBytes + 2*(next-keyBytes), snapshot: next,
	}, keyBytes
}

// shareDiskRoom tells the other replicas of a disk that is not ample, and reports whether any is known.
// A replica that is not applying frees nothing, and must not hold the others back.
func (c *core) shareDiskRoom() (short bool) {
	room, _ := c.measureDisk()
	c.mu.Lock()
	if c.role.healthy && !room.ample() {
		c.account.disks.note(c.self.RaftID, room, c.now())
		for _, p := range c.peers {
			if p.conn != nil {
				p.conn.Send(frameDiskRoom, room.append)
			}
		}
	}
	c.mu.Unlock()
	return c.account.disks.judge(c.now(), len(c.self.Shard.Replicas))
}

func (c *core) hearDiskRoom(from uint64, payload []byte) {
	r := codec.NewReader(payload)
	if room := (diskRoom{open: r.Int(), freeable: r.Int(), snapshot: r.Int()}); r.Err() == nil {
		c.account.disks.note(from, room, c.now())
	}
}

// disks is what a replica has lately heard of its shard's disks that are not ample.
type disks struct {
	verdict atomic.Pointer[diskRoom] // nil if it is ample

	mu    sync.Mutex
	rooms map[uint64]heardRoom
}

type heardRoom struct {
	diskRoom
	at time.Duration
}

func (d *disks) shard() diskRoom { return *cmp.Or(d.verdict.Load(), &ampleDisk) }

func (d *disks) note(from uint64, room diskRoom, now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rooms == nil {
		d.rooms = map[uint64]heardRoom{}
	}
	d.rooms[from] = heardRoom{room, now}
}

// judge takes the least room for the shard's, except that a minority whose disks are full for good is left to drop out.
func (d *disks) judge(now time.Duration, replicas int) (short bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.rooms, func(_ uint64, r heardRoom) bool { return now-r.at > diskRoomLife })
	rooms := slices.SortedFunc(maps.Values(d.rooms), func(a, b heardRoom) int { return cmp.Compare(a.open, b.open) })
	for i, r := range rooms {
		if !r.full() || i >= replicas/2 {
			d.verdict.Store(&r.diskRoom)
			return true
		}
	}
	d.verdict.Store(nil)
	return len(rooms) > 0
}
