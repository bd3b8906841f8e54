package adminapi

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
)

// A Heritage is what a cluster knows of its past, which its file does not say. It goes with the file from machine to machine.
type Heritage struct {
	// Epoch is the latest that the cluster's replicas were seen in. A restore raises it, and may take the generation back.
	Epoch uint64 `json:"epoch,omitempty"`
	// FirstMachines has the supervisors' addresses of the machines that held a shard's only replica when it grew.
	FirstMachines []string `json:"first_machines,omitempty"`
}

// With returns all that h or other knows.
func (h Heritage) With(other Heritage) Heritage {
	first := slices.Concat(h.FirstMachines, other.FirstMachines)
	slices.Sort(first)
	return Heritage{max(h.Epoch, other.Epoch), slices.Compact(first)}
}

// Equal reports whether two know the same.
func (h Heritage) Equal(other Heritage) bool {
	return h.Epoch == other.Epoch && slices.Equal(h.FirstMachines, other.FirstMachines)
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
