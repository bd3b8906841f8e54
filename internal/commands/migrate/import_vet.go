package migrate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// kubernetesMarks follow the etcd prefix in keys that any running control plane has.
var kubernetesMarks = []string{"namespaces/kube-system", "masterleases/", "leases/kube-node-lease/", "leases/kube-system/"}

// newVetter returns what refuses a key that shows the cluster's settings to be wrong for the etcds.
func (m *importer) newVetter(ctx context.Context) (func(*keyValue) error, error) {
	for _, mark := range kubernetesMarks {
		if found, err := m.holds(ctx, mark); err != nil || found {
			return m.checkSize, err
		}
	}
	return func(kv *keyValue) error { return cmp.Or(m.checkPrefix(kv), m.checkSize(kv)) }, nil
}

// holds reports whether the etcds have a key that begins so, after the etcd prefix.
func (m *importer) holds(ctx context.Context, beginning string) (bool, error) {
	start := m.cluster.EtcdPrefix + beginning
	n, err := m.etcds.owner([]byte(start)).count(ctx, shardapi.KeyRange{Start: []byte(start), End: etcdwire.PrefixEnd(start)})
	return n > 0, err
}

// pages lists the keys that begin so, after the etcd prefix.
func (m *importer) pages(ctx context.Context, beginning string, use func(shardapi.KeyRange, []keyValue) error) error {
	start := m.cluster.EtcdPrefix + beginning
	return m.etcds.owner([]byte(start)).Pages(ctx, shardapi.KeyRange{Start: []byte(start), End: etcdwire.PrefixEnd(start)}, use)
}

// signs are keys that show a control plane to have other resources too, which are named as in their keys.
var signs = []struct {
	key       string
	resources []string
}{
	{"namespaces/kube-system", []string{"events", "leases", "minions", "pods"}},
	// What every kube-apiserver creates as it starts.
	{"apiregistration.k8s.io/apiservices/", []string{"configmaps", "flowschemas", "priorityclasses", "prioritylevelconfigurations", "services/specs"}},
	// What a cluster in use has.
	{"leases/kube-system/kube-controller-manager", []string{"deployments", "endpointslices", "replicasets", "secrets", "serviceaccounts", "services/endpoints"}},
}

// checkNoneLeftOut refuses a control plane whose apiservers use an etcd that has not been named, or probably do.
func (m *importer) checkNoneLeftOut(ctx context.Context, empty []string) error {
	overridden, err := m.overriddenResources(ctx)
	if err != nil {
		return err
	}
	for _, resource := range overridden {
		prefix := m.cluster.EtcdPrefix + resource + "/"
		if !m.etcds.overrides(prefix) && !slices.Contains(empty, resource) {
			return fmt.Errorf("a kube-apiserver's pod has %s in its --etcd-servers-overrides: add --override %s=URLS. If there really are none, add --empty %[1]s", resource, prefix)
		}
	}
	expected, err := m.dependedOn(ctx, empty)
	if err != nil {
		return err
	}
	for _, sign := range signs {
		if found, err := m.holds(ctx, sign.key); err != nil {
			return err
		} else if found {
			expected = append(expected, sign.resources...)
		}
	}
	var missing []string
	for _, resource := range expected {
		if found, err := m.holds(ctx, resource+"/"); err != nil {
			return err
		} else if !found && !slices.Contains(empty, resource) {
			missing = append(missing, resource)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("etcd holds a control plane with no %s. If the apiservers have --etcd-servers-overrides, add --override %s%s/=URLS for each. If there really are none, add --empty %[1]s",
		strings.Join(missing, ","), m.cluster.EtcdPrefix, missing[0])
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

// An item of --etcd-servers-overrides is "group/resource#URLS". It is plain text in a pod, be that JSON or protobuf.
var overrideItem = regexp.MustCompile(`/([a-z0-9]+)#[a-z]+://`)

// keyNames are for the resources whose keys do not have their name.
var keyNames = map[string]string{
	"nodes": "minions", "services": "services/specs", "endpoints": "services/endpoints", "ingresses": "ingress", "replicationcontrollers": "controllers",
}

// overriddenResources reads the apiservers' flags, if they run as pods.
func (m *importer) overriddenResources(ctx context.Context) (resources []string, err error) {
	err = m.pages(ctx, "pods/kube-system/kube-apiserver", func(_ shardapi.KeyRange, pods []keyValue) error {
		for _, pod := range pods {
			_, flags, _ := bytes.Cut(pod.Value, []byte("--etcd-servers-overrides"))
			for _, item := range overrideItem.FindAllSubmatch(flags, -1) {
				resources = append(resources, cmp.Or(keyNames[string(item[1])], string(item[1])))
			}
		}
		return nil
	})
	return resources, err
}

// checkPrefix is for etcds that have no control plane under the cluster's etcd prefix.
func (m *importer) checkPrefix(kv *keyValue) error {
	for _, mark := range kubernetesMarks {
		if prefix, _, found := bytes.Cut(kv.Key, []byte("/"+mark)); found && kv.Key[0] == '/' && string(prefix)+"/" != m.cluster.EtcdPrefix {
			return fmt.Errorf("the key %q is of a Kubernetes whose --etcd-prefix is not %s, so its Leases and Events would not reach their shards: "+
				"start a new cluster with `etcd_prefix: %q` in its file", kv.Key, m.cluster.EtcdPrefix, cmp.Or(string(prefix), "/"))
		}
	}
	return nil
}

// checkSize refuses a key that nobody could write again as kube-apiserver does, in a Txn that names it three times.
func (m *importer) checkSize(kv *keyValue) error {
	const framingBytes = 64
	switch size := 3*len(kv.Key) + len(kv.Value) + framingBytes; {
	case size > etcdwire.MaxRequestBytes:
		return fmt.Errorf("writing the key %q takes %d bytes, and no cluster takes more than %d: shrink or delete it", kv.Key, size, etcdwire.MaxRequestBytes)
	case size > m.cluster.MaxRequestBytes:
		return fmt.Errorf("writing the key %q takes %d bytes, and this cluster takes %d: "+
			"set `max_request` in its file to etcd's --max-request-bytes or more, and repeat the command", kv.Key, size, m.cluster.MaxRequestBytes)
	}
	return nil
}

func (m *importer) check(ctx context.Context) error {
	return cmp.Or(m.checkLeases(ctx), m.checkRoom(ctx))
}

// checkRoom refuses a shard that its copy all but fills, since it would refuse its largest tenants' puts from the start.
func (m *importer) checkRoom(ctx context.Context) error {
	return each(ctx, m.cluster.Shards, func(ctx context.Context, group *topology.Shard) error {
		var used, budget int64
		for _, r := range m.options.Admin.DescribeShard(ctx, group).Replicas {
			used, budget = max(used, r.UsedBytes), max(budget, r.BudgetBytes)
		}
		switch {
		case group.Stripes != nil: // it only orders them
		case budget == 0:
			return fmt.Errorf("no replica of %s says how full it is: see `keyspace status`", group.Name)
		case quota.NewBudget(budget, group.Class.Policy().Floods).InReserve(used):
			return fmt.Errorf("%s would hold %s with a budget of %s, and refuse puts: give it a larger `budget` in the cluster file, and repeat the command",
				group.Name, humanize.IBytes(uint64(used)), humanize.IBytes(uint64(budget)))
		}
		return nil
	})
}
