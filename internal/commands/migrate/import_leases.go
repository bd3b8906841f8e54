package migrate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// timeToMove is how long after the cutover a keep-alive that etcd confirms is still honoured.
const timeToMove = time.Minute

// keeper returns the shard that times a lease. The main etcd's leases span
// shards, as on the unified port. An override's belong to each shard, as on its own port.
func (m *importer) keeper(use livecopy.LeaseUse) *shard {
	if use.From == m.etcds.all[0] {
		return m.shards.home()
	}
	return use.To.(*shard)
}

// holdLease gives a lease no time yet. Nothing expires during a load, and settle sets the time of those that last.
func (m *importer) holdLease(ctx context.Context, use livecopy.LeaseUse) error {
	keeper, holder := m.keeper(use), use.To.(*shard)
	if keeper == holder {
		_, err := keeper.Do(ctx, shardapi.OpLoad, shardapi.Load{Leases: []shardapi.LoadedLease{{ID: use.ID, TTL: 1}}}.Append(nil))
		return err
	}
	if err := m.HoldOnce(ctx, livecopy.LeaseUse{From: use.From, To: keeper, ID: use.ID}); err != nil {
		return err
	}
	return holder.Borrow(ctx, keeper.Shard, use.ID)
}

// settle gives every lease, with keys or not, its time in each shard that is still loading.
func (m *importer) settle(ctx context.Context) error {
	m.countClients(ctx)
	loads := map[*shard][]shardapi.LoadedLease{}
	for i, e := range m.etcds.all {
		leases, err := e.timedLeases(ctx, m.left[i].mayRenew())
		if err != nil {
			return err
		}
		for _, s := range m.targetsOf(e) {
			loads[s] = append(loads[s], leases...)
		}
	}
	return each(ctx, slices.Collect(maps.Keys(loads)), func(ctx context.Context, s *shard) error {
		if move, err := s.MoveState(ctx); err != nil || !move.Loading {
			return err
		}
		for leases := range slices.Chunk(loads[s], 10_000) {
			if _, err := s.Do(ctx, shardapi.OpLoad, shardapi.Load{Leases: leases}.Append(nil)); err != nil {
				return err
			}
		}
		return nil
	})
}

// targetsOf returns the shards that may be the keeper of an etcd's leases.
func (m *importer) targetsOf(e *etcd) (keepers []*shard) {
	for _, r := range m.Routes {
		if keeper := m.keeper(livecopy.LeaseUse{From: r.From, To: r.To}); r.From == e && !slices.Contains(keepers, keeper) {
			keepers = append(keepers, keeper)
		}
	}
	return keepers
}

// timedLeases returns a fenced etcd's leases with the time that each must be given. No fence stops
// keep-alives, which do not pass through etcd's log. So where clients renew, a lease has to
// outlast any renewal that etcd confirms before they have moved.
func (e *etcd) timedLeases(ctx context.Context, renewed bool) (leases []shardapi.LoadedLease, err error) {
	listed, err := e.currentLeases(ctx)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	err = each(ctx, listed, func(ctx context.Context, l clientv3.LeaseStatus) error {
		left, err := call(ctx, e, func(ctx context.Context) (*clientv3.LeaseTimeToLiveResponse, error) { return e.TimeToLive(ctx, l.ID) })
		if err != nil || left.GrantedTTL == 0 {
			return err
		}
		// etcd rounds the time down, and a lease must never end early.
		lease := shardapi.LoadedLease{ID: int64(l.ID), TTL: left.GrantedTTL, Remaining: time.Duration(max(left.TTL+1, 0)) * time.Second}
		if renewed && left.TTL >= 0 {
			lease.Remaining = time.Duration(left.GrantedTTL)*time.Second + timeToMove
		}
		mu.Lock()
		defer mu.Unlock()
		leases = append(leases, lease)
		return nil
	})
	return leases, err
}

// currentLeases lists every lease that was granted before the call. A member lists leases from its own
// state, however far behind that is, so a list counts only from one that has just served a linearizable read.
func (e *etcd) currentLeases(ctx context.Context) ([]clientv3.LeaseStatus, error) {
	for current := map[uint64]bool{}; ; {
		for range e.Endpoints() { // the client takes them in turn
			reply, err := e.get(ctx, exportMark)
			if err != nil {
				return nil, err
			}
			current[reply.Header.MemberId] = true
		}
		listed, err := call(ctx, e, e.Leases)
		if err != nil {
			return nil, err
		}
		if current[listed.MemberId] {
			return listed.Leases, nil
		}
	}
}
