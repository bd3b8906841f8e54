package share

import (
	"fmt"
	"testing"
)

func TestAMachineIsCrowdedByManyBulkShardsOnFewCores(t *testing.T) {
	for _, c := range []struct {
		partitions, cores int
		want              bool
	}{{2, 1, false}, {4, 2, false}, {10, 2, true}, {10, 16, false}} {
		cluster := parse(t, fmt.Sprintf("shards: [leases, pods, nodes, {name: events, partitions: %d}]", c.partitions))
		if got := crowded(cluster.Processes(), c.cores); got != c.want {
			t.Errorf("%d partitions on %d cores: crowded is %v", c.partitions, c.cores, got)
		}
	}
}
