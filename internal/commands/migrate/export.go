package migrate

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// revisionLead is how far ahead of every shard a target etcd must start. etcd's
// API cannot set a key's revision, so this is what keeps revisions from going
// back, for as many writes as the shards may take until the cutover.
const revisionLead = 1_000_000_000

const exportAgain = "stop the etcd of its cutover and run `keyspace reopen` first"

// An exporter moves a cluster's keys into etcds that have none.
type exporter struct {
	*transfer
	shards     *shardSide
	etcds      *etcdSide
	cutOver    bool                     // by an earlier run, after which the fence is never lifted
	keepAlives context.Context          // ends with the run
	granted    sync.Map                 // an etcdLease to its *grant
	lasting    map[etcdLease]shardLease // the leases that the fenced cluster has
	standIn    int64                    // the ID of the lease that keys have in a target once their own has ended
	attached   attachments
	successors successors
	options    Options
	warning    sync.Once // of a key that is no object
}

// Export copies the cluster into empty etcds. Keys keep their values and leases,
// and get revisions above any that they have had. It cuts over only if all of them are Kubernetes' objects.
func Export(ctx context.Context, o Options) error {
	if _, plain := o.Etcds.encryption(); plain && o.Trust != nil && !o.Insecure {
		return errors.New("the cluster has TLS and the etcd has none, so anyone who reached it could read every Secret: give etcd TLS, or add --insecure")
	}
	etcds, err := connectEtcds(ctx, o.Etcds)
	if err != nil {
		return err
	}
	defer etcds.close()
	shards := connectShards(o.Cluster, o.Trust)
	defer shards.close()
	m := &exporter{transfer: newTransfer(o.Cluster, shards, etcds, livecopy.SameContent, o.Progress), shards: shards, etcds: etcds, keepAlives: ctx, options: o}
	m.standIn = 1 + rand.Int64N(math.MaxInt64)
	m.Vet, m.Hold, m.Note, m.Tidy = m.requireObject, m.holdLease, m.note, m.releaseEndedLeases

	if _, err := shards.takeOver(ctx); err != nil {
		return err
	}
	earlier, err := shards.exported(ctx)
	if err != nil {
		return err
	}
	m.cutOver = earlier.closed > 0
	if m.successors.mayBeNeeded, err = shards.mayHaveLostWrites(ctx); err != nil {
		return err
	}
	// An earlier run may have died in its freeze.
	if err := m.unfence(ctx); err != nil {
		return err
	}
	if m.cutOver { // or between two groups' confirmations, and a lapse would supersede this run
		if err := all(earlier.fenced, func(s *shard) error { return s.Step(ctx, fenceStep(earlier.level[s])) }); err != nil {
			return err
		}
	}
	inUse, err := m.readMarks(ctx)
	if err == nil && m.cutOver {
		err = m.checkSameEtcds(ctx, earlier.to)
	}
	// The marks come first and go last. So once any shard has closed, an etcd with none may be in service, even if its clients have left it no key.
	unmarked := slices.ContainsFunc(etcds.all, func(e *etcd) bool { return e.mark == 0 })
	switch closed, recorded := earlier.closed == len(shards.all), earlier.to.Etcds != ""; {
	case err != nil:
		return err
	case inUse != nil && closed:
		fmt.Fprintf(o.Progress, "An export has already fenced the cluster, and %v holds keys. Nothing was copied.\n", inUse)
		return m.removeMarks(ctx)
	case inUse != nil:
		return fmt.Errorf("%v holds keys, and an export needs an empty one", inUse)
	case unmarked && closed && recorded:
		fmt.Fprintf(o.Progress, "An export has already cut over to this etcd. Nothing was copied. To export the cluster again, %s.\n", exportAgain)
		return m.removeMarks(ctx)
	case unmarked && m.cutOver:
		return errors.New("the cluster has cut over to an etcd, and this one does not hold that export's unfinished copy: to export it again, " + exportAgain)
	}
	if err := m.claimEtcds(ctx); err != nil {
		return err
	}
	if err := all(etcds.all, func(e *etcd) error { return e.checkNoCallIsLost(ctx) }); err != nil {
		return err
	}
	if o.CutOver && !m.cutOver {
		if err := shards.checkMovable(ctx); err != nil {
			return err
		}
		if err := shards.prepareLeases(ctx, m.Say); err != nil {
			return err
		}
	}
	return run(ctx, o, m.transfer, m)
}

// requireObject refuses a key whose clients may go by its revisions or version, as those of locks, elections and queues do.
// etcd's API can set neither. kube-apiserver only needs revisions not to go back. A run that makes no cutover only warns.
func (m *exporter) requireObject(kv *keyValue) error {
	if isObject(m.cluster, kv) {
		return nil
	}
	err := fmt.Errorf("the key %q is not an object of Kubernetes, and would lose its revisions and version, so a lock could get two holders: "+
		"use `keyspace export --snapshot FILE --cut-over`, which keeps them, or stop the clients of all such keys and delete the keys before you cut over", kv.Key)
	if m.options.CutOver {
		return err
	}
	m.warning.Do(func() { m.Say("%v", err) })
	return nil
}

