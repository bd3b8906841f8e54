package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	recipe "go.etcd.io/etcd/client/v3/experimental/recipes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// queueUp puts a lease in a lock's line, as clientv3 and the Lock service do.
func queueUp(t *testing.T, client *clientv3.Client, name string, id clientv3.LeaseID) {
	key := fmt.Sprintf("%s/%x", name, id)
	must(client.Delete(t.Context(), key))(t)
	must(client.Put(t.Context(), key, "candidate", clientv3.WithLease(id)))(t)
}

// lineOf returns a lock's keys, the holder's first.
func lineOf(t *testing.T, client *clientv3.Client, name string) (line []string) {
	t.Helper()
	kvs := must(client.Get(t.Context(), name+"/", clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend)))(t).Kvs
	for i, kv := range kvs {
		if i > 0 && kv.CreateRevision == kvs[i-1].CreateRevision {
			t.Errorf("%s and %s have the same turn", kvs[i-1].Key, kv.Key)
		}
		line = append(line, fmt.Sprintf("%s=%s on %x", kv.Key, kv.Value, kv.Lease))
	}
	return line
}

func TestLocksKeepTheirOrderThereAndBack(t *testing.T) {
	t.Parallel()
	cluster := start(t, layout)
	oldAt := cluster.StartEtcd(0)
	old, ours := cluster.Dial(nil, oldAt), cluster.Client("")
	names := []string{"/still", "/nested", "/rejoined", "/late", "/registry/secrets/striped"}
	lines := func(client *clientv3.Client) (all []string) {
		for _, name := range names {
			all = append(all, lineOf(t, client, name)...)
		}
		return all
	}
	for _, id := range []clientv3.LeaseID{3, 1, 4, 2} {
		leased(t, old, id, 600)
		for _, name := range []string{"/still", fmt.Sprint("/nested", []string{"", "/in"}[id%2]), "/rejoined", "/registry/secrets/striped"} {
			queueUp(t, old, name, id)
		}
	}
	succeed(t, cluster, "import", noResources, "--from", oldAt, "--cut-over")
	if got, want := lines(ours), lines(old); !slices.Equal(got, want) {
		t.Fatalf("the import gave %q, want %q", got, want)
	}

	for _, id := range []clientv3.LeaseID{4, 2, 3} {
		queueUp(t, ours, "/late", id)
	}
	queueUp(t, ours, "/rejoined", 3) // which changes neither its value nor its lease
	must(ours.Delete(t.Context(), "/rejoined/2"))(t)
	want := lines(ours)
	fresh := cluster.Dial(nil, cluster.RestoreEtcd(exportSnapshot(t, cluster)))
	if got := lines(fresh); !slices.Equal(got, want) {
		t.Errorf("the export gave %q, want %q", got, want)
	}
	waiter := must(concurrency.NewSession(fresh, concurrency.WithLease(1)))(t)
	defer waiter.Orphan()
	if err := concurrency.NewMutex(waiter, "/still").TryLock(t.Context()); !errors.Is(err, concurrency.ErrLocked) {
		t.Errorf("a waiter that tries a held lock gets %v", err)
	}
}

// A stallingKV is a client's way to the store, which calls stall before each Get.
type stallingKV struct {
	clientv3.KV
	stall func()
}

func (s stallingKV) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	s.stall()
	return s.KV.Get(ctx, key, options...)
}

