package controller

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Invariant: the file drops an edition of stripes only once the shard's own log says that nothing needs it. Either the next
// has opened all its stripes, or this one is called off and can never serve. The shard does the rest by itself: see shardapi.Edition.

// retireTime lets stripes that have retired answer the writes that were on their way.
const retireTime = 2 * time.Second

// A Plan has a shard's log take an edition, unless it has that or a later one, and asks for its Editions.
type Plan struct {
	Shard   *topology.Shard
	Edition shardapi.Edition
}

func (r *round) restripe() {
	for _, shard := range r.File.Restriping() {
		if r.Next == nil {
			r.restripeShard(shard)
		}
	}
}

func (r *round) restripeShard(shard *topology.Shard) {
	spare, plan, switched := shard.Spares[0].Edition, Plan{Shard: shard}, condition{"switched", shard.Name}
	report, fresh := r.Editions[shard.Name]
	switch calledOff := (shardapi.Edition{Number: spare.Number}); {
	case !fresh:
		r.wait("%s has yet to say how far its stripes are", shard.Name)
	case report.Serving == spare && report.SwitchedAt == 0:
		if r.lasted(switched) >= retireTime {
			r.dropEdition(shard, true)
		}
	case report.Serving == spare:
		r.wait("the new stripes of %s are taking over", shard.Name)
	case report.Planned == calledOff || report.Planned.Number > spare.Number:
		r.dropEdition(shard, false)
	case shard.CalledOff:
		plan.Edition = calledOff
	case report.Serving.Number != shard.Edition.Number: // the new stripes would copy groups that lack the keys
		r.block("the log of %s has other stripes than the file: run `keyspace recover --shard %[1]s`", shard.Name)
	case report.Planned == spare:
		r.wait("%s cannot switch yet: %s", shard.Name, report.Waiting)
	case r.routersKnow(shard):
		plan.Edition = spare
	}
	r.Plans = append(r.Plans, plan)
}

// routersKnow reports whether every router of a shard that runs has both editions. Any other could serve nothing after the switch.
func (r *round) routersKnow(shard *topology.Shard) (all bool) {
	all = true
	for _, router := range r.File.Routers {
		if slices.ContainsFunc(router.Ports, func(p topology.Port) bool { return p.Serves(shard) }) && r.mayBeOld(router) {
			r.wait("%s must restart before the stripes of %s can change: see that `keyspace host` runs on %s, and run `keyspace apply`", router.ID, shard.Name, router.Machine.Name)
			all = false
		}
	}
	return all
}

func (r *round) mayBeOld(router *topology.Router) bool {
	machine := router.Machine.Name
	if r.Contacts[machine].Down {
		report, known := r.router(router)
		return !known || report.Up
	}
	r.AskMachines = append(r.AskMachines, machine)
	return !r.hasFile(machine) || r.Machines[machine].Processes[router.ID].OldSettings
}

func (r *round) dropEdition(shard *topology.Shard, switched bool) {
	if !r.changeFile(r.File.WithOneEdition(shard.Name, switched)) {
		return
	}
	next, stripes := r.Next, len(r.File.Shard(shard.Name).KeyGroups())
	forgetDropped(next, r.File)
	if r.Step = fmt.Sprintf("%s has switched to `stripes: %d`", shard.Name, stripes); !switched {
		r.Step = fmt.Sprintf("%s keeps `stripes: %d`", shard.Name, stripes)
	}
	switch op := &next.Operation; {
	case !op.Running() || op.Kind != catalog.Apply:
	case switched == shard.CalledOff:
		r.end(r.Step + ", which was settled before this command came: run it again")
	default:
		op.Begun = next.Revision // so its routers restart once more, and forget the other edition
	}
}

// forgetDropped takes the stripes that a file no longer has out of a state.
func forgetDropped(next *catalog.State, file *topology.Cluster) {
	next.Moving = slices.DeleteFunc(slices.Clone(next.Moving), func(name string) bool { return file.Shard(name) == nil })
	maps.DeleteFunc(next.Healing.Homes, func(id string, _ map[string]string) bool { return file.WantedOn(id) == "" })
}
