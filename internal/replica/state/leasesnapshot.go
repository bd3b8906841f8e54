package state

import (
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Since format 5.
const (
	fullLeaseRecord byte = iota + 23 // in place of a leaseRecord or datedLeaseRecord, and its granterRecord
	partNumbersRecord
	expiredPartRecord
)

// Since cluster version 10.
const (
	grantedAtRecord byte = iota + 30 // of a part before it, unless that is 0
	datedExpiredPartRecord
	intentRecord
	deciderRecord // of an intent before it, unless the home decides
	listingRecord // of a lease before it, if that has a listedAt or is unrenewable
	listedExpiredPartRecord
	lostDatesRecord     byte = 38
	forgottenPartRecord byte = 39
)

func (t *leaseTables) clone() leaseTables {
	c := *t
	c.byID, c.parts, c.numbered = t.byID.Copy(), t.parts.Copy(), slices.Clone(t.numbered)
	c.expired, c.seals, c.former.endedSet = t.expired.clone(), maps.Clone(t.seals), nil
	c.intents, c.lost = maps.Clone(t.intents), slices.Clone(t.lost)
	return c
}

func (l lease) append(b []byte) []byte {
	for _, n := range [...]int64{l.id, int64(l.serial), l.ttl, int64(l.deadline), l.date, l.granter, int64(l.listed), int64(l.number)} {
		b = codec.AppendInt(b, n)
	}
	return codec.AppendBool(codec.AppendBytes(b, l.home), l.closed)
}

// hasher returns a function that hashes the leases and their lists as they are now. It copies none, and the function needs no lock.
func (t *leaseTables) hasher() func() uint32 {
	byID, parts := t.byID.Copy(), t.parts.Copy()
	return func() (sum uint32) {
		var b []byte
		for l := range byID.Scan {
			b = l.append(b[:0])
			sum = crc32.Update(sum, crc32.IEEETable, b)
		}
		for p := range parts.Scan {
			if b = p.Append(b[:0]); isTimed(p) {
				sum = crc32.Update(sum, crc32.IEEETable, b)
			}
		}
		return sum
	}
}

func (t *leaseTables) write(out *blockWriter) {
	for l := range t.byID.Scan {
		out.record(fullLeaseRecord)
		out.block = l.append(out.block)
		if l.grantedAt != 0 {
			out.record(grantedAtRecord, l.id, l.grantedAt)
		}
		if l.listedAt != 0 || l.unrenewable {
			out.record(listingRecord, l.id, int64(l.listedAt))
			out.block = codec.AppendBool(out.block, l.unrenewable)
		}
		if i, ok := t.intents[l.id]; ok {
			out.record(intentRecord, l.id, int64(i.name), int64(i.until))
			if i.partDecides || i.decider.Shard != "" {
				out.record(deciderRecord, l.id)
				out.block = codec.AppendBool(i.decider.Append(out.block), i.partDecides)
			}
		}
	}
	for _, span := range t.numbered {
		out.record(partNumbersRecord, int64(span.first), int64(span.last))
	}
	for _, dates := range t.lost {
		out.record(lostDatesRecord, int64(dates.From), int64(dates.Before))
	}
	t.expired.write(out)
	for p := range t.parts.Scan {
		out.record(listedPartRecord)
		out.block = p.Append(out.block)
	}
	for _, e := range t.former.ended {
		out.record(endedCopyRecord, e.id, int64(e.serial), int64(e.at))
	}
	for _, id := range slices.Sorted(maps.Keys(t.seals)) {
		out.record(sealRecord, id, t.seals[id])
	}
	for _, holder := range t.former.audited {
		out.record(auditRecord)
		out.block = codec.AppendBytes(out.block, holder)
	}
}

func (ls *leases) readRecord(kind byte, r *codec.Reader) bool {
	switch kind {
	case leaseRecord, datedLeaseRecord, fullLeaseRecord:
		l := lease{id: r.Int(), serial: r.Uint(), ttl: r.Int(), deadline: time.Duration(r.Int())}
		if kind != leaseRecord {
			l.date = r.Int()
		}
		if kind == fullLeaseRecord {
			l.granter, l.listed, l.number, l.home, l.closed = r.Int(), r.Uint(), r.Uint(), string(r.Bytes()), r.Bool()
		}
		ls.set(l)
	case granterRecord:
		l, ok := ls.get(r.Int())
		l.granter = r.Int()
		ls.set(l)
		return ok
	case partNumbersRecord:
		ls.numbered = append(ls.numbered, numberSpan{r.Uint(), r.Uint()})
	case grantedAtRecord:
		l, ok := ls.find(r.Int())
		l.grantedAt = r.Int()
		ls.set(l)
		return ok
	case listingRecord:
		l, ok := ls.find(r.Int())
		l.listedAt, l.unrenewable = r.Uint(), r.Bool()
		ls.set(l)
		return ok
	case lostDatesRecord:
		ls.lost = append(ls.lost, shardapi.LostDates{From: r.Uint(), Before: r.Uint()})
	case forgottenPartRecord:
		date := r.Uint()
		ls.expired.addForgotten(string(r.Bytes()), date)
	case intentRecord:
		id := r.Int()
		ls.intents[id] = newIntent(r.Uint(), time.Duration(r.Int()))
	case deciderRecord:
		id := r.Int()
		i, ok := ls.intents[id]
		i.decider, i.partDecides = shardapi.ReadLeasePart(r), r.Bool()
		ls.intents[id] = i
		return ok
	case expiredPartRecord, datedExpiredPartRecord, listedExpiredPartRecord:
		ls.expired.readRecord(kind, r)
	case listedPartRecord:
		ls.parts.Set(shardapi.ReadLeasePart(r))
	case endedCopyRecord:
		ls.former.rememberEnded(endedCopy{grantID{r.Int(), r.Uint()}, time.Duration(r.Int())})
	case sealRecord:
		id := r.Int()
		ls.seals[id] = r.Int()
	case auditRecord:
		ls.former.audited = append(ls.former.audited, string(r.Bytes()))
	}
	return true
}
