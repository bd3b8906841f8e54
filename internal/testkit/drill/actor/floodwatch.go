package actor

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/record"
)

// watch opens one watch of the whole flood.
func (f *Flood) watch(ctx context.Context) error {
	ctx, f.unwatch = context.WithCancel(ctx)
	// A watcher of events that has fallen behind carries on from the present.
	present := func(ctx context.Context) (int64, error) {
		f.seen.skip()
		response, err := f.pool.Range(ctx, &pb.RangeRequest{Key: []byte(f.prefixes[0]), Limit: 1})
		return response.GetHeader().GetRevision(), err
	}
	f.watcher = &client.Watch{Pool: f.pool, Prefix: f.prefix(), Recorder: f.recorder, Busy: true, List: present, Handle: func(c *client.Change) {
		if ctx.Err() == nil { // afterwards, Settle is deleting the keys
			f.changed(ctx, c)
		}
	}}
	return f.watcher.Start(ctx)
}

func (f *Flood) changed(ctx context.Context, c *client.Change) {
	defer f.seen.add(c) // last, since Settle ends once the count is right
	if c.Deleted {
		if !f.Purged && (f.leases == nil || !f.mayHaveExpired(ctx, c)) {
			f.recorder.Wrong("%s: %q was deleted before its time", f.Flow, c.KV.Key)
		}
		return
	}
	if c.Prev.Mod != 0 {
		if _, ok := f.verify(c.KV.Key, c.Prev.Value); ok && c.Prev.Version+1 != c.KV.Version {
			f.recorder.Wrong("%s: version %d of %q follows version %d", f.Flow, c.KV.Version, c.KV.Key, c.Prev.Version)
		}
	}
	if stamp, ok := f.verify(c.KV.Key, c.KV.Value); ok && stamp.Tag>>writerShift == 0 {
		f.delivered(c, stamp)
	} else if ok { // another process has its ledger
		f.flow.Deliver(time.Duration(c.Arrived.UnixNano() - stamp.Due))
	}
}

// mayHaveExpired judges a deletion by the TTL lease of its previous value. As in etcd, it has none
// if the revision before it is compacted, and then only the age of the oldest lease can tell.
func (f *Flood) mayHaveExpired(ctx context.Context, c *client.Change) bool {
	if stamp, _ := objects.Verify(c.KV.Key, c.Prev.Value); stamp.Tag>>writerShift > 0 {
		return c.Arrived.Sub(f.leases.began) >= f.TTL/2 // only the process that granted its lease knows when
	} else if len(c.Prev.Key) > 0 {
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
	if f.Writer > 0 {
		f.drain(ctx)
	} else {
		f.settle(ctx, func(uint32) *client.Watch { return f.watcher })
		if f.Writers > 1 {
			f.settleOthers(ctx)
		}
		f.unwatch()
	}
	if f.Patches && f.Flow == record.Events {
		f.recorder.Count(record.Patched, f.updated.Load())
	}
	f.env.SleepUntil(ctx, f.env.Plan.Length()) // counting is no part of the load
	count, err := f.countOwn(ctx)
	least, most := f.stored.Load(), f.stored.Load()+f.inDoubt.Load()
	if f.Purged || f.leases != nil && time.Since(f.leases.began) >= f.TTL {
		least = 0
	}
	if err != nil {
		f.recorder.Unchecked(f.Flow, err)
	} else if count < least || count > most {
		f.recorder.Wrong("%s: the store holds %d keys, where there must be from %d to %d", f.Flow, count, least, most)
	}
	if f.leases != nil && !f.env.Plan.Keep && f.Writer == 0 { // another writer's keys must stay while the first watches
		_ = f.leases.revokeAll(ctx) // a lease that is left ends by itself
	}
}

func (f *Flood) countOwn(ctx context.Context) (total int64, err error) {
	if f.Writers <= 1 {
		return f.pool.Count(ctx, f.prefix())
	}
	for namespace := range f.prefixes {
		n, err := f.pool.Count(ctx, string(f.appendOwnPrefix(nil, namespace)))
		if err != nil {
			return 0, err
		}
		total += n
	}
	return total, nil
}

// settleOthers checks the delivery of writes whose ledgers are in other processes. It waits for the
// watch to reach the present, and compares the keys that it has seen with the store's at the same revision.
func (f *Flood) settleOthers(ctx context.Context) {
	w := f.watcher
	f.env.SleepUntil(ctx, f.env.Plan.Length())
	wanted, present, err := f.countAll(ctx, 0)
	if err != nil {
		f.recorder.Unchecked(f.Flow, err)
		return
	}
	keys, revision, whole := f.seen.at(w.Reached())
	for deadline := time.Now().Add(standstillLimit); revision < present && keys != wanted; keys, revision, whole = f.seen.at(w.Reached()) {
		if time.Now().After(deadline) || ctx.Err() != nil {
			f.recorder.Count(record.Undelivered, max(1, wanted-keys))
			return
		}
		w.Await(present, 2*auditInterval)
	}
	if !whole || f.leases != nil && time.Since(f.leases.began) >= f.TTL { // an expiry's revision may be half handled
		return
	}
	if stored, _, err := f.countAll(ctx, revision); err != nil && !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		f.recorder.Unchecked(f.Flow, err)
	} else if err == nil && stored != keys {
		f.recorder.Wrong("%s: at revision %d the store counts %d keys or versions, but its watch makes it %d", f.Flow, revision, stored, keys)
	}
}

// countAll counts in the store what seenKeys does in a watch. Given revision 0, it returns the present one too.
func (f *Flood) countAll(ctx context.Context, revision int64) (count, present int64, err error) {
	prefix := f.prefix()
	if f.seen.versions {
		listing := client.Listing{Prefix: prefix, PageKeys: listPageKeys, KeysOnly: true, Revision: revision}
		present, err = f.pool.List(ctx, listing, func(kv *mvccpb.KeyValue) { count += kv.Version })
		return count, present, err
	}
	response, err := f.pool.Range(ctx, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: client.PrefixEnd(prefix), CountOnly: true, Revision: revision})
	return response.GetCount(), response.GetHeader().GetRevision(), err
}
