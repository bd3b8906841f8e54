package drill

import (
	"errors"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/testkit/drill/plan"
)

// AimAtFile takes a plan's endpoints from a cluster file. Given a machine, they are those that an apiserver there would use.
func AimAtFile(p *plan.Plan, file, machine string) error {
	cluster, err := topology.Load(file)
	if err != nil {
		return err
	}
	from := cluster.Machine(machine)
	if from == nil && machine != "" {
		return fmt.Errorf("%s has no machine %q", file, machine)
	}
	aim(p, cluster, from)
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
	aim(p, client.Cluster, nil)
	return nil
}

// aim gives each resource the ports of the shard that names it, or else the unified ports.
func aim(p *plan.Plan, cluster *topology.Cluster, from *topology.Machine) {
	p.Endpoints = map[plan.Resource][]string{}
	for _, r := range plan.Resources() {
		var own *topology.Shard
		for _, shard := range cluster.Served() {
			if len(cluster.Endpoints(shard)) > 0 && slices.Contains(shard.Prefixes, p.Root+"/"+string(r)+"/") {
				own = shard
			}
		}
		p.Endpoints[r], _ = cluster.EndpointsNear(own, from)
	}
}
