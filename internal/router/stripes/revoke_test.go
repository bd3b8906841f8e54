package stripes

import (
	"context"
	"testing"
	"testing/synctest"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// An echoingOrder is the ordering group of one stripe, at revision 9. It answers each write with its body.
type echoingOrder struct{ strandedGroup }

func (echoingOrder) Submit(w *session.Write) { w.Caller.Done(shardapi.Reply{Body: w.Body}) }

func (echoingOrder) Read(context.Context, shardclient.Read) shardapi.Reply {
	return shardapi.Reply{Body: shardapi.Frontier{Revision: 9, Last: []int64{4}, Terms: []uint64{1}}.Append(nil)}
}

type viewedGroup struct {
	strandedGroup
	view shardclient.View
}

func (g viewedGroup) View() shardclient.View { return g.view }

func TestARevokeIsAtOnceIfEachStripeHasAReplicaThatKeepsUp(t *testing.T) {
	for name, c := range map[string]struct {
		view     shardclient.View
		revision int64
		want     bool
	}{
		"a healthy leader":                     {shardclient.View{Leader: 1, Healthy: true}, 4, true},
		"a survivor":                           {shardclient.View{Survives: true}, 9, true},
		"a survivor that is behind":            {shardclient.View{Survives: true}, 4, false},
		"a leader with no quorum":              {shardclient.View{Leader: 1}, 9, true},
		"a leader with no quorum, left behind": {shardclient.View{Leader: 1}, 4, false},
		"no replica":                           {shardclient.View{}, 9, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := New(echoingOrder{}, []Shard{viewedGroup{strandedGroup{revision: c.revision}, c.view}}, noGap)
			defer client.Close()
			reply := client.Do(t.Context(), shardapi.OpLeaseRevoke, etcdwire.AppendInt(nil, 1, 7), admission.Ticket{})
			if marked, _ := etcdwire.Int(reply.Body, shardapi.AtOnceField); reply.Code != shardapi.OK || (marked != 0) != c.want {
				t.Errorf("with %s, it got code %d and the mark %d", name, reply.Code, marked)
			}
		})
	}
}