// A waiter that stalls between its first two calls would find no key in etcd that is older than the revision that it remembers.
func TestAnExportDoesNotCutOverPastAWaiter(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("")
	exporting := []string{"export", "--to", endpoint, "--cut-over"}
	for name, acquire := range map[string]func(*concurrency.Session, string) error{
		"/lock": func(s *concurrency.Session, name string) error {
			return concurrency.NewMutex(s, name).Lock(t.Context())
		},
		"/election": func(s *concurrency.Session, name string) error {
			return concurrency.NewElection(s, name).Campaign(t.Context(), "me")
		},
		"/rw": func(s *concurrency.Session, name string) error { return recipe.NewRWMutex(s, name).Lock() },
		"/own-names": func(s *concurrency.Session, name string) error { // clientv3's mutex, with other names
			put, err := s.Client().Put(t.Context(), fmt.Sprintf("%s/%d.worker", name, s.Lease()), "", clientv3.WithLease(s.Lease()))
			for err == nil {
				var older *clientv3.GetResponse
				if older, err = s.Client().Get(t.Context(), name, clientv3.WithPrefix(), clientv3.WithMaxCreateRev(put.Header.Revision-1)); err == nil && len(older.Kvs) == 0 {
					break
				}
			}
			return err
		},
	} {
		holder := must(concurrency.NewSession(ours, concurrency.WithTTL(600)))(t)
		must(0, acquire(holder, name))(t)
		stalled := cluster.Client("")
		waiter := must(concurrency.NewSession(stalled, concurrency.WithTTL(600)))(t)
		var once sync.Once // OnceFunc would turn a Fatal into a panic
		stall := func() {
			refuse(t, cluster, `the key "`+name+"/", exporting...)
			must(0, waiter.Close())(t)
			_ = stalled.Close() // which ends the wait
		}
		stalled.KV = stallingKV{stalled.KV, func() { once.Do(stall) }}
		if acquire(waiter, name) == nil {
			t.Errorf("%s has two holders", name)
		}
		must(0, holder.Close())(t)
	}

	// One that comes after the copy is found too.
	leased(t, ours, 1, 600)
	late := sync.OnceFunc(func() { queueUp(t, ours, "/lock", 1) })
	link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("LeaseGrant") && as(c.request, new(pb.LeaseGrantRequest)).ID == 1 { // with no key, it is granted after the check
			late()
		}
		return c.send(ctx)
	})
	refuse(t, cluster, `the key "/lock/1"`, "export", "--to", link, "--cut-over")
	if output := succeed(t, cluster, "export", "--to", endpoint); !strings.Contains(output, "--snapshot") {
		t.Errorf("a run that only copies gave no warning:\n%s", output)
	}
	must(ours.Delete(t.Context(), "/lock/1"))(t)
	succeed(t, cluster, exporting...)
	if got := lineOf(t, cluster.Dial(nil, endpoint), "/lock"); len(got) > 0 {
		t.Errorf("the lock's line is %q", got)
	}
}

// A run was killed once it had closed one shard. Another's fence lapsed, and it took a waiter.
func TestAnExportDoesNotFinishACutoverPastAWaiter(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("default")
	succeed(t, cluster, "export", "--to", endpoint) // a run marks the etcd before it fences
	leaveFence(t, cluster, "leases", shardapi.Fence{Level: shardapi.NoAccess}, 0)
	for id := range clientv3.LeaseID(2) {
		leased(t, ours, id+1, 600)
		queueUp(t, ours, "/lock", id+1)
	}
	want := lineOf(t, ours, "/lock")
	refuse(t, cluster, `the key "/lock/1"`, "export", "--to", endpoint, "--cut-over")
	succeed(t, cluster, "reopen")
	if got := lineOf(t, cluster.Dial(nil, cluster.RestoreEtcd(exportSnapshot(t, cluster))), "/lock"); !slices.Equal(got, want) {
		t.Errorf("the lock's line is %q, want %q", got, want)
	}
}

// A lock's keys need no lease. The waiter asks for keys that are older than its own, as clientv3's mutex does.
func TestAnExportDoesNotCutOverPastAWaiterWithNoLease(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint, ours := cluster.StartEtcd(bump), cluster.Client("")
	must(ours.Put(t.Context(), "/lock/holder", "a"))(t)
	own := must(ours.Put(t.Context(), "/lock/waiter", "b"))(t).Header.Revision
	waits := func(client *clientv3.Client) bool {
		return len(must(client.Get(t.Context(), "/lock/", clientv3.WithPrefix(), clientv3.WithMaxCreateRev(own-1)))(t).Kvs) > 0
	}
	if !waits(ours) {
		t.Fatal("the waiter passes the holder before the export")
	}
	refuse(t, cluster, "--snapshot", "export", "--to", endpoint, "--cut-over")
	exported := cluster.Dial(nil, cluster.RestoreEtcd(exportSnapshot(t, cluster)))
	if line := lineOf(t, exported, "/lock"); len(line) != 2 {
		t.Fatalf("the lock's line is %q", line)
	}
	if !waits(exported) {
		t.Error("the lock has two holders")
	}
}

