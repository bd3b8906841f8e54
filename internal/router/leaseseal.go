package router

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is a router's side of the rule at shardapi.LeaseSeal.

const (
	// A write that meets a seal leaves the revoke this long to finish, and then lifts the seal. It does so up to mostUnseals times.
	sealPatience = 100 * time.Millisecond
	mostUnseals  = revokeChecks + 1
	// A router keeps no connection to a shard that it does not serve for longer than this.
	lenderRestsAfter = 5 * time.Second
)

// seal keeps further keys off a lease in every shard that the port serves. It returns the seal's number, and adds to sealed the shards that may have it.
func (p *port) seal(ctx context.Context, t admission.Ticket, id int64, sealed map[*shard]bool) (int64, error) {
	sealed[p.home] = true
	reply := p.home.client.Do(ctx, shardapi.OpLeaseSeal, shardapi.LeaseSeal{LeaseCopy: shardapi.LeaseCopy{ID: id}}.Append(nil), t)
	if err := errorOf(reply); err != nil {
		return 0, err
	}
	r := codec.NewReader(reply.Body)
	number := r.Int()
	copies, err := p.home.copiesOf(ctx, id)
	if err != nil {
		return 0, err
	}
	var sealing errgroup.Group
	for _, c := range copies {
		holder := p.shards[p.cluster.Shard(c.Shard)]
		if holder == nil || !p.serves(holder.Shard) {
			continue // checkLease judges that shard as a whole
		}
		sealed[holder] = true
		sealing.Go(func() error {
			reply := holder.client.Do(ctx, shardapi.OpLeaseSeal, shardapi.LeaseSeal{LeaseCopy: c, Number: number}.Append(nil), housekeeping())
			if reply.Code == shardapi.LeaseNotFound || reply.Code == shardapi.LeaseExists {
				return nil // that copy can get no key
			}
			return errorOf(reply)
		})
	}
	return number, sealing.Wait()
}

// unseal lifts any seal that s has on a lease. That of a copy stays unless its lender has the lease. lender is nil if it is not known.
func (s *shard) unseal(ctx context.Context, lender *shard, id int64, flow admission.Flow) (err error) {
	reply := s.readLatest(ctx, shardapi.OpLeaseSealOf, codec.AppendInt(nil, id))
	r := codec.NewReader(reply.Body)
	number, isCopy := r.Int(), r.Bool()
	switch {
	case reply.Code != shardapi.OK || number == 0:
		return errorOf(reply)
	case isCopy && lender == nil:
		if lender, err = s.lenderOf(ctx, id); lender == nil {
			return err
		}
		fallthrough
	case isCopy:
		if err := s.adopt(ctx, lender, id, flow); err != nil {
			return err
		}
	}
	seal := shardapi.LeaseSeal{LeaseCopy: shardapi.LeaseCopy{ID: id}, Number: number}
	return errorOf(s.client.Do(ctx, shardapi.OpLeaseUnseal, seal.Append(nil), housekeeping()))
}

// lenderOf returns the shard that has s's copy of a lease on record, or nil if the copy has gone.
func (s *shard) lenderOf(ctx context.Context, id int64) (*shard, error) {
	held, err := s.heldCopy(ctx, id)
	if err != nil || held.ID != id {
		return nil, err
	}
	for _, planned := range s.router.cluster.Lenders(s.Shard) {
		lender := s.router.lenders[planned]
		recorded, failure := lender.copiesOf(ctx, id)
		if err = cmp.Or(err, failure); slices.Contains(recorded, held) {
			return lender, nil
		}
	}
	return nil, err
}

// connectLenders gives a router a way to its shards' lenders. It connects to one that it does not serve only to lift a seal.
func (r *router) connectLenders() (disconnect func()) {
	var unserved []*shardclient.Client
	r.lenders = maps.Clone(r.shards)
	for s := range r.shards {
		for _, lender := range r.cluster.Lenders(s) {
			if r.lenders[lender] == nil {
				client := shardclient.New(shardclient.Options{
					Cluster: r.cluster, Shard: lender, Trust: r.trust, Log: r.log.With("shard", lender.Name), RestAfter: lenderRestsAfter, Keyless: true,
				})
				r.lenders[lender], unserved = &shard{Shard: lender, router: r, client: client}, append(unserved, client)
			}
		}
	}
	return func() {
		for _, client := range unserved {
			client.Close()
		}
	}
}

// unsealAndResend runs a write again that has met a seal.
func (w *write) unsealAndResend() {
	if w.unseals++; w.unseals > mostUnseals {
		w.Done(shardapi.Reply{Code: shardapi.Refused, RetryAfter: crowdedRetryAfter})
		return
	}
	time.Sleep(min(sealPatience, w.spareTime()))
	w.resendAfter(func(ctx context.Context, id int64) error {
		return w.claim.shard.unseal(ctx, w.lender, id, w.claim.ticket.Flow)
	})
}
