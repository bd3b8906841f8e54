package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

func TestCallsToAStripeWaitNoLongerThanItsOrderingGroupIsAwaited(t *testing.T) {
	t.Parallel()
	s := startOrderingGroup(t, 2)
	stripe, _ := s.startStripe()
	for _, r := range s.replicas() {
		s.stop(r)
	}
	s.await("the ordering group to be given up", func() bool { return s.client.View().Overdue() })
	client := shardclient.New(shardclient.Options{Cluster: s.cluster, Shard: stripe, Log: s.logger("router"), Order: s.client})
	defer client.Close()
	put, _ := proto.Marshal(&etcdserverpb.PutRequest{Key: []byte("key")})
	for what, call := range map[string]func() shardapi.Reply{
		"a read": func() shardapi.Reply {
			return client.Read(t.Context(), shardclient.Read{Op: shardapi.OpRevision, Linearizable: true})
		},
		"a write": func() shardapi.Reply {
			return client.Do(t.Context(), shardapi.OpPut, put, admission.Ticket{Level: admission.Normal, Cost: 1})
		},
	} {
		s.await("the stripe's leader", func() bool { return client.View().Leader != 0 })
		began := time.Now()
		code := call().Code
		if took := time.Since(began); took > session.MaxWait*6/7 || code != shardapi.NoLeader && code != shardapi.Unknown {
			t.Errorf("%s ended after %v with code %d", what, took, code)
		}
	}
}
