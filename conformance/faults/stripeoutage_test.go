package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

// What docs/stripes.md says goes on while a group has no quorum.
func TestStripedShardGoesOnWithoutAPart(t *testing.T) {
	t.Parallel()
	for _, dead := range []int{2, 3} {
		t.Run(fmt.Sprint(dead, " of 3"), func(t *testing.T) {
			play(t, layout{stripes: 2, rate: 20, long: true}, func(s *stage) { s.goesOnWithout(dead) })
		})
	}
}

// Some stripes may not have heard of the last put. A serializable list may then be stale, but only as a whole.
func TestAListIsWholeJustAfterTheOrderingGroupDies(t *testing.T) {
	play(t, layout{stripes: 2, rate: 20, long: true}, func(s *stage) {
		const prefix = "/registry/leases/last/"
		ctx, cancel := context.WithTimeout(s.t.Context(), 2*harness.Patience)
		defer cancel()
		client, order := s.Client(s.shard), s.groups()[s.stripes]
		var revisions []int64
		for i := range 8 {
			put, err := client.Put(ctx, fmt.Sprint(prefix, i), "v")
			s.must(err)
			revisions = append(revisions, put.Header.Revision)
		}
		s.kill(order...)
		got, err := client.Get(ctx, prefix, clientv3.WithSerializable(), clientv3.WithPrefix())
		s.must(err)
		want := slices.DeleteFunc(revisions, func(r int64) bool { return r > got.Header.Revision })
		if !slices.EqualFunc(got.Kvs, want, func(kv *mvccpb.KeyValue, r int64) bool { return kv.ModRevision == r }) {
			s.t.Errorf("the list at %d has %v, want the revisions %v", got.Header.Revision, got.Kvs, want)
		}
		s.start(order...)
	})
}

func (s *stage) goesOnWithout(dead int) {
	const prefix, pastGrace = "/registry/leases/part/", 3500 * time.Millisecond
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*harness.Patience)
	defer cancel()
	client, keys := s.Client(s.shard), make([]string, s.stripes)
	var revision int64
	for i := range keys {
		for keys[i] = prefix; topology.StripeOf([]byte(keys[i]), s.stripes) != i; {
			keys[i] += "k"
		}
		put, err := client.Put(ctx, keys[i], "v")
		s.must(err)
		revision = put.Header.Revision
	}
	finds := func(key string, want int, options ...clientv3.OpOption) {
		s.t.Helper()
		got, err := client.Get(ctx, key, options...)
		if s.must(err); len(got.Kvs) != want {
			s.t.Errorf("%s has %v, want %d keys", key, got.Kvs, want)
		}
	}
	groups := s.groups()
	s.WaitFor("every replica to learn of the puts, which a serializable read may else miss", func(status adminapi.Status) bool {
		return !slices.ContainsFunc(harness.Shard(status, s.shard).AllReplicas(), func(r adminapi.ReplicaStatus) bool {
			return r.Revision < revision
		})
	})
	s.kill(groups[s.stripes][:dead]...)
	time.Sleep(pastGrace)
	finds(keys[0], 1, clientv3.WithSerializable())
	finds(prefix, 2, clientv3.WithSerializable(), clientv3.WithPrefix())
	s.start(groups[s.stripes][:dead]...)
	s.WaitReady()
	s.servesEverywhere()

	s.kill(groups[0][:dead]...)
	time.Sleep(pastGrace)
	lease, err := client.Grant(ctx, 60)
	s.must(err)
	_, err = client.Put(ctx, keys[1], "v", clientv3.WithLease(lease.ID))
	s.must(err)
	finds(keys[1], 1)
	_, err = client.Revoke(ctx, lease.ID)
	s.must(err)
	finds(keys[1], 0)
	s.start(groups[0][:dead]...)
}
