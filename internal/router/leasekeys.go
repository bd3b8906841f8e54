package router

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A gatheredLease has the keys that each shard gave at its own moment.
type gatheredLease struct {
	*pb.LeaseTimeToLiveResponse
	lacking bool // a shard had no copy, though one was on record
}

// readWholeLease is readLease for a client, which must see a lease with all its keys, or as ended with none.
// A lease ends before its copies do, so they were whole if it lives afterwards, unless its ID was granted again.
func (p *port) readWholeLease(ctx context.Context, t admission.Ticket, id int64) (gatheredLease, error) {
	const tries = 4 // a copy that is on record may never have been made
	lease, err := p.readLease(ctx, t, id)
	for try := 1; err == nil && lease.lacking && lease.TTL != -1 && try < tries; try++ {
		lease, err = p.readLease(ctx, t, id)
	}
	if err != nil || !p.reachesOthers {
		return lease, err
	}
	if lease.TTL == -1 {
		lease.Keys = nil
		return lease, nil
	}
	after, err := p.home.leaseHere(ctx, t, ifServing(encodeInts(id)), true)
	if err != nil || after.TTL == -1 {
		return gatheredLease{LeaseTimeToLiveResponse: after}, err
	}
	return lease, nil
}

// readLease returns a lease of the port's home, with its keys in every shard that the port serves. In a split's cutover it waits, as a read of those keys would.
func (p *port) readLease(ctx context.Context, t admission.Ticket, id int64) (lease gatheredLease, err error) {
	cutover := p.cluster.PendingCutover()
	lease.LeaseTimeToLiveResponse, err = p.home.leaseHere(ctx, t, ifServing(askingKeys(id)), true)
	if err != nil || !p.reachesOthers {
		return lease, err
	}
	copies, err := p.home.copiesOf(ctx, id)
	if err != nil {
		return lease, err
	}
	var taker *shard
	for _, c := range copies {
		holder := p.cluster.Shard(c.Shard)
		if holder != nil && !p.serves(holder) {
			continue
		}
		s := p.shards[holder]
		if s == nil {
			return lease, outcome{code: shardapi.WrongKey}
		}
		if cutover != nil && s.Split == topology.Copying {
			taker = s
			continue
		}
		held, err := s.leaseHere(ctx, t, askingKeys(id), true)
		if err != nil {
			return lease, err
		}
		if another, err := s.isOfAnother(ctx, held, c, p.home); err != nil {
			return lease, err
		} else if !another {
			lease.Keys = append(lease.Keys, held.Keys...)
		}
		lease.lacking = lease.lacking || held.TTL == -1
	}
	if taker == nil && cutover == p.cluster.PendingCutover() {
		return lease, nil
	}
	if taker != nil {
		reply := taker.readLatest(ctx, shardapi.OpMoveState, nil)
		if err := errorOf(reply); err != nil {
			return lease, err
		}
		if move, err := shardapi.ParseMoveState(reply.Body); err != nil || move.Loading { // so the old shard's keys were current
			return lease, err
		}
	}
	select {
	case <-cutover:
		return p.readLease(ctx, t, id)
	case <-ctx.Done():
	case <-time.After(maxPause):
	}
	return lease, outcome{shardapi.Refused, crowdedRetryAfter}
}

// askingKeys returns a TimeToLive that asks for a lease's keys.
func askingKeys(id int64) []byte { return encodeInts(id, etcdwire.Flag(true)) }

// isOfAnother reports whether the keys that s has listed are not those of c, which lender has on record.
// A copy is recorded first, and is never made if another lease with its ID gets to s before it.
func (s *shard) isOfAnother(ctx context.Context, listed *pb.LeaseTimeToLiveResponse, c shardapi.LeaseCopy, lender *shard) (bool, error) {
	if listed.GrantedTTL > 0 { // a copy has no TTL
		return true, nil
	}
	if len(listed.Keys) == 0 || s.hasOneLender() || shardapi.IsDefaultShardsID(c.ID) {
		return false, nil
	}
	if held, _, err := s.heldCopy(ctx, c.ID); err != nil || held == c {
		return false, err
	}
	owner, err := s.lenderOf(ctx, c.ID) // none, if a recovery has left the copy for the audit
	return owner != nil && owner.Name != lender.Name, err
}

// leaseHere leaves out the keys that s has given to another shard, and has yet to discard.
func (s *shard) leaseHere(ctx context.Context, t admission.Ticket, request []byte, linearizable bool) (*pb.LeaseTimeToLiveResponse, error) {
	reply, _ := s.read(ctx, t, shardclient.Read{Op: shardapi.OpLeaseTimeToLive, Body: request, Linearizable: linearizable})
	r, err := s.respond(reply)
	if err != nil {
		return nil, err
	}
	lease, cluster := new(pb.LeaseTimeToLiveResponse), s.router.cluster
	err = proto.Unmarshal(slices.Concat(r.parts...), lease)
	lease.Keys = slices.DeleteFunc(lease.Keys, func(key []byte) bool { return cluster.Owner(key) != s.Shard && !cluster.EveryShardKey(key) })
	return lease, err
}
