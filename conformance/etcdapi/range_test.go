package etcdapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
)

const mixedShards = `
shards:
  - {name: events, stripes: 3, replicas: 1}
  - {name: pods, stripes: 2, replicas: 1}
  - {name: nodes, replicas: 1}
  - {name: default, replicas: 1}
`

var largeReplies = grpc.MaxCallRecvMsgSize(1 << 30)

// TestMergedRanges compares random ranges over shards and stripes with a sorted slice.
func TestMergedRanges(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: mixedShards})
	unified, random := cluster.Client(""), rand.New(rand.NewPCG(1, 2))
	bounds := []string{"\x00", "/registry/events", "/registry/events/", "/registry/events0", "/registry/events/ns1/", "/registry/events/ns10", "/registry/pods/", "/registry/pods0"}
	var keys []string
	for i := range 240 {
		resource := []string{"configmaps", "events", "events.example.com", "minions", "pods", "secrets"}[i%6]
		keys = append(keys, fmt.Sprintf("/registry/%s/ns%d/%d", resource, random.IntN(6), i))
	}
	keys = append(keys, "/registry/events", "/registry/pods", "compact_rev_key")
	for i := range 2 * len(keys) {
		key, size := keys[random.IntN(len(keys))], 1
		if i < len(keys) {
			key = keys[i]
		}
		if random.IntN(6) == 0 {
			size = 100_000 // so that ranges take several pages
		}
		put(t, unified, key, strings.Repeat(fmt.Sprint(random.IntN(1000)), size))
	}
	put(t, cluster.Client("nodes"), "compact_rev_key", "not the unified port's")
	slices.Sort(keys)
	var stored []*mvccpb.KeyValue
	for _, key := range keys {
		stored = append(stored, get(t, unified, key, clientv3.WithRange(key+"\x00")).Kvs[0])
	}

	kv := pb.NewKVClient(unified.ActiveConnection())
	sometimes := func(n int64) int64 { return int64(random.IntN(8)/7) * random.Int64N(n) }
	for range 400 {
		from := [][]string{bounds, bounds, keys}
		a, b := from[random.IntN(3)], from[random.IntN(3)]
		request := &pb.RangeRequest{
			Key: []byte(a[random.IntN(len(a))]), RangeEnd: []byte(b[random.IntN(len(b))]),
			Limit: []int64{0, 1, 2, 40, 41, 81, 200}[random.IntN(7)], KeysOnly: random.IntN(2) == 0, CountOnly: random.IntN(10) == 0,
			MinModRevision: sometimes(100), MaxCreateRevision: sometimes(100),
		}
		if random.IntN(2) == 0 {
			request.SortTarget, request.SortOrder = pb.RangeRequest_SortTarget(random.Int32N(5)), pb.RangeRequest_SortOrder(1+random.Int32N(2))
		}
		got, err := kv.Range(within(t), request, largeReplies)
		must(t, err)
		want := expectedRange(stored, request, got)
		if want.Header = got.Header; !proto.Equal(got, want) {
			t.Fatalf("%v:\ngot  %s\nwant %s", request, describe(got), describe(want))
		}
		if request.SortOrder == pb.RangeRequest_NONE && request.MinModRevision+request.MaxCreateRevision == 0 {
			streamed, err := streamRange(t, kv, request)
			got.Header.MemberId = streamed.GetHeader().GetMemberId() // calls alternate between routers
			if err != nil || !proto.Equal(streamed, got) {
				t.Fatalf("%v:\nstreamed %s, %v\nwant     %s", request, describe(streamed), err, describe(got))
			}
		}
	}

	t.Run("a striped resource is one shard", func(t *testing.T) {
		const prefix = "/registry/events/ns1/"
		before := get(t, unified, prefix, clientv3.WithPrefix())
		deleted, err := unified.Delete(within(t), prefix, clientv3.WithPrefix())
		must(t, err)
		changes := <-unified.Watch(within(t), prefix, clientv3.WithPrefix(), clientv3.WithRev(before.Header.Revision+1))
		past := get(t, unified, prefix, clientv3.WithPrefix(), clientv3.WithRev(before.Header.Revision))
		if n := before.Count; n == 0 || deleted.Deleted != n || int64(len(changes.Events)) != n || past.Count != n {
			t.Errorf("of %d keys, %d were deleted, %d watched and %d in the past", n, deleted.Deleted, len(changes.Events), past.Count)
		}
		_, err = unified.Delete(within(t), "/registry/events/", clientv3.WithRange("/registry/pods0"))
		expectStatus(t, err, codes.InvalidArgument, "events", "pods")
	})
}

