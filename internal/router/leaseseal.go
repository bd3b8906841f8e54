package router

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/session"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is a router's side of the rule at shardapi.LeaseSeal.

const (
	// A call that meets a seal leaves the revoke its SealPatience, and then lifts the seal. A write does so up to mostUnseals times.
	mostUnseals = revokeChecks + 1
	// Meanwhile it looks at the seal, at intervals that double.
	firstSealPoll, lastSealPoll = time.Millisecond, 32 * time.Millisecond
)

// seal seals a lease and all its copies. It returns the seal's number, and adds to sealed the shards that may have it.
func (p *port) seal(ctx context.Context, t admission.Ticket, id int64, sealed map[*shard]bool) (int64, error) {
	sealed[p.home] = true
	// No read depends on the owner's seal, so that need not wait for the client.
	reply := p.home.client.Do(untied(ctx), shardapi.OpLeaseSeal, shardapi.LeaseSeal{LeaseCopy: shardapi.LeaseCopy{ID: id}}.Append(nil), t)
	if err := errorOf(reply); err != nil {
		return 0, err
	}
	r := codec.NewReader(reply.Body)
	number := r.Int()
	copies, err := p.home.copiesOf(ctx, id)
	if err != nil {
		return 0, err
	}
	var holders []copyHolder
	for _, c := range copies {
		holder := p.reach(c.Shard)
		if holder == nil {
			return 0, outcome{code: shardapi.NoLeader} // it has just been split off, and this router has yet to hear of it
		}
		holders = append(holders, copyHolder{holder, c})
	}
	return number, sealCopies(ctx, holders, number, sealed)
}

type copyHolder struct {
	*shard
	held shardapi.LeaseCopy
}

// sealCopies seals class by class, the most important last: a seal holds up its shard's reads, which must not wait for a lesser shard.
// A far client has no time for the further steps.
func sealCopies(ctx context.Context, holders []copyHolder, number int64, sealed map[*shard]bool) error {
	slices.SortFunc(holders, func(a, b copyHolder) int { return cmp.Compare(b.Class.Policy().Rank, a.Class.Policy().Rank) })
	var sealing errgroup.Group
	for i, holder := range holders {
		if line := presence.Of(ctx).Line; i > 0 && holder.Class != holders[i-1].Class && (line == nil || line.Seen().RoundTrip < shardapi.SealYouth) {
			if err := sealing.Wait(); err != nil {
				return err
			}
		}
		sealed[holder.shard] = true
		sealing.Go(func() error {
			reply := holder.client.Do(ctx, shardapi.OpLeaseSeal, shardapi.LeaseSeal{LeaseCopy: holder.held, Number: number}.Append(nil), housekeeping())
			if reply.Code == shardapi.LeaseNotFound || reply.Code == shardapi.LeaseExists {
				return nil // that copy can get no key
			}
			return errorOf(reply)
		})
	}
	return sealing.Wait()
}

// untied returns a context that ends with ctx, but whose writes wait for no client's ping.
func untied(ctx context.Context) context.Context { return presence.With(ctx, presence.Tie{}) }

// sealOf returns the number of the seal that s has on a lease, or 0.
func (s *shard) sealOf(ctx context.Context, id int64) (number int64, isCopy bool, err error) {
	reply := s.readLatest(ctx, shardapi.OpLeaseSealOf, codec.AppendInt(nil, id))
	r := codec.NewReader(reply.Body)
	return r.Int(), r.Bool(), errorOf(reply)
}

// unseal lifts any seal that s has on a lease. That of a copy stays unless its lender has the lease.
func (s *shard) unseal(ctx context.Context, lender *shard, id int64, flow admission.Flow) error {
	number, isCopy, err := s.sealOf(ctx, id)
	if err != nil || number == 0 {
		return err
	}
	if isCopy {
		if err := s.adopt(ctx, lender, id, flow); err != nil {
			return err
		}
	}
	seal := shardapi.LeaseSeal{LeaseCopy: shardapi.LeaseCopy{ID: id}, Number: number}
	return errorOf(s.client.Do(ctx, shardapi.OpLeaseUnseal, seal.Append(nil), housekeeping()))
}

// A metSeal is a seal that a call has met.
type metSeal struct{ id, number int64 }

