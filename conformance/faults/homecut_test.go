package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

// besideHome starts a cluster in which some processes reach the default shard through a network that can be cut.
func besideHome(t *testing.T, podReplicas int, ids ...string) *stage {
	return besideHomes(t, fmt.Sprintf("shards: [{name: pods, replicas: %d}]", podReplicas), []string{"default-1", "default-2", "default-3"}, ids)
}

func besideHomes(t *testing.T, config string, homes, ids []string) *stage {
	t.Parallel()
	s := &stage{
		Cluster: harness.Start(t, harness.Options{Config: config, Args: []string{"--no-restart"}}),
		t:       t, members: homes, routers: ids, pids: map[string]int{},
	}
	s.Kill(s.everyone()...)
	s.network = newNetwork(s)
	s.start(s.everyone()...)
	s.WaitReady()
	return s
}

func TestAPutFindsALeaseThatAnEarlierPutDidNot(t *testing.T) {
	s := besideHome(t, 1, "main-a")
	near, far := s.Dial(nil, s.Endpoints("")[0]), s.Dial(nil, s.Endpoints("")[1])
	put := func(id int64) error {
		_, err := near.Put(t.Context(), "/registry/pods/ns/p", "", clientv3.WithLease(clientv3.LeaseID(id)))
		return err
	}
	for id := int64(1); id <= 5; id++ {
		_ = put(404) // opens the router's sessions
		var early, late errgroup.Group
		s.drop(s.members, s.routers)
		early.Go(func() error { return put(id) })
		time.Sleep(50 * time.Millisecond) // for the home to find no such lease
		_, err := clientv3.RetryLeaseClient(far).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: id, TTL: 600})
		s.must(err)
		late.Go(func() error { return put(id) })
		time.Sleep(50 * time.Millisecond)
		s.heal()
		if _, err := early.Wait(), late.Wait(); errors.Is(err, rpctypes.ErrLeaseNotFound) {
			t.Fatalf("a put that was sent after the grant: %v", err)
		}
		s.must(put(id))
	}
}

// Both shards commit, and only the pod shard's leader cannot hear the default shard's. A busy machine can make any one try late.
func TestALeasedKeyGoesOnTimeWhenTwoLeadersAreCutApart(t *testing.T) {
	s := besideHome(t, 1, "pods-1")
	client := s.Client("")
	var late []time.Duration
	for range 4 {
		leader := []string{s.Leader("default")}
		lease, err := client.Grant(t.Context(), 3)
		s.must(err)
		end := time.Now().Add(3 * time.Second)
		written, err := client.Put(t.Context(), "/registry/pods/ns/p", "", clientv3.WithLease(lease.ID))
		s.must(err)
		deletion := client.Watch(t.Context(), "/registry/pods/ns/p", clientv3.WithRev(written.Header.Revision+1))
		time.Sleep(time.Until(end) - 50*time.Millisecond)
		s.drop(leader, s.routers)
		<-deletion
		late = append(late, time.Since(end))
		s.connect(leader, s.routers)
	}
	if t.Log("the keys went late by", late); slices.Min(late) > 500*time.Millisecond {
		t.Error("none went within 0.5 s")
	}
}

func TestALeasedKeyGoesThoughItsLeaderHearsNoHome(t *testing.T) {
	s := besideHome(t, 3, "pods-1", "pods-2", "pods-3")
	client := s.Client("")
	lease, err := client.Grant(t.Context(), 3)
	s.must(err)
	_, err = client.Put(t.Context(), "/registry/pods/ns/p", "", clientv3.WithLease(lease.ID))
	s.must(err)
	s.separate(s.members, []string{s.Leader("pods")})
	for deadline := time.Now().Add(15 * time.Second); ; time.Sleep(50 * time.Millisecond) { // before leaders are spread again
		got, err := client.Get(t.Context(), "/registry/pods/ns/p")
		if s.must(err); got.Count == 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal("the key outlives its lease by over 12 s")
		}
	}
}

func TestAHolderThatIsCutFromItsHomeMissesNoRevoke(t *testing.T) {
	s := besideHome(t, 1, "pods-1")
	client := s.Client("")
	s.separate(s.members, s.routers)
	for i := range 40 {
		key := fmt.Sprint("/registry/pods/ns/p", i)
		lease, err := client.Grant(t.Context(), 600)
		s.must(err)
		_, err = client.Put(t.Context(), key, "", clientv3.WithLease(lease.ID))
		s.must(err)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Duration(i)*300*time.Microsecond, cancel)
		_, _ = pb.NewLeaseClient(client.ActiveConnection()).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: int64(lease.ID)}) // the reads tell
		got, err := client.Get(t.Context(), key)
		s.must(err)
		s.expectSettled(client, lease.ID, key, got.Count > 0)
	}
}

// expectSettled checks that a canceled Revoke has done to a key what a read showed.
func (s *stage) expectSettled(client *clientv3.Client, id clientv3.LeaseID, key string, found bool) {
	left, err := client.TimeToLive(s.t.Context(), id)
	s.must(err)
	again, err := client.Get(s.t.Context(), key)
	switch s.must(err); {
	case !found && left.TTL != -1:
		s.t.Fatal("the key of a lease that lives is gone")
	case found && again.Count == 0:
		s.t.Fatal("a canceled revoke deleted a key that a read had found")
	}
}
