package stripes

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// An echoingOrder is the ordering group of two stripes, at revision 9. It answers each write with its body.
type echoingOrder struct{ strandedGroup }

func (echoingOrder) Submit(w *session.Write) { w.Caller.Done(shardapi.Reply{Body: w.Body}) }

func (echoingOrder) Read(context.Context, shardclient.Read) shardapi.Reply {
	return shardapi.Reply{Body: shardapi.Frontier{Revision: 9, Last: []int64{4, 4}, Terms: []uint64{1, 1}}.Append(nil)}
}

type viewedGroup struct {
	strandedGroup
	view shardclient.View
}

func (g viewedGroup) View() shardclient.View { return g.view }

func TestARevokeIsAtOnceInEachStripeThatHasAReplicaThatKeepsUp(t *testing.T) {
	type stripe struct {
		view     shardclient.View
		revision int64
		want     bool
	}
	states := map[string]stripe{
		"a leader that commits":                {shardclient.View{Leader: 1, Healthy: true, Advancing: true}, 9, false}, // if it is away, it is cut off
		"a leader that has just lost a quorum": {shardclient.View{Leader: 1, Healthy: true}, 9, true},
		"a survivor":                           {shardclient.View{Survives: true}, 9, true},
		"a survivor that is behind":            {shardclient.View{Survives: true}, 4, false},
		"a leader with no quorum":              {shardclient.View{Leader: 1}, 9, true},
		"a leader with no quorum, left behind": {shardclient.View{Leader: 1}, 4, false},
		"no replica":                           {shardclient.View{}, 9, false},
	}
	for name, first := range states {
		for other, second := range states {
			synctest.Test(t, func(t *testing.T) {
				client := New(echoingOrder{}, []Shard{viewedGroup{strandedGroup{revision: first.revision}, first.view}, viewedGroup{strandedGroup{revision: second.revision}, second.view}}, noGap)
				defer client.Close()
				revoke := client.Do(t.Context(), shardapi.OpLeaseRevoke, etcdwire.AppendInt(nil, 1, 7), admission.Ticket{})
				marked, _ := etcdwire.Int(revoke.Body, shardapi.AtOnceField)
				except := shardapi.StripeSet(etcdwire.Bytes(revoke.Body, shardapi.ExceptField))
				part, err := shardapi.ParsePartChange(client.Do(t.Context(), shardapi.OpPartEnd, shardapi.PartChange{}.Append(nil), admission.Ticket{}).Body)
				if revoke.Code != shardapi.OK || err != nil || part.AtOnce != (marked != 0) || part.Except != except {
					t.Fatalf("with %s and %s, a Revoke got %+v, and the end of a part %+v, %v", name, other, revoke, part, err)
				}
				for number, want := range []bool{first.want, second.want} {
					if got := marked != 0 && !except.Has(number); got != want {
						t.Errorf("with %s and %s, it is at once in stripe %d: %v", name, other, number, got)
					}
				}
			})
		}
	}
}

// A tardyGroup's survivor refuses reads until some time.
type tardyGroup struct {
	viewedGroup
	until time.Time
}

func (g tardyGroup) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	if time.Now().Before(g.until) {
		return shardapi.Reply{Code: shardapi.NoLeader}
	}
	return g.viewedGroup.Read(ctx, q)
}

func TestARevokeWaitsForASurvivorThatRefusesAtFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		survivor := tardyGroup{viewedGroup{strandedGroup{revision: 9}, shardclient.View{Survives: true}}, time.Now().Add(survivorWithin / 2)}
		client := New(echoingOrder{}, []Shard{survivor, survivor}, noGap)
		defer client.Close()
		reply := client.Do(t.Context(), shardapi.OpLeaseRevoke, etcdwire.AppendInt(nil, 1, 7), admission.Ticket{})
		if marked, _ := etcdwire.Int(reply.Body, shardapi.AtOnceField); marked == 0 {
			t.Errorf("it has no mark: %+v", reply)
		}
	})
}
