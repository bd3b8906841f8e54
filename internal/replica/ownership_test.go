package replica_test

import (
	"context"
	"math"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/host/tenure"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// The client stands for a router that knows nothing of a split, first on the connections that it had before, and then on new ones.
func TestARouterWithAnOldMapIsServedNothing(t *testing.T) {
	s := startShard(t, 1<<30)
	const key = "/sales/a"
	if reply := s.put(key, nil); reply.Code != shardapi.OK {
		t.Fatal(reply)
	}
	split, err := s.cluster.BeginSplit(topology.NewShard{Name: "sales", Prefix: "/sales/"})
	s.must(err)
	split, err = split.EndSplit()
	s.must(err)
	for i, r := range split.Default().Replicas {
		r.Address = s.replicas()[i].Address
	}
	current := shardclient.ForCommand(split, split.Default(), nil)
	defer current.Close()
	do := func(op shardapi.Op, body []byte, want shardapi.Code) {
		t.Helper()
		s.await("the shard to answer a client with the new map", func() bool {
			return current.Do(t.Context(), op, body, admission.Ticket{Level: admission.Normal, Cost: 1}).Code == want
		})
	}
	sales := shardapi.KeyRange{Start: []byte("/sales/"), End: []byte("/sales0")}
	do(shardapi.OpDiscard, sales.Append(nil), shardapi.Malformed)
	do(shardapi.OpOwn, split.Ownership(split.Default()).Append(nil), shardapi.OK)
	do(shardapi.OpDiscard, sales.Append(nil), shardapi.OK)
	do(shardapi.OpOwn, s.cluster.Ownership(s.cluster.Default()).Append(nil), shardapi.Malformed)

	everything := etcdwire.EncodeRange(etcdwire.Op{Key: []byte{0}, End: []byte{0}})
	changes := shardapi.ChangesRequest{From: 1, Ranges: []shardapi.KeyRange{sales}, MaxBytes: 1 << 20}.Append(nil)
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		reads := []shardclient.Read{
			{Op: shardapi.OpRange, Body: everything, Linearizable: true},
			{Op: shardapi.OpRange, Body: everything, Linearizable: true, Bulk: true},
			{Op: shardapi.OpChanges, Body: changes, Linearizable: true},
		}
		codes := make(chan shardapi.Code)
		for _, read := range reads {
			go func() { codes <- s.client.Read(ctx, read).Code }()
		}
		put := etcdwire.EncodeRange(etcdwire.Op{Key: []byte(key)}) // a put has its key in the same field
		go func() { codes <- s.client.Do(ctx, shardapi.OpPut, put, admission.Ticket{Cost: 1}).Code }()
		for range len(reads) + 1 {
			if <-codes == shardapi.OK {
				t.Error("a request by the old map was answered")
			}
		}
		cancel()
	}
	reply := current.Read(t.Context(), shardclient.Read{Op: shardapi.OpRange, Body: everything, Linearizable: true})
	if page, err := shardapi.ParsePage(reply.Body); err != nil || page.Count != 0 {
		t.Errorf("the shard holds %d keys (%v), want none", page.Count, err)
	}
}

// Once the fence is up, another shard may store the keys' writes, which this one's revision would pass over.
func TestOnlyARouterThatKnowsOfASplitIsServedBehindItsFence(t *testing.T) {
	s := startShard(t, 1<<30)
	copying, err := s.cluster.BeginSplit(topology.NewShard{Name: "sales", Prefix: "/sales/"})
	s.must(err)
	for i, r := range copying.Default().Replicas {
		r.Address = s.replicas()[i].Address
	}
	router := func(file *topology.Cluster) (progresses func() bool, place *tenure.Router) {
		place, _ = tenure.NewRouter(t.Context(), file, file.Routers[0].Process())
		client := shardclient.New(shardclient.Options{Cluster: file, Shard: file.Default(), Tenure: place, Log: s.logger("router")})
		t.Cleanup(client.Close)
		return func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			none := shardapi.ChangesRequest{From: math.MaxInt64}.Append(nil)
			return client.Read(ctx, shardclient.Read{Op: shardapi.OpChanges, Body: none, Linearizable: true}).Code == shardapi.OK
		}, place
	}
	old, oldTenure := router(s.cluster)
	current, currentTenure := router(copying)
	s.await("progress before the fence", old)

	source := livecopy.Connect(copying, copying.Default(), nil)
	defer source.Client.Close()
	_, err = livecopy.TakeOver(t.Context(), source)
	s.must(err)
	for _, keys := range []shardapi.KeyRange{{Start: []byte("/sales"), End: []byte("/sales\x00")}, {Start: []byte("/sales/"), End: []byte("/sales0")}} {
		s.must(source.Step(t.Context(), shardapi.Step{Op: shardapi.OpFence, Body: shardapi.Fence{Keys: keys, Level: shardapi.Leaving}.Append(nil)}))
	}
	if old() {
		t.Fatal("a router that knows nothing of the split was told the revision")
	}
	s.await("that router to hear that its layout is old", oldTenure.IsOutdated)
	if s.await("progress behind the fence", current); currentTenure.IsOutdated() {
		t.Error("a router that knows of the split was turned away")
	}
}
