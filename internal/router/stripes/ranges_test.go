package stripes

import (
	"context"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A strandedGroup is empty, and cannot get past its revision.
type strandedGroup struct {
	Shard
	revision int64
}

func (strandedGroup) View() shardclient.View { return shardclient.View{LeaderlessFor: time.Minute} }
func (strandedGroup) Close()                 {}

func (g strandedGroup) Read(_ context.Context, q shardclient.Read) shardapi.Reply {
	if q.MinRevision > g.revision {
		return shardapi.Reply{Code: shardapi.NoLeader}
	}
	return shardapi.Reply{Revision: g.revision, Body: shardapi.Page{}.Append(nil)}
}

func TestASerializableListNeedsNoOrderingGroup(t *testing.T) {
	c := New(strandedGroup{}, []Shard{strandedGroup{revision: 9}, strandedGroup{revision: 7}}, noGap)
	defer c.Close()
	list := etcdwire.EncodeRange(etcdwire.Op{Key: []byte("a"), End: []byte("b")})
	if reply := c.Read(t.Context(), shardclient.Read{Op: shardapi.OpRange, Body: list}); reply.Code != shardapi.OK || reply.Revision != 7 {
		t.Errorf("got code %d at revision %d, want the revision that all stripes have", reply.Code, reply.Revision)
	}
}

// A doubtingStripe finishes a Revoke, in revision 8, while a linearizable read of its keys waits.
type doubtingStripe struct{ strandedGroup }

func (doubtingStripe) Read(_ context.Context, q shardclient.Read) shardapi.Reply {
	if q.Op == shardapi.OpRevision {
		return shardapi.Reply{Revision: 7}
	}
	if q.Op == shardapi.OpFrontier {
		return shardapi.Reply{Revision: 7, Body: shardapi.Frontier{Revision: 7, Last: []int64{7, 7}, Terms: []uint64{0, 0}}.Append(nil)}
	}
	return shardapi.Reply{Revision: 8, Body: shardapi.Page{}.Append(nil)}
}

func TestAListTakesItsRevisionAfterItsKeysAreSettled(t *testing.T) {
	c := New(doubtingStripe{}, []Shard{doubtingStripe{}, doubtingStripe{}}, noGap)
	defer c.Close()
	list := etcdwire.EncodeRange(etcdwire.Op{Key: []byte("a"), End: []byte("b")})
	if reply := c.Read(t.Context(), shardclient.Read{Op: shardapi.OpRange, Body: list, Linearizable: true}); reply.Code != shardapi.OK || reply.Revision != 8 {
		t.Errorf("got code %d at revision %d", reply.Code, reply.Revision)
	}
}

// A stuckStripe has a key whose Revoke stays undecided. As an ordering group, it refuses writes for another reason.
type stuckStripe struct{ doubtingStripe }

func (stuckStripe) Submit(w *session.Write) { w.Caller.Done(shardapi.Reply{Code: shardapi.Refused}) }

func (s stuckStripe) Read(ctx context.Context, q shardclient.Read) shardapi.Reply {
	if q.Linearizable && q.Op.AnswersWithPage() {
		return shardapi.Reply{Code: shardapi.NoLeader}
	}
	return s.doubtingStripe.Read(ctx, q)
}

func TestNoRangeDeleteIsSentOverAKeyInDoubt(t *testing.T) {
	c := New(stuckStripe{}, []Shard{stuckStripe{}, stuckStripe{}}, noGap)
	defer c.Close()
	keys := etcdwire.AppendBytes(etcdwire.AppendBytes(nil, 1, []byte("a")), 2, []byte("b"))
	if reply := c.Do(t.Context(), shardapi.OpDeleteRange, keys, admission.Ticket{}); reply.Code != shardapi.NoLeader {
		t.Errorf("got code %d", reply.Code)
	}
}
