package migrate

import (
	"context"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A client may revoke a lease and grant its ID with another TTL. etcd can only do the same, and its revoke deletes keys, some of which
// may have gone to another lease and must keep their turns. So they wait on the stand-in meanwhile. That changes them out of turn,
// which does no harm if their last change is still to be ordered. So it is done before a round's ordering.

// regrantBeforeOrdering leaves the leases of other keys than the pending ones to settle.
func (m *exporter) regrantBeforeOrdering(ctx context.Context) error {
	for _, l := range m.lines {
		for _, kv := range l.pending {
			if kv.Lease == 0 {
				continue
			}
			wanted, clash, err := m.wantedLeases(ctx)
			if err != nil || clash != nil { // which settle refuses, if it lasts
				return err
			}
			return m.regrant(ctx, wanted)
		}
	}
	return nil
}

// regrant gives each granted lease its wanted TTL, unless a key would lose its turn. No other step of the copy may run beside it.
func (m *exporter) regrant(ctx context.Context, wanted map[etcdLease]shardLease) error {
	changed := map[etcdLease]*grant{}
	for l, ours := range wanted {
		if g, granted := m.granted.Load(l); granted && g.(*grant).ttl != ours.TTL {
			changed[l] = g.(*grant)
		}
	}
	if len(changed) == 0 {
		return nil
	}
	if err := m.spare(ctx, changed, m.hasHadItsTurn); err != nil {
		return err
	}
	leaseOf := m.keysOf(changed)
	keys := slices.Collect(maps.Keys(leaseOf))
	err := each(ctx, keys, func(ctx context.Context, key string) error {
		l := leaseOf[key]
		if _, err := m.grantOnce(ctx, etcdLease{l.in, m.standIn}, standInTTL); err != nil {
			return err
		}
		return l.in.changeLease(ctx, key, l.id, m.standIn)
	})
	if err != nil {
		return err
	}
	if err := m.endGrants(ctx, changed); err != nil {
		return err
	}
	err = each(ctx, slices.Collect(maps.Keys(changed)), func(ctx context.Context, l etcdLease) error {
		_, err := m.grantOnce(ctx, l, wanted[l].TTL)
		return err
	})
	if err != nil {
		return err
	}
	return each(ctx, keys, func(ctx context.Context, key string) error {
		return leaseOf[key].in.changeLease(ctx, key, m.standIn, leaseOf[key].id)
	})
}

// hasHadItsTurn reports whether a key's last change in its shard has been put in order.
func (m *exporter) hasHadItsTurn(ctx context.Context, key shardapi.KeyRange) (had bool, err error) {
	from, to := m.Owners(key.Start)
	err = from.Pages(ctx, key, func(_ shardapi.KeyRange, found []keyValue) error {
		had = had || len(found) > 0 && m.keepsOrder(&found[0]) && found[0].Mod <= m.lines[lineID{from, to}].through
		return nil
	})
	return had, err
}

// changeLease passes over a key that an earlier revoke has deleted.
func (e *etcd) changeLease(ctx context.Context, key string, from, to int64) error {
	put := clientv3.OpPut(key, "", clientv3.WithIgnoreValue(), clientv3.WithLease(clientv3.LeaseID(to)))
	_, err := e.commit(ctx, markIsAt(e.mark), clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.LeaseValue(key), "=", from)}, []clientv3.Op{put}, nil))
	return err
}
