package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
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
	if err := m.checkFlagIsCovered(ctx); err != nil {
		return err
	}
	return cmp.Or(m.checkApiserversPods(ctx), m.checkNodesHaveLeases(ctx), m.checkNodesHavePods(ctx))
}

func (m *importer) checkFlagIsCovered(ctx context.Context) error {
	named := slices.Collect(maps.Keys(m.etcds.byPrefix))
	switch m.options.ServersOverrides {
	case "none":
		return m.checkMainIsSuperseded(ctx, named)
	case "":
		if found, err := m.holds(ctx, ""); err != nil {
			return err
		} else if !found {
			return m.checkMainIsSuperseded(ctx, named)
		}
		return errors.New("etcd holds Kubernetes' keys, and a resource that the apiservers keep in another etcd would be left behind: " +
			"copy their --etcd-servers-overrides to this command, or add --etcd-servers-overrides=none if they have no such flag")
	}
	var flagged []string
	servers := map[string]string{} // by prefix
	for item := range strings.SplitSeq(m.options.ServersOverrides, ",") {
		parts := overrideItem.FindStringSubmatch(item)
		if parts == nil {
			return fmt.Errorf("--etcd-servers-overrides has %q: want group/resource#URLS as kube-apiserver takes it, or none", item)
		}
		prefix := m.cluster.EtcdPrefix + cmp.Or(keyNames[parts[1]], parts[1]) + "/"
		if servers[prefix] = cmp.Or(servers[prefix], parts[2]); servers[prefix] != parts[2] {
			return fmt.Errorf("--etcd-servers-overrides has two etcds for %s: leave out the item of the custom resource, which kube-apiserver ignores", parts[1])
		}
		if flagged = append(flagged, prefix); !m.etcds.overrides(prefix) {
			return fmt.Errorf("the apiservers keep %s in another etcd: add --override %s=%s", parts[1], prefix, strings.ReplaceAll(parts[2], ";", ","))
		}
	}
	// An --override for keys that are not the apiservers' stands as it was given.
	named = slices.DeleteFunc(named, func(wider string) bool {
		return slices.ContainsFunc(flagged, func(prefix string) bool { return strings.HasPrefix(prefix, wider) })
	})
	return m.checkMainIsSuperseded(ctx, append(flagged, named...))
}

// checkMainIsSuperseded refuses to leave a key in the main etcd, unless it is under one of the prefixes and another etcd has keys there too.
// That key is then from before the override. Any other may be in use, since kube-apiserver ignores some overrides in silence.
func (m *importer) checkMainIsSuperseded(ctx context.Context, prefixes []string) error {
	main := m.etcds.all[0]
	var inUse []string
	for _, prefix := range prefixes {
		found, err := m.etcds.owner([]byte(prefix)).(*etcd).firstKey(ctx, prefix, clientv3.GetPrefixRangeEnd(prefix))
		if err != nil {
			return err
		} else if found != "" {
			inUse = append(inUse, prefix)
		}
	}
	for _, r := range m.Routes {
		for from := string(r.Keys.Start); r.From != main; {
			key, err := main.firstKey(ctx, from, string(livecopy.RangeEnd(r.Keys)))
			if err != nil {
				return err
			} else if key == "" {
				break
			}
			i := slices.IndexFunc(inUse, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
			if i < 0 {
				return fmt.Errorf("%v holds the key %q, which would be left behind, though %v has none of that resource: "+
					"narrow its --override or, if the apiservers ignore that item of their flag, leave it out of both flags here. If nobody uses those keys, delete them", main, key, r.From)
			}
			from = clientv3.GetPrefixRangeEnd(inUse[i])
		}
	}
	return nil
}

// firstKey returns "" if the range has none.
func (e *etcd) firstKey(ctx context.Context, from, end string) (string, error) {
	found, err := e.get(ctx, from, clientv3.WithRange(end), clientv3.WithLimit(1), clientv3.WithKeysOnly())
	if err != nil || len(found.Kvs) == 0 {
		return "", err
	}
	return string(found.Kvs[0].Key), nil
}

// checkOverridesAreWhole refuses an override's etcd with keys under none of its prefixes, which would be fenced and not moved.
func (m *importer) checkOverridesAreWhole(ctx context.Context) error {
	for _, e := range m.etcds.all[1:] {
		for _, r := range m.Routes {
			if r.From == e {
				continue
			}
			key, err := e.firstKey(ctx, string(r.Keys.Start), string(livecopy.RangeEnd(r.Keys)))
			if err != nil {
				return err
			}
			if key != "" {
				return fmt.Errorf("%v holds the key %q, which would be taken from %v: if they are one etcd, name it by the same endpoints throughout. "+
					"If not, add an --override for that key's prefix, or delete the keys there that nobody uses", e, key, r.From)
			}
		}
	}
	return nil
}