// A redirectedKV sends its Gets to etcd, once that runs. So a waiter stalls between its first two calls, and wakes there.
type redirectedKV struct {
	clientv3.KV
	etcd func() *clientv3.Client
}

func (r redirectedKV) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return r.etcd().Get(ctx, key, options...)
}

// A redirectedWatcher watches in etcd, and tells each time that a waiter begins to wait there.
type redirectedWatcher struct {
	clientv3.Watcher
	etcd    func() *clientv3.Client
	waiting chan struct{}
}

func (r redirectedWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	r.waiting <- struct{}{}
	return r.etcd().Watch(ctx, key, options...)
}

func TestWaitersThatAreRedirectedToARestoredSnapshotGetTheLockInTurn(t *testing.T) {
	t.Parallel()
	const name = "/lock"
	cluster := start(t, small)
	ours, ids := cluster.Client(""), []clientv3.LeaseID{3, 4, 1, 2} // in the order of the line, which is not that of the keys
	var fresh *clientv3.Client
	restored := make(chan struct{})
	etcd := func() *clientv3.Client { <-restored; return fresh }
	waiting, holders := make(chan struct{}, 100), make(chan clientv3.LeaseID, len(ids))
	for i, id := range ids {
		leased(t, ours, id, 600)
		client := cluster.Client("")
		client.KV, client.Watcher = redirectedKV{client.KV, etcd}, redirectedWatcher{client.Watcher, etcd, waiting}
		session := must(concurrency.NewSession(client, concurrency.WithLease(id)))(t)
		defer session.Orphan()
		go func() {
			if concurrency.NewMutex(session, name).Lock(t.Context()) == nil {
				holders <- id
			}
		}()
		cluster.WaitFor("the next in line", func(adminapi.Status) bool { return len(lineOf(t, ours, name)) == i+1 })
	}
	fresh = cluster.Dial(nil, cluster.RestoreEtcd(exportSnapshot(t, cluster)))
	close(restored)
	cluster.WaitFor("all but the holder to wait in etcd", func(adminapi.Status) bool { return len(waiting) == len(ids)-1 })
	for _, id := range ids {
		select {
		case holder := <-holders:
			if holder != id || len(holders) > 0 {
				t.Fatalf("lease %d and %d more got the lock in the turn of %d", holder, len(holders), id)
			}
		case <-time.After(harness.Patience):
			t.Fatalf("lease %d never got the lock", id)
		}
		must(fresh.Revoke(t.Context(), id))(t)
	}
}

func TestAnExportEndsTheWaitForALockAndTellsOfNoLease(t *testing.T) {
	t.Parallel()
	for name, layout := range podLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := start(t, layout)
			ours := cluster.Client("pods")
			ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
			defer cancel()
			for id := range clientv3.LeaseID(3) {
				leased(t, ours, id+1, 600)
			}
			queueUp(t, ours, pod, 1)
			session := must(concurrency.NewSession(ours, concurrency.WithLease(2)))(t)
			defer session.Orphan()
			ended, waiters := make(chan error, 2), 1
			if name == "whole" { // clientv3's own lock needs a Txn across stripes
				waiters++
				go func() { ended <- concurrency.NewMutex(session, pod).Lock(ctx) }()
			}
			go func() {
				_, err := v3lockpb.NewLockClient(ours.ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte(pod), Lease: 3})
				ended <- err
			}()
			cluster.WaitFor("the waiters", func(adminapi.Status) bool { return len(lineOf(t, ours, pod)) == 1+waiters })
			exportSnapshot(t, cluster)
			for range waiters {
				if err := <-ended; err == nil || ctx.Err() != nil {
					t.Errorf("a waiter got %v", err)
				}
			}
			ctx = t.Context()
			_, plain := ours.TimeToLive(ctx, 1)
			_, withKeys := ours.TimeToLive(ctx, 1, clientv3.WithAttachedKeys())
			_, listed := ours.Leases(ctx)
			if !isFenced(plain) || !isFenced(withKeys) || !isFenced(listed) {
				t.Errorf("TimeToLive gives %v, with keys %v, and Leases %v", plain, withKeys, listed)
			}
		})
	}
}
