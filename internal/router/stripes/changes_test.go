package stripes

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

const historyEnds = 2000

// A busyGroup is the ordering group or one of two stripes, which have had every other revision.
type busyGroup struct {
	strandedGroup
	parity int64
	sent   *atomic.Int64 // events
}

func (g busyGroup) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	if q.MinRevision > historyEnds {
		<-ctx.Done()
		return shardapi.Reply{Code: shardapi.NoLeader}
	}
	if q.Op == shardapi.OpFrontier {
		return shardapi.Reply{Body: shardapi.Frontier{Revision: historyEnds, Last: []int64{historyEnds, historyEnds - 1}, Terms: []uint64{1, 1}}.Append(nil)}
	}
	request, _ := shardapi.ParseChangesRequest(q.Body)
	if request.From > historyEnds {
		pause.For(ctx, request.Wait)
	}
	changes := shardapi.Changes{Through: request.From - 1}
	for changes.Through < historyEnds && len(changes.Events) < request.MaxBytes {
		if changes.Through++; changes.Through%2 == g.parity {
			changes.Events = etcdwire.AppendEvent(changes.Events, &etcdwire.KeyValue{Key: []byte("k"), Mod: changes.Through, Version: 1}, nil)
			g.sent.Add(1)
		}
	}
	return shardapi.Reply{Body: changes.Append(nil)}
}

func (g busyGroup) Borrow(ctx context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	reply := g.Read(ctx, q)
	room, buffer := link.Room(len(reply.Body))
	reply.Body = append(room, reply.Body...)
	return reply, buffer
}

func TestAFeedGetsEachChangeOnceInPagesThatItRecycles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent atomic.Int64
		c := New(busyGroup{}, []Shard{busyGroup{parity: 0, sent: &sent}, busyGroup{parity: 1, sent: &sent}}, noGap)
		defer c.Close()
		next := int64(1)
		request := shardapi.ChangesRequest{From: next, Ranges: []shardapi.KeyRange{{}}, MaxBytes: 3 << 10, Wait: time.Second, Follow: true}
		last := c.Read(t.Context(), shardclient.Read{Op: shardapi.OpChanges, Body: request.Append(nil), Partial: func(page shardapi.Reply, recycle func()) {
			defer recycle()
			_, events, _ := parseChanges(page.Body)
			for _, e := range events {
				if e.revision != next {
					t.Fatalf("got revision %d, want %d", e.revision, next)
				}
				next++
			}
			synctest.Wait() // so that the sources use their buffers again
		}})
		if changes, events, err := parseChanges(last.Body); err != nil || len(events) > 0 || changes.Through != historyEnds || next <= historyEnds {
			t.Errorf("the pages ended before %d, and the last reply has %d events through %d: %v", next, len(events), changes.Through, err)
		}
	})
}

func TestACatchUpReadsEachChangeOnce(t *testing.T) {
	var sent atomic.Int64
	c := New(busyGroup{}, []Shard{busyGroup{parity: 0, sent: &sent}, busyGroup{parity: 1, sent: &sent}}, noGap)
	defer c.Close()
	for next := int64(1); next <= historyEnds; {
		request := shardapi.ChangesRequest{From: next, Ranges: []shardapi.KeyRange{{Start: []byte("a"), End: []byte("z")}}, MaxBytes: 1 << 10}
		reply := c.Read(t.Context(), shardclient.Read{Op: shardapi.OpChanges, Body: request.Append(nil), MinRevision: historyEnds, Bulk: true})
		_, events, err := parseChanges(reply.Body)
		if err != nil || len(events) == 0 {
			t.Fatalf("from %d: code %d, %d events, %v", next, reply.Code, len(events), err)
		}
		for _, e := range events {
			if e.revision != next {
				t.Fatalf("got revision %d, want %d", e.revision, next)
			}
			next++
		}
	}
	if sent.Load() != historyEnds {
		t.Errorf("the stripes sent %d events for %d", sent.Load(), historyEnds)
	}
}
