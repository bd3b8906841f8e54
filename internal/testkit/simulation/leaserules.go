package simulation

import (
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	clusterversion "example.com/keyspace.git/internal/wire/version"
)

// leaseRulesSince is the cluster version from which the rules that this file checks are in force.
const leaseRulesSince clusterversion.Number = 11

func leaseOfKey(key string) int64 {
	return parsed(strconv.ParseInt(strings.TrimPrefix(key, leasedPrefix), 10, 64))
}

// grantedLeases returns the latest few whose grants have been acknowledged.
func (h *history) grantedLeases() (ids []int64) {
	const most = 8
	for key, l := range h.leases {
		if l.promisedUntil != 0 {
			ids = append(ids, leaseOfKey(key))
		}
	}
	slices.Sort(ids)
	return ids[max(len(ids)-most, 0):]
}

// checkNoneIsRenewed sends a keep-alive for each of the leases that were granted before the recovery.
func (c *catastrophe) checkNoneIsRenewed(ids []int64) {
	for _, id := range ids {
		answered := false
		c.repeat("a keep-alive is not answered", func() {
			c.routers[0].clients[c.order].call(shardapi.OpLeaseKeepAlive, &etcdserverpb.LeaseKeepAliveRequest{ID: id}, func(r shardapi.Reply) {
				ttl, _ := etcdwire.Int(r.Body, 3)
				if r.Code == shardapi.OK && ttl > 0 {
					violated("lease %d was renewed across a recovery", id)
				}
				answered = answered || r.Code == shardapi.OK
			})
		}, func() bool { return answered })
	}
}
