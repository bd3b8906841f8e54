package controller

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

// Mend returns the state from which a machine recovers the catalog: its copy, with the doors shut that lost revisions had shut.
// The generation leaps to the time, as after a restore, since editions are numbered by it and nobody can know how far it had got.
func Mend(survivor *catalog.State, machine string, lost catalog.Lost, now time.Time) (*catalog.State, error) {
	file, err := topology.ParseSaved([]byte(survivor.File))
	if err != nil {
		return nil, err
	}
	if lost.Rules != nil {
		file = file.WithAdmission(lost.Rules.And(file.Admission))
	}
	next := survivor.Next()
	removed := slices.DeleteFunc(slices.Concat(next.Removed, lost.Removed), func(name string) bool { return name == machine })
	next.Removed = slices.Compact(slices.Sorted(slices.Values(removed)))
	next.Leap = catalog.Leap{From: max(next.Leap.Base(file.Generation), lost.Generation), To: max(int(now.Unix()), int(next.Lineage.Epoch), file.Generation, lost.Generation) + 1}
	return next, setFile(next, file.WithGeneration(next.Leap.To))
}
