package repair

import (
	"fmt"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
)

// enoughVoters refuses to recover a shard whose members are changing if most of the chosen log's voters are away. They could return and
// serve the old lineage among themselves. So could most of the voters of a later step, which no log that answers knows of.
// Replicas get their votes in the order in which the shard lists them, and those that are leaving then lose theirs.
func enoughVoters(shard *topology.Shard, statuses []*replica.Status, chosen *replica.Status) error {
	var away []string
	var awayIDs []uint64
	steps := [][]uint64{chosen.Voters}
	for i, r := range shard.Replicas {
		if statuses[i] == nil {
			away, awayIDs = append(away, r.ID), append(awayIDs, r.RaftID)
		}
		if last := steps[len(steps)-1]; !slices.Contains(last, r.RaftID) {
			steps = append(steps, append(slices.Clone(last), r.RaftID))
		}
	}
	for _, r := range shard.Replicas {
		if r.Leaving {
			steps = append(steps, slices.DeleteFunc(slices.Clone(steps[len(steps)-1]), func(id uint64) bool { return id == r.RaftID }))
		}
	}
	for i, voters := range steps {
		missing := len(slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return !slices.Contains(awayIDs, id) }))
		if len(chosen.Voters) > 0 && (2*missing > len(voters) || i == 0 && 2*missing == len(voters)) {
			return fmt.Errorf("%s has not finished growing or moving, and too many of the replicas that may vote do not answer: bring back %s. "+
				"If a machine is gone for good, start `keyspace host` under its name with a new directory", shard.Name, strings.Join(away, " or "))
		}
	}
	return nil
}
