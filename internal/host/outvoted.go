package host

import (
	"context"
	"maps"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A machine's file can be out of date though no other has a later generation: an earlier release could
// give one number to two files, and a restore takes the number back. Its own file's machines then outvote it.

// outvotedBy returns the file that most of the site's machines with replicas run in place of its own, or nil.
// It fetches their files only if one of the answers is unlike the site's.
func (c asker) outvotedBy(ctx context.Context, answers map[string]adminapi.MachineFile) *topology.Cluster {
	own, layout, rules := c.Cluster, adminapi.LayoutName(c.Cluster), adminapi.RulesName(c.Cluster)
	restored := func(a adminapi.MachineFile) bool {
		return a.Generation < own.Generation && a.Heritage.Epoch > c.site.Heritage.Epoch && len(c.site.ownReplicas()) == 0 && c.isLeftBehind(ctx, c.site.Heritage)
	}
	covers := func(other *topology.Cluster) bool {
		return samePlaces(own, other) && other.Admission.LiftedBy(own.Admission) == ""
	}
	if c.site.unconfirmed || own.Generation == 0 || !slices.ContainsFunc(slices.Collect(maps.Values(answers)), func(a adminapi.MachineFile) bool {
		return restored(a) || a.Generation == own.Generation && (a.Layout != layout || a.Rules != rules)
	}) {
		return nil
	}
	stores := adminapi.Stores(own)
	answers = c.filesOn(ctx, stores, -1)
	maps.DeleteFunc(answers, func(_ string, a adminapi.MachineFile) bool {
		return a.Unconfirmed || a.Cluster == nil || !restored(a) && (a.Generation != own.Generation || covers(a.Cluster))
	})
	for _, file := range filesIn(answers) {
		backers := slices.DeleteFunc(slices.Clone(stores), func(m *topology.Machine) bool { return !backs(answers[m.Name], file) })
		if 2*len(backers) > len(stores) {
			return file
		}
	}
	return nil
}

// backs reports whether a machine runs a file, but for edits that it may have been started with.
func backs(a adminapi.MachineFile, file *topology.Cluster) bool {
	return a.Cluster != nil && a.Generation == file.Generation && samePlaces(file, a.Cluster)
}

// samePlaces reports whether two files of one generation have the same replicas on the same machines.
func samePlaces(a, b *topology.Cluster) bool {
	return a.CheckChange(b) == nil && a.FirstRelocated(b) == ""
}
