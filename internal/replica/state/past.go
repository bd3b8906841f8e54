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

func (p *past) add(d *shardapi.Directive, mostBytes int) {
	*p = d.Append(*p)
	p.forget(math.MaxUint64, mostBytes)
}

// forget drops the oldest directives, up to a number, while there are more than so many bytes. The latest stays.
func (p *past) forget(through uint64, leastBytes int) {
	for len(*p) > leastBytes && p.first() <= through {
		r := codec.NewReader(*p)
		if shardapi.ReadDirective(&r); r.Len() == 0 {
			return
		}
		*p = r.Rest()
	}
}

// first returns the number of the oldest directive, or 0.
func (p past) first() uint64 {
	r := codec.NewReader(p)
	return r.Uint()
}

// upTo decodes the directives up to a number, and reports whether they are well formed.
func (p past) upTo(number uint64) (list []shardapi.Directive, ok bool) {
	for r := codec.NewReader(p); r.Len() > 0; {
		d, ok := shardapi.ReadDirective(&r)
		if !ok || d.Number > number {
			return list, ok
		}
		list = append(list, d)
	}
	return list, true
}

func (l *ledger) remember(d shardapi.Directive) {
	switch d.Places = nil; {
	case !l.keepsPast || d.Kind == shardapi.RunEntries || d.Kind == shardapi.SkipEntries:
	case d.Kind == shardapi.DeleteKeys:
		l.deletes.add(&d, mostPastBytes)
	default:
		l.leaseChanges.add(&d, mostPastBytes)
	}
}

// pastUpTo returns the range deletes up to a number, and then the changes of leases.
func (l *ledger) pastUpTo(number uint64) []shardapi.Directive {
	deletes, _ := l.deletes.upTo(number)
	leaseChanges, _ := l.leaseChanges.upTo(number)
	return append(deletes, leaseChanges...)
}

func (l *ledger) forget(through uint64) {
	l.deletes.forget(through, leastDeleteBytes)
	l.leaseChanges.forget(through, leastLeaseBytes)
}
