package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// An ended copy cannot be adopted again for this long, which outlasts any request in flight.
	endedCopyMemory = 10 * time.Minute
	// One OpLeaseEndCopy stops once about this many copies and keys have gone, so that it holds up no write for long.
	endCopyBudget = 2048
)

// copyRecords is what a shard knows of leases that are shared between shards.
type copyRecords struct {
	// As the owner: every copy that has not been forgotten, by ID and shard, and
	// those whose lease has ended, by shard and ID. Grant waits until an ID has none.
	shared, orphans *btree.BTreeG[shardapi.LeaseCopy]

	// As the holder: the copies that have ended lately, oldest first and as a set.
	ended    []endedCopy // only appended to and cut at the front, so a snapshot may share it
	endedSet map[grantID]bool

	// The shards, this one too, whose copies have been audited in this epoch. It is replaced and never changed.
	audited []string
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

func (cr *copyRecords) appendOrphans(b []byte, holder string) []byte {
	listed := 0
	cr.orphans.Ascend(shardapi.LeaseCopy{ID: math.MinInt64, Shard: holder}, func(c shardapi.LeaseCopy) bool {
		if c.Shard != holder {
			return false
		}
		b, listed = c.Append(b), listed+1
		return listed < shardapi.MaxEndedCopies
	})
	return b
}

// HoldsCopies reports whether the store has a copy of another shard's lease.
func (s *Store) HoldsCopies() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.leases.hasCopies()
}

func (ls *leases) hasCopies() bool { return ls.byID.Len() > ls.byDeadline.Len() }

// WouldAddLease reports whether the store is open to clients, and has no lease with that ID.
func (s *Store) WouldAddLease(id int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, exists := s.leases.get(id)
	return !exists && !s.guard.Loading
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

// changeLeaseCopy runs a step in the life of a shared lease. Each may be repeated.
// For its reply, a share returns the serial, an end the number of copies that it got through, and a record the number that it left out.
func (s *Store) changeLeaseCopy(command *shardapi.Command) (code shardapi.Code, detail int64) {
	copies, err := shardapi.ParseLeaseCopies(command.Body)
	if err != nil || len(copies) == 0 || slices.ContainsFunc(copies, func(c shardapi.LeaseCopy) bool { return c.ID == 0 }) {
		return shardapi.Malformed, 0
	}
	if s.guard.refusesLeaseOp(command.Op) {
		return shardapi.Fenced, 0
	}
	switch command.Op {
	case shardapi.OpLeaseShare, shardapi.OpLeaseReshare:
		return s.share(copies[0], command.Op == shardapi.OpLeaseReshare)
	case shardapi.OpLeaseAdopt:
		return s.adopt(copies[0], copies[len(copies)-1]), 0
	case shardapi.OpLeaseRecord:
		return shardapi.OK, s.record(copies)
	case shardapi.OpLeaseEndCopy:
		return shardapi.OK, s.endCopies(copies)
	}
	for _, c := range copies {
		if orphan, ok := s.leases.orphans.Get(c); ok && orphan == c {
			s.leases.orphans.Delete(c)
			s.leases.shared.Delete(c)
		}
	}
	return shardapi.OK, 0
}

func (s *Store) share(c shardapi.LeaseCopy, again bool) (code shardapi.Code, serial int64) {
	l, exists := s.leases.get(c.ID)
	if !exists || l.isCopy() || l.deadline <= s.clock && !s.guard.Loading {
		return shardapi.LeaseNotFound, 0
	}
	// A holder refuses a copy that it has ended. If the lease lives all the same, that copy gets a serial of its own.
	recorded, _ := s.leases.shared.Get(c)
	spent := c.Serial
	if c.Serial = max(l.serial, recorded.Serial); spent != 0 && c.Serial == spent {
		if s.leases.lastSerial++; again { // so that hasGranted knows it, should a recovery lose this record
			s.leases.lastSerial += (l.serial - s.leases.lastSerial) % shardapi.SerialSkip
		}
		c.Serial = s.leases.lastSerial
	}
	s.leases.shared.Set(c)
	s.unseal(c.ID)
	return shardapi.OK, int64(c.Serial)
}

// adopt makes the copy c. If the store holds replaced, which may be c itself, c takes over its keys.
func (s *Store) adopt(c, replaced shardapi.LeaseCopy) shardapi.Code {
	if s.leases.endedSet[grantID{c.ID, c.Serial}] {
		return shardapi.LeaseNotFound
	}
	held, exists := s.leases.get(c.ID)
	if !exists {
		held.date = s.dateOfGrant()
	} else if !held.is(c) && !held.is(replaced) {
		return shardapi.LeaseExists
	}
	if s.sparesKeysOf(c.ID) {
		return shardapi.Fenced
	}
	s.leases.set(lease{id: c.ID, serial: c.Serial, date: held.date})
	return shardapi.OK
}

// needsLoan reports whether the store holds a copy under an ID that a lease of its own could have had.
func (s *Store) needsLoan(id int64) bool {
	if id == 0 || shardapi.IsDefaultShardsID(id) || !s.leases.hasCopies() {
		return false
	}
	held, exists := s.leases.get(id)
	return exists && held.isCopy()
}

// checkLoan fails if the store has another lease with the loan's ID than the one that is meant.
func (s *Store) checkLoan(loan shardapi.Loan) shardapi.Code {
	switch held, exists := s.leases.get(loan.ID); {
	case !exists:
	case !held.isCopy():
		return shardapi.LeaseExists
	case loan.AnyCopy:
	case held.date >= loan.Before || s.stripe == nil && held.serial != loan.Serial:
		return shardapi.LeaseChanged
	}
	return shardapi.OK
}

func (s *Store) endCopies(copies []shardapi.LeaseCopy) (ended int64) {
	for budget := int64(endCopyBudget); budget > 0 && int(ended) < len(copies); ended++ {
		c := copies[ended]
		s.leases.rememberEnded(endedCopy{grantID{c.ID, c.Serial}, s.clock})
		if held, exists := s.leases.get(c.ID); exists && held.is(c) {
			budget -= 1 + s.endLease(held)
		}
	}
	return ended
}

func (l lease) is(c shardapi.LeaseCopy) bool {
	return l.isCopy() && l.id == c.ID && (l.serial == c.Serial || l.serial == unknownSerial)
}
