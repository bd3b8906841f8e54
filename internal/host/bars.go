package host

import (
	"cmp"
	"slices"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
)

// bars are what keeps a machine from running all that its file gives it. Each string says why, or is empty.
type bars struct {
	taken       *catalog.State // the revision that the machine runs
	misplaced   string         // that has no such machine at this address
	outside     string         // it has joined no catalog
	leftBehind  string         // a later lineage lists it
	trouble     string         // it cannot take a later revision
	briefed     bool           // see briefing.go
	unproven    []string       // see lone.go
	restoration restoration    // see together.go
}

func isReplica(m topology.Process) bool { return m.Kind == topology.ReplicaKind }

// barred says why a process may not start, or returns "".
func (l *Local) barred(m topology.Process) string {
	switch founding := l.taken.Revision == 0; {
	case l.misplaced != "":
		return l.misplaced
	case l.unconfirmed:
		return "its directory is new: " + cmp.Or(l.outside, "it is asking the other machines")
	case founding && (!isReplica(m) && l.Source != fromEarlier || l.Source == fromInit && l.isAlone(m.ID)):
		return cmp.Or(l.outside, "the catalog is being founded, which needs most of the machines with replicas")
	case isReplica(m) && slices.Contains(l.unproven, m.ID):
		return "its machine has rebooted and it has no peer: if its disk is not an older copy, run `keyspace vouch " + m.Machine.Name + " --accept-data-loss`"
	case isReplica(m) && slices.Contains(l.taken.Renumbered, m.Machine.Name):
		return "it has a new address, which a peer's machine has yet to learn: bring that back, or start a machine with an empty directory under its name"
	case isReplica(m):
		return ""
	case l.leftBehind != "":
		return l.leftBehind
	case l.Unbidden != 0:
		return unbidden
	case !l.briefed:
		return "it may have missed a denial, so its routers start once most machines of some shard have answered"
	}
	return ""
}
