package state

import (
	"cmp"
	"slices"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The bounds of a TTL, in seconds, are those of etcd with default settings.
const (
	minTTL = 2
	maxTTL = 9_000_000_000
)

// run runs a command on leases, and returns what appendReply needs. Any other command is malformed.
func (ls *leases) run(c *shardapi.Command) (code shardapi.Code, detail int64) {
	switch c.Op {
	case shardapi.OpLeaseGrant, shardapi.OpLeaseRevoke, shardapi.OpLeaseKeepAlive:
		return ls.runClients(c)
	case shardapi.OpPartMake, shardapi.OpPartList, shardapi.OpPartRenew, shardapi.OpPartEnd, shardapi.OpPartsListed, shardapi.OpSeal:
		return ls.changePart(c)
	case shardapi.OpIntend:
		return ls.intend(c.Body), 0
	case shardapi.OpLiftSeals:
		ls.liftLapsedSeals()
		return shardapi.OK, 0
	case shardapi.OpLeaseForget:
		return ls.forget(c.Body), 0
	default:
		return ls.runFormer(c)
	}
}

// leaseIDOf returns the ID in a grant, revoke or keep-alive.
func leaseIDOf(c *shardapi.Command) (id int64, ok bool) {
	if c.Op == shardapi.OpLeaseGrant {
		return etcdwire.Int(c.Body, 2)
	}
	return etcdwire.Int(c.Body, 1)
}

func field(request []byte, number byte) int64 {
	value, _ := etcdwire.Int(request, number)
	return value
}

func knowsParts(request []byte) bool { return field(request, shardapi.FactsField) != 0 }

// runClients runs a grant, revoke or keep-alive, and returns the TTL for its reply.
func (ls *leases) runClients(c *shardapi.Command) (code shardapi.Code, ttl int64) {
	switch id, ok := leaseIDOf(c); {
	case !ok:
		return shardapi.Malformed, 0
	case ls.guard.frozen():
		return shardapi.Fenced, 0
	case ls.lacksAudits(c.Body):
		return shardapi.PartsUnlisted, 0
	case c.Op == shardapi.OpLeaseGrant:
		return ls.grant(id, c.Body)
	case c.Op == shardapi.OpLeaseRevoke:
		return ls.revoke(id, c.Body), 0
	default:
		return ls.keepAlive(id, c.Body)
	}
}

func (ls *leases) grant(id int64, request []byte) (shardapi.Code, int64) {
	l := lease{id: id, ttl: max(field(request, 1), minTTL), granter: field(request, 5), date: ls.dateOf(id)}
	switch _, taken := ls.find(id); {
	case id == 0:
		return shardapi.LeaseNotFound, 0
	case l.ttl > maxTTL:
		return shardapi.LeaseTTLTooLarge, 0
	case taken || len(ls.partsOf(id)) > 0:
		return shardapi.LeaseExists, 0
	case knowsParts(request):
		l.listed = ls.epoch + 1
	case ls.sparesKeysOf(id):
		return shardapi.Fenced, 0
	}
	ls.lastSerial += 1 + uint64(field(request, skippedSerialsField))
	l.serial = ls.lastSerial
	ls.renew(l, ls.clock)
	return shardapi.OK, l.ttl
}

// revoke leaves a lease that has parts closed, until they are forgotten. So a repeated Revoke still finds them.
func (ls *leases) revoke(id int64, request []byte) shardapi.Code {
	l, ok := ls.own(id)
	switch grant := uint64(field(request, shardapi.GrantField)); {
	case !ok || grant != 0 && grant != l.serial+1:
		return shardapi.LeaseNotFound
	case knowsParts(request) && ls.mayHaveUnlisted(l):
		return shardapi.PartsUnlisted
	case !ls.meets(id, field(request, sealField)) || !ls.hasIntent(id, uint64(field(request, shardapi.IntentField))):
		return shardapi.LeaseChanged
	}
	if ls.endAtOnce(l, field(request, shardapi.AtOnceField) != 0, shardapi.StripeSet(etcdwire.Bytes(request, shardapi.ExceptField))); slices.ContainsFunc(ls.partsOf(id), isTimed) {
		l.closed = true
		ls.set(l)
	}
	return shardapi.OK
}

// keepAlive succeeds with a TTL of 0 if the lease is gone, as in etcd, or is unrenewable.
func (ls *leases) keepAlive(id int64, request []byte) (code shardapi.Code, ttl int64) {
	l, ok := ls.own(id)
	if !ok || l.unrenewable || l.deadline <= ls.clock && !ls.ordering.leasesWait() {
		return shardapi.OK, 0
	}
	renewer, mustOwn := field(request, 2), field(request, 3) != 0
	if !knowsParts(request) {
		mustOwn = renewer != 0 && l.granter != 0
	}
	if mustOwn && renewer != l.granter {
		return shardapi.LeaseChanged, 0
	}
	ls.renew(l, ls.clock)
	return shardapi.OK, l.ttl
}

// appendReply appends the body for a lease operation or an OpRevisionOfAge that succeeded. It appends nothing for any other.
// A reply that is built again has the facts of that later moment.
func (ls *leases) appendReply(b []byte, c *shardapi.Command, detail int64) []byte {
	switch c.Op {
	case shardapi.OpLeaseGrant, shardapi.OpLeaseKeepAlive, shardapi.OpLeaseRevoke:
		id, _ := leaseIDOf(c)
		if c.Op != shardapi.OpLeaseRevoke {
			b = etcdwire.AppendInt(etcdwire.AppendInt(b, 2, id), 3, detail)
		}
		if c.Op != shardapi.OpLeaseGrant {
			b = ls.appendFacts(b, c.Body, id)
		}
		return b
	case shardapi.OpPartList:
		return codec.AppendUint(codec.AppendInt(b, detail), ls.lastSerial)
	case shardapi.OpPartMake, shardapi.OpPartRenew, shardapi.OpSeal, shardapi.OpRevisionOfAge:
		return codec.AppendInt(b, detail)
	default:
		return b
	}
}

// needsLoan reports whether the store holds a part under an ID that a lease of its own could have had.
func (ls *leases) needsLoan(id int64) bool {
	if id == 0 || shardapi.IsDefaultShardsID(id) || ls.partCount == 0 {
		return false
	}
	held, exists := ls.get(id)
	return exists && held.isPart()
}

// checkLoan fails if the store has another lease with the loan's ID than the one that is meant.
func (ls *leases) checkLoan(loan shardapi.Loan) shardapi.Code {
	switch held, exists := ls.get(loan.ID); {
	case loan.Before == shardapi.NoSuchLease:
		return shardapi.LeaseNotFound
	case !exists:
	case !held.isPart():
		return shardapi.LeaseExists
	case loan.AnyPart:
	case held.date >= loan.Before || !ls.ofStripe && cmp.Or(held.number, held.serial) != loan.Number:
		return shardapi.LeaseChanged
	}
	return shardapi.OK
}
