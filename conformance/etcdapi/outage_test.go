package etcdapi

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
)

func TestEventShardDown(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	unified, events := cluster.Client(""), cluster.Client("events")
	id := grant(t, unified, 600)
	revision := put(t, unified, eventKey, "", clientv3.WithLease(id))
	put(t, unified, podKey, "", clientv3.WithLease(id))
	deletion := events.Watch(within(t), eventKey, clientv3.WithRev(revision+1), clientv3.WithCreatedNotify())
	<-deletion

	replicas := []string{"events-1", "events-2", "events-3"}
	cluster.Pause(replicas...)
	eventually(t, "writes to be refused", func() bool {
		_, err := events.Put(within(t), eventKey+"-in-doubt", "")
		if !errors.Is(err, rpctypes.ErrNoLeader) && !errors.Is(err, rpctypes.ErrTimeout) {
			t.Fatalf("a write to a paused shard: %v", err)
		}
		return errors.Is(err, rpctypes.ErrNoLeader)
	})
	if _, err := events.Grant(within(t), 600); !errors.Is(err, rpctypes.ErrTooManyRequests) {
		t.Errorf("a grant got %v, want an error that is not retried", err)
	}
	cluster.Kill("events-a") // it must open its port again with no shard to talk to
	for _, endpoint := range events.Endpoints() {
		client := cluster.Dial(nil, endpoint)
		if revision := get(t, client, "/registry/health").Header.Revision; revision != 0 {
			t.Errorf("the health key has revision %d, which no read has settled", revision)
		}
		stream, err := pb.NewKVClient(client.ActiveConnection()).RangeStream(within(t), &pb.RangeRequest{Key: []byte("/registry/health")})
		must(t, err)
		if part, err := stream.Recv(); err != nil || part.RangeResponse.GetHeader() == nil || part.RangeResponse.Header.Revision != 0 {
			t.Errorf("a stream of the health key: %v, %v", part, err)
		}
		eventually(t, "status to show the outage", func() bool {
			status, err := client.Status(within(t), endpoint)
			must(t, err)
			return status.Leader == 0 && len(status.Errors) == 1
		})
		_, err = pb.NewKVClient(client.ActiveConnection()).Range(within(t), &pb.RangeRequest{Key: []byte("health")})
		if !errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) {
			t.Errorf("etcdctl's health key: %v", err)
		}
	}

	put(t, unified, leaseKey, "", clientv3.WithLease(grant(t, unified, 600)))
	_, err := unified.Compact(within(t), put(t, unified, defaultKey, ""))
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := unified.Revoke(ctx, id); err == nil {
		t.Error("a revoke succeeded while one of its keys could not be deleted")
	}
	if get(t, unified, podKey).Count == 0 {
		t.Error("a revoke that could not delete one key has deleted another")
	}

	cluster.Resume(replicas...)
	eventually(t, "the shard to answer", func() bool { _, err := unified.Get(within(t), eventKey); return err == nil })
	expectKept(t, unified, []string{podKey, eventKey})
	eventually(t, "a revoke to succeed", func() bool {
		err := rpctypes.Error(revokeOnce(within(t), unified, id))
		return err == nil || errors.Is(err, rpctypes.ErrLeaseNotFound)
	})
	if get(t, unified, podKey).Count > 0 {
		t.Error("the revoke left the lease's pod")
	}
	if _, err = unified.Revoke(within(t), id); !errors.Is(err, rpctypes.ErrLeaseNotFound) || get(t, unified, eventKey).Count > 0 {
		t.Errorf("the repeated revoke gave %v, or left the lease's event", err)
	}
	if got := <-deletion; len(got.Events) != 1 || got.Events[0].Type != clientv3.EventTypeDelete {
		t.Errorf("after the outage the watch gave %v, %v", got.Events, got.Err())
	}
}

func TestDefaultShardDown(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	unified, events := cluster.Client(""), cluster.Client("events")
	used, unused := grant(t, unified, 600), grant(t, unified, 600)
	put(t, unified, eventKey, "", clientv3.WithLease(used))
	cluster.Pause("default-1", "default-2", "default-3")

	put(t, events, eventKey, "", clientv3.WithLease(grant(t, events, 600)))
	put(t, unified, leaseKey, "")
	put(t, unified, eventKey, "", clientv3.WithLease(used))
	if _, err := unified.Put(within(t), podKey, "", clientv3.WithLease(unused)); !errors.Is(err, rpctypes.ErrNoLeader) {
		t.Errorf("the first use of a lease whose owner is down: %v", err)
	}
	cluster.Resume("default-1", "default-2", "default-3")
	if get(t, unified, podKey).Count != 0 {
		t.Error("the refused write was applied")
	}
}
