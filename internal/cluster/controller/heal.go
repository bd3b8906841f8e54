package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/version"
)

// Invariant: healing can waste a copy, but can lose nothing. All that it does is to change the placement, as `move-replica` would.
// The group's own log then adds the new member before it removes the old, so a wrong verdict on a machine costs no vote.
// It leaves a group that has no leader alone, since only an operator may recover one or vouch for a disk.
//
// Each verdict needs two witnesses: the catalog's leader or the machine's supervisor, and the group's leader or other voters.

// shortestWait is the least that `heal_after` counts as. By then each machine of a zone that fails at once has missed a message.
const shortestWait = 5 * time.Second

// Vitals are what a supervisor says of its machine in each answer to the catalog's leader.
type Vitals struct {
	// Ailing says what is wrong with each replica that does not run, or cannot use its disk.
	Ailing map[string]string `json:"ailing,omitempty"`
	// Trouble says why the machine can start no new process: it has lost its data disk, or cannot take the catalog's file.
	Trouble string `json:"trouble,omitempty"`
	// Speaks is the newest cluster version of the supervisor's build. One that speaks only the first does not say.
	Speaks version.Number `json:"speaks,omitempty"`
	// InForce is the highest cluster version of the machine's replicas.
	InForce version.Number `json:"in_force,omitempty"`
}

// A RouterReport is what the catalog's leader and other voters have found at a router's address.
type RouterReport struct{ Up, HasClients bool }

// A healer is one round's look at the machines.
type healer struct {
	*round
	// A failure is acted on after wait. Any second opinion on it must have held for half of that.
	wait time.Duration
	// inForce is the highest cluster version on any machine that answers.
	inForce version.Number

	sound, steady  map[string]bool // a sound machine answers, and has no trouble and no ailing replica. A steady one has been so for its probation
	silent, ailing []string        // the machines that may be part of a wider outage

	brake, ailingBrake obstacle        // to all moves, and to those of ailing replicas
	vacated            []topology.Pins // by the moves of this round. Their processes may still hold the ports
}

// An obstacle is why something is not healed, or the zero value.
type obstacle struct {
	phase catalog.Phase
	why   string
}

func (r *round) heal() {
	h := &healer{round: r, wait: max(r.File.HealAfter, shortestWait), sound: map[string]bool{}, steady: map[string]bool{}}
	h.Diagnosis.Phase = catalog.Idle
	h.examine()
	h.setBrakes()
	h.keepRecords()
	for _, group := range byRank(r.File.Shards) {
		for i, place := range group.Wanted {
			if !h.sound[place.Machine] {
				h.healReplica(group, group.ReplicaID(uint64(i+1)), place.Machine)
			}
		}
	}
	for _, router := range r.File.Routers {
		h.healRouter(router)
	}
	h.rebalance()
	h.describeMoves()
	h.describeExiles()
}

// troubleOf says why a machine can start no process that would serve, or returns "".
func (h *healer) troubleOf(machine string) string {
	vitals := h.Vitals[machine]
	if h.answers(machine) && max(vitals.Speaks, version.First) < h.inForce {
		return fmt.Sprintf("its supervisor is too old for cluster version %d", h.inForce)
	}
	return vitals.Trouble
}

func (h *healer) healReplica(group *topology.Shard, id, machine string) {
	contact, ailment := h.Contacts[machine], cmp.Or(h.Vitals[machine].Ailing[id], h.troubleOf(machine))
	if !contact.Down && ailment == "" || h.isBraked(machine, h.brake) || !contact.Down && h.isBraked(machine, h.ailingBrake) {
		return
	}
	report, fresh := h.group(group.Name)
	lost := condition{"lost", id + " " + machine}
	if report.Leader == 0 {
		if h.keep(lost); fresh && h.lasted(condition{"leaderless", group.Name}) > shortestWait {
			remedy := "or see `keyspace vouch` and `keyspace recover`"
			if group.IsSpare() {
				remedy = "see `keyspace vouch`, or call the change of stripes off"
			}
			h.note(catalog.Stuck, "%s has no leader to copy from: bring its machines back, %s", group.Name, remedy)
		}
		h.enter(catalog.Waiting)
		return
	}
	var health roster.Health
	if member := h.File.ReplicaOn(id, machine); member != nil {
		health = report.Health[member.RaftID]
	}
	switch {
	case health == roster.Well || contact.Down && health != roster.Down: // it runs without its supervisor
	case contact.Down:
		if h.isDue(machine, h.lasted(lost)) {
			h.displace(id, machine+" is dead")
		}
	case h.lasted(lost) < h.wait:
		h.note(catalog.Waiting, "%s on %s is replaced in %v, unless it recovers: %s", id, machine, (h.wait - h.lasted(lost)).Round(time.Second), ailment)
	case h.displace(id, ailment):
		h.record().Failures[machine] = h.State.Healing.Failures[machine] + 1
	}
}

