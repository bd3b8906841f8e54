package leasecopy

import (
	"context"
	"sync"
	"time"

	"example.com/keyspace.git/internal/router/leaseaudit"
	"example.com/keyspace.git/internal/wire/pause"
)

// borrowersEvery is how often a replica looks whether it has come to lead, and a leader whether there is a new shard.
const borrowersEvery = 250 * time.Millisecond

// auditBorrowers has a lender's leader get the audits that a new epoch needs as soon as it can, since a shard may be down
// when a Revoke asks. A shard with no copies does not watch its lenders. Each epoch begins with a new leader.
func auditBorrowers(ctx context.Context, o Options) {
	var working sync.WaitGroup
	defer working.Wait()
	for pause.For(ctx, borrowersEvery) {
		reign, end := context.WithCancel(ctx)
		for begun := map[string]bool{}; o.leads(); {
			for _, name := range o.Cluster.Latest().Borrowers(o.Shard.Name) {
				if !begun[name] {
					begun[name] = true
					working.Go(func() { auditBorrower(reign, o, name) })
				}
			}
			if !pause.For(ctx, borrowersEvery) {
				break
			}
		}
		end()
	}
}

func (o Options) leads() bool {
	leads, _ := o.Standing()
	return leads
}

func auditBorrower(ctx context.Context, o Options, name string) {
	o.Cluster = o.Cluster.Latest()
	clients := map[string]client{}
	reach := func(name string) leaseaudit.Shard {
		if _, ok := clients[name]; !ok {
			clients[name] = connect(o, o.Cluster.Shard(name))
		}
		return clients[name]
	}
	for !leaseaudit.RunFor(ctx, o.Cluster, o.Shard.Name, name, reach) && pause.For(ctx, auditPause) {
	}
	for _, c := range clients {
		c.Close()
	}
	if ctx.Err() == nil && len(clients) > 1 { // else none was due
		o.Log.Info("audited a shard's copies of leases", "holder", name)
	}
}
