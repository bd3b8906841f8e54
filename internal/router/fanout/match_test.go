package fanout

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestMatchingAgreesWithLookingUpEachKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func() string { return fmt.Sprint(random.IntN(300)) }
	for range 200 {
		var x index[[]int32]
		for range 1 + random.IntN(20) {
			start := key()
			name := interestName{span: span{start, []string{"", start + "\x00", key()}[random.IntN(3)]}}
			if x.get(name) == nil && (name.end == "" || start < name.end) {
				x.insert(name)
			}
		}
		var keys [][]byte
		for range 4 {
			first := len(keys)
			for range random.IntN(200) {
				keys = append(keys, []byte(key()))
			}
			slices.SortFunc(keys[first:], bytes.Compare)
		}
		want := map[*[]int32][]int32{}
		for i, key := range keys {
			for _, value := range x.find(key, nil) {
				want[value] = append(want[value], int32(i))
			}
		}
		x.match(keys, math.MaxInt, func(got *[]int32, lo, hi int32) {
			for ; lo < hi; lo++ {
				*got = append(*got, lo)
			}
		})
		for got := range x.all() {
			if !slices.Equal(*got, want[got]) {
				t.Fatalf("matched %v, want %v", *got, want[got])
			}
		}
	}
}

func TestARangeDeleteUnderManyRangesIsMatchedCheaply(t *testing.T) {
	const ranges = 1000
	var x index[int]
	var keys [][]byte
	for i := range 20 * ranges {
		if keys = append(keys, fmt.Appendf(nil, "k%06d", i)); i < ranges {
			x.insert(interestName{span: span{string(keys[i]), "l"}})
		}
	}
	visits := 0
	if !x.match(keys, mostMatchSteps, func(*int, int32, int32) { visits++ }) || visits > 20*ranges {
		t.Errorf("it took %d visits", visits)
	}
	slices.Reverse(keys)
	if x.match(keys, ranges, func(*int, int32, int32) {}) {
		t.Error("keys out of order were matched at any cost")
	}
}

func TestAPageThatIsTooDearToMatchStillArrivesWhole(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		const ranges, puts = 1000, 2*mostMatchSteps/1000 + 500 // the feed may read one page while they are being applied
		crowd := dial(t, s.resolve, false)
		for i := range ranges {
			crowd.watch(&pb.WatchCreateRequest{Key: fmt.Appendf(nil, "a%d", i), RangeEnd: []byte("l")})
		}
		c.watch(prefix("k", 0))
		time.Sleep(time.Second)
		var commands []byte
		for i := range puts {
			commands = command(commands, shardapi.OpPut, &pb.PutRequest{Key: fmt.Appendf(nil, "k%06d", puts-i)})
		}
		last := s.apply(commands)
		for next := last - puts + 1; next <= last; {
			for _, e := range c.next().Events {
				if next++; e.Kv.ModRevision != next-1 {
					t.Fatalf("got revision %d, want %d", e.Kv.ModRevision, next-1)
				}
			}
		}
		if s.hub.Stats().CatchUpBytes == 0 {
			t.Error("the page was matched under the hub's lock")
		}
	})
}

func TestASmallPartOfAPageCountsAsAllOfIt(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, s *testShard, c *testClient) {
		for i := range 20 {
			s.put(fmt.Sprint("k", i), strings.Repeat("v", 1000))
		}
		dial(t, s.resolve, false).watch(prefix("k", 0))
		c.watch(&pb.WatchCreateRequest{Key: []byte("k7"), PrevKv: true})
		time.Sleep(time.Second)
		s.deleteRange("k", "l")
		if c.next(); c.pinned.Load() < 20_000 {
			t.Errorf("%d bytes count as pinned", c.pinned.Load())
		}
	})
}
