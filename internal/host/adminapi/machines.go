package adminapi

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"example.com/keyspace.git/internal/cluster/topology"
)

// OldPlaces is the problem of a shard whose replicas are not where the caller's file has them.
const OldPlaces = "this cluster file is out of date, since the shard's replicas have changed: use cluster.yaml from a machine's directory"

// NewPlaces is the problem of a shard whose replicas have yet to go where the caller's file has them.
const NewPlaces = "this cluster file has moves that the cluster has not made: if no command is making them, run the last one again"

// askStores begins to ask the machines with replicas for a later file than the client's. wait returns what they say in time.
func (c *Client) askStores(ctx context.Context) (wait func() map[string]MachineFile) {
	answers := make(chan map[string]MachineFile, 1)
	go func() { answers <- c.filesInTime(ctx, Stores(c.Cluster), c.Cluster.Generation) }()
	return func() map[string]MachineFile { return <-answers }
}

func (c *Client) filesInTime(ctx context.Context, machines []*topology.Machine, after int) map[string]MachineFile {
	ctx, cancel := context.WithTimeout(ctx, c.downAfter)
	defer cancel()
	return c.FilesOn(ctx, machines, after)
}

// otherFile returns the newest file of the machines that answered, if it is later than the client's or has other places.
// A command saves its final placement with the generation of each step, so the operator's file can be ahead without being later.
func (c *Client) otherFile(ctx context.Context, answers map[string]MachineFile) *topology.Cluster {
	var newest []string
	generation := -1
	for _, name := range slices.Sorted(maps.Keys(answers)) {
		switch a := answers[name]; {
		case a.Unconfirmed:
		case a.Generation > generation:
			newest, generation = []string{name}, a.Generation
		case a.Generation == generation:
			newest = append(newest, name)
		}
	}
	if generation > c.Cluster.Generation {
		return answers[newest[0]].Cluster
	}
	places := PlacesIn(LayoutName(c.Cluster))
	if c.local != nil || len(newest) == 0 || slices.ContainsFunc(newest, func(name string) bool { return PlacesIn(answers[name].Layout) == places }) {
		return nil // a directory has the file of one step
	}
	return c.filesInTime(ctx, []*topology.Machine{c.Cluster.Machine(newest[0])}, -1)[newest[0]].Cluster
}

// AsRunning returns a client with the machines' file, if a command has written c's and has yet to make its moves. Otherwise it returns c.
func (c *Client) AsRunning(ctx context.Context) *Client {
	if c.local != nil || c.Cluster.Generation == 0 {
		return c
	}
	if moved := c.AfterMoves(ctx); moved.Cluster.Generation <= c.Cluster.Generation {
		return moved
	}
	return c
}

// AfterMoves returns a client with the machines' file, if a replica answers where only that has one. Otherwise it returns c.
func (c *Client) AfterMoves(ctx context.Context) *Client {
	patient := c.Patient()
	running := patient.otherFile(ctx, patient.askStores(ctx)())
	if running == nil {
		return c
	}
	for _, shard := range running.Shards {
		if known := c.Cluster.Shard(shard.Name); known != nil && !samePlaces(known, shard) && c.misses(patient.describeIn(ctx, running, shard)) {
			return c.by(running)
		}
	}
	return c
}

func samePlaces(a, b *topology.Shard) bool {
	return slices.EqualFunc(a.Replicas, b.Replicas, func(a, b *topology.Replica) bool { return a.Address == b.Address })
}

// misses reports whether a replica answers where the client's file does not have it.
func (c *Client) misses(shard ShardStatus) bool {
	return slices.ContainsFunc(shard.Replicas, func(r ReplicaStatus) bool { return r.Role != RoleDown && !c.lists(r) })
}

// judgeMachines corrects the status of each Raft group by what the supervisors say.
func (c *Client) judgeMachines(ctx context.Context, groups []ShardStatus, answers map[string]MachineFile) {
	latest, problem := cmp.Or(c.otherFile(ctx, answers), c.Cluster), OldPlaces
	if latest.Generation <= c.Cluster.Generation {
		problem = NewPlaces
	}
	var asking sync.WaitGroup
	for i, shard := range c.Cluster.Shards {
		group := &groups[i]
		for j := range group.Replicas {
			switch r := &group.Replicas[j]; {
			case r.Role != RoleDown:
			case answers[r.Machine].Unconfirmed:
				r.Problem = "its directory is new, and waits: " + answers[r.Machine].Doubt
			case slices.Contains(answers[r.Machine].Unproven, r.ID):
				r.Problem = "waits, since its machine has rebooted and it has no peer: if its disk is not an older copy, run `keyspace vouch " + r.Machine + "`"
			case slices.Contains(answers[r.Machine].Renumbered, r.ID):
				r.Problem = "waits: " + answers[r.Machine].Doubt
			}
		}
		now := latest.Shard(shard.Name)
		if now == nil || samePlaces(now, shard) {
			continue
		}
		asking.Go(func() {
			// The later file may be one from before a restore, so it must prove itself on a shard that commits.
			there := c.describeIn(ctx, latest, now)
			if group.Committing && (!there.Committing || !slices.ContainsFunc(there.Replicas, func(r ReplicaStatus) bool { return r.Voting() && !c.lists(r) })) {
				return
			}
			if problem == NewPlaces && !c.misses(there) {
				return // the machines that answer may have missed a change
			}
			if there.Committing {
				*group = there
			}
			group.Problem = problem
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
	return c.by(file).DescribeShard(ctx, shard)
}

// by returns a client that goes by another file.
func (c *Client) by(file *topology.Cluster) *Client {
	other := *c
	other.Cluster = file
	return &other
}
