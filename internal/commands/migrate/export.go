package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// revisionLead is how far ahead of every shard a target etcd must start. etcd's
// API cannot set a key's revision, so this is what keeps revisions from going
// back, for as many writes as the shards may take until the cutover.
const revisionLead = 1_000_000_000

// An exporter moves a cluster's keys into etcds that have none.
type exporter struct {
	*transfer
	shards     *shardSide
	etcds      *etcdSide
	cutOver    bool            // by an earlier run, after which the fence is never lifted
	keepAlives context.Context // ends with the run
}

// Export copies the cluster into empty etcds. Keys keep their values and leases,
// and get revisions above any that they have had.
func Export(ctx context.Context, o Options) error {
	if o.Trust != nil && !o.Etcds.encrypted() && !o.Insecure {
		return errors.New("the cluster has TLS and the etcd has none, so anyone who reached it could read every Secret: give etcd TLS, or add --insecure")
	}
	etcds, err := connectEtcds(ctx, o.Etcds)
	if err != nil {
		return err
	}
	defer etcds.close()
	shards := connectShards(o.Cluster, o.Trust)
	defer shards.close()
	m := &exporter{transfer: newTransfer(o.Cluster, shards, etcds, livecopy.SameContent, o.Progress), shards: shards, etcds: etcds, keepAlives: ctx}
	m.Hold = m.holdLease

	if m.cutOver, err = m.isCutOver(ctx); err != nil {
		return err
	}
	// An earlier run may have died in its freeze.
	if err := m.unfence(ctx); err != nil {
		return err
	}
	switch inUse, err := m.findEtcdInUse(ctx); {
	case err != nil:
		return err
	case inUse != nil && m.cutOver:
		fmt.Fprintf(o.Progress, "An export has already fenced the cluster, and %v holds keys. Nothing was copied.\n", inUse)
		return m.open(ctx)
	case inUse != nil:
		return fmt.Errorf("%v holds keys, and an export needs an empty one", inUse)
	}
	if err := m.claimEtcds(ctx); err != nil {
		return err
	}
	return run(ctx, o, m.transfer, m)
}

// Reopen lifts the fence that an export has left around a cluster.
func Reopen(ctx context.Context, cluster *topology.Cluster, store *trust.Store) error {
	shards := connectShards(cluster, store)
	defer shards.close()
	return shards.fenceAll(ctx, shardapi.Open)
}

func (m *exporter) isCutOver(ctx context.Context) (cutOver bool, err error) {
	for _, s := range m.shards.all {
		move, err := s.MoveState(ctx)
		if err != nil {
			return false, err
		}
		if move.Loading {
			return false, fmt.Errorf("%v is still loading", s)
		}
		cutOver = cutOver || slices.ContainsFunc(move.Fences, func(f shardapi.Fence) bool {
			return f.Level == shardapi.NoAccess && len(f.Keys.Start)+len(f.Keys.End) == 0
		})
	}
	return cutOver, nil
}

// findEtcdInUse returns a target that holds keys which are not this cluster's unfinished copy, or nil.
func (m *exporter) findEtcdInUse(ctx context.Context) (*etcd, error) {
	for _, e := range m.etcds.all {
		keys, err := e.count(ctx, allKeys)
		if err != nil {
			return nil, err
		}
		mark, err := e.get(ctx, exportMark)
		if err != nil {
			return nil, err
		}
		if keys > 0 && (len(mark.Kvs) == 0 || string(mark.Kvs[0].Value) != m.shards.cluster.ID) {
			return e, nil
		}
	}
	return nil, nil
}

func (m *exporter) claimEtcds(ctx context.Context) error {
	if err := m.checkLead(ctx, revisionLead/2); err != nil {
		return err
	}
	return each(ctx, m.etcds.all, func(ctx context.Context, e *etcd) error {
		return e.Write(ctx, []keyValue{{Key: []byte(exportMark), Value: []byte(m.shards.cluster.ID), Version: 1}})
	})
}

// checkLead fails unless each etcd was at least lead revisions ahead of every shard's present one when its copy began.
func (m *exporter) checkLead(ctx context.Context, lead int64) error {
	var highest int64
	for _, s := range m.shards.all {
		revision, err := s.Revision(ctx)
		if err != nil {
			return err
		}
		highest = max(highest, revision)
	}
	for _, e := range m.etcds.all {
		mark, err := e.get(ctx, exportMark)
		if err != nil {
			return err
		}
		began := mark.Header.Revision
		if len(mark.Kvs) > 0 {
			began = mark.Kvs[0].CreateRevision
		}
		if began < highest+lead {
			return fmt.Errorf("%v starts at revision %d, and the cluster has reached %d, so resource versions could go back: "+
				"make the etcd from an empty snapshot with etcdutl snapshot restore --mark-compacted --bump-revision %d",
				e, began, highest, highest+revisionLead)
		}
	}
	return nil
}

