package replica

import (
	"bytes"
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// start is startSettled, once a linearizable read knows the outcome of the Revokes that may have outlived their clients.
func (r *reader) start(q question, allowed bool) {
	var revokes []state.UnsettledRevoke
	if allowed && q.Linearizable {
		revokes = concerning(q.ReadRequest, r.store.Load().UnsettledRevokes())
	}
	if len(revokes) == 0 {
		r.startSettled(q, allowed)
		return
	}
	q.Body = bytes.Clone(q.Body)
	go r.startAfterRevokes(q, revokes)
}

// concerning leaves out the Revokes that a read need not wait for.
func concerning(q shardapi.ReadRequest, revokes []state.UnsettledRevoke) []state.UnsettledRevoke {
	return slices.DeleteFunc(revokes, func(r state.UnsettledRevoke) bool {
		switch q.Op {
		case shardapi.OpLeaseFacts, shardapi.OpLeaseChores: // by which they are decided
			return true
		case shardapi.OpGets, shardapi.OpRange, shardapi.OpRangeMore, shardapi.OpRangeAhead, shardapi.OpReadTxn,
			shardapi.OpRevision, shardapi.OpChanges, shardapi.OpFrontier, shardapi.OpBar, shardapi.OpDirectives: // whose revisions settle it, whatever their keys
			return r.Keyless
		case shardapi.OpLeaseTimeToLive:
			id, _ := etcdwire.Int(q.Body, 1)
			return id != r.ID
		case shardapi.OpLeaseLeases:
			return r.OfPart
		}
		select { // no other read tells a client anything of it
		case <-r.Overdue:
			return true
		default:
			return false
		}
	})
}

func (r *reader) startAfterRevokes(q question, revokes []state.UnsettledRevoke) {
	code := awaitRevokes(q.ReadRequest, revokes)
	if code == shardapi.OK {
		r.startSettled(q, true)
	} else {
		r.reply(q, shardapi.Reply{Code: code})
	}
	r.conn.Flush()
}

// awaitRevokes has a read sent again if it waits long, since the replica may no longer lead.
// It refuses one that an overdue Revoke concerns, which must not keep its router's room.
func awaitRevokes(q shardapi.ReadRequest, revokes []state.UnsettledRevoke) shardapi.Code {
	late := time.After(shardapi.ResendWithin / 2)
	for _, revoke := range revokes {
		select {
		case <-revoke.Settled:
		case <-revoke.Overdue:
			if len(concerning(q, []state.UnsettledRevoke{revoke})) > 0 {
				return shardapi.NoLeader
			}
		case <-late:
			return shardapi.Resend
		}
	}
	return shardapi.OK
}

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
