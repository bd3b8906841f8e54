package doorman

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

// Three routers of a port with three groups, in every state of their links.
func TestOfRoutersThatTalkOneKeepsItsClientsAndOnlyTheBestDo(t *testing.T) {
	for links := range 1 << 9 {
		routers := make([]report, 3)
		for i := range routers {
			routers[i].answered = true
			for j, group := range []string{"a", "b", "c"} {
				if links>>(3*i+j)&1 == 0 {
					routers[i].unreached = append(routers[i].unreached, group)
				}
			}
		}
		staying, anyWhole := 0, slices.ContainsFunc(routers, func(r report) bool { return r.unreached == nil })
		for i, r := range routers {
			others := slices.Delete(slices.Clone(routers), i, i+1)
			stays := view{groups: 3, unreached: r.unreached, others: others, stranded: true}.whyLeave(false) == ""
			if stays {
				staying++
			}
			if anyWhole && stays != (r.unreached == nil) {
				t.Errorf("of %v, router %d stays: %v", routers, i, stays)
			}
		}
		if staying == 0 {
			t.Errorf("all of %v leave", routers)
		}
	}
}

func TestWhoLeaves(t *testing.T) {
	down := []string{"leases"}
	for name, c := range map[string]struct {
		view
		near, far bool
	}{
		"the shard is down":           {view{others: []report{{answered: true, unreached: down}}}, false, false},
		"the other router is dead":    {view{others: []report{{}}, stranded: true}, false, false},
		"the other machine is gone":   {view{others: []report{{silent: true}}}, false, false},
		"this machine is cut off":     {view{others: []report{{silent: true}}, stranded: true}, true, true},
		"it is cut off with a leader": {view{groups: 2, others: []report{{silent: true}}, stranded: true}, false, false},
		"an apiserver's machine is cut off": {
			view{others: []report{{near: true, answered: true, unreached: down}, {answered: true}}}, false, true,
		},
		"its neighbour is sound": {view{others: []report{{near: true, answered: true}}}, true, true},
	} {
		c.unreached, c.groups = down, max(c.groups, 1)
		if near, far := c.whyLeave(true), c.whyLeave(false); (near != "") != c.near || (far != "") != c.far {
			t.Errorf("%s: near clients leave for %q, and far ones for %q", name, near, far)
		}
	}
}

// Their files differ during a split, and after a restore that left a machine behind.
func TestARouterThatDoesNotKnowAGroupDoesNotReachIt(t *testing.T) {
	p, other := &port{groups: []string{"default", "sales"}}, &topology.Router{Ports: []topology.Port{{}}}
	for leaves, reached := range map[bool][]string{false: {"default"}, true: {"default", "sales"}} {
		found := survey{routers: []*topology.Router{other}, reports: []report{{answered: true, reached: reached}}}
		if why := found.view(p, []string{"sales"}).whyLeave(false); (why != "") != leaves {
			t.Errorf("beside a router that reaches %v, clients leave for %q", reached, why)
		}
	}
}

func TestADoorMovesOnlyForAVerdictThatStands(t *testing.T) {
	var l latch
	now := time.Unix(1, 0)
	for i, step := range []struct {
		why  string
		took time.Duration
		shut bool
	}{
		{"cut", time.Hour, false}, // the router was paused in one survey
		{"", surveyTime, false},
		{"cut", time.Millisecond, false},
		{"cut", time.Millisecond, false},
		{"cut", standsFor, true},
		{"", surveyTime, true},
		{"cut", surveyTime, true},
		{"", surveyTime, true},
		{"", surveyTime, false},
	} {
		l.hear(step.why, now, now.Add(step.took))
		if now = now.Add(step.took); (l.why != "") != step.shut {
			t.Fatalf("after step %d the latch says %q", i, l.why)
		}
	}
}

func TestAGroupIsDesertedOnlyWhileNoOpenDoorLeadsToIt(t *testing.T) {
	var deserted map[string]bool
	d := New(Options{Deserted: func(groups map[string]bool) { deserted = groups }, Log: slog.New(slog.DiscardHandler)})
	d.Keep(topology.Port{}, []string{"a"})
	d.Keep(topology.Port{}, []string{"a", "b"})
	own, unified := d.ports[0], d.ports[1]
	for i, step := range []struct {
		door *door
		why  string
		a, b bool
	}{
		{&unified.far, "cut off", false, false},
		{&unified.near, "cut off", false, true},
		{&own.near, "cut off", false, true},
		{&own.far, "cut off", true, true},
		{&unified.far, "", false, false},
	} {
		step.door.why = step.why
		if d.move(own, step.door); deserted["a"] != step.a || deserted["b"] != step.b {
			t.Errorf("after step %d, these are deserted: %v", i, deserted)
		}
	}
}

func TestAStripeOrABulkShardMovesAPortsOtherCallsOnlyIfItStaysAway(t *testing.T) {
	cluster, err := topology.Parse([]byte("{id: test, shards: [leases, {name: pods, stripes: 2}, events]}"))
	if err != nil {
		t.Fatal(err)
	}
	absent, now := absences{}, time.Unix(1, 0)
	for i, step := range []struct {
		lacks  string
		groups int
		leaves bool
	}{
		{"leases", 5, true},
		{"pods", 5, true},
		{"events", 1, true},
		{"pods-s0", 5, false},
		{"pods-s0", 5, false},
		{"pods-s1", 5, false},
		{"pods-s0", 5, false},
		{"events", 5, false},
		{"events", 5, false},
		{"events", 5, true},
	} {
		v := view{groups: step.groups, unreached: []string{step.lacks}, others: []report{{answered: true}}}
		v.passing, now = absent.passing(cluster, v.unreached, now), now.Add(minorLastsFor/2)
		if why := v.whyLeave(false); (why != "") != step.leaves {
			t.Errorf("in step %d the verdict is %q", i, why)
		}
	}
}
