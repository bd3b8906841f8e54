package migrate

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/version"
)

// A bareShard is a shard's state, whose clock stands still and whose leader does no chores.
type bareShard struct {
	stripes.Shard
	mu      sync.Mutex
	store   *state.Store
	reads   int
	refused shardapi.Op
}

func (s *bareShard) Do(_ context.Context, op shardapi.Op, body []byte, _ admission.Ticket) (reply shardapi.Reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if op == s.refused {
		return shardapi.Reply{Code: shardapi.Fenced}
	}
	entry := version.Newest.Stamp(state.EncodeEntry(0, shardapi.Command{Op: op, Body: body}.Append(nil)))
	if s.store.Apply(entry, func(_ int, r shardapi.Reply) { reply, reply.Body = r, bytes.Clone(r.Body) }) != nil {
		return shardapi.Reply{Code: shardapi.Malformed}
	}
	return reply
}

func (s *bareShard) Read(_ context.Context, q shardclient.Read) shardapi.Reply {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reads++
	return s.store.Read(q.Op, q.Body, nil)
}

// bareShards has the default shard first.
type bareShards struct {
	*testing.T
	*shardSide
}

func newBareShards(t *testing.T, names ...string) bareShards {
	s := bareShards{t, &shardSide{cluster: new(topology.Cluster)}}
	for _, name := range append([]string{"default"}, names...) {
		client := &bareShard{store: state.New()}
		t.Cleanup(func() { client.store.Close() })
		s.all = append(s.all, &shard{Shard: &livecopy.Shard{Name: name, Client: client}})
	}
	return s
}

func (s bareShards) must(_ any, err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func bare(s *shard) *bareShard { return s.Client.(*bareShard) }

func (s bareShards) grant(home *shard, id, ttl int64, holders ...*shard) {
	s.Helper()
	body, err := proto.Marshal(&pb.LeaseGrantRequest{ID: id, TTL: ttl})
	s.must(nil, err)
	s.must(home.Do(s.Context(), shardapi.OpLeaseGrant, leaseparts.AskingFacts(body)))
	for _, holder := range holders {
		s.must(nil, holder.TakePart(s.Context(), home.Shard, id))
	}
}

func (s bareShards) recoverAll() {
	for _, each := range s.all {
		s.must(each.Do(s.Context(), shardapi.OpNewEpoch, codec.AppendBool(codec.AppendUint(nil, 1), true)))
	}
}

func (s bareShards) owned() ownedLeases {
	s.Helper()
	remnants, err := s.remnants(s.Context(), true)
	s.must(nil, err)
	owned, err := s.ownedLeases(s.Context(), remnants)
	s.must(nil, err)
	return owned
}

func TestAFreezeTakesNoReadForEachLease(t *testing.T) {
	const leases = 100
	s := newBareShards(t, "events")
	home, events := s.all[0], s.all[1]
	for id := int64(1); id <= 2*leases; id++ {
		if s.grant(home, id, 60, s.all[1:1+id%2]...); id == leases {
			s.recoverAll()
		}
	}
	bare(home).reads, bare(events).reads = 0, 0
	owned := s.owned()
	if reads := bare(home).reads + bare(events).reads; reads > leases/5 {
		t.Errorf("it took %d reads", reads)
	}
	for id := int64(1); id <= 2*leases; id++ {
		want := id
		if id <= leases {
			want = successorOf(id)
		}
		if got, _ := owned.idInEtcd(s.all, id); got != want {
			t.Errorf("lease %x is to be %x, want %x", id, got, want)
		}
	}
}

func TestALeaseThatHasOutlastedAPartGetsNoSuccessor(t *testing.T) {
	s := newBareShards(t, "events", "pods")
	s.grant(s.all[0], 1, 60, s.all[1:]...)
	s.recoverAll()
	part, err := s.all[1].LeaseFacts(t.Context(), 1)
	s.must(nil, err)
	s.must(s.all[1].Do(t.Context(), shardapi.OpPartEnd, shardapi.PartChange{LeasePart: shardapi.LeasePart{ID: 1, Number: part.Number}}.Append(nil)))
	for holder, leases := range s.owned() {
		if _, has := leases[successorOf(1)]; has {
			t.Errorf("its keys in %v would get a whole TTL", holder)
		}
	}
}

func TestAClashNamesTheIDThatCanBeRevoked(t *testing.T) {
	s := newBareShards(t, "events")
	s.grant(s.all[0], 7, 60)
	s.grant(s.all[1], 7, 90)
	s.recoverAll()
	if _, err := s.owned().ttls(); !strings.Contains(fmt.Sprint(err), "each have a lease 7,") {
		t.Errorf("got %v", err)
	}
}

func TestAFenceLeavesNoRevokeHalfDone(t *testing.T) {
	s := newBareShards(t, "events", "pods")
	s.grant(s.all[0], 1, 60, s.all[1:]...)
	clients := map[string]leaseparts.Shard{}
	for _, each := range s.all {
		clients[each.Name], bare(each).refused = each.Client, shardapi.OpPartEnd
	}
	home := leaseparts.Home{Name: "default", Shards: func(name string) leaseparts.Shard { return clients[name] }}
	s.must(home.Revoke(t.Context(), admission.Ticket{}, 1, leaseparts.AnyGrant))
	for _, holder := range s.all[1:] {
		if bare(holder).refused = 0; len(bare(holder).store.UnsettledRevokes()) == 0 {
			t.Fatalf("the Revoke has not stopped short of %v", holder)
		}
	}

	s.must(nil, s.fenceWrites(t.Context()))
	for _, each := range s.all {
		if len(bare(each).store.UnsettledRevokes()) > 0 {
			t.Errorf("%v would answer no read", each)
		}
		if facts, err := each.LeaseFacts(t.Context(), 1); err != nil || facts.Kind != shardapi.NoLease {
			t.Errorf("%v still has %+v: %v", each, facts, err)
		}
		if move, err := each.MoveState(t.Context()); err != nil || len(move.Fences) != 1 || move.Run.LapsesAt == 0 {
			t.Errorf("%v lacks a fence that lapses: %+v, %v", each, move, err)
		}
	}
}
