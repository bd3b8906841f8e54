package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"keyspace/internal/admission"
	"keyspace/internal/codec"
	"keyspace/internal/etcdwire"
	"keyspace/internal/shardapi"
	"keyspace/internal/shardclient"
	"keyspace/internal/topology"
)

// A TTL lease belongs to the home of the port that granted it. Another shard that
// the port serves gets a copy, which has no timer, when a write there first names the
// lease. The owner records a copy before it is made and until it has been ended,
// and every step can be repeated, so any router can finish what another began.

const (
	sweepInterval = 200 * time.Millisecond
	maxEnding     = 128 // copies that one sweep ends at a time in one shard
)

// adoptAndResend runs a write again once its shard has copies of the leases that it names.
// The first attempt changed nothing, so whatever fails here, the write is not in doubt.
func (w *write) adoptAndResend() {
	owner := w.lender
	w.lender = nil
	var request etcdwire.Request
	err := request.Parse(w.Op, w.Body)
	var tried []int64
	for _, span := range request.Spans() {
		if err == nil && span.Lease != 0 && !slices.Contains(tried, span.Lease) {
			tried = append(tried, span.Lease)
			err = w.claim.shard.adoptOnce(owner, span.Lease, w.claim.ticket.Flow)
		}
	}
	switch o := outcomeOf(err); o.code {
	case shardapi.OK:
		w.send(w.Op, w.Body)
	case shardapi.Unknown:
		w.Done(shardapi.Reply{Code: shardapi.NoLeader})
	default:
		w.Done(shardapi.Reply{Code: o.code, RetryAfter: o.retryAfter})
	}
}

// adoptOnce shares one adoption among the many writes that meet a new lease
// together. A lease that does not exist is no error here: it may be in a branch that is not taken.
func (s *shard) adoptOnce(owner *shard, id int64, flow admission.Flow) error {
	_, err, _ := s.router.adoptions.Do(fmt.Sprint(s.Name, "/", owner.Name, "/", id), func() (any, error) { return nil, s.adopt(owner, id, flow) })
	if outcomeOf(err).code == shardapi.LeaseNotFound {
		return nil
	}
	return err
}

func (s *shard) adopt(owner *shard, id int64, flow admission.Flow) error {
	ctx := context.Background() // other writes wait for it too, and each step times out by itself
	// A client can name any number of leases that do not exist, so asking the owner is at its flow's expense.
	ticket := admission.Ticket{Level: admission.High, Flow: flow, Cost: admission.Cost(0)}
	wanted := shardapi.LeaseCopy{ID: id, Shard: s.Name}
	shared := owner.client.Do(ctx, shardapi.OpLeaseShare, wanted.Append(nil), ticket)
	if err := errorOf(shared); err != nil {
		return err
	}
	return errorOf(s.client.Do(ctx, shardapi.OpLeaseAdopt, shared.Body, housekeeping()))
}

// copiesOf returns the copies that s has on record for a lease of its own, whether or not it has ended.
func (s *shard) copiesOf(ctx context.Context, id int64) ([]shardapi.LeaseCopy, error) {
	return parseCopies(s.readLatest(ctx, shardapi.OpLeaseCopies, codec.AppendInt(nil, id)))
}

// revokeEverywhere answers once the lease's keys are gone from every shard. If
// it cannot, the outcome is in doubt, and a client's retry waits for them again.
func (p *port) revokeEverywhere(ctx context.Context, id int64, ticket admission.Ticket) (response, error) {
	// Copies are read afterwards: until the lease has ended, there can be more.
	reply := p.home.client.Do(ctx, shardapi.OpLeaseRevoke, encodeInts(id), ticket)
	if reply.Code != shardapi.OK && reply.Code != shardapi.LeaseNotFound {
		return p.home.respond(reply)
	}
	copies, err := p.orphansOf(ctx, id)
	if err != nil || p.home.endCopies(ctx, copies) != nil {
		return response{}, outcome{code: shardapi.Unknown}
	}
	if len(copies) > 0 {
		reply.Code = shardapi.OK
	}
	return p.home.respond(reply)
}

