package router

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/leaseaudit"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A TTL lease belongs to the home of the port that granted it. Another shard that
// the port serves gets a copy when a write there first names the lease. Routers
// make copies, and end them for a Revoke. Package leasecopy ends all the others.

// submitWithCopies sends a write to another shard than the port's home. A lease that it names is
// the home's, so the write is refused if the shard has one of its own with that ID, or a copy of another shard's.
func (p *port) submitWithCopies(call *rpc.Call, c claim, op shardapi.Op, spans []etcdwire.Span) {
	var lender *shard
	var unmarked []int64
	for i := range spans {
		if id := spans[i].Lease; id != 0 {
			if lender = p.home; !shardapi.IsDefaultShardsID(id) && !slices.Contains(unmarked, id) {
				unmarked = append(unmarked, id)
			}
		}
	}
	if len(unmarked) == 0 {
		submit(call, c, op, call.Body(), lender)
	} else {
		c.submitUnlessOwned(call, op, lender, unmarked)
	}
}

func (c claim) submitUnlessOwned(call *rpc.Call, op shardapi.Op, lender *shard, leases []int64) {
	if !c.startServing(call) {
		return
	}
	go func() {
		defer c.stopWaiting()
		ctx, cancel := context.WithDeadline(call.Context(), c.limit())
		defer cancel()
		var loans []byte
		for _, id := range leases {
			loan, err := c.shard.loanFrom(ctx, lender, id, c.ticket.Flow)
			if err != nil {
				c.fail(call, notInDoubt(err))
				return
			}
			loans = loan.Append(loans)
		}
		submit(call, c, op, etcdwire.WithLoans(call.Body(), loans), lender)
	}()
}

// loanFrom fails if s has a lease with that ID which is not a copy of lender's. With the loan, the log refuses one that comes afterwards.
func (s *shard) loanFrom(ctx context.Context, lender *shard, id int64, flow admission.Flow) (shardapi.Loan, error) {
	none := shardapi.Loan{ID: id}
	reply := s.readLatest(ctx, shardapi.OpLeaseTimeToLive, needingAudits(encodeInts(id), s.Name))
	if reply.Code == shardapi.Unaudited { // its own recovery may have brought back the copy of an earlier grant
		if err := s.awaitAudits(ctx, s.Name); err != nil {
			return none, err
		}
		return s.loanFrom(ctx, lender, id, flow)
	}
	left, _ := etcdwire.Int(reply.Body, 3)
	switch granted, _ := etcdwire.Int(reply.Body, 4); {
	case reply.Code != shardapi.OK:
		return none, errorOf(reply)
	case granted > 0: // a copy has no TTL
		return none, outcome{code: shardapi.LeaseExists}
	case s.hasOneLender():
		return shardapi.Loan{ID: id, AnyCopy: true}, nil
	case left == -1: // the loan must name the copy, so that is made first
		if err := s.adoptOnce(ctx, lender, id, flow); err != nil {
			return none, err
		}
	}
	// A lender records a copy before it is made and until it has ended, so the record is read between two looks at the copy.
	held, revision, err := s.heldCopy(ctx, id)
	if err != nil || held.ID != id {
		return none, err
	}
	if recorded, err := lender.copiesOf(ctx, id); err != nil || slices.Contains(recorded, held) {
		return shardapi.Loan{ID: id, Serial: held.Serial, Before: revision + 1}, err
	}
	if still, _, err := s.heldCopy(ctx, id); err != nil || still != held {
		return none, err
	}
	return none, outcome{code: shardapi.LeaseExists}
}

func (s *shard) hasOneLender() bool { return len(s.router.cluster.Lenders(s.Shard)) < 2 }

// heldCopy returns the copy that s has of a lease, or none, and the revision at which it looked.
func (s *shard) heldCopy(ctx context.Context, id int64) (shardapi.LeaseCopy, int64, error) {
	reply := s.readLatest(ctx, shardapi.OpHeldCopies, codec.AppendInt(nil, id))
	if err := errorOf(reply); err != nil {
		return shardapi.LeaseCopy{}, 0, err
	}
	held, err := shardapi.ParseLeaseCopies(reply.Body)
	if len(held) == 0 || held[0].ID != id {
		return shardapi.LeaseCopy{}, 0, err
	}
	return shardapi.LeaseCopy{ID: id, Serial: held[0].Serial, Shard: s.Name}, reply.Revision, nil
}

