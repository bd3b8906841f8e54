package etcdapi

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

func lock(ctx context.Context, c *clientv3.Client, name string, lease clientv3.LeaseID) (key []byte, err error) {
	held, err := v3lockpb.NewLockClient(c.ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: []byte(name), Lease: int64(lease)})
	return held.GetKey(), err
}

func unlock(ctx context.Context, c *clientv3.Client, key []byte) error {
	_, err := v3lockpb.NewLockClient(c.ActiveConnection()).Unlock(ctx, &v3lockpb.UnlockRequest{Key: key})
	return err
}

func elections(c *clientv3.Client) v3electionpb.ElectionClient {
	return v3electionpb.NewElectionClient(c.ActiveConnection())
}

func campaign(ctx context.Context, c *clientv3.Client, name string, lease clientv3.LeaseID) (*v3electionpb.LeaderKey, error) {
	won, err := elections(c).Campaign(ctx, &v3electionpb.CampaignRequest{Name: []byte(name), Lease: int64(lease), Value: []byte("first")})
	return won.GetLeader(), err
}

func inLine(t *testing.T, c *clientv3.Client, name string) int64 {
	return get(t, c, name+"/", clientv3.WithPrefix()).Count
}

// handOver has one lease wait for a lock that another holds, and get it.
func handOver(t *testing.T, c *clientv3.Client, name string) {
	t.Helper()
	first, err := lock(within(t), c, name, grant(t, c, 600))
	must(t, err)
	var waiting errgroup.Group
	lease := grant(t, c, 600)
	waiting.Go(func() error {
		key, err := lock(within(t), c, name, lease)
		if err != nil {
			return err
		}
		return unlock(within(t), c, key)
	})
	eventually(t, "a second in line", func() bool { return inLine(t, c, name) == 2 })
	time.Sleep(100 * time.Millisecond) // for it to watch
	must(t, unlock(within(t), c, first))
	must(t, waiting.Wait())
}

func TestALateCleanUpFreesNoLock(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]", Args: []string{"--no-restart"}})
	near, far := cluster.Dial(nil, cluster.Endpoints("")[0]), cluster.Dial(nil, cluster.Endpoints("")[1])
	for name, acquire := range map[string]func(context.Context, *clientv3.Client, string, clientv3.LeaseID) ([]byte, error){
		"lock": lock,
		"campaign": func(ctx context.Context, c *clientv3.Client, name string, lease clientv3.LeaseID) ([]byte, error) {
			won, err := campaign(ctx, c, name, lease)
			return won.GetKey(), err
		},
	} {
		first, err := acquire(within(t), far, name, grant(t, far, 600))
		must(t, err)
		lease := grant(t, far, 600)
		impatient, giveUp := context.WithCancel(t.Context())
		go func() { _, _ = acquire(impatient, near, name, lease) }()
		eventually(t, "a second in line", func() bool { return inLine(t, far, name) == 2 })
		time.Sleep(200 * time.Millisecond) // for its router to see that it must wait
		cluster.Pause("main-a")
		giveUp()
		must(t, unlock(within(t), far, first))
		held, err := acquire(within(t), far, name, lease)
		must(t, err)
		cluster.Resume("main-a")
		put(t, near, defaultKey, "awake")
		time.Sleep(time.Second)
		if get(t, far, string(held)).Count == 0 {
			t.Errorf("%s: the call that was given up has deleted the key of the one that won", name)
		}
	}
}

func TestCallsThatShareALeaseAllWinOrLeaveTheLine(t *testing.T) {
	t.Parallel()
	client := harness.Start(t, harness.Options{Config: "shards: [default]"}).Client("")
	first, err := lock(within(t), client, "shared", grant(t, client, 600))
	must(t, err)
	lease := grant(t, client, 600)
	var waiting errgroup.Group
	for range 3 {
		waiting.Go(func() error {
			_, err := lock(within(t), client, "shared", lease)
			return err
		})
	}
	key := fmt.Sprintf("shared/%x", lease)
	eventually(t, "all to wait", func() bool { found := get(t, client, key).Kvs; return len(found) > 0 && found[0].Version == 3 })
	must(t, unlock(within(t), client, first))
	must(t, waiting.Wait())

	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := lock(brief, client, "shared", grant(t, client, 600)); err == nil {
		t.Fatal("two leases hold the lock")
	}
	eventually(t, "the rival to leave", func() bool { return inLine(t, client, "shared") == 1 })
}

