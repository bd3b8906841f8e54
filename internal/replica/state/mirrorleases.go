package state

import (
	"slices"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is how a new edition's stripes get the shard's TTL leases: see shardapi.Edition.

// touchedLeases are the IDs that have begun or ended since an edition was planned. The list is only appended to, so it may be shared.
type touchedLeases struct {
	ids     []int64
	tooMany bool // it had grown longer than a list of all leases, and was dropped
}

func (o *ordering) touchLease(id int64) {
	switch t := &o.touched; {
	case len(o.notes) == 0 || t.tooMany:
	case len(t.ids) > o.leases.byID.Len():
		*t = touchedLeases{tooMany: true}
	default:
		t.ids = append(t.ids, id)
	}
}

// firstLeases returns the directives that take a mirror from the leases that it has copied to the shard's.
func (o *ordering) firstLeases() []shardapi.Directive {
	if o.touched.tooMany {
		return []shardapi.Directive{{Kind: shardapi.DropCopiedLeases}, {Kind: shardapi.AddLeases, Leases: o.leases.told()}}
	}
	adopt, add := shardapi.Directive{Kind: shardapi.AdoptLeases}, shardapi.Directive{Kind: shardapi.AddLeases}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(o.touched.ids))) {
		adopt.Leases = append(adopt.Leases, shardapi.LeaseTTL{ID: id})
		if l, ok := o.leases.get(id); ok {
			add.Leases = append(add.Leases, l.told())
		}
	}
	return []shardapi.Directive{adopt, add}
}

// leasesForMirror answers OpMirrorLeases.
func (x *execution) leasesForMirror(body []byte) shardapi.Code {
	q, err := shardapi.ParseLeasesRead(body)
	switch {
	case err != nil || q.Most < 1:
		return shardapi.Malformed
	case q.Edition != x.store.ordering.planned:
		return shardapi.Superseded
	}
	page := shardapi.LeasePage{UnsureCreates: x.store.unsureCreates}
	x.store.leases.byID.Ascend(q.From, func(l lease) bool {
		if page.More = len(page.Leases) == q.Most; !page.More && !l.closed {
			page.Leases = append(page.Leases, l.told())
		}
		return !page.More
	})
	x.out = page.Append(x.out)
	return shardapi.OK
}

func (st *stripe) copyLeases(encoded []byte) bool {
	page, err := shardapi.ParseLeasePage(encoded)
	if err != nil {
		return false
	}
	for _, l := range page.Leases {
		st.copyLease(l)
	}
	st.noteUnsureCreates(page.UnsureCreates)
	return true
}

func (m *mirroring) copyLease(l shardapi.LeaseTTL) {
	if m.copiedLeases == nil {
		m.copiedLeases = new(newLeaseIndex())
	}
	m.copiedLeases.Set(toldLease(l))
}

// adoptLeases takes over the whole index, since the stripe's first writes wait for this.
func (st *stripe) adoptLeases(but []shardapi.LeaseTTL) {
	ls, copied := st.leases, st.copiedLeases
	if st.copiedLeases = nil; copied == nil {
		return
	}
	for _, touched := range but {
		copied.Delete(touched.ID)
	}
	for l := range ls.byID.Scan { // which only a recovery can have given it
		copied.Set(l)
	}
	untimed := copied.countUntimed()
	ls.byID, ls.partCount, ls.untimedCount = *copied, untimed, untimed
}
