package kubernetes

import (
	"fmt"
	"strings"
	"testing"

	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/conformance/harness"
)

// TestKubeFlagsFitUnusualLayouts has apiservers start, which lists every resource, and allocate an address and a port.
func TestKubeFlagsFitUnusualLayouts(t *testing.T) {
	needKubernetes(t)
	var own []string
	for i, keys := range []string{"configmaps", "secrets", "services/specs", "services/endpoints", "endpointslices", "deployments", "replicasets", "jobs"} {
		own = append(own, fmt.Sprintf("{name: s%d, replicas: 1, prefixes: [/registry/%s/]}", i, keys))
	}
	for name, config := range map[string]string{
		"a shard for each resource": "shards: [" + strings.Join(own, ", ") + "]",
		"a shard around the prefix": "{etcd_prefix: /clusters/a, shards: [leases, {name: clusters, prefixes: [/clusters/]}]}",
	} {
		t.Run(name, func(t *testing.T) {
			store := harness.Start(t, harness.Options{Config: config})
			admin := startControlPlane(t, kubeFlags(t, store)...).client(0, adminToken)
			createNamespace(t, admin, shop)
			web := &core.Service{ObjectMeta: named("web"), Spec: core.ServiceSpec{Type: core.ServiceTypeNodePort, Ports: []core.ServicePort{{Port: 80}}}}
			_, err := admin.CoreV1().Services(shop).Create(t.Context(), web, metav1.CreateOptions{})
			must(t, err)
		})
	}
}
