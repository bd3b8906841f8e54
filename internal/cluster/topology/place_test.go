package topology

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/roster"
)

func machines(count, zones int) string {
	var text strings.Builder
	text.WriteString("machines:\n")
	for i := range count {
		fmt.Fprintf(&text, "- {name: m%d, zone: z%d}\n", i, i%zones)
	}
	return text.String()
}

// spread returns how far the busiest machine is ahead of the idlest.
func spread(c *Cluster, counts map[*Machine]int) int {
	for _, m := range c.Machines {
		counts[m] += 0
	}
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

func TestPlacementIsEven(t *testing.T) {
	for _, size := range []struct{ machines, zones, stripes int }{
		{3, 3, 1}, {4, 1, 1}, {5, 1, 1}, {6, 3, 4}, {9, 3, 1}, {10, 1, 30}, {30, 3, 90}, {300, 3, 990},
	} {
		c := mustParse(t, machines(size.machines, size.zones)+
			fmt.Sprintf("shards: [leases, pods, nodes, {name: events, stripes: %d}]", size.stripes))
		replicas, firsts := map[*Machine]int{}, map[*Machine]int{}
		for _, shard := range c.Shards {
			firsts[shard.Replicas[0].Machine]++
			onMachine, inZone := map[*Machine]bool{}, map[string]int{}
			for _, r := range shard.Replicas {
				replicas[r.Machine]++
				onMachine[r.Machine] = true
				inZone[r.Machine.Zone]++
			}
			if len(onMachine) < len(shard.Replicas) || size.zones > 1 && slices.Max(slices.Collect(maps.Values(inZone))) > len(shard.Replicas)/2 {
				t.Errorf("%v: one machine or zone can take %s down", size, shard.Name)
			}
		}
		sharing := size.machines
		if sharing >= 11 {
			sharing -= len(c.Shard("leases").Replicas) // they are kept free of events
		}
		if most, share := slices.Max(slices.Collect(maps.Values(replicas))), (len(c.replicas)-1)/sharing+1; most > share {
			t.Errorf("%v: a machine has %d replicas, and an even share is %d", size, most, share)
		}
		if most, share := slices.Max(slices.Collect(maps.Values(firsts))), (len(c.Shards)-1)/size.machines+1; most > share+1 {
			t.Errorf("%v: a machine has %d first replicas, and an even share is %d", size, most, share)
		}
		if got := spread(c, replicas); size.stripes == 1 && got > 1 {
			t.Errorf("%v: machines differ by %d replicas", size, got)
		}
		if got := len(c.Shard("leases").Replicas); (got == 5) != (size.machines >= 5) {
			t.Errorf("%v: leases has %d replicas", size, got)
		}
	}
}

func TestCriticalKeepsAwayFromBulk(t *testing.T) {
	for count, stripes := range map[int]int{12: 4, 50: 160} {
		checkApart(t, mustParse(t, machines(count, 3)+fmt.Sprintf("shards: [leases, pods, nodes, {name: events, stripes: %d}]", stripes)))
	}
}

func checkApart(t *testing.T, c *Cluster) {
	classes := map[*Machine][]Class{}
	for _, r := range c.replicas {
		classes[r.Machine] = append(classes[r.Machine], r.Shard.Class)
	}
	for _, r := range c.Routers {
		classes[r.Machine] = append(classes[r.Machine], r.Class)
	}
	for m, held := range classes {
		if slices.Contains(held, Critical) && slices.Contains(held, Bulk) {
			t.Errorf("%s runs %v", m.Name, held)
		}
	}
}

func TestPinsAreKept(t *testing.T) {
	c := mustParse(t, `
machines: [a, b, c, d, {name: edge, runs: routers}]
shards: [{name: pods, machines: [b, c, d]}]
placement: {default-2: "d:2379"}`)
	for _, r := range c.Shard("pods").Replicas {
		if name := r.Machine.Name; name == "a" || name == "edge" {
			t.Errorf("%s is on %s", r.ID, name)
		}
	}
	if got := c.Replica("default-2").AdminAddress; got != "d:2380" {
		t.Errorf("default-2 has the admin address %s", got)
	}
	if addresses := slices.Sorted(slices.Values(c.Addresses())); len(slices.Compact(slices.Clone(addresses))) < len(addresses) {
		t.Errorf("an address is used twice: %v", addresses)
	}
}

func TestAPlannedClusterNeverMovesByItself(t *testing.T) {
	planned, err := Plan([]byte("# Ours.\n" + machines(4, 1)))
	if err != nil {
		t.Fatal(err)
	}
	if again, _ := Plan(planned); string(again) != string(planned) || !strings.HasPrefix(string(planned), "# Ours.") {
		t.Errorf("planning lost a comment, or changes the file each time:\n%s\n%s", planned, again)
	}
	before := mustParse(t, string(planned))
	after := mustParse(t, strings.Replace(string(planned), "machines:\n", "machines:\n  - {name: new, zone: z0}\n", 1))
	if !slices.Equal(before.Addresses(), slices.DeleteFunc(after.Addresses(), func(a string) bool { return a == "new:2379" })) || (Change{From: before, To: after}).Check() != nil || (Change{From: before, To: after}).CheckMoves() != nil {
		t.Errorf("a fifth machine changed\n%v to\n%v", before.Addresses(), after.Addresses())
	}
}

func TestUnsafeChangesAreRefused(t *testing.T) {
	const shards = "shards: [leases, {name: events, stripes: 2}]\n"
	before := mustParse(t, "machines: [a, b, c]\n"+shards)
	for text, want := range map[string]string{
		"machines: [{name: a, address: elsewhere}, b, c]\n" + shards:                                "",
		"machines: [a, b, c]\nshards: [leases, {name: events, stripes: 2, budget: 1GB}]":            "",
		"machines: [a, b, c]\nid: other\n" + shards:                                                 "the data belongs to",
		"machines: [z, a, b, c]\n" + shards:                                                         "would move from",
		"machines: [a, b, c, d, e]\n" + shards:                                                      "set `replicas: 3`",
		"machines: [a, b, c]\nshards: [leases]":                                                     "strand",
		"machines: [a, b, c]\nshards: [leases, {name: events, stripes: 3}]":                         "strand",
		"machines: [a, b, c]\nshards: [leases, pods, {name: events, stripes: 2}]":                   "strand the keys under /registry/pods/",
		"machines: [a, b, c]\nshards: [{name: leases, prefixes: [/l]}, {name: events, stripes: 2}]": "strand",
	} {
		after := mustParse(t, text)
		err := (Change{From: before, To: after}).Check()
		if err == nil {
			err = (Change{From: before, To: after}).CheckMoves()
		}
		if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestEditsMoveOnlyWhatTheyName(t *testing.T) {
	planned, err := Plan([]byte("machines: [a, b, c, d, e, f, spare]\nshards: [leases, {name: pods, machines: [a, b, c, d]}]\nplacement: {pods-1: a}"))
	if err != nil {
		t.Fatal(err)
	}
	planned, err = Plan(planned, Drain("spare"))
	if err != nil {
		t.Fatal(err)
	}
	planned = []byte(strings.Replace(string(planned), "runs: nothing", "runs: replicas", 1))
	before := mustParse(t, string(planned))
	for name, edit := range map[string]Edit{"drain": Drain("a"), "replace": ReplaceMachine("a", "spare")} {
		text, err := Plan(planned, edit)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if again, _ := Plan(text, edit); string(again) != string(text) {
			t.Errorf("%s is not safe to repeat:\n%s\n%s", name, text, again)
		}
		target := mustParse(t, string(text))
		for id, old := range before.replicas {
			if moved := target.Replica(id).Address != old.Address; moved != (old.Machine.Name == "a") {
				t.Errorf("%s: %s went from %s to %s", name, id, old.Address, target.Replica(id).Address)
			}
		}
		step, err := (Change{From: before, To: target}).FirstStep()
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for _, shard := range before.Shards {
			if !slices.Equal(step.Shard(shard.Name).Listed(), shard.Listed()) {
				t.Fatalf("%s: the first step moved a replica of %s", name, shard.Name)
			}
		}
		members := append(before.Shard("pods").Listed(), roster.Member{ID: 9, Place: target.Replica("pods-1").Place()})
		if step, err = step.WithGroups(map[string][]roster.Member{"pods": members}); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		saved, _ := step.Encode()
		follower := mustParse(t, string(planned))
		follower.Follow(mustParse(t, string(saved)))
		if now := follower.Shard("pods").Members(); now[0].RaftID != 9 || now[0].ID != "pods-1" || !slices.Equal(now[1:], follower.Shard("pods").Replicas) {
			t.Errorf("%s: with a learner for pods-1, the members are %v", name, now)
		}
	}
}

func TestTheOrderingGroupOfManyStripesHasMachinesToItself(t *testing.T) {
	for _, size := range []struct {
		machines int
		alone    bool
	}{{20, false}, {50, true}, {80, true}} {
		c, stripesOn := mustParse(t, machines(size.machines, 1)), map[*Machine]int{}
		events := c.Shards[slices.IndexFunc(c.Shards, func(s *Shard) bool { return s.Name == "events" })]
		for _, stripe := range events.Stripes {
			for _, r := range stripe.Replicas {
				stripesOn[r.Machine]++
			}
		}
		for _, r := range events.Replicas {
			if alone := stripesOn[r.Machine] == 0; alone != size.alone {
				t.Errorf("on %d machines, %s shares one with %d replicas of stripes", size.machines, r.ID, stripesOn[r.Machine])
			}
		}
	}
}
