package kubeflags

import (
	"fmt"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
)

// adviceForStripes returns a note if a resource that kube-apiserver caches is on stripes. From 1.38 on, each GET waits for that
// cache, whose watch cannot pass a change in a stripe that is down. It is not a flag, since earlier releases refuse to start with it.
func adviceForStripes(c *topology.Cluster) []string {
	var names []string
	for _, s := range c.Served() {
		if len(s.Stripes) > 1 && holdsCachedResource(c, s) {
			names = append(names, s.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("With Kubernetes 1.38 or later, also set --feature-gates=ConsistentGetFromCache=false. "+
		"Otherwise, while every replica of one stripe of %s is down, each GET of that shard can take 3 s.", strings.Join(names, " or "))}
}

func holdsCachedResource(c *topology.Cluster, s *topology.Shard) bool {
	return c.Owner([]byte(c.EtcdPrefix)) == s || slices.ContainsFunc(s.Prefixes, func(prefix string) bool {
		keys, ofKubernetes := strings.CutPrefix(prefix, c.EtcdPrefix)
		return ofKubernetes && keys != "events/" && keys != "leases/"
	})
}
