package state

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The bounds of a TTL, in seconds, are those of etcd with default settings.
const (
	minTTL = 2
	maxTTL = 9_000_000_000
)

// A lease is a TTL lease that was granted here, or the copy of one that another shard owns.
type lease struct {
	id       int64
	serial   uint64        // the owner's number for this grant
	ttl      int64         // seconds; 0 in a copy
	deadline time.Duration // on the shard's clock; 0 in a copy
	granter  int64         // stands for the identity of its client, or is 0
	date     int64         // shardapi.LeaseTTL.Granted; 0 unless the shard is striped
}

func (l lease) isCopy() bool { return l.ttl == 0 }

// leases are kept in trees, which a snapshot can copy at no cost.
type leases struct {
	byID       *btree.BTreeG[lease]
	byDeadline *btree.BTreeG[lease] // without the copies
	lastSerial uint64
	seals      map[int64]int64 // their numbers, by the IDs of leases and copies
	young      []youngSeal     // oldest first; only appended to and cut at the front, so a read may share it
	began      func(lease)     // unless nil, is told of each new ID
	sealClock  func() time.Duration
	copyRecords
}

func newTree[T any](compare func(a, b T) int) *btree.BTreeG[T] {
	return btree.NewBTreeGOptions(func(a, b T) bool { return compare(a, b) < 0 }, btree.Options{NoLocks: true})
}

func newLeases() leases {
	return leases{
		byID:        newTree(func(a, b lease) int { return cmp.Compare(a.id, b.id) }),
		byDeadline:  newTree(func(a, b lease) int { return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.id, b.id)) }),
		seals:       map[int64]int64{},
		copyRecords: newCopyRecords(),
	}
}

func (ls *leases) get(id int64) (lease, bool) { return ls.byID.Get(lease{id: id}) }

// running returns a lease that this shard owns and whose time is not up.
func (ls *leases) running(id int64, now time.Duration) (lease, bool) {
	l, ok := ls.get(id)
	return l, ok && l.deadline > now
}

func (ls *leases) set(l lease) {
	if old, ok := ls.byID.Set(l); ok {
		ls.byDeadline.Delete(old)
	} else if ls.began != nil {
		ls.began(l)
	}
	if !l.isCopy() {
		ls.byDeadline.Set(l)
	}
}

func (ls *leases) renew(l lease, now time.Duration) {
	l.deadline = now + min(time.Duration(l.ttl)*time.Second, math.MaxInt64-now)
	ls.set(l)
}

func (ls *leases) anyDue(now time.Duration) bool {
	l, ok := ls.byDeadline.Min()
	return ok && l.deadline <= now
}

func (s *Store) leaseExists(id int64) bool {
	if s.db.HasKeys(id) && !s.guard.sparesAny() { // the usual case, and the quicker test
		return true
	}
	_, ok := s.leases.get(id)
	return ok
}

// endLease deletes a lease, and its keys in one revision, and returns their number.
func (s *Store) endLease(l lease) int64 {
	s.leases.byID.Delete(l)
	s.leases.byDeadline.Delete(l)
	delete(s.leases.seals, l.id)
	s.leases.orphanCopies(l.id)
	if s.ledgers != nil {
		s.announceLeaseEnd(l.id)
		return 0
	}
	return s.deleteLeased(l.id)
}

// expireLeases ends the leases that are due, oldest first, until about budget keys have gone.
func (s *Store) expireLeases(budget int) {
	for budget > 0 && s.leases.anyDue(s.clock) {
		l, _ := s.leases.byDeadline.Min()
		budget -= 1 + int(s.endLease(l))
	}
}

// leaseIDOf returns the ID in a grant, revoke or keep-alive.
func leaseIDOf(c *shardapi.Command) (id int64, ok bool) {
	if c.Op == shardapi.OpLeaseGrant {
		return etcdwire.Int(c.Body, 2)
	}
	return etcdwire.Int(c.Body, 1)
}

// changeLease runs a grant, revoke or keep-alive, and returns the TTL for its reply.
func (s *Store) changeLease(c *shardapi.Command) (code shardapi.Code, ttl int64) {
	id, ok := leaseIDOf(c)
	if !ok {
		return shardapi.Malformed, 0
	}
	if s.guard.refusesLeaseOp(c.Op) {
		return shardapi.Fenced, 0
	}
	if s.lacksAudits(c.Body) {
		return shardapi.Unaudited, 0
	}
	switch c.Op {
	case shardapi.OpLeaseGrant:
		ttl, _ = etcdwire.Int(c.Body, 1)
		skip, _ := etcdwire.Int(c.Body, 4) // its router's
		granter, _ := etcdwire.Int(c.Body, 5)
		return s.grant(id, max(ttl, minTTL), uint64(skip), granter)
	case shardapi.OpLeaseRevoke:
		l, ok := s.leases.get(id)
		if !ok || l.isCopy() {
			return shardapi.LeaseNotFound, 0
		}
		if seal, _ := etcdwire.Int(c.Body, 2); !s.leases.meets(id, seal) {
			return shardapi.LeaseChanged, 0
		}
		s.endLease(l)
	default:
		// As in etcd, the keep-alive of a lease that is gone succeeds, with a TTL of 0.
		if l, ok := s.leases.running(id, s.clock); ok || !l.isCopy() && s.leasesWait() {
			if renewer, _ := etcdwire.Int(c.Body, 2); renewer != 0 && l.granter != 0 && renewer != l.granter {
				return shardapi.LeaseChanged, 0
			}
			s.leases.renew(l, s.clock)
			ttl = l.ttl
		}
	}
	return shardapi.OK, ttl
}

