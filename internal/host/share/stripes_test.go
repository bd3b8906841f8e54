package share

import (
	"math"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

func TestPodsKeepTheirShareOfMemoryInStripes(t *testing.T) {
	budget := func(stripes string) int64 {
		c, err := topology.Parse([]byte("machines: [a, b, c]\nshards: [leases, events, nodes, {name: pods, stripes: " + stripes + "}]"))
		if err != nil {
			t.Fatal(err)
		}
		return Sizes{"": {64 << 30, math.MaxInt64}}.Budget(c, c.Shard("pods"))
	}
	if whole, striped := budget("1"), budget("3"); striped < whole*9/10 || striped > whole {
		t.Errorf("pods get %d bytes in one group, and %d in three stripes", whole, striped)
	}
}
