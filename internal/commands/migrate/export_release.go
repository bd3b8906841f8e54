package migrate

import (
	"context"
	"maps"
	"slices"
	"sync"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Short sessions end by the thousand while an export runs. Renewing them all would hold up the renewals
// of those that last, and revoking them all would fill the freeze. So they are let go between the rounds that lead up to it.

// attachments are the keys in the targets that have leases.
type attachments struct {
	mu      sync.Mutex
	leaseOf map[string]int64
	keys    map[etcdLease]int
}

func (m *exporter) note(kv *keyValue) {
	a, in := &m.attached, m.etcds.owner(kv.Key).(*etcd)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.keys == nil {
		a.leaseOf, a.keys = map[string]int64{}, map[etcdLease]int{}
	}
	if id, had := a.leaseOf[string(kv.Key)]; had {
		delete(a.leaseOf, string(kv.Key))
		old := etcdLease{in, id}
		if a.keys[old]--; a.keys[old] == 0 {
			delete(a.keys, old)
		}
	}
	if kv.Version > 0 && kv.Lease != 0 {
		a.leaseOf[string(kv.Key)] = kv.Lease
		a.keys[etcdLease{in, kv.Lease}]++
	}
}

// It is worth looking for so many keys in the shards, to revoke their lease a round sooner.
const fewKeys = 8

// keysOf returns the copied keys that have one of the leases.
func (m *exporter) keysOf(leases map[etcdLease]*grant) map[string]etcdLease {
	leaseOf := map[string]etcdLease{}
	for key, id := range m.attached.leaseOf {
		for _, e := range m.etcds.all {
			if l := (etcdLease{e, id}); leases[l] != nil && m.etcds.owner([]byte(key)) == e {
				leaseOf[key] = l
			}
		}
	}
	return leaseOf
}

// spareLeasesOfLiveKeys takes out of leases each one with a copied key that its shard still has, and that a revoke would delete.
func (m *exporter) spareLeasesOfLiveKeys(ctx context.Context, leases map[etcdLease]*grant) error {
	leaseOf := m.keysOf(leases)
	var mu sync.Mutex
	return each(ctx, slices.Collect(maps.Keys(leaseOf)), func(ctx context.Context, key string) error {
		live, err := m.shards.owner([]byte(key)).count(ctx, shardapi.KeyRange{Start: []byte(key), End: []byte(key + "\x00")})
		if live > 0 {
			mu.Lock()
			defer mu.Unlock()
			delete(leases, leaseOf[key])
		}
		return err
	})
}

// releaseEndedLeases revokes and forgets the leases that no shard has and whose copied keys are gone, so an ID that comes back is granted anew.
// No other step of the copy may run beside it.
func (m *exporter) releaseEndedLeases(ctx context.Context) error {
	ended := map[etcdLease]*grant{}
	for l, g := range m.granted.Range {
		if m.attached.keys[l.(etcdLease)] <= fewKeys {
			ended[l.(etcdLease)] = g.(*grant)
		}
	}
	for _, s := range m.shards.all {
		if len(ended) == 0 {
			return nil
		}
		owned, err := s.ownLeases(ctx)
		if err != nil {
			return err
		}
		maps.DeleteFunc(ended, func(l etcdLease, _ *grant) bool { _, lasts := owned[l.id]; return lasts })
	}
	if err := m.spareLeasesOfLiveKeys(ctx, ended); err != nil {
		return err
	}
	for l := range ended {
		for _, s := range m.shards.all {
			m.Release(livecopy.LeaseUse{From: s, To: l.in, ID: l.id})
		}
	}
	return m.endGrants(ctx, ended)
}

// endGrants revokes and forgets leases in the targets.
func (m *exporter) endGrants(ctx context.Context, grants map[etcdLease]*grant) error {
	ids := map[*etcd][]int64{}
	for l, g := range grants {
		g.stop()
		m.granted.Delete(l)
		ids[l.in] = append(ids[l.in], l.id)
	}
	return each(ctx, slices.Collect(maps.Keys(ids)), func(ctx context.Context, e *etcd) error { return e.revoke(ctx, ids[e]...) })
}
