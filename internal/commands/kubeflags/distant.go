package kubeflags

import (
	"fmt"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
)

// isOneComputer reports whether all routers can vanish only together, as under `keyspace up`.
func isOneComputer(c *topology.Cluster) bool {
	return len(c.Machines) == 1 || !slices.ContainsFunc(c.Machines, func(m *topology.Machine) bool { return !m.Loopback() })
}

// checkDistantRouters is for an apiserver that would reach some shards through another machine. Nothing closes its connections
// when that machine vanishes, so its calls stall. That is refused unless it is forced, or only bulk shards would stall. Then it returns a note.
func checkDistantRouters(c *topology.Cluster, o Options, distant []*topology.Shard) (note string, err error) {
	var names []string
	for _, s := range distant {
		names = append(names, s.Name)
	}
	ports := strings.Join(slices.Compact(names), ", ")
	problem := fmt.Sprintf("without --machine, an apiserver uses every machine's routers for %s, so its calls stall for 10 s when any of those machines loses power. "+
		"List each apiserver's machine in the cluster file with `apiserver: true`, and name it with --machine", ports)
	if o.Machine != nil {
		problem = fmt.Sprintf("%s has fewer than two routers for %s, so some of that traffic goes through another machine, and stalls for 10 s when that one loses power. "+
			"Give %[1]s `apiserver: true`, and leave `routers`, `machines` and `port` out of the lanes", o.Machine.Name, ports)
	}
	matters := slices.ContainsFunc(distant, func(s *topology.Shard) bool { return s.Class != topology.Bulk })
	if matters && !o.Force && !isOneComputer(c) {
		return "", fmt.Errorf("%s. To accept the stalls, add --force", problem)
	}
	return "Warning: " + problem + ".", nil
}
