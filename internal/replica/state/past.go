package state

import (
	"math"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A directive leaves a ledger's queue once a majority of the stripe has logged it, but a recovery may go on from any
// replica. So range deletes, and grants and ends of leases, are kept until every replica has them.
const (
	// So much is kept even then, for an old copy of a disk.
	leastDeleteBytes, leastLeaseBytes = shardapi.PageBytes, shardapi.PageBytes / 16
	// No more of either is kept for a replica that stays away.
	mostPastBytes = 8 * shardapi.PageBytes
)

// A past is encoded directives, oldest first. It is only appended to and cut at the front, so it may be shared.
type past []byte

// add returns what forget does.
func (p *past) add(d *shardapi.Directive, mostBytes int) (forgotten int64) {
	*p = d.Append(*p)
	return p.forget(math.MaxUint64, mostBytes)
}

// forget drops the oldest directives, up to a number, while there are more than so many bytes. The latest stays.
// It returns the revision of the last that it dropped, or 0.
func (p *past) forget(through uint64, leastBytes int) (forgotten int64) {
	for len(*p) > leastBytes && p.first() <= through {
		r := codec.NewReader(*p)
		d, _ := shardapi.ReadDirective(&r)
		if r.Len() == 0 {
			break
		}
		*p, forgotten = r.Rest(), d.Revision
	}
	return forgotten
}

// first returns the number of the oldest directive, or 0.
func (p past) first() uint64 {
	r := codec.NewReader(p)
	return r.Uint()
}

// each decodes the directives up to a number, and reports whether they are well formed. As a list they would take ten times the memory.
func (p past) each(number uint64, use func(shardapi.Directive)) (ok bool) {
	for r := codec.NewReader(p); r.Len() > 0; {
		d, ok := shardapi.ReadDirective(&r)
		if !ok || d.Number > number {
			return ok
		}
		use(d)
	}
	return true
}

func (l *ledger) remember(d shardapi.Directive) {
	switch d.Places = nil; {
	case !l.keepsPast || d.Kind == shardapi.RunEntries || d.Kind == shardapi.SkipEntries || isNotice(d):
	case d.Kind == shardapi.DeleteKeys:
		l.noteForgotten(l.deletes.add(&d, mostPastBytes))
	default:
		l.leaseChanges.add(&d, mostPastBytes)
	}
}

// eachPast decodes the range deletes up to a number, and then the changes of leases.
func (l *ledger) eachPast(number uint64, use func(shardapi.Directive)) {
	l.deletes.each(number, use)
	l.leaseChanges.each(number, use)
}

func (l *ledger) forget(through uint64) {
	l.noteForgotten(l.deletes.forget(through, leastDeleteBytes))
	l.leaseChanges.forget(through, leastLeaseBytes)
}

func (l *ledger) noteForgotten(revision int64) {
	if l.dated {
		l.forgottenDelete = max(l.forgottenDelete, revision)
	}
}

// A ForgottenDelete has the revision of the last range delete that an ordering group cannot give a stripe again, or 0.
type ForgottenDelete struct {
	Revision int64  `json:"revision"`
	Epoch    uint64 `json:"epoch"` // the stripe's, as that group knows it
}

// ForgottenDeletes returns one for each stripe of an ordering group.
func (s *Store) ForgottenDeletes() (all []ForgottenDelete) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := range s.ordering.ledgers {
		all = append(all, ForgottenDelete{Revision: s.ordering.ledgers[i].forgottenDelete, Epoch: s.ordering.ledgers[i].epoch})
	}
	return all
}
