package state

import (
	"cmp"
	"maps"
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
)

// mostExpiredParts are remembered for each home.
const mostExpiredParts = 4096

// expiredParts are, by home and in the order of their numbers, the newest of the open parts that have expired.
//
// A recovered home learns from them that a lease has ended whose part it no longer lists. Only its last listings can be lost,
// and no part is made while it is down. So those parts stay the newest, however long that lasts and whatever else expires.
// If it has lost more listings than are remembered, their dates tell it so.
type expiredParts map[string][]expiredPart

type expiredPart struct {
	id            int64
	grant, number uint64
	grantedAt     int64
	listedAt      uint64 // the first of a full list has the latest of all that were dropped, too
}

func (e expiredParts) add(home string, p expiredPart) {
	at, _ := slices.BinarySearchFunc(e[home], p, func(a, b expiredPart) int { return cmp.Compare(a.number, b.number) })
	parts := slices.Insert(e[home], at, p)
	if len(parts) > mostExpiredParts {
		parts[1].listedAt = max(parts[0].listedAt, parts[1].listedAt)
		parts = parts[1:]
	}
	e[home] = parts
}

// forgot returns shardapi.LeaseFacts.Forgot.
func (e expiredParts) forgot(home string) uint64 {
	if len(e[home]) < mostExpiredParts {
		return 0
	}
	return e[home][0].listedAt
}

// last returns the newest with an ID, or zeros.
func (e expiredParts) last(id int64) (home string, last expiredPart) {
	for of, parts := range e {
		for _, p := range parts {
			if p.id == id && p.number > last.number {
				home, last = of, p
			}
		}
	}
	return home, last
}

func (e expiredParts) clone() expiredParts {
	c := expiredParts{}
	for home, parts := range e {
		c[home] = slices.Clone(parts)
	}
	return c
}

func (e expiredParts) write(out *blockWriter) {
	for _, home := range slices.Sorted(maps.Keys(e)) {
		for _, p := range e[home] {
			switch {
			case p.listedAt != 0:
				out.record(listedExpiredPartRecord, p.id, int64(p.grant), int64(p.number), p.grantedAt, int64(p.listedAt))
			case p.grantedAt != 0:
				out.record(datedExpiredPartRecord, p.id, int64(p.grant), int64(p.number), p.grantedAt)
			default:
				out.record(expiredPartRecord, p.id, int64(p.grant), int64(p.number))
			}
			out.block = codec.AppendBytes(out.block, home)
		}
	}
}

func (e expiredParts) readRecord(kind byte, r *codec.Reader) {
	p := expiredPart{id: r.Int(), grant: r.Uint(), number: r.Uint()}
	if kind != expiredPartRecord {
		p.grantedAt = r.Int()
	}
	if kind == listedExpiredPartRecord {
		p.listedAt = r.Uint()
	}
	e.add(string(r.Bytes()), p)
}
