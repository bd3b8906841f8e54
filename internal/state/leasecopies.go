package state

import (
	"cmp"
	"math"
	"time"

	"github.com/tidwall/btree"

	"keyspace/internal/codec"
	"keyspace/internal/shardapi"
)

const (
	// An ended copy cannot be adopted again for this long, which outlasts any request in flight.
	endedCopyMemory = 10 * time.Minute
	// OpEndedLeases lists this many for each shard, so that a dead shard hides no other.
	endedPerShard = 256
)

// copyRecords is what a shard knows of leases that are shared between shards.
type copyRecords struct {
	// As the owner: every copy that has not been forgotten, by ID and shard, and
	// those whose lease has ended, by shard and ID. Grant waits until an ID has none.
	shared, orphans *btree.BTreeG[shardapi.LeaseCopy]

	// As the holder: the copies that have ended lately, oldest first and as a set.
	ended    []endedCopy // only appended to and cut at the front, so a snapshot may share it
	endedSet map[grantID]bool
}

type grantID struct {
	id     int64
	serial uint64
}

type endedCopy struct {
	grantID
	at time.Duration
}

func newCopyRecords() copyRecords {
	return copyRecords{
		shared: newTree(func(a, b shardapi.LeaseCopy) int {
			return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Shard, b.Shard))
		}),
		orphans: newTree(func(a, b shardapi.LeaseCopy) int {
			return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.ID, b.ID))
		}),
		endedSet: map[grantID]bool{},
	}
}

func (cr *copyRecords) copiesOf(id int64) (copies []shardapi.LeaseCopy) {
	cr.shared.Ascend(shardapi.LeaseCopy{ID: id}, func(c shardapi.LeaseCopy) bool {
		if c.ID == id {
			copies = append(copies, c)
		}
		return c.ID == id
	})
	return copies
}

func (cr *copyRecords) orphanCopies(id int64) {
	for _, c := range cr.copiesOf(id) {
		cr.orphans.Set(c)
	}
}

func (cr *copyRecords) appendOrphans(b []byte) []byte {
	for from, more := (shardapi.LeaseCopy{ID: math.MinInt64}), true; more; {
		listed := 0
		more = false
		cr.orphans.Ascend(from, func(c shardapi.LeaseCopy) bool {
			if c.Shard != from.Shard {
				from.Shard, listed = c.Shard, 0
			}
			b = c.Append(b)
			listed++
			more = listed == endedPerShard
			return !more
		})
		from.Shard += "\x00"
	}
	return b
}

func (x *execution) listHeldCopies(from int64) {
	const pageBytes = 16 << 10
	x.eachLease(from, func(l lease) bool {
		if l.isCopy() {
			x.out = shardapi.LeaseCopy{ID: l.id, Serial: l.serial}.Append(x.out)
		}
		return len(x.out) < pageBytes
	})
}

func (cr *copyRecords) rememberEnded(e endedCopy) {
	if !cr.endedSet[e.grantID] {
		cr.endedSet[e.grantID] = true
		cr.ended = append(cr.ended, e)
	}
}

func (cr *copyRecords) forgetEndedCopies(now time.Duration) {
	for len(cr.ended) > 0 && now-cr.ended[0].at >= endedCopyMemory {
		delete(cr.endedSet, cr.ended[0].grantID)
		cr.ended = cr.ended[1:]
	}
}

// changeLeaseCopy runs a step in the life of a shared lease. Each may be
// repeated. A share returns the serial for its reply.
func (s *Store) changeLeaseCopy(command *shardapi.Command) (code shardapi.Code, serial int64) {
	r := codec.NewReader(command.Body)
	c := shardapi.ReadLeaseCopy(&r)
	if r.Err() != nil || c.ID == 0 {
		return shardapi.Malformed, 0
	}
	if s.gate.refusesLeaseOp(command.Op) {
		return shardapi.Fenced, 0
	}
	ls := &s.leases
	held, exists := ls.get(c.ID)
	isThisCopy := exists && held.isCopy() && held.serial == c.Serial
	switch command.Op {
	case shardapi.OpLeaseShare:
		if !exists || held.isCopy() || held.deadline <= s.clock && !s.gate.Loading {
			return shardapi.LeaseNotFound, 0
		}
		c.Serial = held.serial
		ls.shared.Set(c)
	case shardapi.OpLeaseAdopt:
		if ls.endedSet[grantID{c.ID, c.Serial}] {
			return shardapi.LeaseNotFound, 0
		}
		if exists && !isThisCopy {
			return shardapi.LeaseExists, 0
		}
		ls.set(lease{id: c.ID, serial: c.Serial})
	case shardapi.OpLeaseEndCopy:
		ls.rememberEnded(endedCopy{grantID{c.ID, c.Serial}, s.clock})
		if isThisCopy {
			s.endLease(held)
		}
	default:
		if orphan, ok := ls.orphans.Get(c); ok && orphan == c {
			ls.orphans.Delete(c)
			ls.shared.Delete(c)
		}
	}
	return shardapi.OK, int64(c.Serial)
}
