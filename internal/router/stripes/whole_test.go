package stripes

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A leasingGroup answers with each of its TTLs in turn, and then keeps to the last. While it has the lease, a stripe lists one key.
type leasingGroup struct {
	strandedGroup
	key  string
	ttls []int64
}

func (g *leasingGroup) Read(_ context.Context, q shardclient.Read) shardapi.Reply {
	if q.Op == shardapi.OpRevision || q.Op == shardapi.OpFrontier {
		return shardapi.Reply{Revision: 1, Body: shardapi.Frontier{Revision: 1, Last: []int64{1, 1}, Terms: []uint64{0, 0}}.Append(nil)}
	}
	body := etcdwire.AppendInt(nil, 3, g.ttls[0])
	if g.ttls[0] != -1 && g.key != "" {
		body = etcdwire.AppendBytes(body, 5, []byte(g.key))
	}
	if len(g.ttls) > 1 {
		g.ttls = g.ttls[1:]
	}
	return shardapi.Reply{Body: body}
}

func TestALeaseIsListedWholeOrAsEnded(t *testing.T) {
	for name, test := range map[string]struct {
		order, stripe []int64
		ttl           int64
		keys          int
	}{
		"it lives":              {[]int64{9}, []int64{9}, 9, 2},
		"it ends meanwhile":     {[]int64{9, -1}, []int64{-1}, -1, 0},
		"it is granted again":   {[]int64{9, 20}, []int64{-1, 20}, 20, 2},
		"a stripe never has it": {[]int64{9}, []int64{-1}, 9, 1},
	} {
		c := New(&leasingGroup{ttls: test.order}, []Shard{&leasingGroup{key: "a", ttls: []int64{9}}, &leasingGroup{key: "b", ttls: test.stripe}}, noGap)
		reply := c.Read(t.Context(), shardclient.Read{Op: shardapi.OpLeaseTimeToLive, Body: etcdwire.AppendInt(nil, 2, 1), Linearizable: true})
		c.Close()
		var got pb.LeaseTimeToLiveResponse
		if err := proto.Unmarshal(reply.Body, &got); err != nil || reply.Code != shardapi.OK || got.TTL != test.ttl || len(got.Keys) != test.keys {
			t.Errorf("%s: got code %d, TTL %d and the keys %q", name, reply.Code, got.TTL, got.Keys)
		}
	}
}
