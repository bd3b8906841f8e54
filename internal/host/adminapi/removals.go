package adminapi

import (
	"maps"
	"slices"
)

// Removals is how a backup lists the machines whose certificates are shut out: those whose count is odd.
type Removals map[string]int

// Names returns the machines, in order.
func (r Removals) Names() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(name string) bool { return r[name]%2 == 0 })
}

// Removals returns those of the supervisor's copy of the catalog.
func (s Supervisor) Removals() Removals {
	removals := Removals{}
	for _, name := range s.State.Removed {
		removals[name] = 1
	}
	return removals
}
