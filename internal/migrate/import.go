package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"keyspace/internal/codec"
	"keyspace/internal/shardapi"
)

// An importer moves keys from etcd into a cluster that has none.
type importer struct {
	transfer
	etcds  *etcdSide
	shards *shardSide
	name   string // of the shards' load; it says which etcd holds what
	alarm  uint64 // the member ID in the alarms that this cluster raises
}

// Import copies the etcds into a new cluster. Keys keep their revisions,
// versions and leases, and each shard opens at the revision of its etcd.
func Import(ctx context.Context, o Options) error {
	etcds, err := connectEtcds(ctx, o.Etcds)
	if err != nil {
		return err
	}
	defer etcds.close()
	shards := connectShards(o.Cluster, o.Trust)
	defer shards.close()
	m := &importer{etcds: etcds, shards: shards, name: loadName(etcds), alarm: o.Cluster.EtcdID()}
	m.from, m.to, m.hold, m.same = etcds, shards, m.holdLease, sameInAll

	begun, opened, err := m.survey(ctx)
	switch {
	case err != nil:
		return err
	case opened > 0:
		return m.finishEarlierRun(ctx, o, opened)
	case begun == len(shards.all):
		// An earlier run may have died in its freeze. No shard is open, so etcd can go back to work.
		if err := m.unfence(ctx); err != nil {
			return err
		}
	}
	err = each(ctx, parallelCalls, shards.all, func(ctx context.Context, s *shard) error {
		_, err := s.do(ctx, shardapi.OpBeginLoad, []byte(m.name))
		return err
	})
	if err != nil {
		return err
	}
	return run(ctx, o, &m.transfer, m)
}

func sameInAll(a, b *keyValue) bool {
	return sameContent(a, b) && a.Create == b.Create && a.Mod == b.Mod && a.Version == b.Version
}

func loadName(etcds *etcdSide) string {
	ids := map[string]string{}
	for prefix, e := range etcds.byPrefix {
		ids[prefix] = fmt.Sprintf("%x", e.id)
	}
	return fmt.Sprintf("etcd %x with overrides %q", etcds.all[0].id, ids)
}

// survey counts the shards that have begun and ended this import. It fails, before
// any shard is closed to clients, if one of them holds anything else.
func (m *importer) survey(ctx context.Context) (begun, opened int, err error) {
	for _, e := range m.etcds.all {
		if e.id == m.shards.cluster.EtcdID() {
			return 0, 0, fmt.Errorf("%v is this Keyspace cluster itself", e)
		}
	}
	for _, s := range m.shards.all {
		gate, err := s.gate(ctx)
		switch {
		case err != nil:
			return 0, 0, err
		case gate.Load == m.name && gate.Loading:
			begun++
		case gate.Load == m.name:
			opened++
		case gate.Loading:
			return 0, 0, fmt.Errorf("%v is loading from another source, %s: start again with a new cluster", s, gate.Load)
		default:
			if err := s.requireEmpty(ctx); err != nil {
				return 0, 0, err
			}
		}
	}
	return begun, opened, nil
}

func (s *shard) requireEmpty(ctx context.Context) error {
	var leases pb.LeaseLeasesResponse
	keys, err := s.count(ctx, allKeys)
	if err == nil {
		err = s.ask(ctx, shardapi.OpLeaseLeases, &pb.LeaseLeasesRequest{}, &leases)
	}
	if err == nil && keys+int64(len(leases.Leases)) > 0 {
		err = fmt.Errorf("%v holds %d keys and %d leases, and an import needs a new cluster", s, keys, len(leases.Leases))
	}
	return err
}

// finishEarlierRun opens the remaining shards. All had their keys before the first was opened.
func (m *importer) finishEarlierRun(ctx context.Context, o Options, opened int) error {
	if opened < len(m.shards.all) {
		for _, e := range m.etcds.all {
			if fenced, err := m.isFenced(ctx, e); err != nil || !fenced {
				return errors.Join(err, fmt.Errorf("some shards are open, but %v is not known to be fenced: start again with a new cluster", e))
			}
		}
		if err := m.open(ctx); err != nil {
			return err
		}
	}
	fmt.Fprintln(o.Progress, "The import is complete.")
	return nil
}

// keeper returns the shard that times a lease. The main etcd's leases span
// shards, as on the unified port. An override's belong to each shard, as on its own port.
func (m *importer) keeper(use leaseUse) *shard {
	if use.from == m.etcds.all[0] {
		return m.shards.home()
	}
	return use.to.(*shard)
}

