package router

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A lease knows the identity that granted it, and whoever puts a key on it leaves that key's life to the granter.
// So a client that is denied any put renews only its own leases, and one that is denied any delete revokes only those.
// Its renewals are not checked against the rules, or a key that is denied to it would end the lease's others.
// A lease with no known granter goes by its keys.

// granterOf returns 0 only for a client with no identity.
func granterOf(identity string) int64 {
	if identity == "" {
		return 0
	}
	sum := sha256.Sum256([]byte(identity))
	return int64(binary.BigEndian.Uint64(sum[:]) | 1)
}

// checkLease fails if another identity has granted a lease, or if the verb may be denied on one of its keys.
func (p *port) checkLease(ctx context.Context, t admission.Ticket, identity string, verb access.Verb, id int64) (shardapi.LeaseFacts, error) {
	isAnothers := func(f shardapi.LeaseFacts) bool { return f.Granter != 0 && f.Granter != granterOf(identity) }
	if f, err := p.home.leases().Facts(ctx, id); err != nil || isAnothers(f) { // which needs no other shard
		return f, cmp.Or[error](err, outcome{code: shardapi.Denied})
	}
	lease, err := p.readWholeLease(ctx, t, id)
	hidesKeys := func(part shardapi.LeasePart) bool {
		if p.wouldServe(part.Shard) {
			return p.cluster.Shard(part.Shard) == nil
		}
		return p.restrictsIn(part.Shard, identity, verb)
	}
	if f := lease.facts; err == nil &&
		(isAnothers(f) || slices.ContainsFunc(f.Parts, hidesKeys) || p.deniesAny(identity, verb, lease.Keys)) {
		err = outcome{code: shardapi.Denied}
	}
	return lease.facts, err
}