func (s *Store) grant(id, ttl int64, skippedSerials uint64, granter int64) (shardapi.Code, int64) {
	switch {
	case id == 0:
		return shardapi.LeaseNotFound, 0
	case ttl > maxTTL:
		return shardapi.LeaseTTLTooLarge, 0
	case s.leaseExists(id) || len(s.leases.copiesOf(id)) > 0:
		return shardapi.LeaseExists, 0
	case s.sparesKeysOf(id):
		return shardapi.Fenced, 0
	}
	s.leases.lastSerial += 1 + skippedSerials
	s.leases.renew(lease{id: id, serial: s.leases.lastSerial, ttl: ttl, granter: granter, date: s.dateOfGrant()}, s.clock)
	return shardapi.OK, ttl
}

// appendLeaseReply appends the body for a lease operation or an OpRevisionOfAge that succeeded. It appends nothing for any other.
func appendLeaseReply(b []byte, c *shardapi.Command, detail int64) []byte {
	switch c.Op {
	case shardapi.OpLeaseGrant, shardapi.OpLeaseKeepAlive:
		id, _ := leaseIDOf(c)
		return etcdwire.AppendInt(etcdwire.AppendInt(b, 2, id), 3, detail)
	case shardapi.OpLeaseShare, shardapi.OpLeaseReshare:
		r := codec.NewReader(c.Body)
		shared := shardapi.ReadLeaseCopy(&r)
		shared.Serial = uint64(detail)
		return shared.Append(b)
	case shardapi.OpLeaseEndCopy, shardapi.OpLeaseRecord, shardapi.OpLeaseSeal, shardapi.OpRevisionOfAge:
		return codec.AppendInt(b, detail)
	default:
		return b
	}
}

const maxKeysInOneStep = 2048

// timeToLive answers as etcd does, with a TTL of -1 for a lease that is gone. A copy has a TTL of 0.
func (x *execution) timeToLive(body []byte) shardapi.Code {
	id, ok := etcdwire.Int(body, 1)
	if !ok {
		return shardapi.Malformed
	}
	x.out = etcdwire.AppendInt(x.out, 2, id)
	l, ok := x.store.leases.get(id)
	if x.store.hasOrphans() {
		return shardapi.Resend // its stripes may know better
	}
	if !ok {
		x.out = etcdwire.AppendInt(x.out, 3, -1)
		return shardapi.OK
	}
	if l.isCopy() && x.store.lacksAudits(body) {
		return shardapi.Unaudited
	}
	// A lease is never reported at its full TTL: some time has passed that the clock has not yet shown.
	x.out = etcdwire.AppendInt(x.out, 3, int64(max(l.deadline-x.clock-1, 0)/time.Second))
	x.out = etcdwire.AppendInt(x.out, 4, l.ttl)
	if wantSerial, _ := etcdwire.Int(body, shardapi.SerialField); wantSerial != 0 {
		x.out = etcdwire.AppendInt(x.out, shardapi.SerialField, int64(l.serial+x.store.epoch))
	}
	if wantKeys, _ := etcdwire.Int(body, 2); wantKeys == 0 {
		return shardapi.OK
	}
	revision, _ := etcdwire.Int(body, shardapi.KeysAtField)
	if revision == 0 {
		revision = x.revision
	} else if code := x.checkRevision(revision, x.kept); code != shardapi.OK {
		return code
	}
	keys, few := x.store.db.LeasedKeys(id, revision, maxKeysInOneStep)
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range keys {
		x.out = etcdwire.AppendBytes(x.out, 5, key)
	}
	if !few {
		// A lease's list cannot be read across a pause, but all keys at one revision can.
		x.reader.Scan(shardapi.KeyRange{}, mvcc.At(revision), func(v *mvcc.Version) bool {
			if v.Lease() == id {
				x.out = etcdwire.AppendBytes(x.out, 5, v.Key())
			}
			return len(x.out) <= MaxResponseBytes
		})
	}
	if len(x.out) > MaxResponseBytes {
		return shardapi.ResponseTooLarge
	}
	return shardapi.OK
}

// eachLease yields leases in steps, from an ID up, until yield returns false.
func (x *execution) eachLease(from int64, yield func(lease) bool) {
	const stepLeases = 4096
	for more := true; more && !x.store.closed && x.gaveUp == shardapi.OK; x.pause() {
		seen := 0
		more = false
		x.store.leases.byID.Ascend(lease{id: from}, func(l lease) bool {
			if seen++; seen > stepLeases {
				from, more = l.id, true
				return false
			}
			x.work += visitWork
			return yield(l)
		})
	}
}

// listLeases lists the leases that the shard owns, by deadline.
func (x *execution) listLeases() shardapi.Code {
	var owned []lease
	x.eachLease(math.MinInt64, func(l lease) bool {
		if !l.isCopy() {
			owned = append(owned, l)
		}
		return true
	})
	x.unlocked(func() {
		slices.SortStableFunc(owned, func(a, b lease) int { return cmp.Compare(a.deadline, b.deadline) })
		for _, l := range owned {
			var status [11]byte
			x.out = etcdwire.AppendBytes(x.out, 2, etcdwire.AppendInt(status[:0], 1, l.id))
		}
	})
	return shardapi.OK
}