// holdLease gives a lease no time yet. Nothing expires during a load, and settle sets the time of those that last.
func (m *importer) holdLease(ctx context.Context, use leaseUse) error {
	keeper, holder := m.keeper(use), use.to.(*shard)
	if keeper == holder {
		_, err := keeper.do(ctx, shardapi.OpLoad, shardapi.Load{Leases: []shardapi.LoadedLease{{ID: use.id, TTL: 1}}}.Append(nil))
		return err
	}
	if err := m.holdOnce(ctx, leaseUse{use.from, keeper, use.id}); err != nil {
		return err
	}
	shared, err := keeper.do(ctx, shardapi.OpLeaseShare, shardapi.LeaseCopy{ID: use.id, Shard: holder.Name}.Append(nil))
	if err == nil {
		_, err = holder.do(ctx, shardapi.OpLeaseAdopt, shared.Body)
	}
	return err
}

// settle gives every lease, with keys or not, the time that it has left in etcd.
func (m *importer) settle(ctx context.Context) error {
	var mu sync.Mutex
	loads := map[*shard][]shardapi.LoadedLease{}
	for _, e := range m.etcds.all {
		targets := m.targetsOf(e)
		listed, err := call(ctx, e, e.Leases)
		if err != nil {
			return err
		}
		err = each(ctx, parallelCalls, listed.Leases, func(ctx context.Context, l clientv3.LeaseStatus) error {
			left, err := call(ctx, e, func(ctx context.Context) (*clientv3.LeaseTimeToLiveResponse, error) { return e.TimeToLive(ctx, l.ID) })
			if err != nil || left.GrantedTTL == 0 {
				return err
			}
			// etcd rounds the time down, and a lease must never end early.
			lease := shardapi.LoadedLease{ID: int64(l.ID), TTL: left.GrantedTTL, Remaining: time.Duration(max(left.TTL+1, 0)) * time.Second}
			mu.Lock()
			defer mu.Unlock()
			for _, s := range targets {
				loads[s] = append(loads[s], lease)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return each(ctx, parallelCalls, m.shards.all, func(ctx context.Context, s *shard) error {
		for leases := range slices.Chunk(loads[s], 10_000) {
			if _, err := s.do(ctx, shardapi.OpLoad, shardapi.Load{Leases: leases}.Append(nil)); err != nil {
				return err
			}
		}
		return nil
	})
}

// targetsOf returns the shards that may be the keeper of an etcd's leases.
func (m *importer) targetsOf(e *etcd) (keepers []*shard) {
	for _, r := range m.routes() {
		if keeper := m.keeper(leaseUse{from: r.from, to: r.to}); r.from == e && !slices.Contains(keepers, keeper) {
			keepers = append(keepers, keeper)
		}
	}
	return keepers
}

// setAlarm uses etcd's CORRUPT alarm, the only one that stops deletes and expiry
// as well as puts. It is replicated, survives restarts, and leaves reads alone.
func (m *importer) setAlarm(ctx context.Context, action pb.AlarmRequest_AlarmAction) error {
	return all(m.etcds.all, func(e *etcd) error {
		_, err := call(ctx, e, func(ctx context.Context) (*pb.AlarmResponse, error) {
			return clientv3.RetryMaintenanceClient(e.Client, e.ActiveConnection()).
				Alarm(ctx, &pb.AlarmRequest{Action: action, MemberID: m.alarm, Alarm: pb.AlarmType_CORRUPT})
		})
		return err
	})
}

// committed is false, since a run that finds a shard open has no cutover to make.
func (m *importer) committed() bool { return false }

func (m *importer) fence(ctx context.Context) error {
	return m.setAlarm(ctx, pb.AlarmRequest_ACTIVATE)
}

func (m *importer) unfence(ctx context.Context) error {
	return m.setAlarm(ctx, pb.AlarmRequest_DEACTIVATE)
}

func (m *importer) isFenced(ctx context.Context, e *etcd) (bool, error) {
	reply, err := call(ctx, e, e.AlarmList)
	return err == nil && slices.ContainsFunc(reply.Alarms, func(a *pb.AlarmMember) bool { return a.MemberID == m.alarm }), err
}

func (m *importer) open(ctx context.Context) error {
	revisions := map[part]int64{}
	for _, e := range m.etcds.all {
		revision, err := e.revision(ctx)
		if err != nil {
			return err
		}
		for _, r := range m.routes() {
			if r.from == e {
				revisions[r.to] = max(revisions[r.to], revision)
			}
		}
	}
	err := all(m.shards.all, func(s *shard) error {
		_, err := s.do(ctx, shardapi.OpEndLoad, codec.AppendInt(nil, revisions[s]))
		return err
	})
	// A second run that began just before the first shard opened may have lifted the fence.
	return errors.Join(err, m.fence(ctx))
}
