package adminapi

import (
	"context"
	"maps"
	"slices"
)

// Removals is how a backup lists the machines whose certificates are shut out: those whose count is odd.
type Removals map[string]int

// Names returns the machines, in order.
func (r Removals) Names() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(name string) bool { return r[name]%2 == 0 })
}

// Removals returns those of the catalog's latest copy.
func (c *Client) Removals(ctx context.Context) Removals {
	removals := Removals{}
	for _, name := range c.Catalog().Latest(ctx).State.Removed {
		removals[name] = 1
	}
	return removals
}
