package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A TTL lease belongs to the home of the port that granted it. Another shard that
// the port serves gets a part of it when a write there first names it: see package leaseparts.

// submitElsewhere sends a write to another shard than the port's home. A lease that it names is the home's.
// Unless the ID itself says so, the write carries a loan, so that it gets no other lease with that ID.
func (p *port) submitElsewhere(call *rpc.Call, c claim, op shardapi.Op, spans []etcdwire.Span) {
	if slices.ContainsFunc(spans, func(s etcdwire.Span) bool { return s.Lease != 0 && !shardapi.IsDefaultShardsID(s.Lease) }) {
		c.submitWithLoans(call, op, p.home, slices.DeleteFunc(leasesOf(spans), shardapi.IsDefaultShardsID))
	} else {
		submit(call, c, op, call.Body(), p.home)
	}
}

func leasesOf(spans []etcdwire.Span) (ids []int64) {
	for i := range spans {
		if id := spans[i].Lease; id != 0 && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c claim) submitWithLoans(call *rpc.Call, op shardapi.Op, home *shard, leases []int64) {
	if !c.startServing(call) {
		return
	}
	go func() {
		defer c.stopWaiting()
		ctx, cancel := context.WithDeadline(call.Context(), c.limit())
		defer cancel()
		var loans []byte
		for _, id := range leases {
			loan, err := home.leases().Join(ctx, id, c.shard.Name)
			if err != nil && outcomeOf(err).code != shardapi.LeaseNotFound { // that lease may be in a branch that is not taken
				c.fail(call, c.shard.notInDoubt(err))
				return
			}
			loans = loan.Append(loans)
		}
		submit(call, c, op, etcdwire.WithLoans(call.Body(), loans), home)
	}()
}

// joinAndResend runs a write again once its shard has parts of the leases that it names.
// The last attempt changed nothing, so whatever fails here, the write is not in doubt.
func (w *write) joinAndResend() {
	w.joined = true
	ctx, cancel := context.WithDeadline(context.Background(), w.deadline())
	defer cancel()
	var request etcdwire.Request
	err := request.Parse(w.Op, w.Body)
	for _, id := range leasesOf(request.Spans()) {
		if err == nil && shardapi.IsDefaultShardsID(id) {
			err = w.claim.shard.joinOnce(ctx, w.leaseHome, id)
		}
	}
	if o := w.claim.shard.notInDoubt(err); o.code == shardapi.OK {
		w.send(w.Op, w.Body)
	} else {
		w.Done(shardapi.Reply{Code: o.code, RetryAfter: o.retryAfter})
	}
}

// notInDoubt returns the outcome of a call to s that has changed nothing, from that of one of its steps.
func (s *shard) notInDoubt(err error) outcome {
	if o := outcomeOf(err); o.code != shardapi.Unknown {
		return o
	}
	if step, ok := errors.AsType[leaseparts.ShardError](err); ok {
		return outOfTime(cmp.Or(s.router.reach(step.Shard), s))
	}
	return outOfTime(s)
}

// outOfTime is the outcome of a call that has changed nothing, and can wait no longer for some shards.
func outOfTime(awaited ...*shard) outcome {
	if slices.ContainsFunc(awaited, func(s *shard) bool { return s.client.View().Leader == 0 }) {
		return outcome{code: shardapi.NoLeader}
	}
	return outcome{shardapi.Refused, crowdedRetryAfter}
}

// joinOnce shares one Join among the many writes that meet a new lease together.
func (s *shard) joinOnce(ctx context.Context, home *shard, id int64) error {
	for range 2 { // the first may have begun before the lease was granted
		join := s.router.joins.DoChan(fmt.Sprint(s.Name, "/", home.Name, "/", id), func() (any, error) {
			return home.leases().Join(context.Background(), id, s.Name) // other writes wait for it too
		})
		select {
		case result := <-join:
			if outcomeOf(result.Err).code != shardapi.LeaseNotFound {
				return result.Err
			}
			if !result.Shared {
				return nil
			}
		case <-ctx.Done():
			return outOfTime(s, home)
		}
	}
	return nil
}
