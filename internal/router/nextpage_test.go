package router

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A page is over a megabyte from each stripe, so only one that was read early takes a single round trip.
const pagedKeys, pagedValueBytes = 400, 10_000

func newPagedList(t *testing.T, spareBytes int) *stripedList {
	l := newStripedList(t, 8*pagedKeys-7, func() int { return pagedValueBytes })
	l.deal(3)
	l.shard.nextPages = nextPages{byRequest: map[string]*nextPage{}, spareBytes: spareBytes}
	return l
}

// page asks for one after a client's pause, checks it, and returns the round trips that it took.
func (l *stripedList) page(number int) (trips int, err error) {
	time.Sleep(time.Second)
	q := &query{claim: claim{shard: l.shard}, op: etcdwire.Op{Key: []byte("key"), End: []byte{0}, Revision: 2, Limit: pagedKeys}}
	if number > 0 {
		q.op.Key = slices.Concat(l.kvs[number*pagedKeys-1].Key, []byte{0})
	}
	room, began := &room{pass: readroom.NewPool(listBytes).Empty(q.ticket)}, time.Now()
	defer room.leave()
	c, err := q.collectPage(l.Context(), room)
	rest := l.kvs[number*pagedKeys:]
	var wanted []byte
	for _, kv := range rest[:min(len(rest), pagedKeys)] {
		wanted = kv.Append(wanted, 2)
	}
	if err == nil && (!bytes.Equal(slices.Concat(c.kvs...), wanted) || c.count != int64(len(rest)) || c.more != (len(rest) > pagedKeys)) {
		l.Errorf("page %d is wrong, with totals of %+v", number, c.totals)
	}
	return int(time.Since(began) / listTrip), err
}

func TestAListsNextPageIsReadWhileItsClientIsBusy(t *testing.T) {
	for _, spare := range []int{listBytes, shardapi.PageBytes} {
		synctest.Test(t, func(t *testing.T) {
			l := newPagedList(t, spare)
			for number := range 8 {
				if trips, err := l.page(number); err != nil || (trips == 1) != (number > leastForeseen && spare == listBytes) {
					t.Errorf("with %d bytes to spare, page %d took %d round trips: %v", spare, number, trips, err)
				}
			}
		})
	}
}

// kube-apiserver calls its two routers in turn, until another of its calls comes between two pages.
func TestARouterThatGetsEveryOtherPageReadsThoseEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newStripedList(t, 20*pagedKeys-7, func() int { return leastAlternatedBytes/pagedKeys + 1 })
		l.deal(3)
		l.shard.nextPages = nextPages{byRequest: map[string]*nextPage{}, spareBytes: listBytes}
		numbers, early := []int{0, 2, 4, 6, 8, 11, 13, 15, 17, 19}, []int{6, 8, 17, 19}
		for _, number := range numbers {
			trips, err := l.page(number)
			if err != nil || (trips == 1) != slices.Contains(early, number) {
				t.Errorf("page %d took %d round trips: %v", number, trips, err)
			}
		}
		time.Sleep(2 * foreseenFor)
		const wastedPages = 1
		if sent := int(l.sent.Load()); sent > (len(numbers)+wastedPages)*leastAlternatedBytes*3/2 {
			t.Errorf("the stripes sent %d bytes", sent)
		}
	})
}

func TestAnEarlyPagesCallAsksItsStripesAndTheirOrderAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newPagedList(t, listBytes)
		l.orderTrip = listTrip
		l.deal(3)
		for number := range 5 {
			if trips, err := l.page(number); err != nil || (trips == 1) != (number > leastForeseen) {
				t.Errorf("page %d took %d round trips: %v", number, trips, err)
			}
		}
	})
}

func TestAnEarlyPageIsNotServedOnceItsRevisionIsCompacted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newPagedList(t, listBytes)
		for number := range 4 {
			_, err := l.page(number)
			must(t, err)
		}
		time.Sleep(time.Second)
		l.compacted.Store(true)
		if _, err := l.page(4); outcomeOf(err).code != shardapi.Compacted {
			t.Errorf("it got %v", err)
		}
	})
}

func TestPagesThatNobodyAsksForCostLittleAndAreForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newPagedList(t, listBytes)
		spare := func() int {
			l.shard.nextPages.mu.Lock()
			defer l.shard.nextPages.mu.Unlock()
			return l.shard.nextPages.spareBytes
		}
		for _, number := range []int{0, 2, 4, 5, 6} { // another router has some
			if _, err := l.page(number); err != nil || (spare() < listBytes) != (number == 6) {
				t.Errorf("after page %d, %d bytes are spare: %v", number, spare(), err)
			}
		}
		if time.Sleep(2 * foreseenFor); spare() != listBytes || len(l.shard.nextPages.byRequest) > 0 {
			t.Errorf("in the end %d bytes are spare", spare())
		}
	})
}
