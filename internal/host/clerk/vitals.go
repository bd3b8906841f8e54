package clerk

import (
	"maps"
	"slices"

	"example.com/keyspace.git/internal/cluster/controller"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/share"
)

// Vitals go with each answer to the catalog's leader.
type Vitals struct {
	controller.Vitals
	Size      share.Size       `json:"size,omitzero"`
	FreeBytes int64            `json:"free_bytes,omitempty"` // on its disk
	UsedBytes map[string]int64 `json:"used_bytes,omitempty"` // by group
}

// SetVitals takes the machine's latest, which must not be changed afterwards.
func (c *Clerk) SetVitals(v Vitals) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ownVitals = v
}

// charts has the last vitals of each machine.
type charts map[string]Vitals

// checkRoom implements controller.World's CheckRoom.
func (all charts) checkRoom(from, target *topology.Cluster, machine string) error {
	sizes, err := share.LikeThisMachine()
	if err != nil {
		return err
	}
	used := map[string]int64{}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if size := all[name].Size; size != (share.Size{}) {
			sizes[name], sizes[""] = size, size
		}
		for group, bytes := range all[name].UsedBytes {
			used[group] = max(used[group], bytes)
		}
	}
	if from, err = from.Arrived(); err != nil {
		return err
	}
	if own := all[machine]; own.Size != (share.Size{}) {
		if err := share.CheckDisk(target, machine, used, own.UsedBytes, own.FreeBytes); err != nil {
			return err
		}
	}
	return sizes.CheckRoom(from, target, machine, used)
}
