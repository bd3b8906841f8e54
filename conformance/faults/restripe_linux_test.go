package faults

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/trust"
)

// A restriping is a change of the event shard's stripes that a test follows.
type restriping struct {
	*yard
	order  *shardclient.Client
	before shardapi.Edition
	to     int
}

// steps say whether a change has come so far.
var steps = []struct {
	name    string
	reached func(*restriping) bool
}{
	{"filed", (*restriping).filed},
	{"planned", func(r *restriping) bool { return r.editions().Planned.Stripes == r.to || r.switched() }},
	{"switched", (*restriping).switched},
	{"opened", func(r *restriping) bool { return r.switched() && r.editions().SwitchedAt == 0 }},
	{"dropped", func(r *restriping) bool { return r.switched() && !r.filed() }},
}

func (y *yard) file() *topology.Cluster {
	cluster, err := topology.Load(filepath.Join(y.machines[0].dir, "cluster.yaml"))
	y.must(err)
	return cluster
}

func (y *yard) wantStripes(n int) {
	y.sh("sed -i -E 's/events, stripes: [0-9]+/events, stripes: %d/' %s", n, y.ConfigFile)
}

func (y *yard) operatorsGeneration() int {
	cluster, err := topology.Load(y.ConfigFile)
	y.must(err)
	return cluster.Generation
}

// takeGeneration mends the file of an `apply` that was killed before it could save it. Nothing tells that file from a stale copy.
func (y *yard) takeGeneration() {
	text, err := os.ReadFile(y.ConfigFile)
	y.must(err)
	text, err = topology.Plan(text, topology.SetGeneration(y.file().Generation))
	y.must(err)
	y.must(os.WriteFile(y.ConfigFile, text, 0o600))
	y.note("the killed command had not saved its file")
}

// restripeUntil begins a change, and kills its command at a step.
func (y *yard) restripeUntil(stripes, step int) {
	cluster := y.file()
	store, err := trust.Open(cluster.Machines[0].TLS)
	y.must(err)
	r := &restriping{yard: y, order: shardclient.ForCommand(cluster, cluster.Shard("events"), store), to: stripes}
	defer r.order.Close()
	r.before = r.editions().Serving
	y.wantStripes(stripes)
	applying := y.Spawn(y.admin("apply")...)
	for deadline := time.Now().Add(2 * harness.Patience); !steps[step].reached(r); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			table, _ := y.Run(y.admin("status")[1:]...) // the output has any error
			y.t.Fatal("the change is never ", steps[step].name, "\n", table)
		}
	}
	applying.Signal(syscall.SIGKILL)
	y.note("the change from", r.before.Stripes, "to", stripes, "stripes is", steps[step].name)
}

func (r *restriping) filed() bool { return r.file().Restriping() != nil }

func (r *restriping) switched() bool { return r.editions().Serving.Number > r.before.Number }

func (r *restriping) editions() shardapi.Editions {
	ctx, cancel := context.WithTimeout(r.t.Context(), harness.Patience)
	defer cancel()
	for ; ; time.Sleep(5 * time.Millisecond) {
		if reply := r.order.Read(ctx, shardclient.Read{Op: shardapi.OpEditions, Linearizable: true}); reply.Code == shardapi.OK {
			editions, err := shardapi.ParseEditions(reply.Body)
			r.must(err)
			return editions
		}
		r.must(ctx.Err())
	}
}

// strike causes one of several faults that reach every group, and mends it.
func (y *yard) strike(kind int) {
	var pids []int
	for _, m := range y.machines {
		pids = append(pids, slices.DeleteFunc(m.pids(), func(pid int) bool { return pid == m.host.PID() || y.dice.IntN(2) == 0 })...)
	}
	switch kind % 4 {
	case 0:
		y.blackOut()
	case 1:
		y.note("kill", len(pids), "processes")
		signalAll(syscall.SIGKILL, pids)
	case 2:
		y.note("pause", len(pids), "processes")
		signalAll(syscall.SIGSTOP, pids)
		time.Sleep(3 * time.Second)
		signalAll(syscall.SIGCONT, pids)
	case 3:
		order := y.dice.Perm(len(y.machines))
		defer y.harm(y.machines[order[0]])()
		defer y.harm(y.machines[order[1]])()
		time.Sleep(4 * time.Second)
	}
}

// finishRestriping repeats `apply` until the shard has so many stripes.
func (y *yard) finishRestriping(stripes int) {
	y.wantStripes(stripes)
	y.insist("apply")
	if got := max(1, harness.Shard(y.ready(), "events").Stripes); got != stripes {
		y.t.Fatalf("the shard has %d stripes after an apply of %d", got, stripes)
	}
}

// Each round has a fault at each step. Four rounds or four seeds give each step each kind.
func TestMachinesFailAtEachStepOfAChangeOfStripes(t *testing.T) {
	y := newYard(t, "", "[{name: events, stripes: 1}]")
	y.load("events", "/registry/events/", workload.Options{Stripes: 12})
	for round := range *rounds {
		for i, stripes := range []int{2, 4, 3, 1, 3} {
			step := (i + int(*seed)) % len(steps)
			y.restripeUntil(stripes, step)
			y.strike(step + round + int(*seed))
			y.finishRestriping(stripes)
		}
	}
	y.check()
}

// The call races with the switch. If it loses, the shard must change back.
func TestMachinesCallOffAChangeOfStripes(t *testing.T) {
	y := newYard(t, "", "[{name: events, stripes: 1}]")
	y.load("events", "/registry/events/", workload.Options{Stripes: 12})
	for range *rounds {
		for stripes := 1; stripes <= 2; stripes++ {
			y.finishRestriping(stripes)
			for step := range 2 {
				before := y.operatorsGeneration()
				if y.restripeUntil(3, step); y.operatorsGeneration() == before {
					y.takeGeneration()
				}
				y.wantStripes(stripes)
				callingOff := y.Spawn(y.admin("apply")...)
				time.Sleep(time.Duration(y.dice.IntN(1000)) * time.Millisecond)
				y.strike(y.dice.Int())
				callingOff.Signal(syscall.SIGKILL)
				y.finishRestriping(stripes)
			}
		}
	}
	y.check()
}