// healRouter leaves a router that serves an apiserver beside it, since the two fail together.
func (h *healer) healRouter(router *topology.Router) {
	machine := router.Machine.Name
	if !h.Contacts[machine].Down {
		if !h.leaveTrouble(router) {
			h.bringRouterHome(router)
		}
	} else if !router.ForApiserver && !h.isBraked(machine, h.brake) {
		if report, known := h.router(router); known && !report.Up && h.isDue(machine, h.lasted(condition{"lost", router.ID + " " + machine})) {
			h.displace(router.ID, machine+" is dead")
		}
	}
}

// leaveTrouble moves a router that its machine cannot start.
func (h *healer) leaveTrouble(router *topology.Router) (moved bool) {
	machine := router.Machine.Name
	trouble := h.troubleOf(machine)
	if trouble == "" || router.ForApiserver {
		return false
	}
	report, known := h.router(router)
	return known && !report.Up && !h.isBraked(machine, h.brake) && h.lasted(condition{"lost", router.ID + " " + machine}) >= h.wait && h.displace(router.ID, trouble)
}

// bringRouterHome gives clients back the endpoints that they know, unless they have found the new ones.
// It waits for no probation. Otherwise long reboots, one after another, would leave them with no endpoint.
func (h *healer) bringRouterHome(router *topology.Router) {
	pins := topology.Pins(h.State.Healing.Homes[router.ID])
	if pins == nil {
		return
	}
	home := pins.Machine(router.ID)
	h.Diagnosis.StandIns = append(h.Diagnosis.StandIns, router.ID)
	h.note(catalog.Idle, "%s runs on %s until %s is back: if that is gone for good, give clients the endpoints that `keyspace kube-flags` prints, and drain it", router.ID, router.Machine.Name, home)
	if !h.answers(home) || h.troubleOf(home) != "" || h.isHeld(home) || h.isHeld(router.Machine.Name) || h.brake.phase == catalog.Held {
		return
	}
	switch report, known := h.router(router); {
	case !known:
	case !report.HasClients:
		h.sendHome(router.ID)
	case h.lasted(condition{"used", router.ID}) >= h.wait:
		delete(h.record().Homes, router.ID)
	}
}

// isDue reports whether a machine that does not answer counts as dead, when a second witness has missed its process for some time.
func (h *healer) isDue(machine string, missed time.Duration) bool {
	switch left := h.wait - h.Contacts[machine].Unanswered; {
	case left > 0:
		h.note(catalog.Waiting, "%s does not answer, and what it runs is replaced in %v", machine, left.Round(time.Second))
	case missed < h.wait/2:
		h.note(catalog.Waiting, "%s does not answer, and what it runs is replaced within %v", machine, h.wait/2)
	default:
		return true
	}
	return false
}

func (h *healer) describeMoves() {
	for _, name := range h.State.Moving {
		group := h.File.Shard(name)
		for i, place := range group.Wanted {
			id := group.ReplicaID(uint64(i + 1))
			if h.State.Healing.Left[id] == nil {
				continue
			}
			if h.enter(catalog.Moving); slices.ContainsFunc(group.Replicas, func(r *topology.Replica) bool { return r.ID == id && r.Leaving }) {
				h.note(catalog.Moving, "%s is moving to %s", id, place.Machine)
			}
		}
	}
}

// mostNotes keeps `keyspace status` short.
const mostNotes = 20

func (r *round) note(phase catalog.Phase, format string, args ...any) {
	notes, note := r.Diagnosis.Notes, fmt.Sprintf(format, args...)
	switch r.enter(phase); {
	case slices.Contains(notes, note):
	case phase == catalog.Stuck || phase == catalog.Held:
		notes = slices.Insert(notes, 0, note)
	default:
		notes = append(notes, note)
	}
	r.Diagnosis.Notes = notes[:min(len(notes), mostNotes)]
}

func (r *round) enter(phase catalog.Phase) {
	if slices.Index(catalog.Phases, phase) > slices.Index(catalog.Phases, r.Diagnosis.Phase) {
		r.Diagnosis.Phase = phase
	}
}