// awaitSeals returns once some seals are gone. Calls share the wait for each.
func (s *shard) awaitSeals(ctx context.Context, flow admission.Flow, seals ...metSeal) error {
	var waits []<-chan singleflight.Result
	for _, seal := range seals {
		waits = append(waits, s.router.sealWaits.DoChan(fmt.Sprint(s.Name, "/", seal), func() (any, error) {
			return nil, s.awaitSeal(seal.id, seal.number, flow)
		}))
	}
	return awaitShared(ctx, waits...)
}

// awaitAllSeals returns once the seals are gone that the copies in s have now. Calls share the wait for all, so that it costs each no more than one seal.
func (s *shard) awaitAllSeals(ctx context.Context, flow admission.Flow) error {
	round := func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), session.MaxWait)
		defer cancel()
		reply := s.readLatest(ctx, shardapi.OpSealedCopies, nil)
		if err := errorOf(reply); err != nil {
			return nil, err
		}
		var seals []metSeal
		for r := codec.NewReader(reply.Body); r.Len() > 0 && r.Err() == nil; {
			id, _, number := r.Int(), r.Uint(), r.Int()
			seals = append(seals, metSeal{id, number})
		}
		return nil, s.awaitSeals(ctx, flow, seals...)
	}
	for range 2 { // the first round may have listed the seals before this call began
		if err := awaitShared(ctx, s.router.sealWaits.DoChan(s.Name, round)); err != nil {
			return err
		}
	}
	return nil
}

func awaitShared(ctx context.Context, waits ...<-chan singleflight.Result) error {
	for _, wait := range waits {
		select {
		case result := <-wait:
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// awaitSeal returns once a sealed lease has ended, or the revoke that sealed it can no longer be applied.
func (s *shard) awaitSeal(id, number int64, flow admission.Flow) error {
	ctx, cancel := context.WithTimeout(context.Background(), session.MaxWait)
	defer cancel()
	for began, poll := time.Now(), firstSealPoll; pause.For(ctx, poll); poll = min(2*poll, lastSealPoll) {
		now, isCopy, err := s.sealOf(ctx, id)
		switch {
		case now != number || time.Since(began) < shardapi.SealPatience:
		case isCopy:
			err = s.settleSeal(ctx, id, flow)
		default:
			err = s.unseal(ctx, s, id, flow)
		}
		if err != nil || now != number {
			return err
		}
	}
	return ctx.Err()
}

// settleSeal lifts a copy's seal, or ends the copy if its lease has ended. The shard's own replicas may not reach the lender.
func (s *shard) settleSeal(ctx context.Context, id int64, flow admission.Flow) error {
	lender, err := s.lenderOf(ctx, id)
	if lender == nil {
		return err
	}
	if err := s.unseal(ctx, lender, id, flow); outcomeOf(err).code != shardapi.LeaseNotFound {
		return err
	}
	orphans, err := lender.orphansOf(ctx, id)
	if err != nil {
		return err
	}
	return lender.endCopies(ctx, slices.DeleteFunc(orphans, func(c shardapi.LeaseCopy) bool { return c.Shard != s.Name }))
}

// lenderOf returns the shard that has s's copy of a lease on record, or nil if the copy has gone.
func (s *shard) lenderOf(ctx context.Context, id int64) (*shard, error) {
	held, _, err := s.heldCopy(ctx, id)
	if err != nil || held.ID != id {
		return nil, err
	}
	for _, planned := range s.router.cluster.Lenders(s.Shard) {
		lender := s.router.reach(planned.Name)
		recorded, failure := lender.copiesOf(ctx, id)
		if err = cmp.Or(err, failure); slices.Contains(recorded, held) {
			return lender, nil
		}
	}
	return nil, err
}

// unsealAndResend runs a write again that has met a seal.
func (w *write) unsealAndResend() {
	if w.unseals++; w.unseals > mostUnseals {
		w.Done(shardapi.Reply{Code: shardapi.Refused, RetryAfter: crowdedRetryAfter})
		return
	}
	w.resendAfter(func(ctx context.Context, id int64) error {
		number, _, err := w.claim.shard.sealOf(ctx, id)
		if number == 0 {
			return err
		}
		return w.claim.shard.awaitSeals(ctx, w.claim.ticket.Flow, metSeal{id, number})
	})
}
