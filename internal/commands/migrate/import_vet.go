package migrate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/etcdwire"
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
	key, err := m.etcds.ownerOf(start).firstKey(ctx, start, string(etcdwire.PrefixEnd(start)))
	return key != "", err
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
	return cmp.Or(m.checkLeases(ctx), m.checkMembers(ctx), m.checkRoom(ctx))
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