// orphansOf returns the copies that are left of a lease that has ended.
func (p *port) orphansOf(ctx context.Context, id int64) ([]shardapi.LeaseCopy, error) {
	copies, err := p.home.copiesOf(ctx, id)
	if len(copies) == 0 {
		return nil, err
	}
	// They may be those of a new lease with the same ID, which is granted only once the old one has none.
	reply := p.home.readLatest(ctx, shardapi.OpLeaseTimeToLive, encodeInts(id))
	if ttl, _ := etcdwire.Int(reply.Body, 3); ttl != -1 {
		return nil, errorOf(reply)
	}
	return copies, nil
}

// keysOfCopies returns, as LeaseTimeToLiveResponse's keys field, the lease's keys in other shards.
func (p *port) keysOfCopies(ctx context.Context, id int64) (keys []byte, err error) {
	copies, err := p.home.copiesOf(ctx, id)
	if err != nil {
		return nil, err
	}
	for _, c := range copies {
		s := p.shards[p.cluster.Shard(c.Shard)]
		if s == nil {
			return nil, outcome{code: shardapi.WrongKey}
		}
		reply := s.readLatest(ctx, shardapi.OpLeaseTimeToLive, encodeInts(id, etcdwire.Flag(true)))
		var held pb.LeaseTimeToLiveResponse
		if err := errors.Join(errorOf(reply), proto.Unmarshal(reply.Body, &held)); err != nil {
			return nil, err
		}
		for _, key := range held.Keys {
			keys = etcdwire.AppendBytes(keys, 5, key)
		}
	}
	return keys, nil
}

// sweepLeaseCopies sweeps for each shard that lends its leases, until ctx ends.
func (r *router) sweepLeaseCopies(ctx context.Context) {
	lenders := map[*topology.Shard]bool{}
	var sweeping sync.WaitGroup
	for _, s := range r.cluster.Shards {
		for _, lender := range r.cluster.Lenders(s) {
			if !lenders[lender] {
				lenders[lender] = true
				sweeping.Go(func() { r.shards[lender].sweepCopies(ctx) })
			}
		}
	}
	sweeping.Wait()
}

// sweepCopies ends the copies of this shard's leases that have ended, until ctx ends.
// Each shard is swept apart, so one that is down delays no other.
func (s *shard) sweepCopies(ctx context.Context) {
	var sweeping sync.Map // by shard name
	var sweeps sync.WaitGroup
	defer sweeps.Wait()
	for tick := time.Tick(sweepInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		// An ended copy stays ended, so a stale list does no harm, and a failure is tried again at the next tick.
		ended, _ := parseCopies(s.client.Read(ctx, shardclient.Read{Op: shardapi.OpEndedLeases}))
		byShard := map[string][]shardapi.LeaseCopy{}
		for _, c := range ended {
			byShard[c.Shard] = append(byShard[c.Shard], c)
		}
		for name, copies := range byShard {
			if _, busy := sweeping.LoadOrStore(name, true); !busy {
				sweeps.Go(func() {
					defer sweeping.Delete(name)
					_ = s.endCopies(ctx, copies)
				})
			}
		}
	}
}

func (s *shard) endCopies(ctx context.Context, copies []shardapi.LeaseCopy) error {
	var ending errgroup.Group
	ending.SetLimit(maxEnding)
	for _, c := range copies {
		ending.Go(func() error {
			holder, body := s.router.shards[s.router.cluster.Shard(c.Shard)], c.Append(nil)
			if holder == nil {
				return outcome{code: shardapi.WrongKey} // left to a router that knows the shard
			}
			if err := errorOf(holder.client.Do(ctx, shardapi.OpLeaseEndCopy, body, housekeeping())); err != nil {
				return err
			}
			return errorOf(s.client.Do(ctx, shardapi.OpLeaseForget, body, housekeeping()))
		})
	}
	return ending.Wait()
}

func parseCopies(reply shardapi.Reply) (copies []shardapi.LeaseCopy, err error) {
	if err := errorOf(reply); err != nil {
		return nil, err
	}
	r := codec.NewReader(reply.Body)
	for r.Len() > 0 {
		copies = append(copies, shardapi.ReadLeaseCopy(&r))
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	return copies, nil
}
