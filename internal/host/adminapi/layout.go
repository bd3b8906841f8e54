package adminapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

const supervisorTimeout = 2 * time.Second

// CheckShards fails if a command on all of the client's shards could miss keys which have left
// the default one, or find them twice. It asks that shard's machines, which hear of a split before any key moves.
func (c *Client) CheckShards(ctx context.Context) error {
	for _, r := range c.Cluster.Default().Replicas {
		var file ClusterFile
		asking, cancel := context.WithTimeout(ctx, supervisorTimeout)
		err := c.Get(asking, r.Machine.AdminAddress, "/cluster", &file)
		cancel()
		if err != nil {
			continue // a command need not have every machine
		}
		running, err := topology.Parse([]byte(file.Text))
		if err != nil {
			return fmt.Errorf("the cluster file of %s: %w", r.Machine.Name, err)
		}
		for _, shard := range running.Shards {
			switch known := c.Cluster.Shard(shard.Name); {
			case shard.Split == topology.Copying:
				return fmt.Errorf("the shard %s is being split off: finish that first", shard.Name)
			case known == nil || known.Split != shard.Split:
				return fmt.Errorf("this cluster file lacks the shard %s as it now is: use cluster.yaml from a machine's directory", shard.Name)
			}
		}
	}
	for _, shard := range c.Cluster.Shards {
		if shard.Split != topology.SplitOff {
			continue
		}
		if problem := c.Patient().DescribeShard(ctx, shard.From).Problem; problem == unfinishedSplit(shard) {
			return errors.New(problem)
		}
	}
	return nil
}
