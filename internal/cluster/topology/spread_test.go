package topology

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

func machineLines(from, to int, zones bool) (text string) {
	for i := from; i < to; i++ {
		zone := ""
		if zones {
			zone = fmt.Sprint(", zone: z", i%3)
		}
		text += fmt.Sprintf("  - {name: m%d%s}\n", i, zone)
	}
	return text
}

func TestStripesSpreadEvenlyOntoAddedMachines(t *testing.T) {
	for _, test := range []struct {
		stripes, before, after int
		zones                  bool
		gap                    int // between the most and the least on a machine
	}{
		{3, 3, 4, false, 1}, {4, 3, 4, false, 1}, {3, 3, 6, false, 1}, {6, 3, 6, true, 1}, {12, 3, 9, true, 1}, {12, 5, 12, false, 1}, {2, 3, 9, false, 1}, {8, 3, 8, false, 1},
		// These start uneven, and nothing moves between two old machines or from zone to zone.
		{24, 6, 24, true, 2}, {5, 4, 5, false, 2},
	} {
		text, err := Plan(fmt.Appendf(nil, "shards: [leases, {name: events, stripes: %d}]\nmachines:\n%s", test.stripes, machineLines(0, test.before, test.zones)))
		if err != nil {
			t.Fatal(err)
		}
		text = []byte(strings.Replace(string(text), "\nmachines:\n", "\nmachines:\n"+machineLines(test.before, test.after, test.zones), 1))
		before, err := Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		if text, err = Plan(text, before.SpreadStripes()...); err != nil {
			t.Fatal(err)
		}
		c, _ := Parse(text)
		replicas, firsts := map[string]int{}, map[string]int{}
		for _, m := range c.Machines {
			replicas[m.Name], firsts[m.Name] = 0, 0
		}
		for _, stripe := range c.Shard("events").Stripes {
			zones := map[string]bool{}
			firsts[stripe.Replicas[0].Machine.Name]++
			for _, r := range stripe.Replicas {
				replicas[r.Machine.Name]++
				zones[r.Machine.Zone] = true
			}
			if test.zones && len(zones) < 3 {
				t.Errorf("%+v: %s is in %d zones", test, stripe.Name, len(zones))
			}
		}
		for _, counts := range []map[string]int{replicas, firsts} {
			if all := slices.Collect(maps.Values(counts)); slices.Max(all)-slices.Min(all) > test.gap {
				t.Errorf("%+v: replicas %v, of which first %v", test, replicas, firsts)
			}
		}
		for id, r := range c.replicas {
			if r.Shard.Whole == nil && r.Machine.Name != before.replicas[id].Machine.Name {
				t.Errorf("%+v: %s has moved", test, id)
			}
		}
		if c.SpreadStripes() != nil {
			t.Errorf("%+v: a second apply would move replicas again", test)
		}
	}
}

func TestEventsGetStripesOnlyInANewClusterOfFiveMachines(t *testing.T) {
	stripes := func(text string) (int, string) {
		t.Helper()
		planned, err := Plan([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		c, err := Parse(planned)
		if err != nil {
			t.Fatal(err)
		}
		return len(c.Shard("events").Stripes), string(planned)
	}
	for machines, want := range map[int]int{3: 0, 4: 0, 5: 5, 9: 9, 12: 7, 200: 59} {
		got, planned := stripes("machines:\n" + machineLines(0, machines, false))
		grown, _ := stripes(strings.Replace(planned, "machines:\n", "machines:\n"+machineLines(machines, machines+3, false), 1))
		if got != want || grown != want {
			t.Errorf("%d machines have %d stripes, and %d with three more: want %d", machines, got, grown, want)
		}
	}
	if got, _ := stripes("shards: [{name: events, stripes: 1}]\nmachines:\n" + machineLines(0, 9, false)); got != 0 {
		t.Errorf("stripes: 1 gives %d", got)
	}
}