// adoptAndResend runs a write again once its shard has copies of the leases that it names.
func (w *write) adoptAndResend() {
	w.adopted = true
	w.resendAfter(func(ctx context.Context, id int64) error {
		return w.claim.shard.adoptOnce(ctx, w.lender, id, w.claim.ticket.Flow)
	})
}

// resendAfter runs a write again once each lease that it names has been prepared.
// The last attempt changed nothing, so whatever fails here, the write is not in doubt.
func (w *write) resendAfter(prepare func(ctx context.Context, id int64) error) {
	ctx, cancel := context.WithDeadline(context.Background(), w.deadline())
	defer cancel()
	var request etcdwire.Request
	err := request.Parse(w.Op, w.Body)
	var tried []int64
	for _, span := range request.Spans() {
		if err == nil && span.Lease != 0 && !slices.Contains(tried, span.Lease) {
			tried = append(tried, span.Lease)
			err = prepare(ctx, span.Lease)
		}
	}
	if o := notInDoubt(err); o.code == shardapi.OK {
		w.send(w.Op, w.Body)
	} else {
		w.Done(shardapi.Reply{Code: o.code, RetryAfter: o.retryAfter})
	}
}

// notInDoubt returns the outcome of a write that has changed nothing, from that of a step before it.
func notInDoubt(err error) outcome {
	if o := outcomeOf(err); o.code != shardapi.Unknown {
		return o
	}
	return outcome{code: shardapi.NoLeader}
}

// adoptOnce shares one adoption among the many writes that meet a new lease
// together. A lease that does not exist is no error here: it may be in a branch that is not taken.
func (s *shard) adoptOnce(ctx context.Context, owner *shard, id int64, flow admission.Flow) error {
	for range 2 { // the first may have begun before the lease was granted
		adoption := s.router.adoptions.DoChan(fmt.Sprint(s.Name, "/", owner.Name, "/", id), func() (any, error) {
			return nil, s.adopt(context.Background(), owner, id, flow) // other writes wait for it too, and each step times out by itself
		})
		select {
		case result := <-adoption:
			if outcomeOf(result.Err).code != shardapi.LeaseNotFound {
				return result.Err
			}
			if !result.Shared {
				return nil
			}
		case <-ctx.Done():
			return outcome{code: shardapi.NoLeader}
		}
	}
	return nil
}

func (s *shard) adopt(ctx context.Context, owner *shard, id int64, flow admission.Flow) error {
	// A client can name any number of leases that do not exist, so asking the owner is at its flow's expense.
	ticket := admission.Ticket{Level: admission.High, Flow: flow, Cost: admission.Cost(0)}
	return errorOf(leaseaudit.Borrow(ctx, s.client, owner.client, shardapi.LeaseCopy{ID: id, Shard: s.Name}, ticket))
}

// copiesOf returns the copies that s has on record for a lease of its own, whether or not it has ended.
func (s *shard) copiesOf(ctx context.Context, id int64) ([]shardapi.LeaseCopy, error) {
	reply := s.readLatest(ctx, shardapi.OpLeaseCopies, codec.AppendInt(nil, id))
	if err := errorOf(reply); err != nil {
		return nil, err
	}
	return shardapi.ParseLeaseCopies(reply.Body)
}

// orphansOf returns the copies that are left of a lease that has ended.
func (s *shard) orphansOf(ctx context.Context, id int64) ([]shardapi.LeaseCopy, error) {
	copies, err := s.copiesOf(ctx, id)
	if len(copies) == 0 {
		return nil, err
	}
	// They may be those of a new lease with the same ID, which is granted only once the old one has none.
	reply := s.readLatest(ctx, shardapi.OpLeaseTimeToLive, encodeInts(id))
	if ttl, _ := etcdwire.Int(reply.Body, 3); ttl != -1 {
		return nil, errorOf(reply)
	}
	return copies, nil
}

func (s *shard) endCopies(ctx context.Context, copies []shardapi.LeaseCopy) error {
	var ending errgroup.Group
	for _, c := range copies {
		ending.Go(func() error {
			holder, body := s.router.reach(c.Shard), c.Append(nil)
			if holder == nil {
				return outcome{code: shardapi.WrongKey} // its own leader will end it
			}
			if err := errorOf(holder.client.Do(ctx, shardapi.OpLeaseEndCopy, body, housekeeping())); err != nil {
				return err
			}
			return errorOf(s.client.Do(ctx, shardapi.OpLeaseForget, body, housekeeping()))
		})
	}
	return ending.Wait()
}
