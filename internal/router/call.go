package router

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	// maxWaiting bounds a shard's lists in progress, and apart from them its other calls that hold a goroutine.
	maxWaiting = 1 << 15
	// crowdedRetryAfter is the hint for a call past that bound.
	crowdedRetryAfter = time.Second
)

// A response is an etcd message in parts.
type response struct {
	parts [][]byte
	sent  func() // if set, it is called once the parts are no longer needed
}

// reject answers a call that was not admitted. err is a gRPC status or a refusal.
func reject(call *rpc.Call, err error) {
	st, ok := status.FromError(err)
	if !ok {
		st = outcomeOf(err).GRPCStatus()
	}
	call.Fail(st, outcomeOf(err).retryAfter)
}

// startWaiting reports whether the call may hold a goroutine. Health reads always may.
func (c *claim) startWaiting() bool {
	if c.waiting().Add(1) > maxWaiting && c.ticket.Level != admission.System {
		c.stopWaiting()
		return false
	}
	return true
}

func (c *claim) stopWaiting() { c.waiting().Add(-1) }

func (c *claim) waiting() *atomic.Int64 {
	if c.verb == access.List {
		return &c.shard.waitingLists
	}
	return &c.shard.waitingOthers
}

// fail counts and answers an admitted call, unless its keys are just moving to another shard.
func (c *claim) fail(call *rpc.Call, o outcome) {
	if c.takeDetour(call, o.code) {
		return
	}
	c.count(o.code)
	if o.retryAfter == 0 && (o.code == shardapi.Refused || o.code == shardapi.LeaseSealed) {
		o.retryAfter = crowdedRetryAfter
	}
	call.Fail(statusOf(o.code), o.retryAfter)
}

// serve answers an admitted call from a new goroutine. The call's body stays valid while work runs.
func (c claim) serve(call *rpc.Call, work func(context.Context) (response, error)) {
	if c.startServing(call) {
		go func() {
			c.left = time.Now()
			r, err := work(call.Context())
			c.answer(call, r, err)
		}()
	}
}

// startServing reports false if it has refused the call. Otherwise answer must follow.
func (c *claim) startServing(call *rpc.Call) bool {
	ok := c.startWaiting()
	if !ok {
		c.fail(call, outcome{shardapi.Refused, crowdedRetryAfter})
	}
	return ok
}

func (c *claim) answer(call *rpc.Call, r response, err error) {
	defer c.stopWaiting()
	if err != nil {
		c.fail(call, outcomeOf(err))
		return
	}
	c.count(shardapi.OK)
	call.ReplyOwned(r.parts, r.sent)
}

// admitKeyless admits a call for the port's home shard, and returns the first
// two integer fields of its request. If not ok, the call has been answered.
func (p *port) admitKeyless(call *rpc.Call, verb access.Verb) (c claim, fields [2]int64, ok bool) {
	fields[0], ok = etcdwire.Int(call.Body(), 1)
	fields[1], _ = etcdwire.Int(call.Body(), 2)
	if !ok {
		reject(call, etcdwire.ErrMalformed)
		return c, fields, false
	}
	c, err := p.admit(call, p.home, verb, nil, len(call.Body()))
	if err != nil {
		reject(call, err)
	}
	return c, fields, err == nil
}

// encodeInts makes a message of integer fields numbered from 1.
func encodeInts(fields ...int64) (message []byte) {
	for i, v := range fields {
		message = etcdwire.AppendInt(message, byte(i+1), v)
	}
	return message
}
