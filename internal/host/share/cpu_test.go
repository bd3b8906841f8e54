package share

import (
	"fmt"
	"testing"
)

func TestAMachineIsCrowdedByManyBulkShardsOnFewCores(t *testing.T) {
	for _, c := range []struct {
		shards, cores int
		want          bool
	}{{2, 1, false}, {4, 2, false}, {10, 2, true}, {10, 16, false}} {
		layout := "shards:\n- leases\n- pods\n- nodes\n"
		for i := range c.shards {
			layout += fmt.Sprintf("- {name: bulk%d, class: bulk, prefixes: [/bulk%[1]d/]}\n", i)
		}
		cluster := parse(t, layout)
		if got := crowded(cluster.Processes(), c.cores); got != c.want {
			t.Errorf("%d bulk shards on %d cores: crowded is %v", c.shards, c.cores, got)
		}
	}
}
