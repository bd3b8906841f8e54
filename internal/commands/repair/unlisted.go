package repair

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
)

// A copy of the catalog may be from before a machine was added. That machine can have left a trace
// in the caller's file, in the file that any supervisor was started with, or among the voters in a replica's log.

// A census is what a recovery can learn of the cluster's machines.
type census struct {
	supervisors map[string]adminapi.Supervisor // that answer
	unheard     []string                       // the machines that only a file has, and that do not answer
}

// takeCensus asks the machines of a copy of the catalog, and those of any file that is no older.
func takeCensus(ctx context.Context, own *adminapi.Client, state catalog.State) (c census, _ error) {
	file, err := own.Cluster.ParseLater([]byte(state.File))
	if err != nil {
		return c, err
	}
	// The caller's file may have new addresses.
	c.supervisors = own.Patient().Supervisors(ctx, slices.Concat(own.Cluster.Machines, file.Machines))
	files, err := askUnlisted(ctx, own, c.supervisors)
	if err != nil {
		return c, err
	}
	unlisted := map[adminapi.Target]*topology.Machine{}
	for _, u := range append(files, adminapi.UnlistedIn(own.Cluster, file)) {
		for _, m := range u.Machines {
			if _, answers := c.supervisors[m.Machine]; !answers && !state.Leap.Outdates(file.Generation, u.Generation) && !slices.Contains(state.Removed, m.Machine) {
				unlisted[m] = &topology.Machine{Name: m.Machine, AdminAddress: m.Address}
			}
		}
	}
	maps.Copy(c.supervisors, own.Patient().Supervisors(ctx, slices.Collect(maps.Values(unlisted))))
	for m := range unlisted {
		if _, answers := c.supervisors[m.Machine]; !answers {
			c.unheard = append(c.unheard, m.Machine)
		}
	}
	slices.Sort(c.unheard)
	c.unheard = slices.Compact(c.unheard)
	return c, nil
}

func askUnlisted(ctx context.Context, client *adminapi.Client, supervisors map[string]adminapi.Supervisor) ([]adminapi.Unlisted, error) {
	const parallel = 64
	var asking errgroup.Group
	asking.SetLimit(parallel)
	files := make([]adminapi.Unlisted, len(supervisors))
	for i, name := range slices.Sorted(maps.Keys(supervisors)) {
		asking.Go(func() (err error) {
			if files[i], err = client.Unlisted(ctx, supervisors[name]); err != nil {
				return fmt.Errorf("%s does not say which machines its file has: %w", name, err)
			}
			return nil
		})
	}
	return files, asking.Wait()
}

// tellUnheard names the machines that a recovery would go on without.
func (c census) tellUnheard(progress io.Writer) {
	for _, name := range c.unheard {
		_, _ = fmt.Fprintf(progress, "%s: is in a cluster file but not in the catalog, and does not answer; what only it holds would be lost\n", name)
	}
}

// tellLimit says what no census can rule out.
func tellLimit(copyOn string, progress io.Writer) {
	_, _ = fmt.Fprintf(progress, "the catalog's copy on %s may be old: a machine that was added later, and that no file here lists, is not asked, though it may have the latest writes\n", copyOn)
}

// unlistedVoter names a voter in a replica's log that is later than any which the file has in that seat, or returns "".
func unlistedVoter(group *topology.Shard, s *replica.Status) string {
	listed := latestBySeat(group)
	for _, id := range slices.Concat(s.Voters, s.NextVoters) {
		if id > listed[roster.Seat(id)] {
			return group.ReplicaID(id)
		}
	}
	return ""
}

func latestBySeat(group *topology.Shard) map[int]uint64 {
	members := map[int]uint64{}
	for _, r := range group.Replicas {
		members[roster.Seat(r.RaftID)] = max(members[roster.Seat(r.RaftID)], r.RaftID)
	}
	return members
}
