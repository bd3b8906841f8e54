package state

import (
	"cmp"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// This is a shard's side of the protocol of package leaseparts. Each step may be repeated.

// listingTime is far longer than a router takes from reading a lease to listing its part.
// So a closed part outlasts every keep-alive that was acknowledged without it.
const listingTime = time.Minute

// datesListings is the one cluster version in which a home can tell that a holder has forgotten parts whose listings it has lost.
const datesListings version.Number = 10

// A numberSpan is the numbers that a shard has given its parts in one epoch.
type numberSpan struct{ first, last uint64 }

// changePart goes on during a load, whose keys belong to leases that clients still use.
func (ls *leases) changePart(command *shardapi.Command) (code shardapi.Code, detail int64) {
	c, err := shardapi.ParsePartChange(command.Body)
	if err != nil || c.ID == 0 {
		return shardapi.Malformed, 0
	}
	if g := ls.guard; g.frozen() && !g.Loading {
		return shardapi.Fenced, 0
	}
	switch command.Op {
	case shardapi.OpPartMake:
		return ls.makePart(c)
	case shardapi.OpPartList:
		return ls.list(c)
	case shardapi.OpPartRenew:
		return ls.renewPart(c)
	case shardapi.OpSeal:
		return ls.seal(c)
	case shardapi.OpPartEnd:
		if !ls.hasIntent(c.ID, c.Replaces) {
			return shardapi.LeaseChanged, 0
		}
		ls.endPart(c)
	default:
		if l, ok := ls.own(c.ID); ok && l.serial == c.Grant && c.Epoch == ls.epoch {
			l.listed, l.unrenewable = c.Epoch+1, l.unrenewable || c.Unrenewable && ls.version >= datesListings
			ls.set(l)
		}
	}
	return shardapi.OK, 0
}

// is reports whether a lease is the part with a number.
func (l lease) is(number uint64) bool {
	if l.untimed() {
		return l.serial == number || l.serial == unknownSerial && number != 0
	}
	return l.isPart() && l.number == number
}

// endedInLoad reports whether a part stays only because a load may still bring keys that name it.
func (l lease) endedInLoad() bool { return l.home != "" && l.deadline == 0 }

func (ls *leases) fate(id int64, number uint64) shardapi.PartFate {
	switch held, exists := ls.find(id); {
	case exists && held.is(number) && !held.endedInLoad():
		return shardapi.PartHeld
	case slices.ContainsFunc(ls.numbered, func(s numberSpan) bool { return s.first <= number && number <= s.last }):
		return shardapi.PartEnded
	}
	return shardapi.PartLost
}

// nextNumber jumps in a new epoch, as revisions do, past the numbers of any parts that the shard has lost.
func (ls *leases) nextNumber() uint64 {
	first := shardapi.FirstPartNumber + ls.epoch<<epochShift
	if n := len(ls.numbered); n > 0 && ls.numbered[n-1].last >= first {
		ls.numbered[n-1].last++
		return ls.numbered[n-1].last
	}
	ls.numbered = append(ls.numbered, numberSpan{first, first})
	return first
}

// makePart returns the number of the shard's part of a lease. A new one is closed, unless it takes over an untimed part's keys.
func (ls *leases) makePart(c shardapi.PartChange) (code shardapi.Code, number int64) {
	if c.Home == "" || c.TTL < 1 || c.TTL > maxTTL {
		return shardapi.Malformed, 0
	}
	if ls.version < wholeRevokes {
		c.After = 0
	}
	whole := shardapi.LeaseFacts{Grant: c.Grant, Since: c.Since, After: c.After}
	made := lease{id: c.ID, serial: c.Grant, grantedAt: c.After, ttl: c.TTL, home: c.Home, closed: true}
	left := after(listingTime, max(c.Left, time.Duration(c.TTL)*time.Second))
	switch held, exists := ls.find(c.ID); {
	case !exists:
		if last := ls.facts(c.ID, 0); last.Home == c.Home && whole.Includes(last) {
			return shardapi.OK, int64(last.Number) // which, once it is listed, ends the lease
		}
	case held.untimed() && held.is(c.Replaces):
		made.closed, made.date, made.unrenewable, left = false, held.date, held.unrenewable, max(c.Left, 1)
	case held.home == c.Home && whole.Includes(ls.facts(c.ID, 0)):
		return shardapi.OK, int64(held.number)
	case held.home == c.Home || held.endedInLoad():
		ls.end(held)
	default:
		return shardapi.LeaseExists, 0
	}
	made.number, made.deadline = ls.nextNumber(), after(ls.clock, left)
	ls.set(made)
	return shardapi.OK, int64(made.number)
}

// renewPart opens a part, and gives it time. An unrenewable one gets time only as it opens, which a put needs.
func (ls *leases) renewPart(c shardapi.PartChange) (code shardapi.Code, unrenewable int64) {
	part, _ := ls.find(c.ID)
	fate, unrenewable := ls.fate(c.ID, c.Number), etcdwire.Flag(part.unrenewable)
	switch {
	case fate == shardapi.PartEnded:
		return shardapi.LeaseNotFound, 0
	case fate == shardapi.PartLost || part.untimed():
		return shardapi.LeaseChanged, 0
	case part.closed && ls.inDoubt(c.ID):
		return shardapi.LeaseSealed, 0
	case part.closed:
		part.closed, part.deadline, part.date = false, 0, ls.dateOf(c.ID)
	case part.unrenewable:
		return shardapi.OK, unrenewable
	}
	if ls.version >= datesListings {
		part.listedAt = cmp.Or(part.listedAt, c.ListedAt)
	}
	part.deadline = max(part.deadline, after(ls.clock, max(c.Left, 1)))
	ls.set(part)
	return shardapi.OK, unrenewable
}

func (ls *leases) endPart(p shardapi.PartChange) {
	switch part, exists := ls.find(p.ID); {
	case !exists || !part.is(p.Number):
	case ls.guard.Loading && !part.untimed():
		part.deadline = 0
		ls.set(part)
		ls.dropIntent(p.ID)
	default:
		ls.endAtOnce(part, p.AtOnce, p.Except)
	}
}

// dropEndedParts comes at the end of a load, so that no client sees their keys.
func (ls *leases) dropEndedParts() {
	for _, l := range ls.byID.Items() {
		if l.endedInLoad() {
			ls.end(l)
		}
	}
}

// WouldAddLease reports whether the store is open to clients, and has no lease with that ID.
func (s *Store) WouldAddLease(id int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, exists := s.leases.find(id)
	return !exists && !s.moves.guard.Loading
}

// list records a part at its home, and returns the time that the lease has left.
func (ls *leases) list(c shardapi.PartChange) (code shardapi.Code, left int64) {
	l, ok := ls.own(c.ID)
	if !ok || l.serial != c.Grant || l.deadline <= ls.clock && !ls.guard.Loading {
		return shardapi.LeaseNotFound, 0
	}
	switch old, listed := ls.parts.Get(c.LeasePart); {
	case listed && old.Number == c.Number:
	case listed && old.Number != c.Replaces:
		return shardapi.LeaseChanged, 0
	case ls.sealOf(c.ID) != 0:
		return shardapi.LeaseSealed, 0
	case listed && isTimed(old) && ls.version >= stopsRenewals: // its holder has lost the old part, whose keys may have expired
		l.unrenewable = true
		ls.set(l)
	}
	if ls.parts.Set(c.LeasePart); c.Dated && ls.version >= datesListings {
		ls.lastSerial++
	}
	return shardapi.OK, int64(l.deadline - ls.clock)
}

// mayHaveUnlisted reports whether a restore or a recovery may have lost the record of one of a lease's parts.
func (ls *leases) mayHaveUnlisted(l lease) bool {
	return ls.epoch != 0 && l.listed != ls.epoch+1
}

// jumpSerials comes before a new epoch. Version datesListings notes the dates that it skips, and earlier losses still count while some lease awaits its search.
func (ls *leases) jumpSerials(epoch uint64) {
	from := ls.lastSerial + 1
	ls.lastSerial = max(ls.lastSerial+1<<epochShift, epoch<<epochShift)
	if ls.version != datesListings {
		return
	}
	if !ls.anyAwaitsSearch() {
		ls.lost = nil
	}
	ls.lost = append(ls.lost, shardapi.LostDates{From: from, Before: ls.lastSerial >> epochShift << epochShift})
}

func (ls *leases) anyAwaitsSearch() bool {
	for l := range ls.byID.Scan {
		if !l.isPart() && !l.closed && ls.mayHaveUnlisted(l) {
			return true
		}
	}
	return false
}

// lostSinceListed returns the losses since all of a lease's parts were last known to be listed.
func (ls *leases) lostSinceListed(l lease) (lost []shardapi.LostDates) {
	listed, granted := l.listed, uint64(l.date)>>epochShift
	// One that only its stripes remembered is dated by its grant. A clock that is behind can misplace any epoch that no loss here began.
	if listed == 0 && slices.ContainsFunc(ls.lost, func(d shardapi.LostDates) bool { return d.Before>>epochShift == granted }) {
		listed = granted + 1
	}
	for _, dates := range ls.lost {
		if dates.Before>>epochShift >= listed {
			lost = append(lost, dates)
		}
	}
	return lost
}

func (ls *leases) partsOf(id int64) (parts []shardapi.LeasePart) {
	ls.parts.Ascend(shardapi.LeasePart{ID: id}, func(p shardapi.LeasePart) bool {
		if p.ID == id {
			parts = append(parts, p)
		}
		return p.ID == id
	})
	return parts
}

// isTimed is false for an earlier release's record, which must stay until its part has been ended.
func isTimed(p shardapi.LeasePart) bool {
	return p.Number >= shardapi.FirstPartNumber && p.Number != unknownSerial
}

// unlist leaves a lease's parts to their timers.
func (ls *leases) unlist(id int64) {
	for _, p := range ls.partsOf(id) {
		if isTimed(p) {
			ls.parts.Delete(p)
		}
	}
}

// forget drops the records of parts that have ended with their lease, and with the last of them what is left of that.
func (ls *leases) forget(body []byte) shardapi.Code {
	parts, ok := parseParts(body)
	switch {
	case !ok:
		return shardapi.Malformed
	case ls.guard.frozen():
		return shardapi.Fenced
	}
	for _, p := range parts {
		_, lives := ls.own(p.ID)
		if listed, _ := ls.parts.Get(p); listed == p && !lives {
			ls.parts.Delete(p)
		}
		if l, _ := ls.find(p.ID); l.closed && !l.isPart() && len(ls.partsOf(p.ID)) == 0 {
			ls.remove(p.ID)
		}
	}
	return shardapi.OK
}

func parseParts(body []byte) ([]shardapi.LeasePart, bool) {
	parts, err := shardapi.ParseLeaseParts(body)
	return parts, err == nil && len(parts) > 0 && !slices.ContainsFunc(parts, func(p shardapi.LeasePart) bool { return p.ID == 0 })
}
