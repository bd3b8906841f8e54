package router

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

const listTrip = time.Millisecond

// A listedStripe answers ranges that have no end, after a round trip.
type listedStripe struct {
	stripes.Shard
	view       shardclient.View
	packedWith *packing.Dictionary // or nil
	kvs        []etcdwire.KeyValue
	sent       *atomic.Int64
	compacted  *atomic.Bool
	foretells  bool
}

func (s *listedStripe) View() shardclient.View { return s.view }
func (*listedStripe) Close()                   {}

func (s *listedStripe) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	reply, _ := s.Borrow(ctx, q)
	return reply
}

func (s *listedStripe) Borrow(_ context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	time.Sleep(listTrip)
	var request etcdwire.Request
	_ = request.Parse(shardapi.OpRange, q.Body)
	op := request.Ops[0]
	first, _ := slices.BinarySearchFunc(s.kvs, op.Key, func(kv etcdwire.KeyValue, key []byte) int { return bytes.Compare(kv.Key, key) })
	page := shardapi.Page{Count: int64(len(s.kvs) - first)}
	if s.compacted.Load() {
		return shardapi.Reply{Code: shardapi.Compacted}, nil
	}
	plainBytes, linkBytes := 0, 0
	for _, kv := range s.kvs[first:] {
		if op.CountOnly {
			break
		}
		if op.KeysOnly {
			kv.Value = nil
		}
		if page.More = page.Items == op.Limit; page.More {
			break
		} else if plainBytes += kv.FieldSize(); page.Items > 0 && plainBytes > shardapi.PageBytes {
			if page.Next = kv.Key; s.foretells && q.Op != shardapi.OpRangeMore {
				page.Ahead = cutsOf(s.kvs[first+int(page.Items) : min(first+int(op.Limit), len(s.kvs))])
			}
			break
		}
		sent := kv
		if s.packedWith != nil {
			sent.Value, sent.Packed = s.packedWith.Pack(nil, kv.Key, kv.Value)
		}
		if linkBytes += sent.FieldSize(); q.PackedWith != nil && s.packedWith != nil {
			*q.PackedWith, kv = packing.Set{s.packedWith}, sent
		}
		page.KVs, page.Items = kv.Append(page.KVs, 2), page.Items+1
	}
	if s.sent.Add(int64(len(page.KVs))); q.LinkBytes != nil {
		*q.LinkBytes = linkBytes
	}
	body, buffer := link.Room(len(page.KVs) + 64)
	return shardapi.Reply{Revision: op.Revision, Body: page.Append(body)}, buffer
}

// cutsOf returns where the pages of some key-values end, but for the last.
func cutsOf(kvs []etcdwire.KeyValue) (cuts []shardapi.Cut) {
	items, size := int64(0), 0
	for _, kv := range kvs {
		if size += kv.FieldSize(); items > 0 && size > shardapi.PageBytes {
			cuts, items, size = append(cuts, shardapi.Cut{Items: items, Next: kv.Key}), 0, kv.FieldSize()
		}
		items++
	}
	return cuts
}

// A listedOrder gives its frontier at once, unless it has a trip.
type listedOrder struct {
	listedStripe
	count int
	trip  time.Duration
}

func (o *listedOrder) Read(context.Context, shardclient.Read) shardapi.Reply {
	time.Sleep(o.trip)
	f := shardapi.Frontier{Revision: 2, Last: make([]int64, o.count), Terms: make([]uint64, o.count)}
	return shardapi.Reply{Revision: f.Revision, Body: f.Append(nil)}
}

type stripedList struct {
	*testing.T
	kvs       []etcdwire.KeyValue
	shard     *shard
	packs     bool   // each stripe has a dictionary of its own
	foretells bool   // where its next pages end
	early     bool   // its pages are read early
	term      uint64 // of the stripes. The frontier speaks for them only if it is 0
	orderTrip time.Duration
	sent      atomic.Int64
	compacted atomic.Bool
}

func newStripedList(t *testing.T, keys int, size func() int) *stripedList {
	l := &stripedList{T: t, shard: &shard{pageTurns: newPageTurns(maxPageReads)}}
	filler := make([]byte, 2<<20)
	for i := range keys {
		l.kvs = append(l.kvs, etcdwire.KeyValue{Key: fmt.Appendf(nil, "key-%06d", i), Mod: 2, Value: filler[:size()]})
	}
	return l
}

