package share

import (
	"fmt"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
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

func TestARouterRunsAheadOfStripesThatOutnumberTheCores(t *testing.T) {
	for _, c := range []struct{ stripes, cores, want int }{{1, 2, 10}, {3, 2, 5}, {12, 2, 5}, {3, 16, 10}} {
		processes := parse(t, fmt.Sprintf("shards: [leases, {name: events, stripes: %d}]", c.stripes)).Processes()
		got := -1
		for _, p := range processes {
			if p.Kind != topology.ReplicaKind && p.Class == topology.Bulk {
				got = niceness(p, processes, c.cores)
			}
		}
		if got != c.want {
			t.Errorf("beside %d stripes on %d cores, a router has niceness %d", c.stripes, c.cores, got)
		}
	}
}
