package adminapi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"

	"example.com/keyspace.git/internal/cluster/topology"
)

// A Heritage is what a cluster knows of its past, which its file does not say. It goes with the file from machine to machine.
type Heritage struct {
	// Epoch is the latest that the cluster's replicas were seen in. A restore raises it, and may take the generation back.
	Epoch uint64 `json:"epoch,omitempty"`
	// Restored is the latest epoch that is known to be a restore's. An earlier release's logs do not tell one from a recovery.
	Restored uint64 `json:"restored,omitempty"`
	// Reserved is the latest generation that a command has set out to give a file. Some machine may run it, so no other file gets it.
	Reserved int `json:"reserved,omitempty"`
	// FirstMachines has the supervisors' addresses of the machines that held a shard's only replica when it grew, or may have.
	FirstMachines []string `json:"first_machines,omitempty"`
	// Removals has the machines that commands have dropped, also if they have been added again.
	Removals Removals `json:"removals,omitempty"`
}

// With returns all that h or other knows.
func (h Heritage) With(other Heritage) Heritage {
	first := slices.Compact(slices.Sorted(slices.Values(slices.Concat(h.FirstMachines, other.FirstMachines))))
	return Heritage{
		Epoch: max(h.Epoch, other.Epoch), Restored: max(h.Restored, other.Restored), Reserved: max(h.Reserved, other.Reserved),
		FirstMachines: first, Removals: h.Removals.With(other.Removals),
	}
}

// Equal reports whether two know the same.
func (h Heritage) Equal(other Heritage) bool {
	return reflect.DeepEqual(h.With(Heritage{}), other.With(Heritage{}))
}

// LastRestore returns the epoch before which a machine counts as left behind by a file's cluster. A restore begins
// an epoch in every shard, and a recovery in one. So there has been no restore since the epoch of any shard that commits.
func (c *Client) LastRestore(ctx context.Context, file *topology.Cluster, known Heritage) uint64 {
	if known.Epoch == known.Restored {
		return known.Epoch
	}
	epochs := slices.Repeat([]uint64{known.Epoch}, len(file.Shards))
	var asking sync.WaitGroup
	for i, shard := range file.Shards {
		if shard.Split != "" {
			continue // it may be younger than the restore
		}
		asking.Go(func() {
			if status := c.DescribeShard(ctx, shard); status.Committing {
				latest := slices.MaxFunc(status.Replicas, func(a, b ReplicaStatus) int { return cmp.Compare(a.epoch, b.epoch) })
				epochs[i] = min(epochs[i], latest.epoch)
			}
		})
	}
	asking.Wait()
	return max(known.Restored, slices.Min(epochs))
}

// RulesName tells a file from one with other admission rules.
func RulesName(c *topology.Cluster) string {
	text, _ := json.Marshal(c.Admission) // plain data
	return fmt.Sprintf("%.8x", sha256.Sum256(text))
}

// LayoutName tells a file from one of another generation, or with its replicas elsewhere.
func LayoutName(c *topology.Cluster) string {
	hash := sha256.New()
	for _, shard := range c.Shards {
		for _, r := range shard.Replicas {
			fmt.Fprintln(hash, r.ID, r.Address)
		}
	}
	return fmt.Sprintf("%d-%.8x", c.Generation, hash.Sum(nil))
}

// PlacesIn returns the part of a LayoutName that does not depend on the generation.
func PlacesIn(layout string) string {
	_, places, _ := strings.Cut(layout, "-")
	return places
}
