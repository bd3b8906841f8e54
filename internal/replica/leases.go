package replica

import (
	"bytes"
	"context"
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

// startAfterRevokes waits only so long. The state then refuses the read if it names a key that is still in doubt.
func (r *reader) startAfterRevokes(q question, revokes []<-chan struct{}) {
	defer r.conn.Flush()
	patience := shardapi.ResendWithin / 2
	if r.self.Shard.Class.Policy().Protected { // a renewal may need a get
		patience = 50 * time.Millisecond
	}
	waiting, cancel := context.WithTimeout(q.ctx, patience)
	defer cancel()
	for _, settled := range revokes {
		select {
		case <-settled:
		case <-waiting.Done():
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
