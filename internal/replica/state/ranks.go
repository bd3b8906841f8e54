package state

import (
	"bytes"
	"slices"
	"sort"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// This is a stripe's side of shardapi.Ranks.

// CopiesRanks is the cluster version from which a stripe gives mirrors the ranks of a Txn's events.
const CopiesRanks version.Number = 10

// rankings are those that a stripe copied as a mirror, oldest first. They change only under the store's lock, and may be shared.
type rankings []shardapi.Ranking

func (all rankings) from(revision int64) rankings {
	if i := sort.Search(len(all), func(i int) bool { return all[i].Revision >= revision }); i < len(all) {
		return all[i:]
	}
	return nil
}

// with adds to the last ranking if that has the revision. Several sources' parts of one come in the same step, so no snapshot shares it yet.
func (all rankings) with(revision int64, ranks shardapi.Ranks) rankings {
	if n := len(all); n > 0 && all[n-1].Revision == revision {
		all[n-1].Ranks = append(all[n-1].Ranks, ranks...)
		return all
	}
	return append(all, shardapi.Ranking{Revision: revision, Ranks: slices.Clone(ranks)})
}

// A ranker is shown a stripe's events in order, and finds the ranks of each revision's.
type ranker struct {
	copied   rankings
	firstOwn int64 // the stripe copied the revisions before this one, and may have them in another order

	seen     shardapi.Ranks
	count    int
	lastKey  []byte
	unsorted bool
}

// newRanker returns nil if the store gives no ranks. A shard without stripes keeps its history, and routers ask there.
func (x *execution) newRanker() *ranker {
	if st := x.store.stripe; st != nil && x.version >= CopiesRanks {
		return &ranker{copied: st.rankings, firstOwn: st.place.Next}
	}
	return nil
}

func (r *ranker) see(key []byte) {
	r.unsorted = r.unsorted || r.count > 0 && bytes.Compare(key, r.lastKey) < 0
	r.seen, r.lastKey = r.seen.With(shardapi.KeyHash(key), r.count), append(r.lastKey[:0], key...)
	r.count++
}

// finish returns the ranks of the events that it has seen since the last call, or nil if their keys give the order. They are good until it sees another.
func (r *ranker) finish(revision int64) (ranks shardapi.Ranks) {
	if r.copied = r.copied.from(revision); len(r.copied) > 0 && r.copied[0].Revision == revision {
		ranks = r.copied[0].Ranks
	} else if r.unsorted && revision >= r.firstOwn {
		ranks = r.seen
	}
	r.seen, r.count, r.unsorted = r.seen[:0], 0, false
	return ranks
}

// readRanks answers OpRanks.
func (x *execution) readRanks(body []byte) shardapi.Code {
	q, err := shardapi.ParseRankRead(body)
	st := x.store.stripe
	switch {
	case err != nil || st == nil:
		return shardapi.Malformed
	case q.From < x.kept:
		return shardapi.Compacted
	}
	page := shardapi.RankPage{Through: q.Through, Unranked: min(x.kept, st.place.Next)} // another replica may keep more history
	if n := len(st.rankings); n > 0 {
		page.Unranked = max(page.Unranked, st.rankings[n-1].Revision+1)
	}
	size := 0
	for _, g := range st.rankings.from(q.From) {
		if g.Revision > q.Through || size >= shardapi.PageBytes {
			page.Through = min(q.Through, g.Revision-1)
			break
		}
		page.Rankings, size = append(page.Rankings, g), size+len(g.Ranks)
	}
	x.out = page.Append(x.out)
	return shardapi.OK
}
