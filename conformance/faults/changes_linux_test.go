package faults

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
)

// loadAll records the lease and event shards, beside leases that have keys in every shard. It returns what checks them.
func (y *yard) loadAll() (check func()) {
	y.load("leases", "/registry/leases/", workload.Options{})
	y.load("events", "/registry/events/", workload.Options{})
	h := startHolders(y.t, y.Dial(y.tls, y.ready().Endpoints...), "/held/", "/registry/leases/held/", "/registry/events/held/")
	return func() {
		h.finish()
		y.check()
	}
}

// besideHarm runs an administrator's command while a machine fails for a time. If the command fails, it must succeed when it is run again.
func (y *yard) besideHarm(args ...string) {
	y.note(args)
	failed := make(chan bool, 1)
	go func() {
		_, err := y.Run(y.admin(args...)[1:]...)
		failed <- err != nil
	}()
	time.Sleep(time.Duration(y.dice.IntN(1500)) * time.Millisecond)
	mend := y.harm(y.machines[y.dice.IntN(len(y.machines))])
	time.Sleep(time.Duration(500+y.dice.IntN(4000)) * time.Millisecond)
	if mend(); <-failed {
		y.note("again", args)
		y.insist(args...)
	}
	y.ready()
}

// insist repeats an administrator's command until it succeeds.
func (y *yard) insist(args ...string) {
	for deadline := time.Now().Add(harness.Patience); ; time.Sleep(time.Second) {
		out, err := y.Run(y.admin(args...)[1:]...)
		if y.note(args, out); err == nil {
			return
		} else if time.Now().After(deadline) {
			y.t.Fatal(args, err)
		}
	}
}

// Two machines get the next release, and go back. Then all get it, and it is finalized.
func TestMachinesRollToTheNextRelease(t *testing.T) {
	y := newYard(t, "", yardShards)
	next, check := harness.Next(t), y.loadAll()
	roll := func(program string, machines []*machine) {
		for _, m := range machines {
			y.install(m, program)
		}
		y.besideHarm("restart")
		for _, m := range machines {
			y.shutDown(m)
			y.boot(m)
			y.ready()
		}
	}
	roll(next, y.machines[:2])
	y.storm(4**rounds, y.machines)
	roll(y.Executable, y.machines[:2])
	roll(next, y.machines)
	y.besideHarm("finalize")
	y.storm(4**rounds, y.machines)
	if got := y.ready().ClusterVersion; got != harness.NextVersion {
		t.Errorf("the cluster version is %d", got)
	}
	check()
}

// Replicas of every kind of group move, each while some machine fails.
func TestMachinesTradeReplicas(t *testing.T) {
	y := newYard(t, "", "[{name: leases, replicas: 3}, {name: events, stripes: 2}]")
	check := y.loadAll()
	for range *rounds {
		for _, shard := range []string{"leases", "events", "default", "events"} {
			replicas := harness.Shard(y.ready(), shard).AllReplicas()
			moved, free := replicas[y.dice.IntN(len(replicas))].ID, slices.Clone(y.machines)
			for _, r := range replicas {
				if r.ID[:strings.LastIndex(r.ID, "-")] == moved[:strings.LastIndex(moved, "-")] {
					free = slices.DeleteFunc(free, func(m *machine) bool { return m.name == r.Machine })
				}
			}
			y.besideHarm("move-replica", moved, free[y.dice.IntN(len(free))].name)
		}
		y.resize("replicas: 3", "replicas: 5")
		y.resize("replicas: 5", "replicas: 3")
	}
	y.storm(4, y.machines)
	check()
}

func (y *yard) resize(from, to string) {
	text, err := os.ReadFile(y.ConfigFile)
	y.must(err)
	before, after, found := strings.Cut(string(text), from)
	if !found {
		y.t.Fatalf("no %q in %s", from, text)
	}
	y.must(os.WriteFile(y.ConfigFile, []byte(before+to+after), 0o600))
	y.besideHarm("apply")
}

// The stripes go up from one, up again and down, each in a storm that lasts until after the switch.
func TestMachinesChangeStripes(t *testing.T) {
	y := newYard(t, "", "[leases, {name: events, stripes: 1}]")
	y.load("leases", "/registry/leases/", workload.Options{})
	y.load("events", "/registry/events/", workload.Options{Stripes: 12})
	from := "stripes: 1"
	for _, to := range []string{"stripes: 2", "stripes: 4", "stripes: 3"} {
		y.sh("sed -i 's/events, %s/events, %s/' %s", from, to, y.ConfigFile)
		applying := y.Spawn(y.admin("apply")...)
		time.Sleep(2 * time.Second)
		y.storm(6**rounds, y.machines)
		if from = to; applying.Wait() != nil {
			y.besideHarm("apply")
		}
		if got := harness.Shard(y.ready(), "events").Stripes; fmt.Sprint("stripes: ", got) != to {
			t.Fatalf("the shard has %d stripes after an apply of %s", got, to)
		}
	}
	y.check()
}
