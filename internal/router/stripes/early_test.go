package stripes

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A recitingGroup gives its replies in turn, and is in termAfter once it has given one.
type recitingGroup struct {
	Shard
	term, termAfter uint64
	replies         []shardapi.Reply
}

func (g *recitingGroup) View() shardclient.View { return shardclient.View{Leader: 1, Term: g.term} }

func (g *recitingGroup) Borrow(context.Context, shardclient.Read) (reply shardapi.Reply, _ *link.Buffer) {
	reply, g.replies, g.term = g.replies[0], g.replies[1:], g.termAfter
	return reply, nil
}

func (g *recitingGroup) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	reply, _ := g.Borrow(ctx, q)
	return reply
}

func (*recitingGroup) Close() {}

func TestAnEarlyReplyIsUsedOnlyIfTheRoundBearsItOut(t *testing.T) {
	for name, c := range map[string]struct {
		revision                   int64
		term, termAfter, roundTerm uint64
		want                       string
	}{
		"it has the stripe's last change":       {7, 2, 2, 2, "early"},
		"the stripe has changed since":          {6, 2, 2, 2, "late"},
		"it is from an earlier term":            {7, 1, 2, 2, "late"},
		"the stripe may have been recovered":    {7, 2, 3, 2, "late"},
		"the stripe has yet to hear of a floor": {7, 2, 2, 0, "late"},
	} {
		synctest.Test(t, func(t *testing.T) {
			frontier := shardapi.Frontier{Revision: 9, Last: []int64{7}, Terms: []uint64{c.roundTerm}}
			stripe := &recitingGroup{term: c.term, termAfter: c.termAfter, replies: []shardapi.Reply{
				{Revision: c.revision, Body: []byte("early")}, {Revision: 9, Body: []byte("late")},
			}}
			client := New(&recitingGroup{replies: []shardapi.Reply{{Body: frontier.Append(nil)}}}, []Shard{stripe}, func(time.Duration) time.Duration { return 0 })
			defer client.Close()
			reply := client.Read(t.Context(), shardclient.Read{Op: shardapi.OpGets, Body: codec.AppendBytes(nil, "key"), Linearizable: true})
			if string(reply.Body) != c.want || reply.Revision != 9 {
				t.Errorf("%s: got the %s reply, at revision %d", name, reply.Body, reply.Revision)
			}
		})
	}
}
