package actor

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"keyspace/internal/drill/client"
)

// watch opens one watch of the whole flood, or one for each namespace if those may be in different shards.
func (f *Flood) watch(ctx context.Context) error {
	prefixes := []string{f.env.Plan.Prefix(f.Resource) + f.Tenant}
	if f.env.Plan.Partitioned {
		prefixes = f.prefixes
	}
	ctx, f.unwatch = context.WithCancel(ctx)
	f.watches = make([]*client.Watch, len(prefixes))
	return Each(len(prefixes), watchesAtOnce, func(i int) error {
		// A watcher of events that has fallen behind carries on from the present.
		present := func(ctx context.Context) (int64, error) {
			response, err := f.pool.Range(ctx, &pb.RangeRequest{Key: []byte(f.prefixes[i]), Limit: 1})
			return response.GetHeader().GetRevision(), err
		}
		f.watches[i] = &client.Watch{Pool: f.pool, Prefix: prefixes[i], Recorder: f.recorder, Busy: true, List: present, Handle: func(c *client.Change) {
			if ctx.Err() == nil { // afterwards, Settle is deleting the keys
				f.changed(ctx, c)
			}
		}}
		return f.watches[i].Start(ctx)
	})
}

func (f *Flood) changed(ctx context.Context, c *client.Change) {
	if c.Deleted {
		if !f.Purged && (f.leases == nil || !f.mayHaveExpired(ctx, c)) {
			f.recorder.Wrong("%s: %q was deleted before its time", f.Flow, c.KV.Key)
		}
	} else if stamp, ok := f.verify(c.KV.Key, c.KV.Value); ok {
		f.delivered(c, stamp)
	}
}

// mayHaveExpired judges a deletion by the TTL lease of its previous value. As in etcd, it has none
// if the revision before it is compacted, and then only the age of the oldest lease can tell.
func (f *Flood) mayHaveExpired(ctx context.Context, c *client.Change) bool {
	if len(c.Prev.Key) > 0 {
		return f.leases.mayHaveExpired(c.Prev.Lease, c.Arrived)
	}
	if f.withoutPrev.Load() != c.KV.Mod {
		_, err := f.pool.Range(ctx, &pb.RangeRequest{Key: c.KV.Key, Revision: c.KV.Mod - 1})
		if !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return ctx.Err() != nil
		}
		f.withoutPrev.Store(c.KV.Mod)
	}
	return c.Arrived.Sub(f.leases.began) >= f.TTL
}

// Settle implements Actor. Unless keys may have gone, it also counts them.
func (f *Flood) Settle(ctx context.Context) {
	f.settle(ctx, func(namespace uint32) *client.Watch { return f.watches[int(namespace)%len(f.watches)] })
	f.unwatch()
	count, err := f.pool.Count(ctx, f.env.Plan.Prefix(f.Resource)+f.Tenant)
	least, most := f.stored.Load(), f.stored.Load()+f.inDoubt.Load()
	if f.Purged || f.leases != nil && time.Since(f.leases.began) >= f.TTL {
		least = 0
	}
	if err != nil {
		f.recorder.Unchecked(f.Flow, err)
	} else if count < least || count > most {
		f.recorder.Wrong("%s: the store holds %d keys, where there must be from %d to %d", f.Flow, count, least, most)
	}
	if f.leases != nil && !f.env.Plan.Keep {
		_ = f.leases.revokeAll(ctx) // a lease that is left ends by itself
	}
}
