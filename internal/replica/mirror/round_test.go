package mirror

import (
	"fmt"
	"slices"
	"testing"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestSourcesHaveEveryKeyOfAStripeAndEachHasSome(t *testing.T) {
	for former := 1; former <= 9; former++ {
		for stripes := 1; stripes <= 9; stripes++ {
			holders := make([][]int, stripes)
			for i := range 2000 {
				key := fmt.Append(nil, i)
				own := &holders[shardapi.StripeOf(key, stripes)]
				*own = append(*own, shardapi.StripeOf(key, former))
			}
			for stripe, want := range holders {
				slices.Sort(want)
				if got := Sources(stripe, stripes, former); !slices.Equal(got, slices.Compact(want)) {
					t.Errorf("stripe %d of %d reads %v of %d", stripe, stripes, got, former)
				}
			}
		}
	}
}

func TestRecoveriesDoNotMakeAMirrorGiveUpTheHistory(t *testing.T) {
	c := newChange(t)
	c.do(shardapi.OpPlanEdition, edition.Append(nil))
	for epoch := range uint64(2 * triesFromCompaction) {
		c.do(shardapi.OpNewEpoch, codec.AppendUint(nil, 1+epoch))
		c.do(shardapi.OpPut, etcdwire.AppendBytes(nil, 1, []byte("key")))
		c.round(stepBytes)
	}
	for range 10 {
		if !c.round(stepBytes) {
			return
		}
	}
	t.Error("the switch waits for a compaction")
}
