package state

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// wholeRevokes is the version that brought intents, the lists of expired leases, and the dates of parts' grants.
const wholeRevokes version.Number = 10

// An intent says that a Revoke may be about to end a lease or part: see leaseparts.Home.Revoke. It puts that in doubt: see leasedoubt.go.
// The decider's lapses. Another shard cannot know the outcome by itself, so its intent only becomes overdue.
type intent struct {
	name        uint64
	until       time.Duration      // on the shard's clock; 0 once it is overdue
	decider     shardapi.LeasePart // as in shardapi.LeaseFacts
	partDecides bool               // the one that has this intent
	settled     chan struct{}      // closed once reads see what came of it
	late        chan struct{}      // closed once it is overdue
}

func newIntent(name uint64, until time.Duration) intent {
	i := intent{name: name, until: until, settled: make(chan struct{}), late: make(chan struct{})}
	if i.overdue() {
		close(i.late)
	}
	return i
}

// decides reports whether this shard is the decider of the intent that it has for an ID.
func (ls *leases) decides(id int64) bool {
	l, _ := ls.find(id)
	i := ls.intents[id]
	return i.partDecides || !l.isPart() && i.decider.Shard == ""
}

func (i intent) overdue() bool { return i.until == 0 }

func (ls *leases) intend(body []byte) shardapi.Code {
	c, err := shardapi.ParsePartChange(body)
	l, owned := ls.own(c.ID)
	switch old, taken := ls.intents[c.ID]; {
	case err != nil || ls.version < wholeRevokes || c.Replaces <= shardapi.NoParts:
		return shardapi.Malformed
	case c.Left <= 0:
		if old.name == c.Replaces {
			ls.dropIntent(c.ID)
		}
	case ls.guard.frozen() && (!ls.guard.Loading || c.Shard == ""):
		return shardapi.Fenced
	case ls.guard.Advisories.Has(shardapi.CorruptAlarm):
		return shardapi.AlarmedCorrupt
	case c.Shard == "" && (!owned || l.serial != c.Grant):
		return shardapi.LeaseChanged
	case c.Shard != "" && ls.fate(c.ID, c.Number) != shardapi.PartHeld: // so it has no key to lose
	case taken:
		return shardapi.LeaseSealed
	default:
		i := newIntent(c.Replaces, after(ls.clock, c.Left))
		if i.partDecides = c.Home != "" && c.Home == c.Shard; c.Home != "" && !i.partDecides {
			i.decider = shardapi.LeasePart{ID: c.ID, Number: c.Since, Shard: c.Home}
		}
		ls.intents[c.ID] = i
		ls.tellDoubt(c.ID)
	}
	return shardapi.OK
}

// hasIntent reports whether a lease or part meets a condition like that of shardapi.IntentField.
func (ls *leases) hasIntent(id int64, name uint64) bool {
	switch {
	case name == 0 || ls.version < wholeRevokes:
		return true
	case name == shardapi.NoParts:
		return len(ls.partsOf(id)) == 0
	}
	return ls.intents[id].name == name
}

func (ls *leases) dropIntent(id int64) {
	if i, ok := ls.intents[id]; ok {
		delete(ls.intents, id)
		ls.tellDoubt(id)
		ls.settled = append(ls.settled, i.settled)
	}
}

func (ls *leases) ageIntents() {
	var due []int64
	for id, i := range ls.intents {
		if !i.overdue() && i.until <= ls.clock {
			due = append(due, id)
		}
	}
	slices.Sort(due)
	for _, id := range due {
		if i := ls.intents[id]; !ls.decides(id) {
			i.until = 0
			ls.settled, ls.intents[id] = append(ls.settled, i.late), i
			ls.tellDoubt(id)
		} else {
			ls.dropIntent(id)
		}
	}
}

// releaseReads is the writer's, once a change is published.
func (ls *leases) releaseReads() {
	for _, settled := range ls.settled {
		close(settled)
	}
	ls.settled = nil
}

// An UnsettledRevoke may yet end a lease or part here without its client.
type UnsettledRevoke struct {
	ID               int64
	Settled, Overdue <-chan struct{} // closed once it has or cannot, and once its decider is late to say which
	Keyless          bool            // it is sure to delete no key here
	OfPart           bool
}

// UnsettledRevokes is for a read that has just arrived.
func (s *Store) UnsettledRevokes() (all []UnsettledRevoke) {
	if !s.stats.Load().LeaseChores.Due[shardapi.SettleIntents] {
		return nil
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for id, i := range s.leases.intents {
		if l, _ := s.leases.find(id); !s.leases.decides(id) { // there it commits as any write of its client does
			all = append(all, UnsettledRevoke{id, i.settled, i.late, !s.closed && s.leases.keyless(id), l.isPart()})
		}
	}
	return all
}

// keyless is false in an ordering group, which cannot tell.
func (ls *leases) keyless(id int64) bool {
	return ls.ordering.ledgers == nil && !ls.db.HasKeyThat(id, func([]byte) bool { return true })
}
