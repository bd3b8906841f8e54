package faults

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

// leaveWithin is twice what clients need to leave a bad router, since tests share machines.
const leaveWithin = 4 * time.Second

const sendsAway = "sending clients to other routers"

// expectClientsLeave sends a put every 20 ms from a fault on, and requires that none fails from leaveWithin on.
// The client's watches, which are spread over its routers, must then deliver the last.
func expectClientsLeave(t testing.TB, client *clientv3.Client, fault func()) {
	t.Helper()
	const key = "/registry/leases/test/leaving"
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	var watches []clientv3.WatchChan
	for range 4 {
		watcher := clientv3.NewWatcher(client) // with a stream of its own
		defer watcher.Close()
		watch := watcher.Watch(clientv3.WithRequireLeader(ctx), key, clientv3.WithCreatedNotify())
		<-watch
		watches = append(watches, watch)
	}
	fault()
	var mu sync.Mutex
	var lastFailed time.Duration
	var revision int64
	var putting sync.WaitGroup
	for began := time.Now(); time.Since(began) < leaveWithin+2*time.Second; time.Sleep(20 * time.Millisecond) {
		sent := time.Since(began)
		putting.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			put, err := client.Put(ctx, key, fmt.Sprint(sent))
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				lastFailed = time.Since(began)
			} else {
				revision = max(revision, put.Header.Revision)
			}
		})
	}
	putting.Wait()
	if t.Logf("the last put failed %v after the fault", lastFailed); lastFailed > leaveWithin {
		t.Fatal("the client stayed with the bad router")
	}
	for _, watch := range watches {
		for seen := int64(0); seen < revision; {
			got := <-watch
			if len(got.Events) == 0 {
				t.Fatalf("a watch ended at revision %d of %d: %v", seen, revision, got.Err())
			}
			seen = got.Events[len(got.Events)-1].Kv.ModRevision
		}
	}
}

const oneLeaseReplica = "shards: [{name: leases, replicas: 1}, {name: default, replicas: 1}]"

func TestClientsLeaveAFrozenRouter(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: oneLeaseReplica})
	sound := harness.Find(c.Status(), "leases-b").PID
	expectClientsLeave(t, c.Client("leases"), func() { c.Pause("leases-a") })
	if harness.Find(c.WaitReady(), "leases-b").PID != sound {
		t.Error("the sound router was ended too")
	}
}

func TestASupervisorThatWasPausedWithItsRoutersEndsNone(t *testing.T) {
	t.Parallel()
	c := harness.New(t, harness.Options{Config: oneLeaseReplica})
	supervisor := c.Launch()
	before := c.WaitReady()
	supervisor.Signal(syscall.SIGSTOP)
	c.Pause("leases-a")
	time.Sleep(3 * time.Second)
	supervisor.Signal(syscall.SIGCONT)
	time.Sleep(100 * time.Millisecond) // so that it looks before the router has beaten
	if err := syscall.Kill(harness.Find(before, "leases-a").PID, syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
	time.Sleep(1500 * time.Millisecond)
	for _, r := range c.WaitReady().Routers {
		if r.PID != harness.Find(before, r.ID).PID {
			t.Errorf("%s was ended", r.ID)
		}
	}
}

func TestClientsLeaveARouterThatIsCutOff(t *testing.T) {
	t.Parallel()
	s := newStage(t, layout{proxied: true, rate: 20})
	s.load.Abandon()
	client, bad := s.Client(s.shard), s.routers[:1]
	for _, fault := range []func(){func() { s.separate(bad, s.members) }, func() { s.drop(bad, s.members) }} {
		expectClientsLeave(t, client, fault)
		s.WaitFor("status to say why", func(status adminapi.Status) bool {
			return strings.Contains(harness.Find(status, bad[0]).Problem, "cannot reach leases, and leases-b can")
		})
		s.heal()
		s.WaitReady()
		used := map[uint64]bool{}
		s.eventually("the client uses both routers again", func() bool {
			got, err := client.Get(t.Context(), "/registry/leases/any")
			s.must(err)
			used[got.Header.MemberId] = true
			return len(used) == 2
		})
	}
}

func TestNoRouterSendsClientsAwayFromAShardThatIsDown(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Config: oneLeaseReplica, Args: []string{"--no-restart"}})
	paused := harness.Find(c.Status(), "leases-b").PID
	c.Kill("leases-1")
	c.Pause("default-1", "leases-b")
	time.Sleep(leaveWithin)
	status := c.Status()
	for _, r := range status.Routers {
		if strings.Contains(r.Problem, "away") || r.ID == "leases-a" && strings.Contains(c.Log(r.ID), sendsAway) {
			t.Errorf("%s sent its clients away", r.ID)
		}
	}
	if harness.Find(status, "leases-b").PID != paused {
		t.Error("--no-restart did not leave a paused router alone")
	}
}
