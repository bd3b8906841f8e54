package adminapi

import (
	"context"
	"slices"
	"sync"

	"example.com/keyspace.git/internal/cluster/topology"
)

// OldPlaces is the problem of a shard whose replicas are not where the caller's file has them.
const OldPlaces = "this cluster file is out of date, since the shard's replicas have changed: use cluster.yaml from a machine's directory"

// askStores begins to ask the machines with replicas for a later file than the client's. wait returns what they say in time.
func (c *Client) askStores(ctx context.Context) (wait func() map[string]MachineFile) {
	answers := make(chan map[string]MachineFile, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, c.downAfter)
		defer cancel()
		answers <- c.FilesOn(ctx, Stores(c.Cluster), c.Cluster.Generation)
	}()
	return func() map[string]MachineFile { return <-answers }
}

// judgeMachines corrects the status of each Raft group by what the supervisors say.
func (c *Client) judgeMachines(ctx context.Context, groups []ShardStatus, answers map[string]MachineFile) {
	latest := c.Cluster
	for _, a := range answers {
		if a.Cluster != nil && !a.Unconfirmed && a.Generation > latest.Generation {
			latest = a.Cluster
		}
	}
	var asking sync.WaitGroup
	for i, shard := range c.Cluster.Shards {
		group := &groups[i]
		for j := range group.Replicas {
			switch r := &group.Replicas[j]; {
			case r.Role != RoleDown:
			case answers[r.Machine].Unconfirmed:
				r.Problem = "its directory is new, and waits: " + answers[r.Machine].Doubt
			case slices.Contains(answers[r.Machine].Renumbered, r.ID):
				r.Problem = "waits: " + answers[r.Machine].Doubt
			}
		}
		now := latest.Shard(shard.Name)
		if now == nil || slices.EqualFunc(now.Replicas, shard.Replicas, func(a, b *topology.Replica) bool { return a.Address == b.Address }) {
			continue
		}
		asking.Go(func() {
			// The later file may be one from before a restore, so it must prove itself on a shard that commits.
			there := c.describeIn(ctx, latest, now)
			if group.Committing && (!there.Committing || !slices.ContainsFunc(there.Replicas, func(r ReplicaStatus) bool { return r.Voting() && !c.lists(r) })) {
				return
			}
			if there.Committing {
				*group = there
			}
			group.Problem = OldPlaces
		})
	}
	asking.Wait()
}

// lists reports whether the client's file has a replica where it is.
func (c *Client) lists(r ReplicaStatus) bool {
	known := c.Cluster.Replica(r.ID)
	return known != nil && known.AdminAddress == r.Admin
}

// describeIn is DescribeShard by another file.
func (c *Client) describeIn(ctx context.Context, file *topology.Cluster, shard *topology.Shard) ShardStatus {
	other := *c
	other.Cluster = file
	return other.DescribeShard(ctx, shard)
}
