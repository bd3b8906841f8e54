package repair

import (
	"fmt"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
)

// enoughVoters refuses to recover a shard in mid-growth if most of the chosen log's voters are away. They could return and
// serve the old lineage among themselves. So could most of the voters of a later step, which no log that answers knows of.
// Replicas get their votes in the order in which the shard lists them.
func enoughVoters(shard *topology.Shard, statuses []*replica.Status, chosen *replica.Status) error {
	var away []string
	for i, s := range statuses {
		if s == nil {
			away = append(away, shard.Replicas[i].ID)
		}
		voters, known := i+1, len(chosen.Voters)
		if known > 0 && (voters == known && 2*len(away) >= voters || voters > known && 2*len(away) > voters) {
			return fmt.Errorf("%s has not finished growing, and too many of the replicas that may vote do not answer: bring back %s. "+
				"If a machine is gone for good, start `keyspace host` under its name with a new directory", shard.Name, strings.Join(away, " or "))
		}
	}
	return nil
}
