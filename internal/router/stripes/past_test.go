package stripes

import (
	"context"
	"sync/atomic"
	"testing"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A laggingGroup is of a shard at revision 9 that is compacted at 5. As a stripe, it hears of either only in a linearizable read.
type laggingGroup struct {
	strandedGroup
	term      uint64 // by the frontier; its leader's is 1
	confirmed *atomic.Int64
}

func (laggingGroup) View() shardclient.View { return shardclient.View{Leader: 1, Term: 1} }

func (g laggingGroup) Read(_ context.Context, q shardclient.Read) shardapi.Reply {
	if q.Op == shardapi.OpFrontier {
		f := shardapi.Frontier{Revision: 9, Compacted: 5, Last: []int64{3, 3}, Terms: []uint64{g.term, g.term}}
		return shardapi.Reply{Revision: 9, Body: f.Append(nil)}
	}
	reached, compacted := max(3, q.MinRevision), int64(0)
	if q.Linearizable {
		g.confirmed.Add(1)
		reached, compacted = 9, 5
	}
	switch revision, _ := etcdwire.Int(q.Body, 4); {
	case revision > reached:
		return shardapi.Reply{Code: shardapi.FutureRevision}
	case revision < compacted:
		return shardapi.Reply{Code: shardapi.Compacted}
	}
	return shardapi.Reply{Revision: reached, Body: shardapi.Page{}.Append(nil)}
}

func TestALaterPageOfAListHasNoStripeConfirmItsQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		revision int64
		term     uint64
		want     shardapi.Code
		confirms bool
	}{
		"a past revision":                {7, 1, shardapi.OK, false},
		"the compaction's":               {5, 1, shardapi.OK, false},
		"a compacted one":                {4, 1, shardapi.Compacted, true},
		"a future one":                   {10, 1, shardapi.FutureRevision, true},
		"stripes that the frontier lags": {7, 0, shardapi.OK, true},
	} {
		group := laggingGroup{term: test.term, confirmed: new(atomic.Int64)}
		c := New(group, []Shard{group, group}, noGap)
		page := etcdwire.EncodeRange(etcdwire.Op{Key: []byte("a"), End: []byte("b"), Revision: test.revision})
		reply := c.Read(t.Context(), shardclient.Read{Op: shardapi.OpRange, Body: page, Linearizable: true})
		c.Close()
		if reply.Code != test.want || reply.Code == shardapi.OK && reply.Revision != 9 || (group.confirmed.Load() > 0) != test.confirms {
			t.Errorf("%s: got code %d at revision %d, after %d confirmations", name, reply.Code, reply.Revision, group.confirmed.Load())
		}
	}
}
