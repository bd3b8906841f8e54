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
	serial int64
}

// readWholeLease is readLease for a client, which must see one grant of a lease with all its keys, or the lease as ended with none.
// A lease ends before its keys in other shards and in stripes do, so they were whole if the same grant lives afterwards.
func (p *port) readWholeLease(ctx context.Context, t admission.Ticket, id int64) (gatheredLease, error) {
	const tries = 4 // a recovery changes a serial too, but only new grants do so that often
	for try := 1; ; try++ {
		lease, err := p.readLease(ctx, t, id)
		if err != nil || !p.reachesOthers && len(p.home.Stripes) == 0 {
			return lease, err
		}
		if lease.TTL == -1 {
			lease.Keys = nil
			return lease, nil
		}
		switch after, err := p.homeLease(ctx, t, encodeInts(id)); {
		case err != nil || after.TTL == -1:
			return after, err
		case after.serial == lease.serial:
			return lease, nil
		case try == tries: // between two of them it had ended
			return gatheredLease{LeaseTimeToLiveResponse: &pb.LeaseTimeToLiveResponse{Header: after.Header, ID: id, TTL: -1}}, nil
		}
	}
}

// homeLease puts a TimeToLive to the port's home alone.
func (p *port) homeLease(ctx context.Context, t admission.Ticket, request []byte) (gatheredLease, error) {
	lease, err := p.home.leaseHere(ctx, t, etcdwire.AppendInt(ifServing(request), shardapi.SerialField, 1), true)
	if err != nil {
		return gatheredLease{}, err
	}
	serial, _ := etcdwire.Int(lease.ProtoReflect().GetUnknown(), shardapi.SerialField)
	lease.ProtoReflect().SetUnknown(nil)
	return gatheredLease{lease, serial}, nil
}

// readLease returns a lease of the port's home, with its keys in every shard that the port serves. In a split's cutover it waits, as a read of those keys would.
func (p *port) readLease(ctx context.Context, t admission.Ticket, id int64) (lease gatheredLease, err error) {
	cutover := p.cluster.PendingCutover()
	lease, err = p.homeLease(ctx, t, askingKeys(id))
	if err != nil || !p.reachesOthers {
		return lease, err
	}
	// Until then a recovered home may not have every copy on record. A later recovery changes the serial that was just read.
	if err := p.home.awaitAudits(ctx, p.home.holders()...); err != nil {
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
