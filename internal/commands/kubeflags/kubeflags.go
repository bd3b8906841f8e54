// Package kubeflags works out the flags that point kube-apiserver at a cluster.
package kubeflags

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"example.com/keyspace.git/internal/cluster/topology"
)

// overridable names, as "group/resource", the built-in resources that are worth a shard, by their keys under the etcd prefix.
// Any other, and every custom resource, reaches its shard through the unified port.
// So do Services, since their override also takes the allocations of addresses and ports, under ranges/.
var overridable = map[string]string{
	"events/":             "/events",
	"leases/":             "coordination.k8s.io/leases",
	"pods/":               "/pods",
	"minions/":            "/nodes",
	"configmaps/":         "/configmaps",
	"secrets/":            "/secrets",
	"services/endpoints/": "/endpoints",
	"endpointslices/":     "discovery.k8s.io/endpointslices",
	"deployments/":        "apps/deployments",
	"replicasets/":        "apps/replicasets",
	"jobs/":               "batch/jobs",
}

// uncachedLeases has the store serve each watch of Leases. An apiserver's cache ends a watch that is 100 changes behind, which is 17 ms with 60,000 nodes.
// The controller manager may then never catch up, and marks sound nodes as not ready. See journal/a-storm-of-registrations.md.
const uncachedLeases = "--watch-cache-sizes=leases.coordination.k8s.io#0"

// Private keeps an apiserver from naming itself in the kubernetes Service, so that no pod is sent to it. See journal/pods-through-the-gateway.md.
const Private = "--endpoint-reconciler-type=none"

// Options say which flags an apiserver gets.
type Options struct {
	Machine     *topology.Machine // where it runs, so that it gets that machine's routers; or nil for all routers
	UnifiedOnly bool              // otherwise each resource that can have its shard's own port gets it
	Force       bool              // even if it would stall when another machine vanishes
}

// For returns kube-apiserver's flags, and notes for the operator. It fails if the cluster lays keys out in a way that
// kube-apiserver cannot use, or if the apiserver would depend on another machine's routers: see checkDistantRouters.
func For(c *topology.Cluster, o Options) (flags, notes []string, err error) {
	if apiservers := c.Apiservers(); o.Machine == nil && len(apiservers) > 0 {
		return nil, nil, fmt.Errorf("each apiserver has routers of its own, so say whose flags to print, as with --machine %s", apiservers[0].Name)
	}
	scheme := "http://"
	if c.Machines[0].TLS != nil {
		scheme = "https://"
		notes = append(notes, "Also set --etcd-cafile, --etcd-certfile and --etcd-keyfile to the cluster's CA and a client certificate.")
	}
	var distant []*topology.Shard
	urls := func(s *topology.Shard, separator string) string {
		endpoints, crosses := c.EndpointsNear(s, o.Machine)
		if crosses || o.Machine == nil && !isOneComputer(c) {
			distant = append(distant, cmp.Or(s, &topology.Shard{Name: "the unified port"}))
		}
		return scheme + strings.Join(endpoints, separator+scheme)
	}
	rest := c.Owner([]byte(c.EtcdPrefix)) // nil, for the unified port, once a shard cannot be reached otherwise
	if o.UnifiedOnly || len(c.Endpoints(rest)) == 0 {
		rest = nil
	}
	var overrides []string
	for _, s := range c.Served() {
		for _, prefix := range s.Prefixes {
			if err := CheckPrefix(c, s.Name, prefix); err != nil {
				return nil, nil, err
			}
			keys, ofKubernetes := strings.CutPrefix(prefix, c.EtcdPrefix)
			switch resource := overridable[keys]; {
			case !ofKubernetes || s.Split == topology.Copying:
			case o.UnifiedOnly || resource == "" || len(c.Endpoints(s)) == 0:
				rest = nil
			default:
				overrides = append(overrides, resource+"#"+urls(s, ";"))
			}
		}
	}
	flags = []string{"--etcd-servers=" + urls(rest, ",")}
	if len(overrides) > 0 {
		slices.Sort(overrides)
		flags = append(flags, "--etcd-servers-overrides="+strings.Join(overrides, ","))
	}
	if len(distant) > 0 {
		note, err := checkDistantRouters(c, o, distant)
		if err != nil {
			return nil, nil, err
		}
		notes = append(notes, note)
	}
	notes = append(notes, adviceForStripes(c)...)
	// The ports are right under this prefix alone, so it is given even if it is the default.
	return append(flags, "--etcd-prefix="+path.Clean(c.EtcdPrefix), uncachedLeases), notes, nil
}

// CheckPrefix refuses to give a shard only a part of a resource.
func CheckPrefix(c *topology.Cluster, shard, prefix string) error {
	keys, ofKubernetes := strings.CutPrefix(strings.TrimSuffix(prefix, "/")+"/", c.EtcdPrefix)
	segments, depth := strings.SplitAfter(keys, "/"), 1
	if strings.Contains(segments[0], ".") || segments[0] == "services/" { // a group of custom resources always has a dot
		depth = 2
	}
	if whole := strings.Join(segments[:min(depth, len(segments))], ""); ofKubernetes && whole != keys {
		return fmt.Errorf("shard %s holds only a part of %s: kube-apiserver needs each resource in one shard", shard, c.EtcdPrefix+whole)
	}
	return nil
}
