package topology

import (
	"context"
	"fmt"
	"sync"
)

// A restore keeps the cluster's ID and often its addresses, so neither tells the restored machines from those that it left behind. Their catalogs' lineages do.
//
// Invariant: no replica serves a router, a peer or a controller of another lineage than its machine's. Each names its own when it calls,
// and a replica that follows its machine into a lineage hangs up on those of any other. A router is restarted instead.
// A lineage of 0 is a command's, or that of a machine whose catalog has yet to be founded, and passes for any.

// A Kinship is the lineage that a process follows, and the callers that it has admitted by that.
type Kinship struct {
	mu      sync.Mutex
	lineage uint64
	callers map[*context.CancelFunc]uint64
}

// Lineage returns the ID of the catalog's lineage that the process follows, or 0.
func (k *Kinship) Lineage() uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.lineage
}

// SetLineage also hangs up on the callers of any other.
func (k *Kinship) SetLineage(lineage uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.lineage = lineage
	for hangUp, theirs := range k.callers {
		if areStrangers(lineage, theirs) {
			(*hangUp)()
		}
	}
}

// Admit refuses a caller of another lineage, and calls hangUp if it becomes one before release.
func (k *Kinship) Admit(theirs uint64, hangUp context.CancelFunc) (release func(), err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if areStrangers(k.lineage, theirs) {
		return func() {}, fmt.Errorf("a restore has left one of the two machines behind: this one is of lineage %x, and the caller of %x", k.lineage, theirs)
	}
	k.callers[&hangUp] = theirs
	return func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.callers, &hangUp)
	}, nil
}

func areStrangers(a, b uint64) bool { return a != b && a != 0 && b != 0 }
