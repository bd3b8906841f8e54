package operate

import (
	"slices"
	"strings"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

func TestStripesSpreadDrainAndAreReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	harness.Cores(t, 2)
	f := newFleet(t)
	f.edit(small, "shards: [{name: default, stripes: 3}]\nlanes: [{name: main, unified: true, machines: [edge]}]\n")
	f.edit("\nmachines:\n", "\nmachines:\n  - {name: edge, address: 127.0.0.1, runs: routers}\n")
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range []string{"a", "b", "c", "edge"} {
		f.start(name, "--init")
	}
	finish := counters(t, f.Dial(nil, f.waitReady().Endpoints...))
	holds := func(machine string) int {
		return len(slices.DeleteFunc(harness.Shard(f.waitReady(), "default").Replicas, func(r adminapi.ReplicaStatus) bool { return r.Machine != machine }))
	}

	f.add("d")
	expectWords(t, f.change("apply", "--dry-run"), " to d")
	f.change("apply")
	if got := holds("d"); got != 2 {
		t.Errorf("the added machine has %d of 9 replicas", got)
	}
	if strings.Contains(f.change("apply"), "moving") {
		t.Error("a repeated apply moved a replica")
	}
	f.change("drain", "a")
	f.expectEmpty("a")
	f.add("e")
	f.stop("b")
	f.change("replace-machine", "b", "e")
	if got := holds("e"); got != 3 {
		t.Errorf("the new machine has %d of 9 replicas", got)
	}
	finish()
	run(t, f.Cluster, "check", "--config", f.ConfigFile)
}
