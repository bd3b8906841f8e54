package adminapi

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/keyspace.git/internal/cluster/topology"
)

// MostAsked bounds the machines that are asked or told what any of them could be.
const MostAsked = 16

// Stores returns the first machines that hold replicas.
func Stores(c *topology.Cluster) []*topology.Machine {
	holds := map[*topology.Machine]bool{}
	for _, m := range c.Processes() {
		holds[m.Machine] = holds[m.Machine] || m.Kind == topology.ReplicaKind
	}
	found := slices.DeleteFunc(slices.Clone(c.Machines), func(m *topology.Machine) bool { return !holds[m] })
	return found[:min(len(found), MostAsked)]
}

// NoteBackup tells machines that a backup has just been finished, for their metrics. It reports whether any heard.
func (c *Client) NoteBackup(ctx context.Context) (heard bool) {
	ctx, cancel := context.WithTimeout(ctx, supervisorTimeout)
	defer cancel()
	var telling sync.WaitGroup
	var once sync.Once
	for _, m := range Stores(c.Cluster) {
		telling.Go(func() {
			if c.Post(ctx, m.AdminAddress, "/backed-up", nil, nil) == nil {
				once.Do(func() { heard = true })
			}
		})
	}
	telling.Wait()
	return heard
}

// CheckArrival passes once no replica of r's shard would talk to r's old self, apart from those that are arriving too.
func (c *Client) CheckArrival(ctx context.Context, r *topology.Replica, arriving map[*topology.Replica]bool) error {
	for _, peer := range r.Shard.Replicas {
		if peer == r || arriving[peer] {
			continue
		}
		report, err := c.Report(ctx, peer.ID, peer.AdminAddress)
		if err == nil && report.Peers[r.ID] != r.Address {
			err = fmt.Errorf("%s still has it at %s", peer.ID, report.Peers[r.ID])
		}
		if err != nil {
			return fmt.Errorf("%s cannot start on %s until its peers all know that it has moved: %w", r.ID, r.Machine.Name, err)
		}
	}
	return nil
}
