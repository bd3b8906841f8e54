package migrate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/commands/livecopy"
)

// Short sessions end by the thousand while an export runs. Renewing them all would hold up the renewals
// of those that last, and revoking them all would fill the freeze. So they are let go between the rounds that lead up to it.

// attachments are the keys in the targets that have leases.
type attachments struct {
	mu      sync.Mutex
	leaseOf map[string]int64
	keys    map[etcdLease]int
}

func (a *attachments) note(in *etcd, kv *keyValue) {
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

// releaseEndedLeases revokes and forgets the leases that no shard has and that no copied key has, so an ID that comes back is granted anew.
// No other step of the copy may run beside it.
func (m *exporter) releaseEndedLeases(ctx context.Context) error {
	defer func(began time.Time) { m.pace.began = m.pace.began.Add(time.Since(began)) }(time.Now()) // no key loses its order for this
	ended := map[etcdLease]*grant{}
	for l, g := range m.granted.Range {
		if m.attached.keys[l.(etcdLease)] == 0 {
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
	ids := map[*etcd][]int64{}
	for l, g := range ended {
		g.stop()
		m.granted.Delete(l)
		for _, s := range m.shards.all {
			m.Release(livecopy.LeaseUse{From: s, To: l.in, ID: l.id})
		}
		ids[l.in] = append(ids[l.in], l.id)
	}
	return each(ctx, slices.Collect(maps.Keys(ids)), func(ctx context.Context, e *etcd) error { return e.revoke(ctx, ids[e]...) })
}
