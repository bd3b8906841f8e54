package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// An importer moves keys from etcd into a cluster that has none.
type importer struct {
	*transfer
	etcds   *etcdSide
	shards  *shardSide
	options Options
	name    string // of the shards' load
	run     uint64 // this one's number, or the last one's if this has nothing to write

	standBy *standBy // from just before the fence
	inDoubt bool     // some etcd did not say that it had raised the fence

	settledAt time.Time // no later than the leases were given their time

	apiservers sync.Map // has the ID of each lease that one of Kubernetes' objects has had
}

// Import copies the etcds into a new cluster. Keys keep their revisions,
// versions and leases, and each shard opens just past the revision of its etcd.
func Import(ctx context.Context, o Options) error {
	if encrypted, _ := o.Etcds.encryption(); encrypted && o.Trust == nil && !o.Insecure {
		return errors.New("etcd has TLS and the cluster has none, so anyone who reached it could read every Secret: give the cluster TLS, or add --insecure")
	}
	etcds, err := connectEtcds(ctx, o.Etcds)
	if err != nil {
		return err
	}
	defer etcds.close()
	shards := connectShards(o.Cluster, o.Trust)
	defer shards.close()
	m := &importer{etcds: etcds, shards: shards, options: o, name: etcds.name()}
	m.transfer = newTransfer(o.Cluster, etcds, shards, livecopy.SameInAll, o.Progress)
	m.Hold, m.Note = m.holdLease, m.noteLease

	found, err := m.takeOver(ctx)
	switch {
	case err != nil:
		return err
	case found.opened > 0:
		return m.finishEarlierRun(ctx, o, found)
	case found.loading == len(shards.all):
		// An earlier run may have died in its freeze. No shard is open, and that run can open none, so etcd can go back to work.
		if err := m.unfence(ctx); err != nil {
			return err
		}
	}
	for _, check := range []func(context.Context) error{m.checkEveryResourceIsCopied, m.checkLeases, m.checkOverrides} {
		if err := check(ctx); err != nil {
			return err
		}
	}
	if m.Vet, err = m.newVetter(ctx); err != nil {
		return err
	}
	err = each(ctx, shards.all, func(ctx context.Context, s *shard) error {
		return s.Step(ctx, shardapi.Step{Op: shardapi.OpBeginLoad, Body: []byte(m.name)})
	})
	if err != nil {
		return err
	}
	return run(ctx, o, m.transfer, m)
}

// A survey is how far earlier runs have come.
type survey struct {
	// A shard is loading from the start of this import until all of it serves, and opened once any of it may.
	loading, opened int
	run             uint64
	cutover         handover
}

// takeOver supersedes earlier runs, unless they have left nothing to do, and returns what they did.
func (m *importer) takeOver(ctx context.Context) (found survey, err error) {
	if found, err = m.survey(ctx); err != nil || found.opened > 0 && found.loading == 0 {
		m.run = found.run
		return found, err
	}
	if m.run, err = m.shards.takeOver(ctx); err != nil {
		return found, err
	}
	return m.survey(ctx)
}

// survey fails, before any shard is closed to clients, if one of them holds anything but this import.
func (m *importer) survey(ctx context.Context) (found survey, err error) {
	for _, e := range m.etcds.all {
		if e.id == m.shards.cluster.EtcdID() {
			return found, fmt.Errorf("%v is this Keyspace cluster itself", e)
		}
	}
	for _, s := range m.shards.all {
		move, err := s.MoveState(ctx)
		switch found.run = max(found.run, move.Run.Number); {
		case err != nil:
		case move.Load == m.name:
			if move.Loading {
				found.loading++
			}
			if !move.Loading || move.Opening {
				found.opened++
				err = found.cutover.read(s, move)
			}
		case move.Loading:
			err = fmt.Errorf("%v is loading from another source, %s: start again with a new cluster", s, move.Load)
		default:
			err = s.requireEmpty(ctx)
		}
		if err != nil {
			return found, err
		}
	}
	return found, nil
}

