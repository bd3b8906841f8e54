package share

import (
	"fmt"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
)

// Every supervisor and process reads each file, and the command reviews it.
func BenchmarkAChangeOn300Machines(b *testing.B) {
	text := []byte("machines:\n")
	for i := range 300 {
		text = fmt.Appendf(text, "  - {name: m%d, zone: z%d}\n", i, i%3)
	}
	text, err := topology.Plan(text)
	if err != nil {
		b.Fatal(err)
	}
	var c *topology.Cluster
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			if c, err = topology.ParseSaved(text); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("review", func(b *testing.B) {
		sizes := Sizes{"": {64 << 30, 1 << 40}}
		for b.Loop() {
			for _, m := range c.Machines {
				_ = sizes.CheckFit(c, m)
			}
			for _, shard := range c.Shards {
				sizes.Budget(c, shard)
			}
		}
	})
}

func TestAMachineTakesAReplicaOnlyIfItsGroupsKeepWhatTheyHold(t *testing.T) {
	text := []byte("shards: [{name: pods, replicas: 1}, {name: events, replicas: 1}, {name: default, replicas: 1}]\nmachines: [a, b, c]\nplacement: {pods-1: a, events-1: b, default-1: c}")
	before, err := topology.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	after, err := before.Relocated("pods-1", topology.Pins{"pods-1": "b"}, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	sizes := Sizes{"": {16 << 30, 1 << 40}}
	for _, c := range []struct {
		group   string
		percent int64 // of its budget afterwards
		fits    bool
	}{{"pods", 80, true}, {"pods", 95, false}, {"events", 95, true}, {"events", 105, false}} {
		used := map[string]int64{c.group: sizes.Budget(after, after.Shard(c.group)) * c.percent / 100}
		if err := sizes.CheckRoom(before, after, "b", used); (err == nil) != c.fits {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestADiskMustHaveRoomForWhatIsStillToCopy(t *testing.T) {
	c, err := topology.Parse([]byte("shards: [pods]\nmachines: [a, b, c]"))
	if err != nil {
		t.Fatal(err)
	}
	used := map[string]int64{"pods": 1 << 30, "default": 1 << 30}
	for _, test := range []struct {
		held map[string]int64
		free int64
		fits bool
	}{
		{used, 0, true},
		{map[string]int64{"default": 1 << 30}, 2 << 30, false},
		{map[string]int64{"default": 1 << 30}, 3 << 30, true},
		{map[string]int64{"default": 0}, 3 << 30, false},
	} {
		if err := CheckDisk(c, "a", used, test.held, test.free); (err == nil) != test.fits {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

func TestANewcomerLeavesTheNodesRoomToDouble(t *testing.T) {
	before, err := topology.Parse([]byte("shards: [{name: nodes, replicas: 1}, {name: events, replicas: 1}]\nmachines: [a, b, c]\nplacement: {nodes-1: b, events-1: a}"))
	if err != nil {
		t.Fatal(err)
	}
	sizes := Sizes{"": {8 << 30, 1 << 40}}
	after, err := before.Relocated("events-1", topology.Pins{"events-1": "b"}, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	for percent, fits := range map[int64]bool{45: true, 55: false} {
		used := map[string]int64{"nodes": sizes.Budget(after, after.Shard("nodes")) * percent / 100}
		if err := sizes.CheckRoom(before, after, "b", used); (err == nil) != fits {
			t.Errorf("at %d%% of the new budget: %v", percent, err)
		}
	}
}
