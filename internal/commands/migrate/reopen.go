package migrate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// reopenGap is for an etcd that began beyond where a restore would. In a restore's
// reckoning it is only a minute, so that a later one begins higher still.
const reopenGap = 1 << 36

// Reopen lifts the fence that an export has left around a cluster. After a cutover clients
// may have seen etcd's revisions, so every shard goes past those before any opens.
// They may also have put keys on their leases there, so those become unrenewable.
func Reopen(ctx context.Context, client *adminapi.Client, acceptDataLoss bool) error {
	shards := connectShards(client.Cluster, client.Trust)
	defer shards.close()
	if err := shards.endImport(ctx, client, acceptDataLoss); err != nil {
		return err
	}
	found, err := shards.exported(ctx) // before an import is disturbed
	if err == nil && found.closed > 0 {
		err = checkAllHeedReopening(ctx, client)
	}
	if err != nil {
		return err
	}
	if _, err := shards.takeOver(ctx); err != nil {
		return err
	}
	found, err = shards.exported(ctx)
	if err == nil && found.closed > 0 {
		leap := shardapi.Leap{Epoch: uint64(time.Now().Unix()), Past: slices.Max(append(found.to.Revisions, 0)), Gap: reopenGap}
		err = all(found.fenced, func(s *shard) error {
			return s.stepPastLeases(ctx, shardapi.Step{Op: shardapi.OpLeap, Body: leap.Append(nil)}, found.to)
		})
	}
	if err != nil {
		return err
	}
	return shards.stepAll(ctx, fenceStep(shardapi.Open))
}

// stepPastLeases takes a step in a shard that grants no lease meanwhile, and with it makes those that it has unrenewable.
func (s *shard) stepPastLeases(ctx context.Context, step shardapi.Step, record handover) error {
	facts, err := s.LeaseFacts(ctx, 0)
	if err != nil {
		return err
	}
	record.FirstRenewable = facts.LastSerial + 1
	step.Outcome = record.String()
	return s.Step(ctx, step)
}

// endImport opens the shards that an import is loading, with the keys that they have. Only the operator
// knows whether they were recovered from a log before its cutover, or whether it has yet to cut over.
func (s *shardSide) endImport(ctx context.Context, client *adminapi.Client, acceptDataLoss bool) error {
	var closed []*shard
	for _, each := range s.all {
		switch move, err := each.MoveState(ctx); {
		case err != nil:
			return err
		case !move.Loading:
		case move.Load == shardapi.SplitLoad:
			return fmt.Errorf("%v is still loading: repeat `keyspace split`", each)
		case !acceptDataLoss:
			return fmt.Errorf("%v is still loading, and may lack any of etcd's keys: finish the import with `keyspace import --cut-over`. "+
				"If that had ended, and the shard has been recovered since, add --accept-data-loss to serve what it has", each)
		default:
			closed = append(closed, each)
		}
	}
	if len(closed) == 0 {
		return nil
	}
	if err := checkAllHeedReopening(ctx, client); err != nil {
		return err
	}
	if _, err := s.takeOver(ctx); err != nil {
		return err
	}
	return all(closed, func(each *shard) error {
		// It opens in a later epoch, as every shard does that may have lost writes.
		return each.stepPastLeases(ctx, shardapi.Step{Op: shardapi.OpEndLoad, Body: codec.AppendInt(nil, shardapi.RevisionsPerEpoch)}, handover{})
	})
}
