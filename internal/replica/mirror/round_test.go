package mirror

import (
	"fmt"
	"slices"
	"testing"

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
