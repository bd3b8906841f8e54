package replica

import (
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Every stripe is told of each new lease, and a put gets its revision through the same queue of directives.
// So while that is long, an ordering group takes only fewLeases a second from each flow. Parts count as one flow.
const mostQueuedDirectives, fewLeases = 1 << 11, 16

// The ration begins after a burst of so many leases, or at once if so many directives are queued.
// A router has a new burst when none of its leases has met a long queue for calmForBurst.
const leaseBurst, calmForBurst = 1 << 14, 10 * time.Second

// A leaseRation counts each flow's new leases from one router in one second, by the flow's hash.
type leaseRation struct {
	second time.Duration // in which a lease last met a long queue
	taken  [256]uint8
	burst  int // leases that have passed a long queue without a ration
}

// refuses is told how many directives are queued for a stripe.
func (r *leaseRation) refuses(c *shardapi.Command, queued func() int, now func() time.Duration) bool {
	if c.Op != shardapi.OpLeaseGrant && c.Op != shardapi.OpPartMake {
		return false
	}
	behind := queued()
	if behind <= mostQueuedDirectives {
		return false
	}
	if second := now().Truncate(time.Second); second != r.second {
		if second-r.second >= calmForBurst {
			r.burst = 0
		}
		r.second, r.taken = second, [len(r.taken)]uint8{}
	}
	if r.burst < leaseBurst && behind <= leaseBurst {
		r.burst++
		return false
	}
	var flow int64
	if c.Op == shardapi.OpLeaseGrant {
		flow, _ = etcdwire.Int(c.Body, 3) // which its router has added
	}
	taken := &r.taken[uint8(flow)]
	if *taken == fewLeases {
		return true
	}
	*taken++
	return false
}
