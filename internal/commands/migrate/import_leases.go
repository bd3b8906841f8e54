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

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// timeToMove is how long etcd may run on, and confirm keep-alives, once the leases have been given their time.
const timeToMove = time.Minute

// keeper returns the shard that times an etcd's leases. They span shards, as on the unified port,
// unless they are of an override that goes to one shard. Then they are that shard's, as on its own port.
func (m *importer) keeper(e *etcd) *shard {
	if targets := m.targetsOf(e); e != m.etcds.all[0] && len(targets) == 1 {
		return targets[0]
	}
	return m.shards.home()
}

// holdLease gives a lease no time yet. Nothing expires during a load, and settle sets the time of those that last.
func (m *importer) holdLease(ctx context.Context, use livecopy.LeaseUse) error {
	keeper, holder := m.keeper(use.From.(*etcd)), use.To.(*shard)
	if keeper == holder {
		return keeper.loadLeases(ctx, []shardapi.LoadedLease{{ID: use.ID, TTL: 1}})
	}
	if err := m.HoldOnce(ctx, livecopy.LeaseUse{From: use.From, To: keeper, ID: use.ID}); err != nil {
		return err
	}
	err := holder.TakePart(ctx, keeper.Shard, use.ID)
	if errors.Is(err, livecopy.ErrOtherLease) {
		return fmt.Errorf("lease %x: %w, from an earlier run. An earlier release cut an override's leases into one for each shard, "+
			"and such a copy cannot be continued: start again with a new cluster", use.ID, err)
	}
	return err
}

// noteLease finds kube-apiserver's leases, which it never renews. Any other's first keep-alive may be yet to come.
func (m *importer) noteLease(kv *keyValue) {
	if kv.Lease != 0 && isObject(m.cluster, kv) {
		m.apiservers.LoadOrStore(kv.Lease, true)
	}
}

func (s *shard) loadLeases(ctx context.Context, leases []shardapi.LoadedLease) error {
	for batch := range slices.Chunk(leases, 10_000) {
		if err := s.Step(ctx, shardapi.Step{Op: shardapi.OpLoad, Body: shardapi.Load{Leases: batch}.Append(nil)}); err != nil {
			return err
		}
	}
	return nil
}

func (m *importer) checkLeases(ctx context.Context) error {
	if len(m.etcds.all) == 1 {
		return nil
	}
	owners := map[clientv3.LeaseID]*etcd{}
	for _, e := range m.etcds.all {
		listed, err := e.currentLeases(ctx)
		if err != nil {
			return err
		}
		for _, l := range listed {
			if other := owners[l.ID]; other != nil {
				return fmt.Errorf("%v and %v both have a lease %x, and the cluster would take the two for one: "+
					"if they are one etcd, name it by the same endpoints, and otherwise revoke one of the leases", other, e, l.ID)
			}
			owners[l.ID] = e
		}
	}
	return nil
}

// settle gives every lease, with keys or not, its time in each shard that is still loading.
// Any other lease there has ended in etcd since it was copied, and is left no time, whatever an earlier run gave it.
func (m *importer) settle(ctx context.Context) error {
	if m.standBy != nil { // this run has just raised the fence, and keys may have been written since its first look
		if err := m.checkOverrides(ctx); err != nil {
			return err
		}
	}
	if err := m.checkLeases(ctx); err != nil {
		return err
	}
	m.settledAt = time.Now()
	loads, lasting := map[*shard][]shardapi.LoadedLease{}, map[livecopy.LeaseUse]bool{}
	split := map[*shard][]shardapi.LoadedLease{} // each of these times its own part of a lease, if it has one
	for _, e := range m.etcds.all {
		renewers := e.mayHaveRenewers(ctx, m.options.Etcds)
		leases, err := e.timedLeases(ctx, func(id int64) bool {
			_, unrenewed := m.apiservers.Load(id)
			return !unrenewed || renewers
		})
		if err != nil {
			return err
		}
		keeper := m.keeper(e)
		loads[keeper] = append(loads[keeper], leases...)
		for _, s := range m.targetsOf(e) {
			if s != keeper {
				split[s] = append(split[s], leases...)
			}
		}
		for _, l := range leases {
			lasting[livecopy.LeaseUse{From: e, ID: l.ID}] = true
		}
	}
	ended := slices.DeleteFunc(m.Held(), func(use livecopy.LeaseUse) bool { return lasting[livecopy.LeaseUse{From: use.From, ID: use.ID}] })
	if err := each(ctx, ended, requireNoKeys); err != nil {
		return err
	}
	return each(ctx, m.shards.all, func(ctx context.Context, s *shard) error {
		if move, err := s.MoveState(ctx); err != nil || !move.Loading || move.Opening {
			return err
		}
		others, err := s.TimedLeases(ctx)
		if err != nil {
			return err
		}
		leases := loads[s]
		for _, l := range split[s] {
			if _, has := others[l.ID]; has {
				leases = append(leases, l)
			}
		}
		for _, l := range leases {
			delete(others, l.ID)
		}
		for id := range others {
			leases = append(leases, shardapi.LoadedLease{ID: id, TTL: 1})
		}
		return s.loadLeases(ctx, leases)
	})
}

// dropEndedLeases has nothing to do: they have no time, and expire as their shard opens.
func (m *importer) dropEndedLeases(context.Context) error { return nil }

// requireNoKeys is for a lease that etcd does not have. A key that still names it would last for ever there, and not a moment here.
func requireNoKeys(ctx context.Context, use livecopy.LeaseUse) error {
	var left pb.LeaseTimeToLiveResponse
	err := use.To.(*shard).ask(ctx, shardapi.OpMoveTimeToLive, &pb.LeaseTimeToLiveRequest{ID: use.ID, Keys: true}, &left)
	if err == nil && len(left.Keys) > 0 {
		err = fmt.Errorf("the key %q has the lease %x, which %v does not have: delete the key there, or put it again", left.Keys[0], use.ID, use.From)
	}
	return err
}

// targetsOf returns the shards that take an etcd's keys.
func (m *importer) targetsOf(e *etcd) (targets []*shard) {
	for _, r := range m.Routes {
		if to := r.To.(*shard); r.From == e && !slices.Contains(targets, to) {
			targets = append(targets, to)
		}
	}
	return targets
}

// timedLeases returns a fenced etcd's leases with the time that each must be given. No fence stops
// keep-alives, which do not pass through etcd's log. So if a client may renew it, a lease has to
// outlast any renewal that etcd confirms before it is stopped.
func (e *etcd) timedLeases(ctx context.Context, mayRenew func(id int64) bool) (leases []shardapi.LoadedLease, err error) {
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
		// One that has run out is no exception: the fence stops its revocation, and etcd's next leader gives it its whole TTL (lessor.Promote).
		if mayRenew(lease.ID) {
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
