// Package scenario holds the drills that can be played, one in each file.
//
// To add one, write a function that returns a Scenario and list it in All.
// Every field but the name and description may be left out, and then is as in
// the bad rollout. Each process of a drill builds the Scenario for itself, so
// its functions share no memory: they meet only in what they record.
package scenario

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/report"
)

// A Scenario is a load, what befalls the store meanwhile, and what must hold.
type Scenario struct {
	Name, About string
	// Cluster is the text of a cluster file, for a drill that starts its own cluster.
	Cluster string
	// Budget, in place of Cluster, gives one of the standard shards a budget that suits the plan.
	Budget func(*plan.Plan) (shard string, bytes int64)
	// Shape changes the plan, which has been sized for the machine. The user's flags come after it.
	Shape func(*plan.Plan)
	// Parts divides the actors among processes. Named adds the apiservers.
	Parts func(*plan.Plan) []Part
	// Script runs from the start of the load, and must end by the end of it. It needs a cluster on this machine.
	Script func(context.Context, *Stage) error
	// OnRig says that the script only signals processes, and so works on the rig too.
	OnRig bool
	// Rig, if there is one, is what the scenario needs of the rig. It can be played nowhere else.
	Rig *RigSetup
	// ProcessPerApiserver makes each apiserver a client, and all that it does one process.
	ProcessPerApiserver bool
	// Judge adds checks to those of the promises and the lease gate.
	Judge func(*report.Report)
}

// A RigSetup is the rig's options that a scenario chooses, unless the user does.
type RigSetup struct {
	Routers     int     // of each lane on each client machine
	LossPercent float64 // of the packets that arrive at the machines in LossAt
	LossAt      []string
}

// Fit sets what follows from the plan's other fields, once the user's flags have changed them.
func (s Scenario) Fit(p *plan.Plan) {
	if s.ProcessPerApiserver {
		p.Clients = max(1, p.Apiservers)
	}
}

// A Part is the actors of one process, which share its heap, run queue and connections.
type Part struct {
	Name   string
	Actors []actor.Actor
}

// Machine says where the part runs if the drill has several machines: on the
// client whose number ends its name, or else the first, or -1 for the agents' machine.
func (p Part) Machine() int {
	if p.Name == leasePartName {
		return -1
	}
	n, _ := strconv.Atoi(p.Name[strings.LastIndexByte(p.Name, '-')+1:])
	return max(0, n-1)
}

// Threads says how many cores the part may use at once. Spare threads would take CPU from
// a store on the same machine: they spin, and they send requests singly that could share a system call.
func (p Part) Threads(of *plan.Plan) int {
	const (
		most                                   = 8 // a router's share
		eventsEach, podWritesEach, watchesEach = 40_000, 4000, 24
	)
	if of.Calls == plan.WritesOnly {
		return most
	}
	if of.ClientV3 {
		return most / 2 // each call takes three goroutines' turns
	}
	var needed float64
	for _, a := range p.Actors {
		switch a := a.(type) {
		case *actor.Flood:
			needed += a.PeakRate / eventsEach
		case *actor.Followers:
			needed += float64(a.Count) / watchesEach * max(1, of.PodRate/podWritesEach)
		case *actor.Pods:
			needed += of.PodRate / podWritesEach
		}
	}
	return min(most, max(2, int(math.Round(needed))))
}

// All lists the scenarios. The first is the default.
func All() []Scenario {
	return slices.Concat([]Scenario{
		badRollout(),
		longRollout(),
		wholeRollout(),
		eventsAndLeases(),
		stockRollout(),
		lossyRouters(),
		sickApiserver(),
		podJob(),
		apiserversRestarted(),
		largestCluster(),
		eventLeaderKilled(),
		eventLeaderPaused(),
		leaseShardPaused(),
		leaderKilled(),
		leaderPaused(),
		leaderStopped(),
	}, overloads(), eventTroubles(), otherFloods(), costlyLoads(), fullSizeScenarios())
}

// Named returns a scenario with every function set but Script, which is nil if it has none.
func Named(name string) (Scenario, error) {
	for _, s := range All() {
		if s.Name != name {
			continue
		}
		if s.Shape == nil {
			s.Shape = func(*plan.Plan) {}
		}
		if s.Parts == nil {
			s.Parts = rolloutParts
		}
		own := s.Parts
		s.Parts = func(p *plan.Plan) []Part { return append(own(p), apiserverParts(p)...) }
		if s.ProcessPerApiserver {
			s.Parts = func(p *plan.Plan) []Part { return joinByClient(append(own(p), apiserverParts(p)...)) }
		}
		if s.Judge == nil {
			s.Judge = func(*report.Report) {}
		}
		return s, nil
	}
	return Scenario{}, fmt.Errorf("there is no scenario %q; `keyspace drill scenarios` lists them", name)
}
