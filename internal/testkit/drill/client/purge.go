package client

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/commands/purge"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// purgeStepKeys is more than an operator's purge takes, since the drill's keys have no other users by then.
const purgeStepKeys = 5000

// Purge deletes every key with a prefix, a few thousand at a time.
func (p *Pool) Purge(ctx context.Context, prefix string) error {
	return purge.Purge{
		List: func(ctx context.Context, rest shardapi.KeyRange) (keys [][]byte, err error) {
			page, err := p.Range(ctx, &pb.RangeRequest{Key: rest.Start, RangeEnd: rest.End, Limit: purgeStepKeys, KeysOnly: true})
			for _, kv := range page.GetKvs() {
				keys = append(keys, kv.Key)
			}
			return keys, err
		},
		Delete: func(ctx context.Context, step shardapi.KeyRange) error {
			request := &pb.DeleteRangeRequest{Key: step.Start, RangeEnd: step.End}
			if err := p.Call(ctx, pb.KV_DeleteRange_FullMethodName, request, new(pb.DeleteRangeResponse)); err != nil {
				return fmt.Errorf("delete from %s: %w", step.Start, err)
			}
			return nil
		},
	}.Run(ctx, shardapi.KeyRange{Start: []byte(prefix), End: PrefixEnd(prefix)})
}
