package topology

import (
	"slices"
	"strings"
)

// DefaultEtcdPrefix is kube-apiserver's default --etcd-prefix, as a key prefix.
const DefaultEtcdPrefix = "/registry/"

// CompactionKey is where kube-apiserver notes the revision to which it has compacted a store.
const CompactionKey = "compact_rev_key"

const healthKey = "health" // etcdctl reads this, and kube-apiserver the same under its prefix

// checkEtcdPrefix wants the prefix as kube-apiserver puts it in keys, which is after cleaning it as a path.
func (b *builder) checkEtcdPrefix() error {
	p := b.cluster.EtcdPrefix
	if !strings.HasPrefix(p, "/") || !wholeSegments(p) || strings.Contains(p, "/./") || strings.Contains(p, "/../") {
		return b.errorf(path{"etcd_prefix"}, "etcd_prefix is %q, and must be a path from the root, such as /registry", b.EtcdPrefix)
	}
	return nil
}

// IsHealthKey reports whether key is what etcdctl or kube-apiserver reads as a probe.
func (c *Cluster) IsHealthKey(key []byte) bool {
	return string(key) == healthKey || c.IsAPIServerHealthKey(key)
}

// IsAPIServerHealthKey reports whether key is what kube-apiserver reads from each backend for its own probes.
func (c *Cluster) IsAPIServerHealthKey(key []byte) bool {
	n := len(c.EtcdPrefix)
	return len(key) == n+len(healthKey) && string(key[:n]) == c.EtcdPrefix && string(key[n:]) == healthKey
}

// EveryShardKey reports whether every shard's port keeps its own copy of key,
// whoever owns it: kube-apiserver's compaction mark and the health checks' keys.
func (c *Cluster) EveryShardKey(key []byte) bool {
	return string(key) == CompactionKey || c.IsHealthKey(key)
}

// HealthKeys lists the keys for which IsHealthKey is true.
func (c *Cluster) HealthKeys() []string { return []string{healthKey, c.EtcdPrefix + healthKey} }

// HoldsStandard reports whether s owns the keys that the standard shard of that name would, such as "pods".
func (s *Shard) HoldsStandard(name string) bool {
	return slices.Contains(s.Prefixes, s.etcdPrefix+standardResources[name]+"/")
}
