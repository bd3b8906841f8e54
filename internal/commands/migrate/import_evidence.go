package migrate

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// The operator's copy of --etcd-servers-overrides cannot be proved right. These checks refuse one that etcd's own keys show to be wrong.

// podsFlag finds the flag in a pod that is stored as protobuf or JSON. Protobuf's next tag may stick to the last URL.
var podsFlag = regexp.MustCompile(`--etcd-servers-overrides=([!#-~]+)`)

// checkApiserversPods is for apiservers that are pods, as under kubeadm.
func (m *importer) checkApiserversPods(ctx context.Context) error {
	start := m.cluster.EtcdPrefix + "pods/kube-system/kube-apiserver-"
	pods, err := m.etcds.owner([]byte(start)).(*etcd).get(ctx, start, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	for _, pod := range pods.Kvs {
		flag := podsFlag.FindSubmatch(pod.Value)
		if flag == nil {
			continue
		}
		for item := range strings.SplitSeq(string(flag[1]), ",") {
			if left, err := m.isLeftOut(ctx, item); err != nil {
				return err
			} else if left {
				resource, _, _ := strings.Cut(item, "#")
				return fmt.Errorf("the pod %s keeps %s in another etcd, which would be left behind: copy its --etcd-servers-overrides to this command", pod.Key, resource)
			}
		}
	}
	return nil
}

// isLeftOut is false for an item that the apiservers ignore, whose resource is custom, or has keys in the main etcd.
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
	custom, err := m.holds(ctx, keyNames["customresourcedefinitions"]+"/"+parts[1]+"."+group)
	if err != nil || custom {
		return false, err
	}
	here, err := m.holds(ctx, name)
	return !here, err
}

// checkNodesHaveLeases is for a control plane that has run, as its range of node ports shows. Each of its kubelets keeps a Lease.
func (m *importer) checkNodesHaveLeases(ctx context.Context) error {
	for _, sign := range []string{"ranges/servicenodeports", "minions/"} {
		if found, err := m.holds(ctx, sign); err != nil || !found {
			return err
		}
	}
	if found, err := m.holds(ctx, "leases/"); err != nil || found {
		return err
	}
	return fmt.Errorf("etcd has Nodes and no key under %sleases/, so the Leases are in an etcd that would be left behind: "+
		"copy the apiservers' --etcd-servers-overrides to this command", m.cluster.EtcdPrefix)
}
