package replica

import (
	"bytes"
	"time"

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
func (r *reader) startAfterRevokes(q question, revokes []<-chan struct{}) {
	defer r.conn.Flush()
	late := time.After(shardapi.ResendWithin / 2)
	for _, settled := range revokes {
		select {
		case <-settled:
		case <-late:
			r.startSettled(q, false)
			return
		}
	}
	r.startSettled(q, true)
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
