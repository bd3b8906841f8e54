package state

import (
	"cmp"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Logs of formats 1 to 4 lent leases as copies with no timer, sealed them before a revoke, and audited them after a restore.
// This file runs those entries as they ran then. Nothing writes them now, and nobody awaits their replies.
// What they leave is cleared by OpLiftSeals, and by package leaseparts, to which a copy is an untimed part.

// Fields that those logs' requests may have.
const (
	sealField           = 2  // of a revoke: the number of the seal that the lease must have, or noCopies
	skippedSerialsField = 4  // of a grant
	auditsField         = 15 // of either: the shards that must have been audited in this epoch

	noCopies = -1
)

type formerLeases struct {
	ended    []endedCopy // oldest first; only appended to and cut at the front, so a snapshot may share it
	endedSet map[grantID]bool
	audited  []string // replaced and never changed
}

type grantID struct {
	id     int64
	serial uint64
}

type endedCopy struct {
	grantID
	at time.Duration
}

func (f *formerLeases) rememberEnded(e endedCopy) {
	if !f.endedSet[e.grantID] {
		f.endedSet[e.grantID] = true
		f.ended = append(f.ended, e)
	}
}

func (f *formerLeases) forgetEnded(now time.Duration) {
	for len(f.ended) > 0 && now-f.ended[0].at >= 10*time.Minute {
		delete(f.endedSet, f.ended[0].grantID)
		f.ended = f.ended[1:]
	}
}

func (ls *leases) runFormer(c *shardapi.Command) (code shardapi.Code, detail int64) {
	switch c.Op {
	case shardapi.OpLeaseShare, shardapi.OpLeaseReshare, shardapi.OpLeaseAdopt, shardapi.OpLeaseEndCopy, shardapi.OpLeaseRecord:
		return ls.changeCopies(c)
	case shardapi.OpLeaseSeal, shardapi.OpLeaseUnseal:
		return ls.changeSeal(c)
	case shardapi.OpAudited:
		return ls.noteAudit(c.Body), 0
	default:
		return shardapi.Malformed, 0
	}
}

func (ls *leases) changeCopies(c *shardapi.Command) (code shardapi.Code, detail int64) {
	switch copies, ok := parseParts(c.Body); {
	case !ok:
		return shardapi.Malformed, 0
	case ls.guard.frozen() && (!ls.guard.Loading || c.Op == shardapi.OpLeaseEndCopy):
		return shardapi.Fenced, 0
	case c.Op == shardapi.OpLeaseAdopt:
		return ls.adopt(copies[0], copies[len(copies)-1]), 0
	case c.Op == shardapi.OpLeaseRecord:
		return shardapi.OK, ls.record(copies)
	case c.Op == shardapi.OpLeaseEndCopy:
		return shardapi.OK, ls.endCopies(copies)
	default:
		return ls.share(copies[0], c.Op == shardapi.OpLeaseReshare)
	}
}

func (ls *leases) share(c shardapi.LeasePart, again bool) (code shardapi.Code, serial int64) {
	l, ok := ls.own(c.ID)
	if !ok || l.deadline <= ls.clock && !ls.guard.Loading {
		return shardapi.LeaseNotFound, 0
	}
	recorded, _ := ls.parts.Get(c)
	spent := c.Number
	if c.Number = max(l.serial, recorded.Number); spent != 0 && c.Number == spent {
		if ls.lastSerial++; again {
			ls.lastSerial += (l.serial - ls.lastSerial) % shardapi.FormerSerialSkip
		}
		c.Number = ls.lastSerial
	}
	ls.parts.Set(c)
	ls.unseal(c.ID)
	return shardapi.OK, int64(c.Number)
}

func (ls *leases) adopt(c, replaced shardapi.LeasePart) shardapi.Code {
	held, exists := ls.find(c.ID)
	switch {
	case ls.former.endedSet[grantID{c.ID, c.Number}]:
		return shardapi.LeaseNotFound
	case exists && !held.is(c.Number) && !held.is(replaced.Number) && held.serial != unknownSerial:
		return shardapi.LeaseExists
	case ls.sparesKeysOf(c.ID):
		return shardapi.Fenced
	case !exists:
		held.date = ls.ordering.dateOfGrant()
	}
	ls.set(lease{id: c.ID, serial: c.Number, date: held.date})
	return shardapi.OK
}

func (ls *leases) endCopies(copies []shardapi.LeasePart) (ended int64) {
	for budget := int64(2048); budget > 0 && int(ended) < len(copies); ended++ {
		c := copies[ended]
		ls.former.rememberEnded(endedCopy{grantID{c.ID, c.Number}, ls.clock})
		if held, exists := ls.get(c.ID); exists && (held.is(c.Number) || held.serial == unknownSerial) {
			budget -= 1 + ls.end(held)
		}
	}
	return ended
}

func (ls *leases) record(copies []shardapi.LeasePart) (left int64) {
	for _, c := range copies {
		l, exists := ls.get(c.ID)
		switch recorded, known := ls.parts.Get(c); {
		case recorded == c:
		case known || exists && (l.isPart() || l.serial != c.Number):
			left++
		default:
			ls.parts.Set(c)
			ls.unseal(c.ID)
		}
	}
	return left
}

// serialOfCopies returns the serial that a lease's copies have, or 0 if there are none.
func (ls *leases) serialOfCopies(id int64) (serial uint64) {
	for _, c := range ls.partsOf(id) {
		serial = min(cmp.Or(serial, c.Number), c.Number)
	}
	return serial
}

func (ls *leases) changeSeal(command *shardapi.Command) (code shardapi.Code, number int64) {
	r := codec.NewReader(command.Body)
	c, number := shardapi.ReadLeasePart(&r), r.Int()
	earliest := r.Len() == 0 // the first seals had other conditions
	switch _, owned := ls.own(c.ID); {
	case r.Err() != nil || c.ID == 0:
		return shardapi.Malformed, 0
	case ls.guard.frozen() && !ls.guard.Loading:
		return shardapi.Fenced, 0
	case command.Op == shardapi.OpLeaseUnseal:
		if ls.seals[c.ID] == number {
			ls.unseal(c.ID)
		}
		return shardapi.OK, 0
	case !earliest && ls.guard.Advisories.Has(shardapi.CorruptAlarm):
		return shardapi.AlarmedCorrupt, 0
	case slices.ContainsFunc(ls.ordering.ledgers, func(l ledger) bool { return l.rejoins() || earliest && l.away(ls.clock) }):
		return shardapi.StripeAway, 0
	case c.Shard != "":
		if code := ls.adopt(c, c); code != shardapi.OK {
			return code, 0
		}
	case !owned:
		return shardapi.LeaseNotFound, 0
	case ls.seals[c.ID] == 0:
		ls.lastSerial++
		number = int64(ls.lastSerial)
	}
	number = max(number, ls.seals[c.ID])
	ls.setSeal(c.ID, number)
	return shardapi.OK, number
}

// meets reports whether a lease meets the condition in a revoke's sealField.
func (ls *leases) meets(id, condition int64) bool {
	if condition == noCopies {
		return len(ls.partsOf(id)) == 0
	}
	return condition == 0 || condition == ls.seals[id]
}

func (ls *leases) awaitsAudit(holder []byte) bool {
	return ls.epoch != 0 && !slices.Contains(ls.former.audited, string(holder))
}

func (ls *leases) lacksAudits(request []byte) bool {
	for r := codec.NewReader(etcdwire.Bytes(request, auditsField)); r.Len() > 0 && r.Err() == nil; {
		if ls.awaitsAudit(r.Bytes()) {
			return true
		}
	}
	return false
}

func (ls *leases) noteAudit(body []byte) shardapi.Code {
	r := codec.NewReader(body)
	epoch, holder := r.Uint(), r.Bytes()
	switch {
	case r.Err() != nil:
		return shardapi.Malformed
	case epoch != ls.epoch:
		return shardapi.PartsUnlisted
	case ls.awaitsAudit(holder):
		ls.former.audited = append(slices.Clip(ls.former.audited), string(holder))
	}
	return shardapi.OK
}

// An EndedLease is listed in an earlier release's backup. It lived when a shard with its copy was saved, and no longer when its home was.
type EndedLease struct {
	Home   string        `json:"lender"`
	ID     int64         `json:"id"`
	Serial uint64        `json:"serial"`
	TTL    int64         `json:"ttl"`
	Left   time.Duration `json:"left,omitempty"` // 0 for the whole TTL
}

// TimeCopies turns a store's copies of ended leases into the parts that a backup would have today. The store has been restored only to be saved again.
func TimeCopies(s *Store, ended []EndedLease) {
	for _, e := range ended {
		if l, ok := s.leases.get(e.ID); ok && l.untimed() && shardapi.NumberedAfter(e.Serial, l.serial) && e.Home != "" {
			l.home, l.serial, l.number, l.ttl = e.Home, 0, s.leases.nextNumber(), min(max(e.TTL, minTTL), maxTTL)
			l.deadline = after(s.clock, cmp.Or(max(e.Left, 0), time.Duration(l.ttl)*time.Second))
			s.leases.set(l)
		}
	}
}
