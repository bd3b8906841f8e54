package podstatus

import (
	"hash/maphash"
	"strings"
	"time"
)

// A Pod is one pod of one node.
type Pod struct {
	id                        uint64
	node, namespace, workload uint64
}

var seed = maphash.MakeSeed()

// PodOf names a pod as a node's account knows it, so that no node can affect what is known of another's pods.
//
// Kubernetes' controllers name a pod after its ReplicaSet, DaemonSet, StatefulSet or Job, with a last part of its own.
// So the name shows the workload, even of a pod that this gateway has never seen.
func PodOf(node uint64, namespace, name string) Pod {
	type named struct {
		scope uint64
		name  string
	}
	space := maphash.String(seed, namespace)
	return Pod{
		id: maphash.Comparable(seed, named{node ^ space, name}), node: node, namespace: space,
		workload: maphash.Comparable(seed, named{space, name[:strings.LastIndexByte(name, '-')+1]}),
	}
}

// A Stage is where a pod is in its life. A workload's pods in each stage have a share of their own, so that its starts do not delay its ready pods' failures.
type Stage uint8

// The stages.
const (
	settled  Stage = iota // or not known
	Starting              // it has not been ready yet
	Deleting
	crashing // and stored as unready
	ended    // its phase is final, so that little but its DELETE is left
)

// A record is what is known of a pod. One that is settled has none.
type record struct {
	stage Stage // apart from crashing

	// These are from the patches that came on one connection. On another, the node may have been at another gateway in between.
	connection          int64
	crashes, mayBeReady bool // mayBeReady is of the stored status

	announced  time.Time // when the watch showed its stage, until its first GET after that
	waitsSince time.Time // its last turn, or else its first GET
	used       time.Time
	seat       *Seat // from its GET until its PATCH
}

// arriveOn drops what another gateway may have outdated.
func (r *record) arriveOn(connection int64) {
	if r.connection != connection {
		r.connection, r.crashes, r.mayBeReady = connection, false, true
	}
}

func (r *record) currentStage() Stage {
	if r.crashes && !r.mayBeReady && r.stage == settled {
		return crashing
	}
	return r.stage
}

// learn takes a patch that is on its way to an apiserver.
func (r *record) learn(c change) {
	if c.tellsOfContainers {
		r.crashes = c.crashing
	}
	// The patch may yet fail, so only a later one shows that the pod is stored as unready: by not having to make it so.
	switch {
	case c.toUnready, c.toReady:
		r.mayBeReady = true
	case c.unreadyContainer:
		r.mayBeReady = false
	}
	switch {
	case c.ends:
		r.stage = ended
	case r.stage == Starting && (c.toReady || c.crashing):
		r.stage = settled
	}
}

func (r *record) worthKeeping() bool { return r.stage != settled || r.crashes || r.seat != nil }
