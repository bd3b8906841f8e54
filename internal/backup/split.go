package backup

import (
	"context"
	"fmt"
	"time"

	"keyspace/internal/host"
	"keyspace/internal/topology"
)

const supervisorTimeout = 2 * time.Second

// checkNoSplit refuses a backup that could miss keys which have left the
// default shard. It asks that shard's machines, which hear of a split before any key moves.
func checkNoSplit(ctx context.Context, client *host.Client) error {
	for _, r := range client.Cluster.Default().Replicas {
		var file host.ClusterFile
		asking, cancel := context.WithTimeout(ctx, supervisorTimeout)
		err := client.Get(asking, r.Machine.AdminAddress, "/cluster", &file)
		cancel()
		if err != nil {
			continue // a backup does not need every machine
		}
		running, err := topology.Parse([]byte(file.Text))
		if err != nil {
			return fmt.Errorf("the cluster file of %s: %w", r.Machine.Name, err)
		}
		for _, shard := range running.Shards {
			switch known := client.Cluster.Shard(shard.Name); {
			case shard.Split == topology.Copying:
				return fmt.Errorf("the shard %s is being split off: finish that first", shard.Name)
			case known == nil || known.Split != shard.Split:
				return fmt.Errorf("this cluster file lacks the shard %s as it now is: use cluster.yaml from a machine's directory", shard.Name)
			}
		}
	}
	return nil
}
