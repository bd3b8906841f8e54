package main

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

var errWrong = errors.New("wrong answer")

// check returns err, or errWrong unless the answer is right.
func check(err error, right func() bool) error {
	if err == nil && !right() {
		return errWrong
	}
	return err
}

// A call is one row of the tables.
type call struct {
	name       string
	valueBytes int
	// keys and leases are made beforehand.
	keys, leases int
	// limit, if not 0, is the most steps that a measurement may take.
	limit int
	// caller returns one caller's step.
	caller func(*caller) step
}

// A step makes a call and checks its answer. No two steps of a measurement have the same i.
type step func(ctx context.Context, i int) error

// A caller makes one call after another.
type caller struct {
	*fixture
	client *clientv3.Client
	id     int
}

const (
	podBytes = 7 << 10
	pageKeys = 500
	txnKeys  = 4
	// writeBytes limits what one measurement writes, to spare the disk.
	writeBytes = 400 << 20
)

func calls() (all []call) {
	for _, size := range []struct {
		name  string
		bytes int
	}{{"100B", 100}, {"7KB", podBytes}, {"1MB", 1 << 20}} {
		stock := min(20_000, 100<<20/size.bytes)
		all = append(all,
			call{name: "get " + size.name, valueBytes: size.bytes, keys: stock, caller: (*caller).get},
			call{name: "put " + size.name, valueBytes: size.bytes, limit: writeBytes / size.bytes, caller: (*caller).put},
			call{name: "delete " + size.name, valueBytes: size.bytes, keys: stock, limit: stock, caller: (*caller).deleteKey},
			call{name: "txn " + size.name, valueBytes: size.bytes / txnKeys, limit: writeBytes / size.bytes, caller: (*caller).txn})
	}
	return append(all,
		call{name: "list 100B", valueBytes: 100, keys: 10 * pageKeys, caller: (*caller).list},
		call{name: "list 7KB", valueBytes: podBytes, keys: 10 * pageKeys, caller: (*caller).list},
		call{name: "count", valueBytes: 100, keys: 50_000, caller: (*caller).count},
		call{name: "watch", caller: (*caller).watch},
		call{name: "put+event", valueBytes: 100, caller: (*caller).putAndSee},
		call{name: "grant", limit: 50_000, caller: (*caller).grant},
		call{name: "keep-alive", leases: 1000, caller: (*caller).keepAlive},
		call{name: "revoke", leases: 10_000, limit: 10_000, caller: (*caller).revoke},
		call{name: "members", caller: (*caller).members})
}

func (c *caller) holds(kv *mvccpb.KeyValue, key, value int) bool {
	return string(kv.Key) == c.key(key) && string(kv.Value) == c.value(value)
}

func (c *caller) get() step {
	pick := skewed(c.keys)
	return func(ctx context.Context, _ int) error {
		k := pick()
		r, err := c.client.Get(ctx, c.key(k))
		return check(err, func() bool { return len(r.Kvs) == 1 && c.holds(r.Kvs[0], k, k) })
	}
}

func (c *caller) put() step {
	pick, last := skewed(10_000), int64(0)
	return func(ctx context.Context, i int) error {
		r, err := c.client.Put(ctx, c.key(pick()), c.value(i))
		return check(err, func() bool {
			before := last
			last = r.Header.Revision
			return last > before
		})
	}
}

func (c *caller) deleteKey() step {
	return func(ctx context.Context, i int) error {
		r, err := c.client.Delete(ctx, c.key(i))
		return check(err, func() bool { return r.Deleted == 1 })
	}
}

