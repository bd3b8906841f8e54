package simulation

import (
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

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

// leaseEnds follows the leases of an ordering group, by ID.
type leaseEnds struct {
	liveAt  map[int64]uint64 // the last entry after which it was seen to live, with the rules in force
	endedBy map[int64]int64  // the group's revision when it was first seen to have ended
}

// observe takes a replica of the ordering group that has applied an entry.
func (e *leaseEnds) observe(p *process) {
	stats, live := p.store.Stats(), map[int64]bool{}
	if stats.Version < leaseRulesSince {
		return
	}
	if e.liveAt == nil {
		e.liveAt, e.endedBy = map[int64]uint64{}, map[int64]int64{}
	}
	var listed etcdserverpb.LeaseLeasesResponse
	must(proto.Unmarshal(p.store.Read(shardapi.OpLeaseLeases, nil, nil).Body, &listed))
	for _, l := range listed.Leases {
		live[l.ID] = true
		if e.endedBy[l.ID] == 0 {
			e.liveAt[l.ID] = max(e.liveAt[l.ID], p.applied.Index)
		}
	}
	for id, index := range e.liveAt {
		if !live[id] && p.applied.Index > index {
			e.endedBy[id] = stats.Revision
			delete(e.liveAt, id)
		}
	}
}

// checkDelete takes the revision at which a stripe has deleted a lease's key.
func (e *leaseEnds) checkDelete(key string, revision int64) {
	ended := e.endedBy[leaseOfKey(key)]
	if ended != 0 && revision > ended {
		violated("%s exists until revision %d, and its lease had ended by revision %d", key, revision, ended)
	}
}
