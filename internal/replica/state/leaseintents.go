package state

import (
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// wholeRevokes is the version that brought intents, the lists of expired leases, and the dates of parts' grants.
const wholeRevokes version.Number = 10

// An intent says that a Revoke may be about to end a lease or part: see leaseparts.Home.Revoke. It puts that in doubt: see leasedoubt.go.
// The home's lapses. A holder cannot know the outcome by itself, so its intent only becomes overdue.
type intent struct {
	name    uint64
	until   time.Duration    // on the shard's clock; 0 once it is overdue
	settled chan struct{}    // closed once reads see what came of it, or that it is overdue
	metAt   func() time.Time // see UnsettledRevoke
}

func newIntent(name uint64, until time.Duration) intent {
	return intent{name, until, make(chan struct{}), sync.OnceValue(time.Now)}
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
		ls.intents[c.ID] = newIntent(c.Replaces, after(ls.clock, c.Left))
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
		if ls.tellDoubt(id); !i.overdue() {
			ls.settled = append(ls.settled, i.settled)
		}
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
		if l, _ := ls.find(id); l.isPart() {
			ls.settled, ls.intents[id] = append(ls.settled, ls.intents[id].settled), intent{name: ls.intents[id].name}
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
	Settled <-chan struct{} // closed once it has, or cannot, or is overdue
	MetAt   time.Time       // by this replica's first read
	Keyless bool            // it is sure to delete no key here
}

// UnsettledRevokes is for a read that has just arrived.
func (s *Store) UnsettledRevokes() (all []UnsettledRevoke) {
	if !s.stats.Load().LeaseChores.Due[shardapi.SettleIntents] {
		return nil
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	knowsKeys := !s.closed && s.ordering.ledgers == nil
	for id, i := range s.leases.intents {
		if !i.overdue() {
			all = append(all, UnsettledRevoke{i.settled, i.metAt(), knowsKeys && !s.db.HasKeyThat(id, func([]byte) bool { return true })})
		}
	}
	return all
}
