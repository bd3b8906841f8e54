package share

import (
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/gctune"
)

func parse(t *testing.T, text string) *topology.Cluster {
	t.Helper()
	c, err := topology.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

const largeDisk = 1e13

func TestOneLargeMachineHoldsTheFullSize(t *testing.T) {
	c := topology.Default(topology.DefaultPort)
	for name, least := range map[string]int64{"events": 9e9, "pods": 11e9, "default": 2e9, "nodes": 600e6, "leases": 600e6} {
		if got := Of(c, c.Shard(name), Size{128e9, largeDisk}).BudgetBytes; got < least {
			t.Errorf("%s gets %d bytes, and needs %d", name, got, least)
		}
	}
}

func TestFullShardsFitTheMachine(t *testing.T) {
	for _, text := range []string{
		"name: standard",
		"shards: [leases, pods, {name: events, stripes: 8}]",
		"shards: [leases, events, {name: pods, budget: 1GB}]",
		"machines: [{name: a, address: localhost}, {name: b, address: localhost}, {name: c, address: localhost}]",
	} {
		for _, memory := range []float64{16e9, 24 << 30, 128e9} {
			c, used := parse(t, text), 0.0
			for _, shard := range c.Shards {
				share := Of(c, shard, Size{int64(memory), largeDisk})
				used += float64(len(shard.Replicas)) * float64(share.BudgetBytes+share.HistoryBytes) * memoryPerByte
			}
			if used += float64(len(c.Processes())) * gctune.LeastHeadroom; used > memory*usableMemory {
				t.Errorf("%q needs %.1f GB of %.1f", text, used/1e9, memory/1e9)
			}
		}
	}
}

func TestTheTightestResourceSetsTheBudget(t *testing.T) {
	c := parse(t, "machines: [a, b, {name: c, memory: 8GB}]")
	if got := Of(c, c.Shard("events"), Size{128e9, largeDisk}).BudgetBytes; got > 3e9 {
		t.Errorf("events may hold %d bytes, and one of its machines has 8 GB for everything", got)
	}
	if got := Of(c, c.Shard("events"), Size{128e9, 2e9}).BudgetBytes; got > 1e9 {
		t.Errorf("events may hold %d bytes on a disk of 2 GB", got)
	}
}
