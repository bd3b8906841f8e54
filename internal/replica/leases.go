package replica

import (
	"bytes"
	"slices"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// start is startSettled, once a linearizable read knows the outcome of the Revokes that may have outlived their clients.
// The reads by which those are decided do not wait.
func (r *reader) start(q question, allowed bool) {
	var revokes []<-chan struct{}
	store := r.store.Load()
	if allowed && q.Linearizable && q.Op != shardapi.OpLeaseFacts && q.Op != shardapi.OpLeaseChores {
		revokes = store.UnsettledRevokes()
	}
	if len(revokes) == 0 {
		r.startSettled(q, allowed)
		return
	}
	q.Body = bytes.Clone(q.Body)
	go r.startAfterRevokes(q, revokes)
}

// startAfterRevokes has a read sent again if it waits long, since the replica may no longer lead.
// One that a renewal may need goes on instead, and the state refuses it if its key is in doubt.
func (r *reader) startAfterRevokes(q question, revokes []<-chan struct{}) {
	defer r.conn.Flush()
	patience, hurried := shardapi.ResendWithin/2, r.self.Shard.Class.Policy().Protected && renewalMayNeed(q)
	if hurried {
		patience = 50 * time.Millisecond
	}
	late := time.After(patience)
	for _, settled := range revokes {
		select {
		case <-settled:
		case <-late:
			r.startSettled(q, hurried)
			return
		}
	}
	r.startSettled(q, true)
}

// renewalMayNeed is false for a read with a range, and for the count that stands in for a Txn's.
func renewalMayNeed(q question) bool {
	var request etcdwire.Request
	if request.Parse(q.Op, q.Body) != nil {
		return !q.Op.AnswersWithPage()
	}
	return !request.Ops[0].CountOnly && !slices.ContainsFunc(request.Spans(), func(s etcdwire.Span) bool { return len(s.End) > 0 })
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
