package router

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// A lease knows the identity that granted it, whose renewals are never checked against the rules: they must not wait for other shards,
// and one denied key must not end the lease's others. Any other identity must be free to put each of its keys.

// keyCheckTime bounds that check. A renewal passes without it, since a slow shard must not end a live lease.
const keyCheckTime = 500 * time.Millisecond

// granterOf returns 0 for a client with no identity, whose lease is anybody's.
func granterOf(call *rpc.Call) int64 {
	if identity := trust.Identity(call.Peer().TLS); identity != "" {
		return numberOf(identity)
	}
	return 0
}

// numberOf is never 0.
func numberOf(identity string) int64 {
	sum := sha256.Sum256([]byte(identity))
	return int64(binary.BigEndian.Uint64(sum[:]) | 1)
}

// renewIfPermitted is for a restricted client's renewal of another identity's lease.
func (r *renewal) renewIfPermitted() {
	if r.meetsDeniedKey() {
		r.Done(shardapi.Reply{Code: shardapi.Denied})
	} else {
		r.submit(0)
	}
}

// meetsDeniedKey looks only in the shards that a rule covers, and with reads that wait for no write.
func (r *renewal) meetsDeniedKey() bool {
	ctx, cancel := context.WithTimeout(r.stream.Context(), keyCheckTime)
	defer cancel()
	p, identity := r.port, trust.Identity(r.stream.Peer().TLS)
	hasDeniedKey := func(s *shard, c shardapi.LeaseCopy) bool {
		if !p.restrictsIn(s.Shard, identity, access.Put) || !s.client.View().Healthy {
			return false
		}
		lease, err := s.leaseHere(ctx, r.claim.ticket, askingKeys(r.id), false)
		denied := err == nil && slices.ContainsFunc(lease.Keys, func(key []byte) bool { return !p.rules.Permits(identity, access.Put, key, nil) })
		if !denied || s == p.home {
			return denied
		}
		another, _ := s.isOfAnother(ctx, lease, c, p.home)
		return !another
	}
	if denied := hasDeniedKey(p.home, shardapi.LeaseCopy{}); denied || !p.lends() {
		return denied
	}
	listed := p.home.client.Read(ctx, shardclient.Read{Op: shardapi.OpLeaseCopies, Body: codec.AppendInt(nil, r.id)})
	copies, _ := shardapi.ParseLeaseCopies(listed.Body) // none, if the read has failed
	return slices.ContainsFunc(copies, func(c shardapi.LeaseCopy) bool {
		if holder := p.shards[p.cluster.Shard(c.Shard)]; holder != nil {
			return hasDeniedKey(holder, c)
		}
		return p.hides(c, identity, access.Put)
	})
}
