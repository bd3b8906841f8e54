package migrate

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// The operator's copy of --etcd-servers-overrides cannot be proved right. These checks refuse one that etcd's own keys show to be wrong.

// podsFlag finds the flag in a pod that is stored as protobuf or JSON. Protobuf's next tag may stick to the last URL.
var podsFlag = regexp.MustCompile(`--etcd[-_]servers[-_]overrides(?:` +
	`[=\s][\s\\'"]*` + // the value is in the same argument, which may be a shell's script
	`|","` + // or in the next, in JSON
	`|[\x1a"][[:^ascii:]]*[[:ascii:]]` + // or after protobuf's tag and length
	`)([!#-~]+)`)

// honoured lists, by group, resources whose override kube-apiserver is known to follow.
var honoured = map[string][]string{
	"": {
		"configmaps", "endpoints", "events", "limitranges", "namespaces", "nodes", "persistentvolumeclaims", "persistentvolumes",
		"pods", "podtemplates", "replicationcontrollers", "resourcequotas", "secrets", "serviceaccounts", "services",
	},
	"admissionregistration.k8s.io": {
		"mutatingwebhookconfigurations", "validatingadmissionpolicies", "validatingadmissionpolicybindings", "validatingwebhookconfigurations",
	},
	"apps":                         {"controllerrevisions", "daemonsets", "deployments", "replicasets", "statefulsets"},
	"autoscaling":                  {"horizontalpodautoscalers"},
	"batch":                        {"cronjobs", "jobs"},
	"certificates.k8s.io":          {"certificatesigningrequests"},
	"coordination.k8s.io":          {"leases"},
	"discovery.k8s.io":             {"endpointslices"},
	"flowcontrol.apiserver.k8s.io": {"flowschemas", "prioritylevelconfigurations"},
	"networking.k8s.io":            {"ingressclasses", "ingresses", "ipaddresses", "networkpolicies", "servicecidrs"},
	"node.k8s.io":                  {"runtimeclasses"},
	"policy":                       {"poddisruptionbudgets"},
	"rbac.authorization.k8s.io":    {"clusterrolebindings", "clusterroles", "rolebindings", "roles"},
	"resource.k8s.io":              {"deviceclasses", "resourceclaims", "resourceclaimtemplates", "resourceslices"},
	"scheduling.k8s.io":            {"priorityclasses"},
	"storage.k8s.io":               {"csidrivers", "csinodes", "csistoragecapacities", "storageclasses", "volumeattachments", "volumeattributesclasses"},
}

// checkApiserversPods is for apiservers that are pods, as under kubeadm.
func (m *importer) checkApiserversPods(ctx context.Context) error {
	start := m.cluster.EtcdPrefix + "pods/kube-system/kube-apiserver-"
	pods, err := m.etcds.owner([]byte(start)).(*etcd).get(ctx, start, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	for _, pod := range pods.Kvs {
		var items []string
		for _, flag := range podsFlag.FindAllSubmatch(pod.Value, -1) { // a repeated flag adds to the list
			items = append(items, strings.Split(string(flag[1]), ",")...)
		}
		for _, item := range items {
			if strings.HasPrefix(item, "$") && len(m.etcds.byPrefix) == 0 {
				return fmt.Errorf("the pod %s takes its --etcd-servers-overrides from a variable, so an etcd may be left behind: "+
					"copy the value to this command, or take the flag out of the pod if it is empty", pod.Key)
			}
			if left, err := m.isLeftOut(ctx, item); err != nil {
				return err
			} else if left {
				resource, _, _ := strings.Cut(item, "#")
				return fmt.Errorf("the pod %s keeps %s in another etcd, which would be left behind: "+
					"copy its --etcd-servers-overrides to this command, or delete the pod if it no longer runs", pod.Key, resource)
			}
		}
	}
	return nil
}

// isLeftOut is false for an item that the apiservers ignore. Keys in the main etcd are a sign of that
// only if the item is not known to be honoured, since they may be from before the override.
func (m *importer) isLeftOut(ctx context.Context, item string) (bool, error) {
	parts := overrideItem.FindStringSubmatch(item)
	if parts == nil {
		return false, nil
	}
	group, _, _ := strings.Cut(item, "/")
	name := cmp.Or(keyNames[parts[1]], parts[1]) + "/"
	if m.etcds.overrides(m.cluster.EtcdPrefix+name) || strings.Contains(group, ".") && !strings.HasSuffix(group, ".k8s.io") {
		return false, nil
	}
	if slices.Contains(honoured[group], parts[1]) {
		return true, nil
	}
	custom, err := m.holds(ctx, keyNames["customresourcedefinitions"]+"/"+parts[1]+"."+group)
	if err != nil || custom {
		return false, err
	}
	here, err := m.holds(ctx, name)
	return !here, err
}

// checkNodesHaveLeases is for a control plane that has run, as its range of node ports shows. Each of its kubelets keeps a Lease.
func (m *importer) checkNodesHaveLeases(ctx context.Context) error {
	return m.checkNodesHave(ctx, "Leases", "ranges/servicenodeports")
}

// checkNodesHavePods is for kubeadm's control plane, whose apiservers are pods.
func (m *importer) checkNodesHavePods(ctx context.Context) error {
	return m.checkNodesHave(ctx, "Pods", "configmaps/kube-system/kubeadm-config")
}

// checkNodesHave refuses etcds that have Nodes and the key sign, and no key of the resource.
func (m *importer) checkNodesHave(ctx context.Context, resource, sign string) error {
	for _, key := range []string{sign, "minions/"} {
		if found, err := m.holds(ctx, key); err != nil || !found {
			return err
		}
	}
	name := strings.ToLower(resource) + "/"
	if found, err := m.holds(ctx, name); err != nil || found {
		return err
	}
	return fmt.Errorf("etcd has Nodes and no key under %s, so the %s are in an etcd that would be left behind: "+
		"copy the apiservers' --etcd-servers-overrides to this command", m.cluster.EtcdPrefix+name, resource)
}
