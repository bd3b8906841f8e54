package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	recipe "go.etcd.io/etcd/client/v3/experimental/recipes"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/shardapi"

	"example.com/keyspace.git/internal/testkit/knownbug"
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
	oldAt, freshAt := cluster.StartEtcd(0), cluster.StartEtcd(bump)
	old, ours, fresh := cluster.Dial(nil, oldAt), cluster.Client(""), cluster.Dial(nil, freshAt)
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

	succeed(t, cluster, "export", "--to", freshAt)
	queueUp(t, ours, "/rejoined", 3) // which changes neither its value nor its lease
	var mu sync.Mutex
	want := lines(ours)
	late := sync.OnceFunc(func() {
		for _, id := range []clientv3.LeaseID{4, 2, 3} {
			queueUp(t, ours, "/late", id)
		}
		queueUp(t, ours, "/rejoined", 1)
		must(ours.Delete(t.Context(), "/rejoined/2"))(t)
		mu.Lock()
		defer mu.Unlock()
		want = lines(ours)
	})
	// The passes find nothing to write, so these changes come after them, and are applied as the cutover nears.
	link := relay(t, cluster, freshAt, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("Txn") && strings.Contains(as(c.request, new(pb.TxnRequest)).String(), "/rejoined/") {
			late()
		}
		return c.send(ctx)
	})
	succeed(t, cluster, "export", "--to", link, "--cut-over", "--will-restart", "/")
	mu.Lock()
	defer mu.Unlock()
	if len(lineOf(t, fresh, "/late")) == 0 {
		t.Error("no line changed during the export")
	}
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
			refuse(t, cluster, `such as ["`+name+"/", exporting...)
			must(0, waiter.Close())(t)
			_ = stalled.Close() // which ends the wait
		}
		stalled.KV = stallingKV{stalled.KV, func() { once.Do(stall) }}
		if acquire(waiter, name) == nil {
			t.Errorf("%s has two holders", name)
		}
		must(0, holder.Close())(t)
	}

	// One that comes after the copy is found in the freeze.
	leased(t, ours, 1, 600)
	late := sync.OnceFunc(func() { queueUp(t, ours, "/lock", 1) })
	link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("LeaseGrant") && as(c.request, new(pb.LeaseGrantRequest)).ID == 1 { // with no key, it is granted after the check
			late()
		}
		return c.send(ctx)
	})
	refuse(t, cluster, "called off, and the source is as it was: 1 leased keys", "export", "--to", link, "--cut-over")
	refuse(t, cluster, `such as ["/lock/1"]`, append(exporting, "--will-restart", "/election/")...)
	want := lineOf(t, ours, "/lock")
	succeed(t, cluster, append(exporting, "--will-restart", "/lock/")...)
	if got := lineOf(t, cluster.Dial(nil, endpoint), "/lock"); !slices.Equal(got, want) || len(got) != 1 {
		t.Errorf("the lock's line is %q, want %q", got, want)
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
	refuse(t, cluster, `such as ["/lock/1" "/lock/2"]`, "export", "--to", endpoint, "--cut-over")
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over", "--will-restart", "/lock/")
	if got := lineOf(t, cluster.Dial(nil, endpoint), "/lock"); !slices.Equal(got, want) {
		t.Errorf("the lock's line is %q, want %q", got, want)
	}
}

// A script passes a variable that was never set.
func TestAnEmptyPrefixLetsNoExportPassAWaiter(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	leased(t, cluster.Client(""), 1, 600, "/lock/1")
	refuse(t, cluster, "empty prefix", "export", "--to", cluster.StartEtcd(bump), "--cut-over", "--will-restart=")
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
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	exported := cluster.Dial(nil, endpoint)
	if line := lineOf(t, exported, "/lock"); len(line) != 2 {
		t.Fatalf("the lock's line is %q", line)
	}
	var passed error
	if !waits(exported) {
		passed = errors.New("the lock has two holders")
	}
	knownbug.Shows(t, "after an export, a waiter that was not restarted can pass a lock's holder", passed)
}
