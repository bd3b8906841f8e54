package catalog

import (
	"maps"
	"slices"
	"time"
)

// Healing is what the controller must not forget of the moves that it makes unasked.
type Healing struct {
	// Off and Holds are operators' brakes. A hold lasts until a time by the leader's clock. That of AllMachines stops everything.
	Off   bool                 `json:"off,omitempty"`
	Holds map[string]time.Time `json:"holds,omitempty"`

	// Dead machines have been given up, so their silence is no sign of a wider outage.
	Dead []string `json:"dead,omitempty"`
	// Failures counts how often each machine has died or lost a replica. Each doubles the time for which it must then be sound.
	Failures map[string]int `json:"failures,omitempty"`
	// Newcomers have joined, and have yet to get their part of the replicas.
	Newcomers []string `json:"newcomers,omitempty"`

	// Homes has the placement's former entries for each process that a failure has displaced.
	Homes map[string]map[string]string `json:"homes,omitempty"`
	// Left has the machines that each process was taken off in this generation. An operator's file may still name one.
	Left map[string][]string `json:"left,omitempty"`
}

// AllMachines stands for a machine's name in a hold.
const AllMachines = ""

// Moves counts those of this generation.
func (h Healing) Moves() (n int) {
	for _, machines := range h.Left {
		n += len(machines)
	}
	return n
}

// clone returns a copy that may be changed, but for what its maps' values refer to.
func (h Healing) clone() Healing {
	return Healing{h.Off, cloned(h.Holds), slices.Clone(h.Dead), cloned(h.Failures), slices.Clone(h.Newcomers), cloned(h.Homes), cloned(h.Left)}
}

func cloned[V any](m map[string]V) map[string]V { return maps.Collect(maps.All(m)) }

// A Brake is an operator's word on healing.
type Brake struct {
	Off bool `json:"off,omitempty"`
	// For is how long the Machines are left alone, or all if there are none. The zero Brake releases every other.
	For      time.Duration `json:"for,omitempty"`
	Machines []string      `json:"machines,omitempty"`
}

// A Phase is what healing is doing.
type Phase string

// The phases.
const (
	Idle    Phase = "idle"
	Waiting Phase = "waiting" // for `heal_after` to pass
	Moving  Phase = "moving"
	Held    Phase = "held"  // something has failed, and an operator's brake or command is in the way
	Stuck   Phase = "stuck" // something has failed that only an operator can mend
)

// Phases lists them. Of several that apply, the last is reported.
var Phases = []Phase{Idle, Waiting, Moving, Held, Stuck}

// A Diagnosis is the leader's account of healing.
type Diagnosis struct {
	Phase Phase    `json:"phase"`
	Notes []string `json:"notes,omitempty"` // what it is doing, or why it is not
	// StandIns are the routers that run away from the endpoints which clients were given.
	StandIns []string `json:"stand_ins,omitempty"`
}
