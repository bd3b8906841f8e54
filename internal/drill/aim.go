package drill

import (
	"fmt"
	"slices"

	"keyspace/internal/drill/plan"
	"keyspace/internal/host"
	"keyspace/internal/topology"
)

// AimAtFile takes a plan's endpoints from a cluster file. If partitions are named, they get all the events.
func AimAtFile(p *plan.Plan, file string, partitions ...string) error {
	cluster, err := topology.Load(file)
	if err != nil {
		return err
	}
	aim(p, cluster)
	for i, name := range partitions {
		shard := cluster.Shard(name)
		switch {
		case !slices.Contains(owners(p, plan.Events, cluster), shard) || shard.PartitionBy == topology.ByKey:
			return fmt.Errorf("%s has no shard %q that holds events by namespace", file, name)
		case len(cluster.Endpoints(shard)) == 0:
			return fmt.Errorf("no lane in %s has a port for %s", file, name)
		case slices.Contains(partitions[:i], name):
			return fmt.Errorf("the partition %s is named twice", name)
		}
		p.Partitions = append(p.Partitions, plan.Partition{Index: shard.Partition, Of: shard.Partitions, Endpoints: cluster.Endpoints(shard)})
		p.Partitioned, p.Endpoints[plan.Events] = false, p.Partitions[0].Endpoints
	}
	return nil
}

func aimAtDir(p *plan.Plan, dir string) error {
	client, err := host.OpenDir(dir)
	if err != nil {
		return err
	}
	defer client.Close()
	aim(p, client.Cluster)
	return nil
}

// aim gives each resource the ports of the one shard that names it, or else the unified ports.
func aim(p *plan.Plan, cluster *topology.Cluster) {
	p.Endpoints = map[plan.Resource][]string{}
	for _, r := range plan.Resources() {
		shards := owners(p, r, cluster)
		p.Endpoints[r] = cluster.Endpoints(nil)
		if len(shards) == 1 && len(cluster.Endpoints(shards[0])) > 0 {
			p.Endpoints[r] = cluster.Endpoints(shards[0])
		}
		p.Partitioned = p.Partitioned || r == plan.Events && len(shards) > 1
	}
}

func owners(p *plan.Plan, r plan.Resource, cluster *topology.Cluster) []*topology.Shard {
	return slices.DeleteFunc(cluster.Served(), func(shard *topology.Shard) bool {
		return !slices.Contains(shard.Prefixes, p.Root+"/"+string(r)+"/")
	})
}
