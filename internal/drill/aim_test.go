package drill

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keyspace/internal/drill/plan"
	"keyspace/internal/topology"
)

func TestADrillOfSomePartitionsWritesOnlyThere(t *testing.T) {
	file := filepath.Join(t.TempDir(), "cluster.yaml")
	if err := os.WriteFile(file, []byte("shards: [leases, {name: events, partitions: 7}]"), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster, err := topology.Load(file)
	if err != nil {
		t.Fatal(err)
	}
	whole, names := plan.New(1), []string{"events-p5", "events-p2"}
	if err := AimAtFile(whole, file, names...); err != nil {
		t.Fatal(err)
	}
	for n, name := range names {
		p, shard := whole.ByPartition()[n], cluster.Shard(name)
		if !slices.Equal(p.Endpoints[plan.Events], cluster.Endpoints(shard)) || p.EventRate != whole.EventRate/2 {
			t.Errorf("%v events/s for %s go to %v", p.EventRate, name, p.Endpoints[plan.Events])
		}
		for i := range 100 {
			key := p.NamespacePrefix(plan.Events, fmt.Sprint("tenant", i)) + "name"
			if owner := cluster.Owner([]byte(key)); owner != shard {
				t.Errorf("%s belongs to %s", key, owner.Name)
			}
		}
	}
	for _, wrong := range []string{"leases", "events", "events-p7"} {
		if AimAtFile(plan.New(1), file, wrong) == nil {
			t.Errorf("%s was taken for a partition of the events", wrong)
		}
	}
}
