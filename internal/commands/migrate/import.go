package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// An importer moves keys from etcd into a cluster that has none.
type importer struct {
	*transfer
	etcds  *etcdSide
	shards *shardSide
	config Etcds
	name   string // of the shards' load; it says which etcd holds what
	alarm  uint64 // the member ID in the alarms that this cluster raises

	watching bool      // the import has a watcher of its own on each etcd
	left     []clients // of each etcd, as last counted
}

// Import copies the etcds into a new cluster. Keys keep their revisions,
// versions and leases, and each shard opens at the revision of its etcd.
func Import(ctx context.Context, o Options) error {
	if o.Etcds.encrypted() && o.Trust == nil && !o.Insecure {
		return errors.New("etcd has TLS and the cluster has none, so anyone who reached it could read every Secret: give the cluster TLS, or add --insecure")
	}
	etcds, err := connectEtcds(ctx, o.Etcds)
	if err != nil {
		return err
	}
	defer etcds.close()
	shards := connectShards(o.Cluster, o.Trust)
	defer shards.close()
	m := &importer{etcds: etcds, shards: shards, config: o.Etcds, name: loadName(etcds), alarm: o.Cluster.EtcdID()}
	m.transfer = newTransfer(o.Cluster, etcds, shards, livecopy.SameInAll, o.Progress)
	m.Hold = m.holdLease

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
	if err := m.checkNoneLeftOut(ctx, o.Empty); err != nil {
		return err
	}
	if m.Vet, err = m.newVetter(ctx); err != nil {
		return err
	}
	err = each(ctx, shards.all, func(ctx context.Context, s *shard) error {
		_, err := s.Do(ctx, shardapi.OpBeginLoad, []byte(m.name))
		return err
	})
	if err != nil {
		return err
	}
	m.watching = true
	if err := run(ctx, o, m.transfer, m); err != nil || !o.CutOver {
		return err
	}
	m.reportClients(o.Progress)
	return nil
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
		move, err := s.MoveState(ctx)
		switch {
		case err != nil:
			return 0, 0, err
		case move.Load == m.name && move.Loading:
			begun++
		case move.Load == m.name:
			opened++
		case move.Loading:
			return 0, 0, fmt.Errorf("%v is loading from another source, %s: start again with a new cluster", s, move.Load)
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
		if err := m.settle(ctx); err != nil { // the closed shards' leases have been running down
			return err
		}
		if err := m.open(ctx); err != nil {
			return err
		}
	}
	fmt.Fprintln(o.Progress, "The import is complete.")
	m.countClients(ctx)
	if remain := m.reportClients(o.Progress); remain && !o.CutOver {
		return errors.New("clients may still be using etcd")
	}
	return nil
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
	revisions := map[livecopy.Store]int64{}
	for _, e := range m.etcds.all {
		revision, err := e.Revision(ctx)
		if err != nil {
			return err
		}
		for _, r := range m.Routes {
			if r.From == e {
				revisions[r.To] = max(revisions[r.To], revision)
			}
		}
	}
	err := all(m.shards.all, func(s *shard) error {
		_, err := s.Do(ctx, shardapi.OpEndLoad, codec.AppendInt(nil, revisions[s]))
		return err
	})
	// A second run that began just before the first shard opened may have lifted the fence.
	return errors.Join(err, m.fence(ctx))
}