func (l *stripedList) deal(count int) {
	time.Sleep(time.Second) // for the reads ahead
	synctest.Wait()
	groups := make([]stripes.Shard, count)
	for number := range groups {
		groups[number] = &listedStripe{view: shardclient.View{Leader: 1, Term: l.term}, sent: &l.sent, foretells: l.foretells, compacted: &l.compacted, kvs: slices.DeleteFunc(slices.Clone(l.kvs), func(kv etcdwire.KeyValue) bool { return topology.StripeOf(kv.Key, count) != number })}
	}
	for _, group := range groups {
		if stripe := group.(*listedStripe); l.packs {
			stripe.packedWith = packing.Learn([]packing.Sample{{Value: stripe.kvs[0].Value}, {Value: stripe.kvs[1].Value}, {Value: stripe.kvs[2].Value}})
		}
	}
	l.shard.client = stripes.New(&listedOrder{count: count, trip: l.orderTrip}, groups, func(time.Duration) time.Duration { return 0 })
	l.Cleanup(l.shard.client.Close)
}

// list returns the bytes that it listed, and the round trips that it took.
func (l *stripedList) list(limit, roomBytes int, between func()) (bytesListed int, trips int) {
	defer time.Sleep(time.Second)
	q := &query{claim: claim{shard: l.shard}, op: etcdwire.Op{Key: []byte("key"), End: []byte{0}, Revision: 2, Limit: int64(limit)}, pinned: l.early}
	pass := readroom.NewPool(roomBytes).Empty(q.ticket)
	scan, began := q.scan(&room{pass: pass}), time.Now()
	wanted := l.kvs
	if limit > 0 {
		wanted = wanted[:min(limit, len(wanted))]
	}
	more := len(wanted) < len(l.kvs)
	for ; !scan.totals().done; between() {
		page, buffer, err := scan.next(l.Context())
		kvs, _ := etcdwire.ParseKeyValues(page)
		same := func(a, b etcdwire.KeyValue) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
		if err != nil || !slices.EqualFunc(kvs, wanted[:min(len(kvs), len(wanted))], same) || len(kvs) > 1 && len(page) > shardapi.PageBytes {
			l.Fatalf("with %d keys to go of a limit of %d, came a wrong page of %d: %v", len(wanted), limit, len(kvs), err)
		}
		wanted, bytesListed = wanted[len(kvs):], bytesListed+len(page)
		buffer.Recycle()
		pass.Hold(scan.aheadBytes())
		scan.readAhead(l.Context(), pass)
	}
	if got := scan.totals(); len(wanted) > 0 || got.more != more || got.count != int64(len(l.kvs)) {
		l.Fatalf("a limit of %d left %d keys out, and ended with %+v", limit, len(wanted), got)
	}
	return bytesListed, int(time.Since(began) / listTrip)
}

func TestAListOfStripesIsWholeWhateverItsRoomAndTheirNumber(t *testing.T) {
	for seed := range uint64(32) {
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			l := newStripedList(t, 150, func() int { return r.IntN(3 << r.IntN(20)) })
			l.term = seed / 16
			l.deal(1 + r.IntN(1<<r.IntN(8)))
			l.list([]int{0, 149, 150, 151, 2 + r.IntN(150)}[min(seed%8, 4)], 1<<(22+r.IntN(8)), func() {
				if r.IntN(10) == 0 {
					l.deal(1 + r.IntN(20))
				}
			})
		})
	}
}

func TestASmallLaterPageAsksEachStripeOnceAndUnpacksWhatItTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newStripedList(t, 2000, func() int { return 10_000 })
		for i := range l.kvs {
			l.kvs[i].Value = bytes.Repeat(l.kvs[i].Key, 1000)
		}
		l.packs = true
		l.deal(10)
		listed, trips := l.list(500, listBytes, func() {})
		if sent := int(l.sent.Load()); trips != 1 || sent > listed/2 {
			t.Errorf("%d bytes took %d round trips and %d bytes", listed, trips, sent)
		}
	})
}

func TestAListOfStripesReadsAheadAndLittleTwice(t *testing.T) {
	for _, count := range []int{3, 16} {
		synctest.Test(t, func(t *testing.T) {
			l := newStripedList(t, 40_000, func() int { return 1000 })
			l.deal(count)
			listed, trips := l.list(30_000, listBytes, func() {})
			if sent := int(l.sent.Load()); trips > listed/shardapi.PageBytes/2 || sent > listed*9/8 {
				t.Errorf("on %d stripes, %d bytes took %d round trips and %d bytes", count, listed, trips, sent)
			}
		})
	}
}

func TestALargePageOfPackedValuesTakesFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newStripedList(t, 11_000, func() int { return 0 })
		for i := range l.kvs {
			l.kvs[i].Value = bytes.Repeat(l.kvs[i].Key, 1000)
		}
		l.packs, l.foretells = true, true
		l.deal(5)
		for _, l.early = range []bool{false, true} {
			if listed, trips := l.list(10_000, listBytes, func() {}); trips > 5 {
				t.Errorf("%d bytes took %d round trips. Early: %v", listed, trips, l.early)
			}
		}
	})
}
