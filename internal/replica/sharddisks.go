package replica

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/wire/codec"
)

// shareDiskRoom tells the other replicas if this one's disk is short of room, and reports whether any replica's is.
// An unhealthy replica says nothing, unless it only has a gap: it cannot free space, and must not hold the others back.
func (c *core) shareDiskRoom() (short bool) {
	room := c.gauge.refresh().besideGap(c.log.BytesAfterGap())
	c.mu.Lock()
	absent := c.node.Absent()
	if (c.role.healthy || c.hasGap()) && !room.ample() {
		c.account.disks.note(c.self.RaftID, room, c.now())
		for _, p := range c.peers {
			if p.conn != nil {
				p.conn.Send(frameDiskRoom, room.append)
			}
		}
	}
	c.mu.Unlock()
	return c.account.disks.judge(c.now(), len(c.group().Wanted), absent, c.diskReserve.loan()) || !room.ample()
}

func (c *core) hearDiskRoom(from uint64, payload []byte) {
	r := codec.NewReader(payload)
	if room := (diskRoom{open: r.Int(), freeable: r.Int(), snapshot: r.Int(), history: r.Int(), stuck: r.Bool()}); r.Err() == nil {
		c.account.disks.note(from, room, c.now())
	}
}

// disks is what a replica has lately heard of its shard's disks that are not ample.
type disks struct {
	verdict atomic.Pointer[diskRoom] // nil if it is ample
	// needed is the fullest disk once a minority is left out, or nil if that is ample.
	needed atomic.Pointer[diskRoom]

	mu    sync.Mutex
	rooms map[uint64]heardRoom
}

type heardRoom struct {
	diskRoom
	at time.Duration
}

func (d *disks) shard() diskRoom { return *cmp.Or(d.verdict.Load(), &ampleDisk) }

// forWriters returns the shard's room. A minority of disks may hold back busy writers while it frees space, but never quiet ones.
func (d *disks) forWriters(reserve diskReserve) quota.Room {
	return quota.Room{Open: d.shard().forWriters(reserve).Open, Quiet: cmp.Or(d.needed.Load(), &ampleDisk).forWriters(reserve).Quiet}
}

func (d *disks) note(from uint64, room diskRoom, now time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rooms == nil {
		d.rooms = map[uint64]heardRoom{}
	}
	d.rooms[from] = heardRoom{room, now}
}

// judge takes the disk with the least room as the shard's limit. It ignores a minority of disks that are
// full with nothing that they can free: those replicas drop out, and the shard carries on.
// If others are absent it cannot spare them, so they may only take a loan from their reserve.
func (d *disks) judge(now time.Duration, replicas int, absent []uint64, loan int64) (short bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.rooms, func(_ uint64, r heardRoom) bool { return now-r.at > diskRoomLife })
	rooms := slices.SortedFunc(maps.Values(d.rooms), func(a, b heardRoom) int { return cmp.Compare(a.open, b.open) })
	var verdict, needed *diskRoom
	if len(rooms) > replicas/2 {
		needed = &rooms[replicas/2].diskRoom
	}
	for i, r := range rooms {
		if !r.full() || i >= replicas/2 {
			verdict = &r.diskRoom
			break
		}
	}
	if spare := d.spareLocked(replicas, absent); spare < min(replicas/2, len(rooms)) {
		lent := rooms[spare].diskRoom
		lent.open += loan
		verdict, needed = fuller(verdict, lent), fuller(needed, lent)
	}
	d.verdict.Store(verdict)
	d.needed.Store(needed)
	return len(rooms) > 0
}

// spareLocked returns how many of the replicas that are short of room may drop out.
func (d *disks) spareLocked(replicas int, absent []uint64) int {
	spare := replicas / 2
	for _, id := range absent {
		if _, short := d.rooms[id]; !short {
			spare--
		}
	}
	return max(spare, 0)
}

// fuller returns the room with less open. A nil one is ample.
func fuller(a *diskRoom, b diskRoom) *diskRoom {
	if a != nil && a.open <= b.open {
		return a
	}
	return &b
}