// An exportState is what exports have left in the shards.
type exportState struct {
	fenced []*shard
	level  map[*shard]shardapi.FenceLevel // of each one's fence; a striped shard has its ordering group's
	closed int                            // of the fenced, by a cutover
	to     handover                       // of that cutover
}

func (s *shardSide) exported(ctx context.Context) (found exportState, err error) {
	found.level = map[*shard]shardapi.FenceLevel{}
	for _, each := range s.all {
		move, err := each.MoveState(ctx)
		if err != nil {
			return found, err
		}
		if move.Loading {
			return found, fmt.Errorf("%v is still loading", each)
		}
		if slices.ContainsFunc(move.Fences, func(f shardapi.Fence) bool { return len(f.Keys.Start)+len(f.Keys.End) > 0 }) {
			return found, fmt.Errorf("a split has fenced off keys of %v, so they may be in a shard that this command does not know: see `keyspace status`", each)
		}
		if len(move.Fences) == 0 {
			continue
		}
		found.level[each] = move.Fences[0].Level
		if found.fenced = append(found.fenced, each); move.Fences[0].Level == shardapi.NoAccess {
			found.closed++
			if err := found.to.read(each, move); err != nil {
				return found, err
			}
		}
	}
	return found, nil
}

// checkSameEtcds refuses other etcds than a cutover was to. They would lack the keys, or issue the same revisions again.
func (m *exporter) checkSameEtcds(ctx context.Context, cutover handover) error {
	now, err := m.etcds.handover(ctx)
	if err != nil || cutover.Etcds == "" {
		return err
	}
	reached := func(now, then int64) bool { return now >= then }
	if now.Etcds != cutover.Etcds || !slices.EqualFunc(now.Revisions, cutover.Revisions, reached) {
		return fmt.Errorf("the cluster has cut over to another etcd, %s at revision %v: to export it again, %s", cutover.Etcds, cutover.Revisions, exportAgain)
	}
	return nil
}

// readMarks notes each target's mark. It returns a target that holds keys which are not this cluster's unfinished copy, or nil.
func (m *exporter) readMarks(ctx context.Context) (inUse *etcd, err error) {
	for _, e := range m.etcds.all {
		keys, err := e.count(ctx, allKeys)
		if err != nil {
			return nil, err
		}
		mark, err := e.get(ctx, exportMark)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(mark.Kvs, func(kv *mvccpb.KeyValue) bool { return string(kv.Value) == m.cluster.ID }) {
			e.mark = mark.Kvs[0].ModRevision
		} else if keys > 0 {
			inUse = e
		}
	}
	return inUse, nil
}

// claimEtcds writes each mark anew, which ends the writes of every earlier run.
func (m *exporter) claimEtcds(ctx context.Context) error {
	if err := m.checkLead(ctx, revisionLead/2); err != nil {
		return err
	}
	return each(ctx, m.etcds.all, func(ctx context.Context, e *etcd) (err error) {
		asFound := markIsAt(e.mark)
		if e.mark == 0 { // it has no mark after a cutover either
			asFound = clientv3.Compare(clientv3.CreateRevision("\x00").WithRange("\x00"), "=", 0)
		}
		e.mark, err = e.commit(ctx, asFound, clientv3.OpPut(exportMark, m.cluster.ID))
		return err
	})
}

// checkLead fails unless each etcd was at least lead revisions ahead of every shard's present one when its copy began.
func (m *exporter) checkLead(ctx context.Context, lead int64) error {
	highest, err := m.shards.highestRevision(ctx)
	if err != nil {
		return err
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

func (m *exporter) committed() bool { return m.cutOver }

func (m *exporter) fence(ctx context.Context) error {
	if m.cutOver {
		return m.close(ctx)
	}
	return m.shards.fenceWrites(ctx)
}

func (m *exporter) unfence(ctx context.Context) error {
	if m.cutOver {
		return nil
	}
	return m.shards.stepAll(ctx, fenceStep(shardapi.Open))
}

func (m *exporter) close(ctx context.Context) error {
	to, err := m.etcds.handover(ctx)
	if err != nil {
		return err
	}
	return m.shards.closeFor(ctx, to)
}

// retire has nothing to do, since open closes the shards first.
func (m *exporter) retire(context.Context) error { return nil }

func (m *exporter) open(ctx context.Context) error {
	if err := m.close(ctx); err != nil {
		return err
	}
	if err := m.shards.endWatches(ctx); err != nil {
		return err
	}
	return m.removeMarks(ctx)
}

func (m *exporter) removeMarks(ctx context.Context) error {
	return all(m.etcds.all, func(e *etcd) error {
		if e.mark == 0 {
			return nil
		}
		return e.Write(ctx, []keyValue{{Key: []byte(exportMark)}})
	})
}
