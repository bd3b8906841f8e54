package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A Finding counts the watches of one resource, or the pods' statuses, that differ from the store in the same way.
type Finding struct {
	Of      string        `json:"of"`
	State   string        `json:"state"`
	Count   int64         `json:"count"`
	Longest time.Duration `json:"longest_ns"` // for which one of them is known to have been so
}

func (f Finding) String() string {
	return fmt.Sprintf("%d %s: %q, for up to %v", f.Count, f.Of, f.State, f.Longest.Round(time.Second))
}

// Findings are sorted, and have one entry for each kind.
type Findings []Finding

// Add enters more.
func (all *Findings) Add(more ...Finding) {
	for _, f := range more {
		i, found := slices.BinarySearchFunc(*all, f, func(a, b Finding) int { return cmp.Or(cmp.Compare(a.Of, b.Of), cmp.Compare(a.State, b.State)) })
		if !found {
			*all = slices.Insert(*all, i, f)
			continue
		}
		known := &(*all)[i]
		known.Count, known.Longest = known.Count+f.Count, max(known.Longest, f.Longest)
	}
}

// A lapse is how one watch or status differs from the store, and since when.
type lapse struct {
	state string
	since time.Time
}
