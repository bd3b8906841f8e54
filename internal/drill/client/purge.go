package client

import (
	"bytes"
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// purgeStepKeys bounds one deletion, so that it does not hold the store up.
const purgeStepKeys = 5000

// Purge deletes every key with a prefix, a few thousand at a time. No step
// spans two namespaces, which may be in different partitions.
func (p *Pool) Purge(ctx context.Context, prefix string) error {
	for {
		page, err := p.Range(ctx, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: PrefixEnd(prefix), Limit: purgeStepKeys, KeysOnly: true})
		if err != nil || len(page.Kvs) == 0 {
			return err
		}
		for kvs := page.Kvs; len(kvs) > 0; {
			first := kvs[0].Key
			n, namespace := 1, first[:bytes.LastIndexByte(first, '/')+1]
			for n < len(kvs) && bytes.HasPrefix(kvs[n].Key, namespace) {
				n++
			}
			last := kvs[n-1].Key
			if !bytes.HasPrefix(first, []byte(prefix)) || !bytes.HasPrefix(last, []byte(prefix)) {
				return fmt.Errorf("%w: asked for %s, got %q to %q", ErrWrongList, prefix, first, last)
			}
			request := &pb.DeleteRangeRequest{Key: first, RangeEnd: append(bytes.Clone(last), 0)}
			if err := p.Call(ctx, pb.KV_DeleteRange_FullMethodName, request, new(pb.DeleteRangeResponse)); err != nil {
				return fmt.Errorf("delete from %s: %w", first, err)
			}
			kvs = kvs[n:]
		}
	}
}
