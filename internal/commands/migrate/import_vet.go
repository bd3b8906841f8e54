package migrate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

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

// oftenOverridden are the resources that large clusters keep in etcds of their own, as their keys name them.
var oftenOverridden = []string{"events", "leases", "minions", "pods"}

// checkNoneLeftOut refuses a control plane that lacks one of those, since an etcd has then probably not been named.
func (m *importer) checkNoneLeftOut(ctx context.Context, empty []string) error {
	if found, err := m.holds(ctx, "namespaces/kube-system"); !found {
		return err
	}
	var missing []string
	for _, resource := range oftenOverridden {
		found, err := m.holds(ctx, resource+"/")
		if err != nil {
			return err
		}
		if !found && !slices.Contains(empty, resource) {
			missing = append(missing, resource)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("etcd holds a control plane with no %s. If the apiservers have --etcd-servers-overrides, add --override %s%s/=URLS for each. If there really are none, add --empty %[1]s",
		strings.Join(missing, ","), m.cluster.EtcdPrefix, missing[0])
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
