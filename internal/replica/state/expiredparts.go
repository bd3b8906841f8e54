package state

import (
	"cmp"
	"maps"
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
)

// mostExpiredParts are remembered for each of a home's last rememberedEpochs in which any were listed.
const (
	mostExpiredParts = 4096
	rememberedEpochs = 4
)

// expiredParts are the newest of the open parts that expired before cluster version 11, which has no need of them.
//
// A recovered home learns from them that a lease has ended whose part it no longer lists. Only its last listings can be lost,
// no part is made while it is down, and later ones are of another epoch. So those parts stay the newest of theirs, whatever else expires.
// If it has lost more listings than are remembered, their dates tell it so.
type expiredParts map[homeEpoch]expiredList

// A homeEpoch is where and when parts were listed. Those with no date count as of epoch 0.
type homeEpoch struct {
	home  string
	epoch uint64
}

func epochOfListing(home string, date uint64) homeEpoch { return homeEpoch{home, date >> epochShift} }

type expiredList struct {
	parts  []expiredPart // in the order of their numbers
	forgot uint64        // the latest date of those that were dropped
}

type expiredPart struct {
	id            int64
	grant, number uint64
	grantedAt     int64
	listedAt      uint64
}

func (l expiredList) keepNewest(n int) expiredList {
	for ; len(l.parts) > n; l.parts = l.parts[1:] {
		l.forgot = max(l.forgot, l.parts[0].listedAt)
	}
	if n == 0 {
		l.parts = nil
	}
	return l
}

func (e expiredParts) add(home string, p expiredPart) {
	of := epochOfListing(home, p.listedAt)
	l := e[of]
	at, _ := slices.BinarySearchFunc(l.parts, p.number+1, func(a expiredPart, number uint64) int { return cmp.Compare(a.number, number) })
	l.parts = slices.Insert(l.parts, at, p)
	if e[of] = l.keepNewest(mostExpiredParts); len(l.parts) == 1 {
		e.dropOldEpochs(home)
	}
}

func (e expiredParts) dropOldEpochs(home string) {
	epochs := slices.DeleteFunc(e.sorted(), func(of homeEpoch) bool { return of.home != home })
	for _, of := range epochs[:max(len(epochs)-rememberedEpochs, 0)] {
		e[of] = e[of].keepNewest(0)
	}
}

// addForgotten notes that a part with a date has been dropped.
func (e expiredParts) addForgotten(home string, date uint64) {
	if date != 0 {
		of := epochOfListing(home, date)
		e[of] = expiredList{e[of].parts, max(e[of].forgot, date)}
	}
}

func (e expiredParts) addAll(source expiredParts) {
	for _, of := range source.sorted() {
		e.addForgotten(of.home, source[of].forgot)
		for _, p := range source[of].parts {
			e.add(of.home, p)
		}
	}
}

func (e expiredParts) sorted() []homeEpoch {
	return slices.SortedFunc(maps.Keys(e), func(a, b homeEpoch) int { return cmp.Or(cmp.Compare(a.home, b.home), cmp.Compare(a.epoch, b.epoch)) })
}

// forgot returns shardapi.LeaseFacts.Forgot.
func (e expiredParts) forgot(home string) (dates []uint64) {
	for of, l := range e {
		if of.home == home && l.forgot != 0 {
			dates = append(dates, l.forgot)
		}
	}
	slices.Sort(dates)
	return dates
}

// last returns the newest with an ID, or zeros. Shards that a restore has merged may have used a number twice.
func (e expiredParts) last(id int64) (home string, last expiredPart) {
	for of, l := range e {
		for _, p := range l.parts {
			if p.id == id && cmp.Or(cmp.Compare(p.number, last.number), cmp.Compare(p.grant, last.grant), cmp.Compare(of.home, home)) > 0 {
				home, last = of.home, p
			}
		}
	}
	return home, last
}

func (e expiredParts) clone() expiredParts {
	c := expiredParts{}
	for of, l := range e {
		c[of] = expiredList{slices.Clone(l.parts), l.forgot}
	}
	return c
}

func (e expiredParts) write(out *blockWriter) {
	for _, of := range e.sorted() {
		if e[of].forgot != 0 {
			out.record(forgottenPartRecord, int64(e[of].forgot))
			out.block = codec.AppendBytes(out.block, of.home)
		}
		for _, p := range e[of].parts {
			switch {
			case p.listedAt != 0:
				out.record(listedExpiredPartRecord, p.id, int64(p.grant), int64(p.number), p.grantedAt, int64(p.listedAt))
			case p.grantedAt != 0:
				out.record(datedExpiredPartRecord, p.id, int64(p.grant), int64(p.number), p.grantedAt)
			default:
				out.record(expiredPartRecord, p.id, int64(p.grant), int64(p.number))
			}
			out.block = codec.AppendBytes(out.block, of.home)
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
