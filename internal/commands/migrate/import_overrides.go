package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/commands/livecopy"
)

// An item of --etcd-servers-overrides is "group/resource#URL;URL".
var overrideItem = regexp.MustCompile(`^(?:[a-z0-9][a-z0-9.-]*)?/([a-z0-9]+)#([^\s#]+)$`)

// keyNames are for the resources whose keys do not have their name.
var keyNames = map[string]string{
	"nodes": "minions", "services": "services/specs", "endpoints": "services/endpoints", "ingresses": "ingress", "replicationcontrollers": "controllers",
	"apiservices": "apiregistration.k8s.io/apiservices", "customresourcedefinitions": "apiextensions.k8s.io/customresourcedefinitions",
}

// checkNoneLeftOut refuses a control plane unless every etcd in its apiservers' flag has been named.
// Only the operator can give that flag: nothing in etcd tells a resource that is kept elsewhere from an empty one.
func (m *importer) checkNoneLeftOut(ctx context.Context) error {
	switch m.options.ServersOverrides {
	case "none":
		return nil
	case "":
		if found, err := m.holds(ctx, ""); err != nil || !found {
			return err
		}
		return errors.New("etcd holds Kubernetes' keys, and a resource that the apiservers keep in another etcd would be left behind: " +
			"copy their --etcd-servers-overrides to this command, or add --etcd-servers-overrides=none if they have no such flag")
	}
	for item := range strings.SplitSeq(m.options.ServersOverrides, ",") {
		parts := overrideItem.FindStringSubmatch(item)
		if parts == nil {
			return fmt.Errorf("--etcd-servers-overrides has %q: want group/resource#URLS as kube-apiserver takes it, or none", item)
		}
		if prefix := m.cluster.EtcdPrefix + cmp.Or(keyNames[parts[1]], parts[1]) + "/"; !m.etcds.overrides(prefix) {
			return fmt.Errorf("the apiservers keep %s in another etcd: add --override %s=%s", parts[1], prefix, strings.ReplaceAll(parts[2], ";", ","))
		}
	}
	return nil
}

// checkOverridesAreWhole refuses an override's etcd with keys under none of its prefixes, which would be fenced and not moved.
// The main etcd may have such keys, from before the override.
func (m *importer) checkOverridesAreWhole(ctx context.Context) error {
	for _, e := range m.etcds.all[1:] {
		for _, r := range m.Routes {
			if r.From == e {
				continue
			}
			found, err := e.get(ctx, string(r.Keys.Start), clientv3.WithRange(string(livecopy.RangeEnd(r.Keys))), clientv3.WithLimit(1), clientv3.WithKeysOnly())
			if err != nil {
				return err
			}
			if len(found.Kvs) > 0 {
				return fmt.Errorf("%v holds the key %q, which would be taken from %v: if they are one etcd, name it by the same endpoints throughout. "+
					"If not, add an --override for that key's prefix, or delete the keys there that nobody uses", e, found.Kvs[0].Key, r.From)
			}
		}
	}
	return nil
}
