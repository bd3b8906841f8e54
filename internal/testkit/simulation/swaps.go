package simulation

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/replica/proposer"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// This file plays swaps, which are puts if they succeed and reads if they fail: see proposer.FailedSwap.

// swap expects the key's present revision, or more often one that it never has.
func (c *client) swap(key string) {
	name, value := []byte(key), c.nextValue()
	expected := pick(c.world, 1, 1, c.history.valueAt(key, c.history.revision).revision)
	body := parsed(proto.Marshal(&pb.TxnRequest{
		Compare: []*pb.Compare{{Key: name, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: expected}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: name, Value: []byte(value)}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: name}}}},
	}))
	asPut, asRead := c.history.beginPut(key, value), c.history.beginSettling(key, c.history.doubted[key])
	from := new(caller)
	from.done = func(r shardapi.Reply) {
		c.calls--
		var response pb.TxnResponse
		if r.Code == shardapi.OK {
			must(proto.Unmarshal(r.Body, &response))
		}
		switch {
		case r.Code != shardapi.OK || response.Succeeded:
			asPut(r)
		case from.write.Settled():
			c.router.line.Probe() // as for the next swap
			asRead(r.Revision, response.Responses[0].GetResponseRange())
			c.note("failed swap settled by the leader")
		default:
			c.note("failed swap left to its router")
		}
	}
	c.lastSeq++
	c.calls++
	c.router.submitFor(shardapi.OpTxn, body, c.between(300*time.Millisecond, 3*time.Second), from)
}

// swapAheadOfAPut gives up a put whose packet is late, and has another router swap its key, which nobody reads.
// The put then reaches the leader just behind the swap, or after its answer.
func (c *client) swapAheadOfAPut() {
	key, late := fmt.Sprint("key-of-", c.id), c.between(50*time.Millisecond, 200*time.Millisecond)
	for _, to := range c.router.connections {
		if to != nil {
			to.up.stalledUntil = max(to.up.stalledUntil, c.now+late)
		}
	}
	cancel := c.put(key, 0, func() {})
	c.after(late-c.upTo(pick(c.world, late, min(late, 4*c.network.latency+5*time.Millisecond))), func() {
		if cancel() {
			pick(c.world, c.clients...).swap(key)
		}
	})
}

func (p *process) reread(c *connection, s *proposer.FailedSwap) {
	p.later(p.upTo(time.Millisecond), func() {
		s.Answer(func(txn []byte) shardapi.Reply { return p.store.Read(shardapi.OpReadTxn, txn, nil) })
		c.down.Flush()
	})
}
