package router

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

func (p *port) leaseTimeToLive(call *rpc.Call) {
	c, fields, ok := p.admitKeyless(call, access.Lease)
	if !ok {
		return
	}
	id, read := fields[0], p.readLeaseTime
	if withKeys := fields[1] != 0; withKeys {
		read = p.readWholeLease
	}
	c.serveWhole(call, false, func(ctx context.Context, _ *room) (response, error) {
		lease, err := read(ctx, c.ticket, id)
		if keeper := p.keeperOf(lease.facts); err == nil && keeper != nil {
			lease, err = timeByKeeper(ctx, keeper, lease)
		}
		if err != nil {
			return response{}, err
		}
		if p.deniesAny(trust.Identity(call.Peer().TLS), access.Get, lease.Keys) {
			return response{}, outcome{code: shardapi.Denied}
		}
		body, err := proto.Marshal(lease.LeaseTimeToLiveResponse)
		return response{parts: [][]byte{body}}, err
	})
}

// A gatheredLease has what each shard said at its own moment.
type gatheredLease struct {
	*pb.LeaseTimeToLiveResponse
	facts shardapi.LeaseFacts // the home's
}

func (l gatheredLease) ended() gatheredLease {
	l.LeaseTimeToLiveResponse = &pb.LeaseTimeToLiveResponse{Header: l.Header, ID: l.ID, TTL: -1}
	return l
}

func (p *port) readLeaseTime(ctx context.Context, t admission.Ticket, id int64) (gatheredLease, error) {
	lease, err := p.homeLease(ctx, t, encodeInts(id))
	if err != nil || lease.facts.Kind != shardapi.WholeLease {
		return lease, err
	}
	return p.home.withParts(ctx, lease, nil)
}

// withParts gives a lease the time of the part that has least, and those keys of each shard that are its part's.
// They must have been read since the lease was: a part that is held both before and after is the one that had them.
func (s *shard) withParts(ctx context.Context, lease gatheredLease, keys map[string][][]byte) (gatheredLease, error) {
	parts, err := s.leases().Survey(ctx, lease.facts)
	if outcomeOf(err).code == shardapi.LeaseNotFound {
		return lease.ended(), nil
	}
	for i, part := range parts {
		if !s.leases().HasKeysOf(lease.facts, part) {
			continue
		}
		if lease.Keys = append(lease.Keys, keys[lease.facts.Parts[i].Shard]...); part.Kind == shardapi.OpenPart {
			lease.TTL = min(lease.TTL, int64(max(part.Left-1, 0)/time.Second))
		}
	}
	return lease, err
}

// readWholeLease returns one grant of a lease with all its keys, or the lease as ended with none.
// A lease ends before its keys in stripes do, so they were whole if the same grant lives afterwards.
func (p *port) readWholeLease(ctx context.Context, t admission.Ticket, id int64) (gatheredLease, error) {
	const tries = 4 // a recovery has it try again too, but only new grants come that often
	for try := 1; ; try++ {
		lease, err := p.readLease(ctx, t, id)
		if err != nil || lease.TTL == -1 || len(p.home.Stripes)+len(p.home.Spares) == 0 {
			return lease, err
		}
		switch after, err := p.homeLease(ctx, t, encodeInts(id)); {
		case err != nil || after.TTL == -1:
			return after, err
		case after.facts.Grant == lease.facts.Grant && after.facts.Epoch == lease.facts.Epoch:
			return lease, nil
		case try == tries: // between two of them it had ended
			return lease.ended(), nil
		}
	}
}

// homeLease puts a TimeToLive to the port's home alone.
func (p *port) homeLease(ctx context.Context, t admission.Ticket, request []byte) (gatheredLease, error) {
	lease, err := p.home.leaseHere(ctx, t, leaseparts.AskingFacts(etcdwire.AppendInt(request, shardapi.ServingField, 1)))
	if err != nil {
		return gatheredLease{}, err
	}
	facts, err := leaseparts.FactsIn(lease.ProtoReflect().GetUnknown())
	lease.ProtoReflect().SetUnknown(nil)
	return gatheredLease{lease, facts}, err
}

// readLease returns a lease of the port's home, with its keys in every shard that the port serves. In a split's cutover it waits, as a read of those keys would.
func (p *port) readLease(ctx context.Context, t admission.Ticket, id int64) (gatheredLease, error) {
	cutover := p.cluster.PendingCutover()
	lease, err := p.homeLease(ctx, t, askingKeys(id))
	if err != nil || lease.facts.Kind != shardapi.WholeLease {
		return lease, err
	}
	if lease.facts.Unlisted {
		if _, err := p.home.leases().Listed(ctx, id); err != nil {
			return lease, err
		}
		return p.readLease(ctx, t, id)
	}
	var taker *shard
	keys := map[string][][]byte{}
	for _, part := range lease.facts.Parts {
		switch holder := p.cluster.Shard(part.Shard); {
		case !p.reachesOthers || !p.wouldServe(part.Shard):
		case holder == nil:
			return lease, outcome{code: shardapi.WrongKey}
		case cutover != nil && holder.Split == topology.Copying:
			taker = p.shards[holder]
		default:
			held, err := p.shards[holder].leaseHere(ctx, t, askingKeys(id))
			if err != nil {
				return lease, err
			}
			keys[part.Shard] = held.Keys
		}
	}
	current := cutover == p.cluster.PendingCutover()
	if taker != nil {
		if current, err = taker.isLoading(ctx); err != nil { // if so, the old shard's keys were current
			return lease, err
		}
	}
	if current {
		return p.home.withParts(ctx, lease, keys)
	}
	select {
	case <-cutover:
		return p.readLease(ctx, t, id)
	case <-ctx.Done():
	case <-time.After(maxPause):
	}
	return lease, outcome{shardapi.Refused, crowdedRetryAfter}
}

func (s *shard) isLoading(ctx context.Context) (bool, error) {
	reply := s.readLatest(ctx, shardapi.OpMoveState, nil)
	if err := errorOf(reply); err != nil {
		return false, err
	}
	move, err := shardapi.ParseMoveState(reply.Body)
	return move.Loading, err
}

// askingKeys returns a TimeToLive that asks for a lease's keys.
func askingKeys(id int64) []byte { return encodeInts(id, etcdwire.Flag(true)) }

// leaseHere leaves out the keys that s has given to another shard, and has yet to discard.
func (s *shard) leaseHere(ctx context.Context, t admission.Ticket, request []byte) (*pb.LeaseTimeToLiveResponse, error) {
	r, err := s.answerLatest(ctx, t, shardapi.OpLeaseTimeToLive, request)
	if err != nil {
		return nil, err
	}
	lease, cluster := new(pb.LeaseTimeToLiveResponse), s.router.cluster
	err = proto.Unmarshal(slices.Concat(r.parts...), lease)
	lease.Keys = slices.DeleteFunc(lease.Keys, func(key []byte) bool { return cluster.Owner(key) != s.Shard && !cluster.EveryShardKey(key) })
	return lease, err
}
