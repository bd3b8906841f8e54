package topology

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func plannedText(t *testing.T, text string, edits ...Edit) string {
	t.Helper()
	planned, err := Plan([]byte(text), edits...)
	if err != nil {
		t.Fatal(err)
	}
	return string(planned)
}

// widths has the stripes of events and pods, and the routers of events, leases and the main lane.
type widths [5]int

func widthsOf(c *Cluster) widths {
	events, pods := c.Shard("events"), c.Shard("pods")
	return widths{len(events.Stripes), len(pods.Stripes), len(c.Endpoints(events)), len(c.Endpoints(c.Shard("leases"))), len(c.Endpoints(nil))}
}

func TestANewClusterIsSizedByItsMachinesAndNodes(t *testing.T) {
	for _, test := range []struct {
		machines      int
		nodes, memory string
		want          widths
	}{
		{3, "nodes: 5000", "", widths{0, 0, 2, 2, 2}},
		{9, "nodes: 1000", "", widths{0, 0, 2, 2, 2}},
		{8, "", ", memory: 2GiB", widths{8, 0, 2, 2, 2}},
		{15, "nodes: 120000", ", memory: 64GiB", widths{9, 3, 7, 4, 2}},
		{100, "nodes: 60000", ", memory: 4GiB", widths{23, 12, 8, 2, 3}},
		{100, "nodes: 60000", ", memory: 8GiB", widths{20, 6, 8, 2, 2}},
		{100, "nodes: 60000", ", memory: 32GiB", widths{12, 2, 8, 2, 2}},
		{1000, "", ", memory: 4GiB", widths{188, 48, 32, 9, 12}},
	} {
		text := test.nodes + "\n" + strings.ReplaceAll(machines(test.machines, 3), "}", test.memory+"}")
		planned := plannedText(t, text)
		c := mustParse(t, planned)
		if got := widthsOf(c); got != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
		edited := strings.Replace(planned, test.nodes, "", 1) + "nodes: 777000\n"
		if !slices.Equal(mustParse(t, plannedText(t, edited)).Addresses(), c.Addresses()) {
			t.Errorf("%+v: another number of nodes has changed a planned cluster", test)
		}
		if got := widthsOf(mustParse(t, text+"id: used\n")); got != (widths{0, 0, 2, 2, 2}) {
			t.Errorf("%+v: a cluster that may have run without a plan gets %v", test, got)
		}
	}
}

func TestASpaciousClusterKeepsSparesAndGivesLargeMachinesToWholeShards(t *testing.T) {
	text := "nodes: 60000\nmachines:\n"
	for i := range 100 {
		text += fmt.Sprintf("- {name: m%d, zone: z%d, memory: %dGiB}\n", i, i%3, []int{4, 4, 8, 4}[i%4])
	}
	c := mustParse(t, plannedText(t, text))
	spares := slices.Clone(c.Machines)
	for _, group := range c.Shards {
		for _, r := range group.Replicas {
			if spares = slices.DeleteFunc(spares, func(m *Machine) bool { return m == r.Machine }); group.Whole == nil && r.Machine.MemoryBytes < 8<<30 {
				t.Errorf("%s is on a small machine", r.ID)
			}
		}
	}
	if zones := countZones(spares); len(zones) < 3 {
		t.Errorf("the machines with no replica are in the zones %v", zones)
	}
	if c.SpreadStripes() != nil {
		t.Error("the first apply would move replicas")
	}
}

// fatalPairs counts the pairs of machines whose death stops a stripe of three replicas.
func fatalPairs(c *Cluster) int {
	pairs := map[[2]string]bool{}
	for _, stripe := range c.Shards {
		for _, x := range stripe.Replicas {
			for _, y := range stripe.Replicas {
				if stripe.Whole != nil && x.Machine.Name < y.Machine.Name {
					pairs[[2]string{x.Machine.Name, y.Machine.Name}] = true
				}
			}
		}
	}
	return len(pairs)
}

func TestStripesStayInSetsAcrossZones(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 40 {
		count, zones := 15+random.IntN(200), []int{1, 3, 3, 4, 7}[random.IntN(5)]
		nodes := []string{"", "nodes: 60000\n", "nodes: 120000\n"}[random.IntN(3)]
		name, c := fmt.Sprintf("%d machines in %d zones, %q", count, zones, nodes), mustParse(t, plannedText(t, nodes+machines(count, zones)))
		if pairs := fatalPairs(c); pairs > count+6 { // two sets may have a fourth machine
			t.Errorf("%s: %d pairs of deaths stop a stripe", name, pairs)
		}
		for _, stripe := range c.Shards {
			var on []*Machine
			for _, r := range stripe.Replicas {
				on = append(on, r.Machine)
			}
			if len(countZones(on)) < min(zones, 3) {
				t.Errorf("%s: %s is in the zones %v", name, stripe.Name, countZones(on))
			}
		}
		if checkApart(t, c); c.SpreadStripes() != nil {
			t.Errorf("%s: the first apply would move replicas", name)
		}
	}
}

func TestASmallZoneStillHasAReplicaOfEveryStripe(t *testing.T) {
	for _, small := range []int{1, 2, 3, 5} {
		text := machines(24, 2)
		for i := range small {
			text += fmt.Sprintf("- {name: s%d, zone: small}\n", i)
		}
		for _, stripe := range mustParse(t, text).Shard("events").Stripes {
			if !slices.ContainsFunc(stripe.Replicas, func(r *Replica) bool { return r.Machine.Zone == "small" }) {
				t.Errorf("%s avoids a zone of %d machines", stripe.Name, small)
			}
		}
	}
}

func TestADrainedMachinesStripesGoToOneSpare(t *testing.T) {
	planned := plannedText(t, machines(23, 1))
	before := mustParse(t, planned)
	spares := strings.Replace(planned, "machines:\n", "machines:\n  - {name: x, zone: z0}\n  - {name: y, zone: z0}\n  - {name: z, zone: z0}\n", 1)
	for _, stripe := range before.Shard("events").Stripes {
		drained := stripe.Replicas[0].Machine.Name
		if got := fatalPairs(mustParse(t, plannedText(t, spares, Drain(drained)))); got != fatalPairs(before) {
			t.Errorf("without %s, %d pairs of deaths stop a stripe, where %d did", drained, got, fatalPairs(before))
		}
	}
}

func TestAddedMachinesGetWholeStripes(t *testing.T) {
	for _, size := range []struct{ before, added int }{{14, 9}, {29, 12}, {44, 39}} {
		planned := plannedText(t, "machines:\n"+machineLines(0, size.before, true))
		grown := strings.Replace(planned, "machines:\n", "machines:\n"+machineLines(size.before, size.before+size.added, true), 1)
		before := mustParse(t, grown)
		after := mustParse(t, plannedText(t, grown, before.SpreadStripes()...))
		if got, want := fatalPairs(after), fatalPairs(before)+size.added; got != want || len(after.Stores()) < len(after.Machines) {
			t.Errorf("%+v: %d machines are used, and %d pairs of deaths stop a stripe, want %d", size, len(after.Stores()), got, want)
		}
	}
}
