package drill

import (
	"errors"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/testkit/drill/plan"
)

// AimAtFile takes a plan's endpoints from a cluster file.
func AimAtFile(p *plan.Plan, file string) error {
	cluster, err := topology.Load(file)
	if err != nil {
		return err
	}
	aim(p, cluster)
	return nil
}

func aimAtDir(p *plan.Plan, dir string) error {
	client, err := host.OpenDir(dir)
	if err != nil {
		return err
	}
	defer client.Close()
	if client.Trust != nil && p.TLS.Cert == "" {
		return errors.New("the cluster uses TLS: give --cacert, and a client's --cert and --key")
	}
	aim(p, client.Cluster)
	return nil
}

// aim gives each resource the ports of the shard that names it, or else the unified ports.
func aim(p *plan.Plan, cluster *topology.Cluster) {
	p.Endpoints = map[plan.Resource][]string{}
	for _, r := range plan.Resources() {
		p.Endpoints[r] = cluster.Endpoints(nil)
		for _, shard := range cluster.Served() {
			if own := cluster.Endpoints(shard); len(own) > 0 && slices.Contains(shard.Prefixes, p.Root+"/"+string(r)+"/") {
				p.Endpoints[r] = own
			}
		}
	}
}