func TestRefusedCallsOfTheLockServicesSaySoAndLeaveNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [pods]\nadmission: {rules: [{prefix: /unwatched/, verbs: [watch], deny: true}]}"})
	client := cluster.Dial(nil, cluster.Endpoints("")[0])
	_, err := campaign(within(t), client, "/unwatched/e", grant(t, client, 600))
	must(t, err)
	t.Run("a campaign that may not wait", func(t *testing.T) {
		_, err := campaign(within(t), client, "/unwatched/e", grant(t, client, 600))
		if n := inLine(t, client, "/unwatched/e"); n != 1 {
			t.Errorf("it was told %v, and %d stand", err, n)
		}
		expectStatus(t, err, codes.PermissionDenied)
	})
	t.Run("many that observe", func(t *testing.T) {
		observing, ctx := errgroup.WithContext(within(t))
		observing.SetLimit(4)
		for i := range 4000 {
			observing.Go(func() (err error) {
				name, want := []string{"/registry", "/unwatched/none"}[i%2], []codes.Code{codes.InvalidArgument, codes.PermissionDenied}[i%2]
				changes, err := elections(client).Observe(ctx, &v3electionpb.LeaderRequest{Name: []byte(name)})
				if err == nil {
					_, err = changes.Recv()
				}
				if status.Code(err) != want {
					return fmt.Errorf("%s ends with %w, not %v", name, err, want)
				}
				return nil
			})
		}
		must(t, observing.Wait())
		handOver(t, client, "afterwards")
	})
}

func TestADeadShardHoldsUpNoLockOfAnother(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [pods]", Args: []string{"--no-restart"}})
	client := cluster.Dial(nil, cluster.Endpoints("")[0])
	busy, stop := context.WithCancel(t.Context())
	defer stop()
	var turns atomic.Int64
	for i := range 64 { // so that some are just creating their watches
		lease := grant(t, client, 600)
		go func() {
			for busy.Err() == nil {
				if key, err := lock(busy, client, fmt.Sprint(podKey, i/2), lease); err == nil && unlock(busy, client, key) == nil {
					turns.Add(1)
				}
			}
		}()
	}
	eventually(t, "the locks to be in use", func() bool { return turns.Load() > 500 })
	cluster.Kill("pods-1", "pods-2", "pods-3")
	handOver(t, client, "elsewhere")
}

func TestARouterThatStopsFinishesLockCallsThatNeedNotWait(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	client := cluster.Client("")
	var locking errgroup.Group
	var stopped atomic.Bool
	for i := range 16 {
		lease := grant(t, client, 600)
		locking.Go(func() error {
			for !stopped.Load() {
				key, err := lock(within(t), client, fmt.Sprint("own", i), lease)
				if err == nil {
					err = unlock(within(t), client, key)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	for _, id := range []string{"main-a", "main-b"} {
		time.Sleep(1500 * time.Millisecond) // for the client to connect to both
		before := harness.Find(cluster.Signal(syscall.SIGTERM, id), id).PID
		cluster.WaitFor(id+" to return", func(s adminapi.Status) bool { return s.Ready() && harness.Find(s, id).PID != before })
	}
	stopped.Store(true)
	must(t, locking.Wait())
}

func TestTheLockServicesWorkOnStripes(t *testing.T) {
	t.Parallel()
	client := harness.Start(t, harness.Options{Config: "shards: [{name: events, stripes: 3, replicas: 1}, {name: default, replicas: 1}]"}).Client("")
	for range 5 {
		handOver(t, client, eventKey)
	}
	won, err := campaign(within(t), client, eventKey, grant(t, client, 600))
	must(t, err)
	_, err = elections(client).Proclaim(within(t), &v3electionpb.ProclaimRequest{Leader: won, Value: []byte("second")})
	must(t, err)
	_, err = elections(client).Resign(within(t), &v3electionpb.ResignRequest{Leader: won})
	if err != nil || inLine(t, client, eventKey) != 0 {
		t.Errorf("the leader has not resigned: %v", err)
	}
}

func TestAnObserverThatReadsLateSkipsNoLeader(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	client := cluster.Client("")
	narrow, err := grpc.NewClient(cluster.Endpoints("")[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	must(t, err)
	defer narrow.Close()
	var changes v3electionpb.Election_ObserveClient
	var want []string
	for turn := range 4 {
		won, err := campaign(within(t), client, "e", grant(t, client, 600))
		must(t, err)
		if turn == 0 {
			changes, err = v3electionpb.NewElectionClient(narrow).Observe(within(t), &v3electionpb.LeaderRequest{Name: []byte("e")})
			must(t, err)
			_, err = changes.Recv()
			must(t, err)
		} else {
			want = append(want, string(won.Key))
		}
		_, err = elections(client).Proclaim(within(t), &v3electionpb.ProclaimRequest{Leader: won, Value: make([]byte, 1<<20)})
		must(t, err)
		if want = append(want, string(won.Key)); turn < 3 {
			_, err = elections(client).Resign(within(t), &v3electionpb.ResignRequest{Leader: won})
			must(t, err)
		}
	}
	for i, key := range want {
		if seen, err := changes.Recv(); err != nil || string(seen.Kv.Key) != key {
			t.Fatalf("change %d is of %s, not %s: %v", i, seen.GetKv().GetKey(), key, err)
		}
	}
}
