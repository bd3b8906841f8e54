// Package kubeflags works out the flags that point kube-apiserver at a cluster.
package kubeflags

import (
	"fmt"
	"slices"
	"strings"

	"keyspace/internal/topology"
)

const (
	registry     = "/registry/"
	eventsPrefix = registry + "events/"
)

// overridable names, as "group/resource", the built-in resources that are worth a shard.
// Any other, and every custom resource, reaches its shard through the unified port.
var overridable = map[string]string{
	eventsPrefix:                     "/events",
	registry + "leases/":             "coordination.k8s.io/leases",
	registry + "pods/":               "/pods",
	registry + "minions/":            "/nodes",
	registry + "configmaps/":         "/configmaps",
	registry + "secrets/":            "/secrets",
	registry + "services/specs/":     "/services",
	registry + "services/endpoints/": "/endpoints",
	registry + "endpointslices/":     "discovery.k8s.io/endpointslices",
	registry + "deployments/":        "apps/deployments",
	registry + "replicasets/":        "apps/replicasets",
	registry + "jobs/":               "batch/jobs",
}

// For returns kube-apiserver's flags, and notes for the operator. Unless
// unifiedOnly, each resource that can have its shard's own port gets it. It
// fails if the cluster lays keys out in a way that kube-apiserver cannot use.
func For(c *topology.Cluster, unifiedOnly bool) (flags, notes []string, err error) {
	scheme := "http://"
	if c.Machines[0].TLS != nil {
		scheme = "https://"
		notes = append(notes, "Also set --etcd-cafile, --etcd-certfile and --etcd-keyfile to the cluster's CA and a client certificate.")
	}
	urls := func(s *topology.Shard, separator string) string {
		return scheme + strings.Join(c.Endpoints(s), separator+scheme)
	}
	rest := c.Default() // nil, for the unified port, once a shard cannot be reached otherwise
	if unifiedOnly || len(c.Endpoints(rest)) == 0 {
		rest = nil
	}
	var overrides []string
	for _, s := range c.Shards {
		for _, prefix := range s.Prefixes {
			if err := checkWhole(s, prefix); err != nil {
				return nil, nil, err
			}
			switch resource := overridable[prefix]; {
			case !strings.HasPrefix(prefix, registry) || s.Split == topology.Copying:
			case unifiedOnly || resource == "" || s.Partitions > 1 || len(c.Endpoints(s)) == 0:
				rest = nil
			default:
				overrides = append(overrides, resource+"#"+urls(s, ";"))
			}
		}
	}
	if len(c.Split([]byte(eventsPrefix), []byte(registry+"events0"))[0].Shards) > 1 {
		notes = append(notes, "Events are partitioned: watches and paged lists of them work only within one namespace.")
	}
	flags = []string{"--etcd-servers=" + urls(rest, ",")}
	if len(overrides) > 0 {
		slices.Sort(overrides)
		flags = append(flags, "--etcd-servers-overrides="+strings.Join(overrides, ","))
	}
	return flags, notes, nil
}

const whyWhole = "kube-apiserver needs each resource in one shard, except for Events partitioned by namespace"

// checkWhole refuses a layout that spreads a resource over shards, since
// kube-apiserver lists and watches each resource at one revision. Events have no
// watch cache, so they can be partitioned by namespace.
func checkWhole(s *topology.Shard, prefix string) error {
	if s.Partitions > 1 && strings.HasPrefix(prefix, registry) && (prefix != eventsPrefix || s.PartitionBy != topology.ByNamespace) {
		return fmt.Errorf("%s is partitioned by %s: %s", prefix, s.PartitionBy, whyWhole)
	}
	return CheckPrefix(s.Name, prefix)
}

// CheckPrefix refuses to give a shard only a part of a built-in resource.
func CheckPrefix(shard, prefix string) error {
	prefix = strings.TrimSuffix(prefix, "/") + "/"
	for whole := range overridable {
		if prefix != whole && strings.HasPrefix(prefix, whole) {
			return fmt.Errorf("shard %s holds only a part of %s: %s", shard, whole, whyWhole)
		}
	}
	return nil
}
