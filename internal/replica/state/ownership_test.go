package state

import (
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestOwnershipOnlyNarrowsAndSurvivesASnapshot(t *testing.T) {
	keys := func(start, end string) shardapi.KeyRange {
		return shardapi.KeyRange{Start: []byte(start), End: []byte(end)}
	}
	own := func(ranges ...shardapi.KeyRange) []byte { return shardapi.Ownership{Ranges: ranges}.Append(nil) }
	s := newShard(t)
	s.put("a", nil, 0)
	s.put("m", nil, 0)
	s.do(shardapi.OpDiscard, keys("m", "n").Append(nil), shardapi.Malformed)
	s.do(shardapi.OpOwn, own(keys("", "")), shardapi.OK)
	s.do(shardapi.OpFence, shardapi.Fence{Keys: keys("m", "n"), Level: shardapi.NoAccess}.Append(nil), shardapi.OK)
	s.do(shardapi.OpOwn, own(keys("", "m"), keys("n", "")), shardapi.OK)
	s.restore(s.save(s.Snapshot()))
	for _, wider := range [][]byte{own(keys("", "")), own(keys("l", "m0")), own(keys("m0", "")), shardapi.Ownership{Part: "1 of 2"}.Append(nil)} {
		s.do(shardapi.OpOwn, wider, shardapi.Malformed)
	}
	s.do(shardapi.OpDiscard, keys("a", "n").Append(nil), shardapi.Malformed)
	s.do(shardapi.OpDiscard, keys("m", "").Append(nil), shardapi.Malformed)
	s.do(shardapi.OpDiscard, keys("m", "n").Append(nil), shardapi.OK)
	same(t, "keys", s.Stats().Keys, int64(1))
}
