package replica

import (
	"bytes"
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// revokeHoldsRenewals is how long one try of a Revoke can hold back all the reads that renewals may need. One that meets no fault is settled sooner.
const revokeHoldsRenewals = 50 * time.Millisecond

// start is startSettled, once a linearizable read knows the outcome of the Revokes that may have outlived their clients.
func (r *reader) start(q question, allowed bool) {
	var revokes []state.UnsettledRevoke
	if allowed && q.Linearizable {
		revokes = concerning(q.Op, r.store.Load().UnsettledRevokes())
	}
	if len(revokes) == 0 {
		r.startSettled(q, allowed)
		return
	}
	q.Body = bytes.Clone(q.Body)
	go r.startAfterRevokes(q, revokes)
}

// concerning leaves out the Revokes that a read need not wait for.
func concerning(op shardapi.Op, revokes []state.UnsettledRevoke) []state.UnsettledRevoke {
	switch op {
	case shardapi.OpLeaseFacts, shardapi.OpLeaseChores: // by which they are decided
		return nil
	case shardapi.OpGets, shardapi.OpRange, shardapi.OpRangeMore, shardapi.OpReadTxn:
		return slices.DeleteFunc(revokes, func(r state.UnsettledRevoke) bool { return r.Keyless })
	default:
		return revokes
	}
}

func (r *reader) startAfterRevokes(q question, revokes []state.UnsettledRevoke) {
	r.startSettled(q, awaitRevokes(revokes, r.self.Shard.Class.Policy().Protected && renewalMayNeed(q)))
	r.conn.Flush()
}

// awaitRevokes has a read sent again if it waits long, since the replica may no longer lead.
// A hurried one goes on instead, and the state refuses it if its key is in doubt.
func awaitRevokes(revokes []state.UnsettledRevoke, hurried bool) (goesOn bool) {
	late := time.Now().Add(shardapi.ResendWithin / 2)
	for _, revoke := range revokes {
		if hurried {
			late = revoke.MetAt.Add(revokeHoldsRenewals)
		}
		select {
		case <-revoke.Settled:
		case <-time.After(time.Until(late)):
			if !hurried {
				return false
			}
		}
	}
	return true
}

// renewalMayNeed is false for a read of TTL leases or with a range, and for the count that stands in for a Txn's.
func renewalMayNeed(q question) bool {
	var request etcdwire.Request
	if request.Parse(q.Op, q.Body) != nil {
		return !q.Op.AnswersWithPage() && !slices.Contains(readsOfLeases, q.Op)
	}
	return !request.Ops[0].CountOnly && !request.HasRange()
}

var readsOfLeases = []shardapi.Op{shardapi.OpLeaseTimeToLive, shardapi.OpMoveTimeToLive, shardapi.OpLeaseLeases, shardapi.OpOwnLeases, shardapi.OpLeasesInParts}

func (p *process) leaseChores() (none shardapi.LeaseChores) {
	c := p.core.Load()
	if c == nil {
		return none
	}
	chores := c.store.Load().Stats().LeaseChores
	if chores == none {
		return none
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.role.serving {
		return none
	}
	return chores
}
