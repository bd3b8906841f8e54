package host

import (
	"slices"

	"example.com/keyspace.git/internal/cluster/controller"
)

// A new directory joins whichever lineage claims it, since it has nothing to go by. Its replicas may run at once, as they serve that lineage alone.
// But clients cannot tell lineages apart, and may have its routers' addresses from a restore whose other machines are down.
//
// Invariant: its routers start only if no restore from its own file can have survived in another lineage, or a command has seen this very directory and admitted it.
// A restore needs most of the file's founders. So it is ruled out if most are sure of this lineage, or if none is left outside it.

const unbidden = "its directory is new, and too few of the machines in its own file answer to rule out a restore: run `keyspace apply`, or restart it with the cluster's current file"

// rulesOutRestore takes the answers of the machine's lineage.
func (l *Local) rulesOutRestore(kin answers) bool {
	founders := controller.Founders(l.own)
	var sure, inside int
	for _, m := range founders {
		v, answered := kin[m.AdminAddress]
		if answered || slices.Contains(l.Machines, m.Name) {
			inside++
		}
		if answered && v.Unbidden == 0 {
			sure++
		}
	}
	return 2*sure > len(founders) || inside == len(founders)
}