// expectedRange breaks ties as got does, since etcd leaves their order open.
func expectedRange(stored []*mvccpb.KeyValue, r *pb.RangeRequest, got *pb.RangeResponse) *pb.RangeResponse {
	fromEnd := map[string]int{}
	for i, kv := range got.Kvs {
		fromEnd[string(kv.Key)] = len(got.Kvs) - i
	}
	want := &pb.RangeResponse{}
	for _, kv := range stored {
		if bytes.Compare(kv.Key, r.Key) < 0 || string(r.RangeEnd) != "\x00" && bytes.Compare(kv.Key, r.RangeEnd) >= 0 {
			continue
		}
		want.Count++
		if !r.CountOnly && kv.ModRevision >= r.MinModRevision && (r.MaxCreateRevision == 0 || kv.CreateRevision <= r.MaxCreateRevision) {
			want.Kvs = append(want.Kvs, kv)
		}
	}
	slices.SortFunc(want.Kvs, func(a, b *mvccpb.KeyValue) int { return fromEnd[string(b.Key)] - fromEnd[string(a.Key)] })
	slices.SortStableFunc(want.Kvs, func(a, b *mvccpb.KeyValue) int {
		if r.SortOrder == pb.RangeRequest_DESCEND {
			a, b = b, a
		}
		return []int{
			bytes.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version), cmp.Compare(a.CreateRevision, b.CreateRevision),
			cmp.Compare(a.ModRevision, b.ModRevision), bytes.Compare(a.Value, b.Value),
		}[r.SortTarget]
	})
	if r.Limit > 0 && int64(len(want.Kvs)) > r.Limit {
		want.Kvs, want.More = want.Kvs[:r.Limit], true
	}
	for i, kv := range want.Kvs {
		if r.KeysOnly {
			want.Kvs[i] = &mvccpb.KeyValue{Key: kv.Key, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version}
		}
	}
	return want
}

func describe(r *pb.RangeResponse) string {
	return fmt.Sprintf("count %d, more %v, keys %v", r.Count, r.More, keysOf((*clientv3.GetResponse)(r)))
}

// streamRange joins a RangeStream's chunks, checking the form that kube-apiserver relies on.
func streamRange(t *testing.T, kv pb.KVClient, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	whole := &pb.RangeResponse{}
	stream, err := kv.RangeStream(within(t), request, largeReplies)
	for err == nil {
		var chunk *pb.RangeStreamResponse
		if chunk, err = stream.Recv(); err == nil {
			part := chunk.RangeResponse
			if whole.Header != nil || part.Header == nil && (len(part.Kvs) == 0 || part.More || part.Count != 0) {
				return whole, fmt.Errorf("a chunk is out of place: %s", describe(part))
			}
			proto.Merge(whole, part)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return whole, err
}

// TestListsBesideCompaction wants each list to show one revision, and no client
// that asked for the current one to hear that it was compacted.
func TestListsBesideCompaction(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	client := cluster.Client("default")
	const keys = 60
	key := func(i int) string { return fmt.Sprintf("/big/%02d", i) }
	for i := range keys {
		put(t, client, key(i), strings.Repeat("x", 100_000))
	}
	var writer sync.WaitGroup
	stop := make(chan struct{})
	defer writer.Wait()
	defer close(stop)
	writer.Go(func() {
		for {
			select {
			case <-stop:
				return
			default:
			}
			both, err := client.Txn(t.Context()).Then(clientv3.OpPut(key(0), ""), clientv3.OpPut(key(keys-1), "")).Commit()
			if err == nil {
				_, err = client.Compact(t.Context(), both.Header.Revision)
			}
			if err != nil {
				t.Error(err)
				return
			}
		}
	})
	var lists errgroup.Group
	for range 4 {
		lists.Go(func() error {
			for range 20 {
				list, err := client.Get(t.Context(), "/big/", clientv3.WithPrefix())
				if err != nil {
					return err
				}
				if len(list.Kvs) != keys || list.Kvs[0].Version != list.Kvs[keys-1].Version {
					return fmt.Errorf("a list of %d keys mixes revisions", len(list.Kvs))
				}
			}
			return nil
		})
	}
	must(t, lists.Wait())
}

// TestListsOfManyPages lists values of mixed sizes, whose pages a router reads several at a time, at a past revision.
func TestListsOfManyPages(t *testing.T) {
	const keys = 1500
	cluster := harness.Start(t, harness.Options{Config: "shards: [default]"})
	client, random := cluster.Dial(nil, cluster.Endpoints("")[0]), rand.New(rand.NewPCG(1, 2))
	key := func(i int) string { return fmt.Sprintf("%s%04d", podKey, i) }
	values := make([]string, keys)
	var revision int64
	for i := range values {
		size := random.IntN(60_000)
		if i%300 == 7 {
			size = 1_200_000 // more than a page
		}
		values[i] = strings.Repeat(string(rune('a'+i%26)), size)
		revision = put(t, client, key(i), values[i])
	}
	for i := 0; i < keys; i += 50 {
		_, err := client.Txn(within(t)).Then(clientv3.OpDelete(key(i)), clientv3.OpPut(key(i+1), "later"), clientv3.OpPut(key(i)+"x", "new")).Commit()
		must(t, err)
	}
	for _, limit := range []int{0, 40, 333, 1200, keys} {
		first := random.IntN(100)
		options := []clientv3.OpOption{clientv3.WithRange(key(keys)), clientv3.WithRev(revision), clientv3.WithLimit(int64(limit))}
		chunks, err := client.GetStream(within(t), key(first), options...)
		must(t, err)
		streamed, err := clientv3.GetStreamToGetResponse(chunks)
		must(t, err)
		want := min(cmp.Or(limit, keys), keys-first)
		for _, list := range []*clientv3.GetResponse{get(t, client, key(first), options...), streamed} {
			if len(list.Kvs) != want || int(list.Count) != keys-first || list.More != (want < keys-first) {
				t.Fatalf("limit %d from %d: %d keys, count %d, more %t", limit, first, len(list.Kvs), list.Count, list.More)
			}
			for i, kv := range list.Kvs {
				if string(kv.Key) != key(first+i) || string(kv.Value) != values[first+i] {
					t.Fatalf("limit %d from %d: item %d is %s, with %d bytes", limit, first, i, kv.Key, len(kv.Value))
				}
			}
		}
	}
}
