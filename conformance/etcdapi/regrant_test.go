package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

// A regrantedLease is an ID that is granted again and again. Each grant has a TTL of its own, which ends the names of its keys.
type regrantedLease struct {
	client   *clientv3.Client
	id       clientv3.LeaseID
	prefixes []string
	filled   atomic.Int64 // the TTL of the last grant that got all its keys
}

func (l *regrantedLease) live(ctx context.Context, ttl int64) error {
	if err := grantID(ctx, l.client, int64(l.id), ttl); err != nil {
		return err
	}
	var puts errgroup.Group
	for _, prefix := range l.prefixes {
		puts.Go(func() error {
			_, err := l.client.Put(ctx, fmt.Sprint(prefix, "-", ttl), "", clientv3.WithLease(l.id))
			return err
		})
	}
	if err := puts.Wait(); err != nil {
		return err
	}
	l.filled.Store(ttl)
	_, err := l.client.Revoke(ctx, l.id)
	return err
}

// list fails if the answer has a key of another grant, or lacks one that its own grant had before the call.
func (l *regrantedLease) list(ctx context.Context) error {
	filled := l.filled.Load()
	got, err := l.client.TimeToLive(ctx, l.id, clientv3.WithAttachedKeys())
	if err != nil {
		return err
	}
	foreign := func(key []byte) bool { return !strings.HasSuffix(string(key), fmt.Sprint("-", got.GrantedTTL)) }
	if slices.ContainsFunc(got.Keys, foreign) || got.TTL != -1 && got.GrantedTTL <= filled && len(got.Keys) != len(l.prefixes) {
		return fmt.Errorf("the grant of %d s has the keys %q", got.GrantedTTL, got.Keys)
	}
	return nil
}

func TestTimeToLiveListsTheKeysOfOneGrant(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: pods, replicas: 1}, {name: nodes, replicas: 1}, " +
		"{name: events, stripes: 3, replicas: 1}, {name: default, replicas: 1}]"})
	for port, lease := range map[string]*regrantedLease{
		"":       {id: 1, prefixes: []string{podKey, nodeKey, defaultKey, eventKey + "a", eventKey + "b"}},
		"events": {id: 2, prefixes: []string{eventKey + "a", eventKey + "b", eventKey + "c", eventKey + "d"}},
	} {
		lease.client = cluster.Client(port)
		var readers errgroup.Group
		var done atomic.Bool
		for range 16 {
			readers.Go(func() (err error) {
				for !done.Load() && (err == nil || errors.Is(err, rpctypes.ErrTooManyRequests)) {
					err = lease.list(t.Context())
				}
				if errors.Is(err, rpctypes.ErrTooManyRequests) {
					return nil
				}
				return err
			})
		}
		var err error
		for ttl := int64(1000); ttl < 1030 && err == nil; ttl++ {
			err = lease.live(within(t), ttl)
		}
		done.Store(true)
		if err := errors.Join(err, readers.Wait()); err != nil {
			t.Errorf("on the port %q: %v", port, err)
		}
	}
}

func TestAPutOnAShardsPortJoinsNoLeaseOfAnotherPortWithItsID(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [{name: pods, replicas: 1}, {name: events, stripes: 2, replicas: 1}, {name: default, replicas: 1}]"})
	unified := cluster.Client("")
	const id = 7
	for shard, key := range map[string]string{"pods": podKey, "events": eventKey + "a"} {
		own := cluster.Client(shard)
		late := clientv3.OpPut(key+"-late", "", clientv3.WithLease(id))
		refusesLateWrites := func(when string) {
			t.Helper()
			for _, write := range []clientv3.Op{late, clientv3.OpTxn(nil, []clientv3.Op{late}, nil)} {
				if _, err := own.Do(within(t), write); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
					t.Fatalf("%s, a put in %s gave %v, though its client's lease has been revoked", when, shard, err)
				}
			}
		}
		must(t, grantID(within(t), own, id, 600))
		_, err := own.Revoke(within(t), id)
		must(t, err)
		must(t, grantID(within(t), unified, id, 600))
		refusesLateWrites("before the copy")
		put(t, unified, key, "makes the copy", clientv3.WithLease(id))
		refusesLateWrites("beside the copy")
		put(t, own, key, "keeps its lease", clientv3.WithIgnoreLease())
		_, err = unified.Revoke(within(t), id)
		must(t, err)
		refusesLateWrites("after the copy")

		must(t, grantID(within(t), own, id, 600))
		_, err = own.Do(within(t), late)
		must(t, err)
	}
}
