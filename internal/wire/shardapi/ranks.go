package shardapi

import (
	"encoding/binary"
	"iter"

	"github.com/cespare/xxhash/v2"

	"example.com/keyspace.git/internal/wire/codec"
)

// A Txn runs in one stripe, but a later edition may divide its keys. Routers merge a revision's events by key, so a mirror
// copies the rank of each event that this would misplace: its number within its Txn. It keeps those for as long as that history.

// Ranks has the hash of an event's key and its rank, for any number of one revision's events. Those of one key are in order.
// In the KVs of a MirrorPage or a MirrorStep, they are the value of an empty key.
type Ranks []byte

// KeyHash returns what Ranks has of a key.
func KeyHash(key []byte) uint64 { return xxhash.Sum64(key) }

// With appends an event.
func (r Ranks) With(hash uint64, rank int) Ranks {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(r, hash), uint64(rank))
}

// All yields each event's hash and rank.
func (r Ranks) All() iter.Seq2[uint64, int] {
	return func(yield func(uint64, int) bool) {
		for rest := r; len(rest) > 8; {
			rank, n := binary.Uvarint(rest[8:])
			if n <= 0 || !yield(binary.LittleEndian.Uint64(rest), int(rank)) {
				return
			}
			rest = rest[8+n:]
		}
	}
}

// In returns the ranks of the keys that one of so many stripes holds.
func (r Ranks) In(stripe, stripes int) (own Ranks) {
	for hash, rank := range r.All() {
		if stripeOfHash(hash, stripes) == stripe {
			own = own.With(hash, rank)
		}
	}
	return own
}

// A Ranking has the ranks of all of a stripe's events in one revision.
type Ranking struct {
	Revision int64
	Ranks    Ranks
}

// Append appends the ranking's encoding to b.
func (g Ranking) Append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendInt(b, g.Revision), []byte(g.Ranks))
}

// ReadRanking reads what Ranking.Append wrote, into memory of its own.
func ReadRanking(r *codec.Reader) Ranking {
	return Ranking{Revision: r.Int(), Ranks: append(Ranks(nil), r.Bytes()...)}
}

// A RankRead asks for a stripe's rankings from one revision through another.
type RankRead struct{ From, Through int64 }

// Append appends the request's encoding to b.
func (q RankRead) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendInt(b, q.From), q.Through)
}

// ParseRankRead decodes what RankRead.Append wrote.
func ParseRankRead(b []byte) (RankRead, error) {
	r := codec.NewReader(b)
	q := RankRead{From: r.Int(), Through: r.Int()}
	return q, r.Err()
}

// A RankPage answers a RankRead.
type RankPage struct {
	Through  int64 // the last revision that it covers
	Unranked int64 // no replica of the stripe has a ranking of this revision or a later one, or ever will
	Rankings []Ranking
}

// Append appends the page's encoding to b.
func (p RankPage) Append(b []byte) []byte {
	return appendList(codec.AppendInt(codec.AppendInt(b, p.Through), p.Unranked), p.Rankings)
}

// ParseRankPage decodes what RankPage.Append wrote.
func ParseRankPage(b []byte) (RankPage, error) {
	r := codec.NewReader(b)
	p := RankPage{Through: r.Int(), Unranked: r.Int(), Rankings: readList(&r, ReadRanking)}
	return p, r.Err()
}
