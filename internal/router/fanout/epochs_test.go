package fanout

import (
	"fmt"
	"testing"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAWatchFromALaterEpochIsCompacted(t *testing.T) {
	withShard(t, Options{}, func(_ *testing.T, s *testShard, c *testClient) {
		c.watch(prefix("a", 9*shardapi.RevisionsPerEpoch)) // a shard that was never restored lets it wait, as etcd does
		c.cancel(0)
		c.expect("0@1 canceled")

		pass := shardapi.Command{Op: shardapi.OpPassRevision, Body: codec.AppendInt(nil, shardapi.RevisionsPerEpoch)}
		began := s.apply(pass.Append(nil))
		now := s.put("a1", "")
		c.watch(prefix("a", began+shardapi.RevisionsPerEpoch))
		c.expect(fmt.Sprint("1@0 canceled compacted ", began))

		c.watch(prefix("a", now+2))
		s.put("a2", "")
		c.expect(fmt.Sprintf("2@%d a3", s.put("a3", "")))
	})
}
