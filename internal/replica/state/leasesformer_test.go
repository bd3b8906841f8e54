package state

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/klauspost/compress/s2"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The last release that lent leases made the file, which is never made again. It has random logs of all its steps on leases, for a plain shard and
// an ordering group in turn. Each entry is followed by its code and revision, and some by the snapshot that the release then had.
func TestLogsThatLentLeasesReplayAsTheyRan(t *testing.T) {
	file, err := os.ReadFile("testdata/lent.logs")
	same(t, "error", err, nil)
	logs, err := s2.Decode(nil, file)
	same(t, "error", err, nil)
	r, saved, compared := codec.NewReader(logs), newShard(t), 0
	for _, s := range []*shard{newShard(t), newStripedShard(t, 2).shard} {
		for i := range r.Uint() {
			entry, want := r.Bytes(), fmt.Sprint(r.Uint(), r.Int())
			same(t, "error", s.Apply(entry, func(_ int, got shardapi.Reply) {
				same(t, fmt.Sprint("the outcome of entry ", i), fmt.Sprint(got.Code, got.Revision), want)
			}), nil)
			if snapshot := r.Bytes(); len(snapshot) > 0 {
				if saved.restore(snapshot); !bytes.Equal(saved.disk(), s.disk()) {
					t.Fatalf("the state differs after entry %d", i)
				}
				compared++
			}
		}
	}
	same(t, "snapshots", compared, 12)
}

func TestAnEarlierReleasesSealsAreLiftedInEveryStripe(t *testing.T) {
	s := newStripedShard(t, 1)
	s.settle()
	s.do(shardapi.OpLeaseAdopt, shardapi.LeasePart{ID: 1, Number: 1}.Append(nil), shardapi.OK)
	s.settle()
	s.pass(2 * awayAfter)
	for id := int64(1); id <= 2; id++ { // the stripe has heard of only the first
		s.do(shardapi.OpLeaseSeal, formerSeal(shardapi.LeasePart{ID: id, Number: 1, Shard: "events"}), shardapi.OK)
	}
	s.settle()
	s.restore(s.disk())
	for _, keys := range []int64{0, 2} {
		same(t, "sealed", s.Stats().Sealed, keys == 0)
		s.stripes[0].commit(putCommand("a", nil, 1), putCommand("b", nil, 2))
		s.settle()
		same(t, "keys", s.stripes[0].Stats().Keys, keys)
		s.do(shardapi.OpLiftSeals, nil, shardapi.OK)
	}
}

func formerSeal(of shardapi.LeasePart) []byte { return append(codec.AppendInt(of.Append(nil), 7), 1) }