// txn swaps several keys at once, each on condition that the caller's last write is still there.
func (c *caller) txn() step {
	var revision int64
	return func(ctx context.Context, i int) error {
		var unchanged []clientv3.Cmp
		var puts []clientv3.Op
		for k := range txnKeys {
			key := c.key(c.id*txnKeys + k)
			unchanged = append(unchanged, clientv3.Compare(clientv3.ModRevision(key), "=", revision))
			puts = append(puts, clientv3.OpPut(key, c.value(i*txnKeys+k)))
		}
		r, err := c.client.Txn(ctx).If(unchanged...).Then(puts...).Commit()
		return check(err, func() bool {
			revision = r.Header.Revision
			return r.Succeeded && len(r.Responses) == txnKeys
		})
	}
}

// list reads one page in a step, and pages through the keys at one revision, as kube-apiserver does.
func (c *caller) list() step {
	var next int
	var revision int64
	return func(ctx context.Context, _ int) error {
		r, err := c.client.Get(ctx, c.key(next), clientv3.WithRange(clientv3.GetPrefixRangeEnd(c.prefix)),
			clientv3.WithLimit(pageKeys), clientv3.WithRev(revision))
		return check(err, func() bool {
			right := len(r.Kvs) == pageKeys && int(r.Count) == c.keys-next
			for _, kv := range r.Kvs {
				right = right && c.holds(kv, next, next)
				next++
			}
			if revision == 0 {
				revision = r.Header.Revision
			}
			right = right && r.More == (next < c.keys)
			if !r.More {
				next, revision = 0, 0
			}
			return right
		})
	}
}

func (c *caller) count() step {
	return func(ctx context.Context, _ int) error {
		r, err := c.client.Get(ctx, c.prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		return check(err, func() bool { return int(r.Count) == c.keys })
	}
}

// openWatch returns once the store has confirmed the watch, which lasts as long as ctx.
func (c *caller) openWatch(ctx context.Context, key string) (clientv3.WatchChan, error) {
	events := c.client.Watch(ctx, key, clientv3.WithCreatedNotify())
	r := <-events
	return events, check(errors.Join(r.Err(), ctx.Err()), func() bool { return r.Created })
}

func (c *caller) watch() step {
	return func(ctx context.Context, i int) error {
		_, err := c.openWatch(ctx, c.key(i))
		return err
	}
}

// putAndSee times a put until the caller's own watch delivers it.
func (c *caller) putAndSee() step {
	var events clientv3.WatchChan
	return func(ctx context.Context, i int) (err error) {
		if events == nil {
			if events, err = c.openWatch(c.client.Ctx(), c.key(c.id)); err != nil {
				return err
			}
		}
		put, err := c.client.Put(ctx, c.key(c.id), c.value(i))
		if err != nil {
			return err
		}
		select {
		case r := <-events:
			return check(r.Err(), func() bool {
				return len(r.Events) == 1 && c.holds(r.Events[0].Kv, c.id, i) && r.Events[0].Kv.ModRevision == put.Header.Revision
			})
		case <-ctx.Done():
			return fmt.Errorf("no event: %w", ctx.Err())
		}
	}
}

func (c *caller) grant() step {
	return func(ctx context.Context, _ int) error {
		r, err := c.client.Grant(ctx, leaseSeconds)
		return check(err, func() bool { return r.ID != 0 && r.TTL == leaseSeconds })
	}
}

func (c *caller) keepAlive() step {
	pick := skewed(len(c.leases))
	return func(ctx context.Context, _ int) error {
		id := c.leases[pick()]
		r, err := c.client.KeepAliveOnce(ctx, id)
		return check(err, func() bool { return r.ID == id && r.TTL == leaseSeconds })
	}
}

func (c *caller) revoke() step {
	return func(ctx context.Context, i int) error {
		_, err := c.client.Revoke(ctx, c.leases[i]) // fails unless the lease was there
		return err
	}
}

// members is answered from the endpoint's own memory, so it shows what the client and the connection cost.
func (c *caller) members() step {
	return func(ctx context.Context, _ int) error {
		r, err := c.client.MemberList(ctx, clientv3.WithSerializable())
		return check(err, func() bool { return len(r.Members) > 0 })
	}
}