// holdLease grants a lease its whole TTL, and renews it until the run ends. So
// it ends late by less than its TTL, as after any of etcd's own elections.
func (m *exporter) holdLease(ctx context.Context, use livecopy.LeaseUse) error {
	var left pb.LeaseTimeToLiveResponse
	from := use.From.(*shard).planned
	for _, s := range append([]*topology.Shard{from}, m.shards.cluster.Lenders(from)...) { // the first may hold only a copy
		if left.GrantedTTL == 0 {
			if err := m.shards.of[s].ask(ctx, shardapi.OpLeaseTimeToLive, &pb.LeaseTimeToLiveRequest{ID: use.ID}, &left); err != nil {
				return err
			}
		}
	}
	const endedTTL = 60 // for a lease that has just ended, whose keys' deletions are on their way
	e := use.To.(*etcd)
	_, err := call(ctx, e, func(ctx context.Context) (*pb.LeaseGrantResponse, error) {
		reply, err := clientv3.RetryLeaseClient(e.Client).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: use.ID, TTL: cmp.Or(left.GrantedTTL, endedTTL)})
		return reply, rpctypes.Error(err)
	})
	if err != nil && !errors.Is(err, rpctypes.ErrLeaseExist) {
		return err
	}
	_, err = e.KeepAlive(m.keepAlives, clientv3.LeaseID(use.ID)) // the client drops answers that nobody reads
	return e.named(err)
}

// settle brings over the leases that have no keys, which go to the main etcd.
func (m *exporter) settle(ctx context.Context) error {
	withKeys := map[livecopy.LeaseUse]bool{}
	for _, use := range m.Held() {
		withKeys[livecopy.LeaseUse{From: use.From, ID: use.ID}] = true
	}
	err := each(ctx, m.shards.all, func(ctx context.Context, s *shard) error {
		var listed pb.LeaseLeasesResponse
		if err := s.ask(ctx, shardapi.OpLeaseLeases, &pb.LeaseLeasesRequest{}, &listed); err != nil {
			return err
		}
		return each(ctx, listed.Leases, func(ctx context.Context, l *pb.LeaseStatus) error {
			if withKeys[livecopy.LeaseUse{From: s, ID: l.ID}] {
				return nil
			}
			return m.HoldOnce(ctx, livecopy.LeaseUse{From: s, To: m.etcds.all[0], ID: l.ID})
		})
	})
	if err != nil {
		return err
	}
	return errors.Join(m.renewLeases(ctx), m.checkLead(ctx, 0))
}

// renewLeases makes each lease outlast any renewal that the cluster confirmed before its fence.
func (m *exporter) renewLeases(ctx context.Context) error {
	return each(ctx, m.Held(), func(ctx context.Context, use livecopy.LeaseUse) error {
		e := use.To.(*etcd)
		_, err := e.KeepAliveOnce(ctx, clientv3.LeaseID(use.ID))
		return e.named(err)
	})
}

func (s *shardSide) fenceAll(ctx context.Context, level shardapi.FenceLevel) error {
	return all(s.all, func(each *shard) error {
		_, err := each.Do(ctx, shardapi.OpFence, shardapi.Fence{Level: level}.Append(nil))
		return err
	})
}

func (m *exporter) committed() bool { return m.cutOver }

func (m *exporter) fence(ctx context.Context) error {
	if m.cutOver {
		return m.shards.fenceAll(ctx, shardapi.NoAccess)
	}
	return m.shards.fenceAll(ctx, shardapi.NoWrites)
}

func (m *exporter) unfence(ctx context.Context) error {
	if m.cutOver {
		return nil
	}
	return m.shards.fenceAll(ctx, shardapi.Open)
}

// open stops the cluster's reads too, which would now go stale, and removes this cluster's marks.
func (m *exporter) open(ctx context.Context) error {
	if err := m.shards.fenceAll(ctx, shardapi.NoAccess); err != nil {
		return err
	}
	return all(m.etcds.all, func(e *etcd) error {
		_, err := call(ctx, e, func(ctx context.Context) (*clientv3.TxnResponse, error) {
			return e.Txn(ctx).If(clientv3.Compare(clientv3.Value(exportMark), "=", m.shards.cluster.ID)).Then(clientv3.OpDelete(exportMark)).Commit()
		})
		return err
	})
}
