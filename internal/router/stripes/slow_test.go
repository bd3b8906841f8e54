package stripes

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A slowGroup is a busyGroup whose changes take a minute to fetch.
type slowGroup struct{ busyGroup }

func (g slowGroup) Borrow(ctx context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	if q.Op == shardapi.OpChanges && !pause.For(ctx, time.Minute) {
		return shardapi.Reply{Code: shardapi.Unknown}, nil
	}
	return g.busyGroup.Borrow(ctx, q)
}

func TestChangesThatAreSlowToFetchArrive(t *testing.T) {
	for name, wait := range map[string]time.Duration{"a catch-up": 0, "a poll that is hurried": time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var sent atomic.Int64
				c := New(busyGroup{}, []Shard{slowGroup{busyGroup{parity: 0, sent: &sent}}, busyGroup{parity: 1, sent: &sent}}, noGap)
				defer c.Close()
				request := shardapi.ChangesRequest{From: 2, Ranges: []shardapi.KeyRange{{}}, MaxBytes: 1 << 10, Wait: wait}
				for began := time.Now(); time.Since(began) < 90*time.Second; time.Sleep(retryPause) {
					ctx, cancel := context.WithCancel(t.Context())
					if wait > 0 {
						time.AfterFunc(wait/2, cancel)
					}
					reply := c.Read(ctx, shardclient.Read{Op: shardapi.OpChanges, Body: request.Append(nil), MinRevision: historyEnds, Bulk: wait == 0})
					cancel()
					if _, events, _ := parseChanges(reply.Body); len(events) > 0 && events[0].revision == 2 {
						return
					}
				}
				t.Error("no change arrived")
			})
		})
	}
}

// A trailingGroup is a stripe that reaches the shard's revision, which is also its compaction, only if it is asked to.
type trailingGroup struct {
	strandedGroup
	compacted int64
}

func (g trailingGroup) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	switch {
	case ctx.Err() != nil:
		return shardapi.Reply{Code: shardapi.Unknown}
	case q.Op == shardapi.OpRange && q.MinRevision < g.compacted:
		return shardapi.Reply{Code: shardapi.Compacted, Revision: g.revision, Body: codec.AppendInt(nil, g.compacted)}
	}
	return shardapi.Reply{Revision: max(g.revision, q.MinRevision), Body: shardapi.Page{}.Append(nil)}
}

func TestASerializableListPassesACompactionWithNoOrderingGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(strandedGroup{}, []Shard{trailingGroup{strandedGroup{revision: 9}, 9}, trailingGroup{strandedGroup{revision: 7}, 0}}, noGap)
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		list := etcdwire.EncodeRange(etcdwire.Op{Key: []byte("a"), End: []byte("b")})
		if reply := c.Read(ctx, shardclient.Read{Op: shardapi.OpRange, Body: list}); reply.Code != shardapi.OK || reply.Revision != 9 {
			t.Errorf("got code %d at revision %d, want the compaction's", reply.Code, reply.Revision)
		}
	})
}

func TestASerializableListPassesACompactionThatAStripeCannotReach(t *testing.T) {
	c := New(strandedGroup{}, []Shard{trailingGroup{strandedGroup{revision: 9}, 9}, strandedGroup{revision: 7}}, noGap)
	defer c.Close()
	list := etcdwire.EncodeRange(etcdwire.Op{Key: []byte("a"), End: []byte("b")})
	var failed error
	if reply := c.Read(t.Context(), shardclient.Read{Op: shardapi.OpRange, Body: list}); reply.Code == shardapi.NoLeader {
		failed = errors.New("no leader")
	} else if reply.Code != shardapi.OK {
		t.Fatalf("got code %d", reply.Code)
	}
	knownbug.Shows(t, "serializable lists fail if a stripe misses a Compact, and the ordering group then stops", failed)
}

// A dyingOrder is an ordering group at revision 9. It stops once it has compacted, and only the first stripe hears of that.
type dyingOrder struct {
	strandedGroup
	compacted *atomic.Bool
}

func (g dyingOrder) Read(context.Context, shardclient.Read) shardapi.Reply {
	return shardapi.Reply{Revision: 9, Body: shardapi.Frontier{Revision: 9, Last: []int64{9, 7}, Terms: []uint64{1, 1}}.Append(nil)}
}

func (g dyingOrder) Submit(w *session.Write) {
	g.compacted.Store(true)
	w.Caller.Done(shardapi.Reply{})
}

// A lazyStripe catches up only when a read asks for that, and while its ordering group lives.
type lazyStripe struct {
	dyingOrder
	first   bool
	reached *atomic.Int64
}

func (g lazyStripe) Read(_ context.Context, q shardclient.Read) shardapi.Reply {
	switch dead, behind := g.compacted.Load(), q.MinRevision > g.reached.Load(); {
	case dead && behind:
		return shardapi.Reply{Code: shardapi.NoLeader}
	case behind:
		g.reached.Store(q.MinRevision)
	case dead && g.first && q.Op == shardapi.OpRange && q.MinRevision < 9:
		return shardapi.Reply{Code: shardapi.Compacted, Revision: 9, Body: codec.AppendInt(nil, 9)}
	}
	return shardapi.Reply{Revision: g.reached.Load(), Body: shardapi.Page{}.Append(nil)}
}

func TestASerializableListOutlivesAnOrderingGroupThatStopsAsItCompacts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		order := dyingOrder{compacted: new(atomic.Bool)}
		var ahead, behind atomic.Int64
		ahead.Store(9)
		behind.Store(7)
		c := New(order, []Shard{lazyStripe{order, true, &ahead}, lazyStripe{order, false, &behind}}, noGap)
		defer c.Close()
		if reply := c.Do(t.Context(), shardapi.OpCompact, etcdwire.AppendInt(nil, 1, 9), admission.Ticket{}); reply.Code != shardapi.OK {
			t.Fatalf("the Compact got code %d", reply.Code)
		}
		list := etcdwire.EncodeRange(etcdwire.Op{Key: []byte("a"), End: []byte("b")})
		if reply := c.Read(t.Context(), shardclient.Read{Op: shardapi.OpRange, Body: list}); reply.Code != shardapi.OK || reply.Revision != 9 {
			t.Errorf("got code %d at revision %d, want the compaction's", reply.Code, reply.Revision)
		}
	})
}

func noGap(time.Duration) time.Duration { return 0 }