func (s *shard) requireEmpty(ctx context.Context) error {
	var leases map[int64]shardapi.OwnLease
	keys, err := s.count(ctx, allKeys)
	if err == nil {
		leases, err = s.ownLeases(ctx)
	}
	if err == nil && keys+int64(len(leases)) > 0 {
		err = fmt.Errorf("%v holds %d keys and %d leases, and an import needs a new cluster", s, keys, len(leases))
	}
	return err
}

// finishEarlierRun opens the remaining shards. All had their keys before the first was opened.
func (m *importer) finishEarlierRun(ctx context.Context, o Options, found survey) error {
	cutover, err := m.checkUnchanged(ctx, found.cutover)
	if err != nil {
		return err
	}
	if found.loading > 0 {
		if err := m.checkMembers(ctx); err != nil {
			return err
		}
		if err := m.settle(ctx); err != nil { // the closed shards' leases have been running down
			return err
		}
		if err := m.awaitStop(ctx, cutover); err != nil {
			return err
		}
		if err := m.openAt(ctx, cutover); err != nil {
			return err
		}
		fmt.Fprintln(o.Progress, "The import is complete. Point the clients at the target now.")
		return nil
	}
	fmt.Fprintln(o.Progress, "The import is complete. Stop etcd, which gives old answers to any client that still reaches it.")
	return nil
}

// checkUnchanged fails unless the etcds are fenced, and stand where they did at a cutover. It returns where that is.
func (m *importer) checkUnchanged(ctx context.Context, cutover handover) (handover, error) {
	const advice = "so the cluster may lack its writes. To import it, start again with a new cluster"
	for _, e := range m.etcds.all {
		switch alarms, err := m.alarms(ctx, e); {
		case err != nil:
			return cutover, err
		case len(alarms) == 0:
			return cutover, fmt.Errorf("an import has opened this cluster, but %v is not fenced, %s", e, advice)
		}
	}
	now, err := m.etcds.handover(ctx)
	if err == nil && cutover.Etcds != "" && !slices.Equal(now.Revisions, cutover.Revisions) {
		err = fmt.Errorf("etcd is at revision %v, and was at %v at the cutover, %s", now.Revisions, cutover.Revisions, advice)
	}
	return now, err
}

// committed is false, since a run that finds a shard open has no cutover to make.
func (m *importer) committed() bool { return false }

// copied returns where the copy of each etcd stands.
func (m *importer) copied() handover {
	cutover := handover{Etcds: m.name}
	for _, e := range m.etcds.all {
		cutover.Revisions = append(cutover.Revisions, m.Copied(e))
	}
	return cutover
}

func (m *importer) open(ctx context.Context) error {
	m.standBy.dismiss()
	return m.openAt(ctx, m.copied())
}

func (m *importer) openAt(ctx context.Context, cutover handover) error {
	err := all(m.shards.all, func(s *shard) error { return m.openShard(ctx, s, cutover) })
	if err != nil {
		return fmt.Errorf("start etcd, which stays fenced, before you repeat the command: %w", err)
	}
	return nil
}

// openShard opens a shard past its etcds' last revisions, and past those that its load took. A watch may start
// where its shard opens, and there is no event to give for etcd's last change.
func (m *importer) openShard(ctx context.Context, s *shard, cutover handover) error {
	move, err := s.MoveState(ctx)
	if err != nil {
		return err
	}
	reached, err := s.Revision(ctx)
	if err != nil {
		return err
	}
	cutover.Opening = shardapi.Opening{OpenedAt: reached + 1}
	for _, r := range m.Routes {
		if r.To == s {
			last := cutover.Revisions[slices.Index(m.etcds.all, r.From.(*etcd))]
			cutover.OpenedAt, cutover.Imported = max(cutover.OpenedAt, last+1), append(cutover.Imported, shardapi.ImportedRange{Keys: r.Keys, Last: last})
		}
	}
	step := shardapi.Step{Op: shardapi.OpEndLoad, Body: codec.AppendInt(nil, cutover.OpenedAt)}
	if move.Loading && !move.Opening { // or else it opened at an earlier revision, and has that record
		step.Outcome = cutover.String()
	}
	return s.Step(ctx, step)
}
