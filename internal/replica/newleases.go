package replica

import (
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// Every stripe is told of each new lease, and a put gets its revision through the same queue of directives.
// So while that is long, an ordering group takes only fewLeases a second from each flow. Parts count as one flow.
const mostQueuedDirectives, fewLeases = 1 << 11, 16

// A leaseRation counts each flow's new leases from one router in one second, by the flow's hash.
type leaseRation struct {
	second time.Duration
	taken  [256]uint8
}

// refuses is told how many directives are queued for a stripe.
func (r *leaseRation) refuses(c *shardapi.Command, queued func() int, now func() time.Duration) bool {
	if c.Op != shardapi.OpLeaseGrant && c.Op != shardapi.OpPartMake || queued() <= mostQueuedDirectives {
		return false
	}
	var flow int64
	if c.Op == shardapi.OpLeaseGrant {
		flow, _ = etcdwire.Int(c.Body, 3) // which its router has added
	}
	if second := now().Truncate(time.Second); second != r.second {
		r.second, r.taken = second, [len(r.taken)]uint8{}
	}
	taken := &r.taken[uint8(flow)]
	if *taken == fewLeases {
		return true
	}
	*taken++
	return false
}
