package router

import (
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

const wholeLease, leaseInPods = 1, 2

// A renewingHome counts the keep-alives of leaseInPods.
type renewingHome struct {
	stripes.Shard
	renewals *atomic.Int64
}

func (h renewingHome) Submit(w *session.Write) {
	id, _ := etcdwire.Int(w.Body, 1)
	facts := shardapi.LeaseFacts{ID: id, Kind: shardapi.WholeLease, TTL: 3600}
	if id == leaseInPods {
		h.renewals.Add(1)
		facts.Parts = []shardapi.LeasePart{{ID: id, Shard: "pods", Number: shardapi.FirstPartNumber}}
	}
	w.Caller.Done(shardapi.Reply{Body: etcdwire.AppendBytes(encodeInts(0, id, facts.TTL), shardapi.FactsField, facts.Append(nil))})
}

type fickleHolder struct {
	stripes.Shard
	down *atomic.Bool
}

func (h fickleHolder) View() (v shardclient.View) {
	if h.down.Load() {
		v.LeaderlessFor = time.Minute
	}
	return v
}

func TestRepeatedKeepAlivesOfAStrandedLeaseCostItsHomeNothing(t *testing.T) {
	var down atomic.Bool
	var renewals atomic.Int64
	r := newFakeRouter(t, func(string) fakeShard {
		return fakeShard{write: func() shardapi.Reply {
			return shardapi.Reply{Code: map[bool]shardapi.Code{true: shardapi.NoLeader}[down.Load()]}
		}}
	})
	p, pods := r.newPort(nil), r.shards[r.cluster.Shard("pods")]
	p.home.client, pods.client = renewingHome{p.home.client, &renewals}, fickleHolder{pods.client, &down}
	down.Store(true)
	stream := keepAliveWithRoom(t, p, 4<<20)
	renew := func(ids ...int64) { // and wait for the last
		for _, id := range ids {
			must(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
		}
		if reply, err := stream.Recv(); err != nil || reply.ID != ids[len(ids)-1] || reply.TTL == 0 {
			t.Fatalf("keep-alives of %v got %v and %v", ids, reply, err)
		}
	}
	renew(wholeLease)
	for range 50 {
		renew(leaseInPods, wholeLease)
	}
	if n := renewals.Load(); n != 1 {
		t.Errorf("the home renewed it %d times", n)
	}
	down.Store(false)
	renew(leaseInPods)
}
