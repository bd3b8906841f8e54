package state

import (
	"fmt"
	"testing"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestASealOutlastsASnapshotAndTheStepsOfAnEarlierOne(t *testing.T) {
	owner, holder := newShard(t), newShard(t)
	own := shardapi.LeaseCopy{ID: 5}
	share := func() shardapi.LeaseCopy {
		r := codec.NewReader(owner.do(shardapi.OpLeaseShare, shardapi.LeaseCopy{ID: 5, Shard: "pods"}.Append(nil), shardapi.OK).Body)
		return shardapi.ReadLeaseCopy(&r)
	}
	step := func(s *shard, op shardapi.Op, c shardapi.LeaseCopy, number int64) int64 {
		r := codec.NewReader(s.do(op, shardapi.LeaseSeal{LeaseCopy: c, Number: number}.Append(nil), shardapi.OK).Body)
		return r.Int()
	}
	revoke := func(seal int64, want shardapi.Code) {
		owner.do(shardapi.OpLeaseRevoke, etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, 5), 2, seal), want)
	}
	owner.grant(5, 60, shardapi.OK)
	first := step(owner, shardapi.OpLeaseSeal, own, 0)
	same(t, "the seal of a second revoke", step(owner, shardapi.OpLeaseSeal, own, 0), first)
	copied := share()
	revoke(first, shardapi.LeaseChanged)

	second := step(owner, shardapi.OpLeaseSeal, own, 0)
	step(holder, shardapi.OpLeaseSeal, copied, second)
	holder.do(shardapi.OpLeaseAdopt, copied.Append(nil), shardapi.OK)
	step(holder, shardapi.OpLeaseSeal, copied, first)
	step(holder, shardapi.OpLeaseUnseal, own, first)
	for _, s := range []*shard{owner, holder} {
		s.restore(s.save(s.Snapshot()))
		s.expect(s.apply(putCommand("k", nil, 5))[0], shardapi.LeaseSealed)
	}
	step(holder, shardapi.OpLeaseUnseal, own, second)
	holder.put("k", nil, 5)
	revoke(first, shardapi.LeaseChanged)
	revoke(second, shardapi.OK)
	owner.do(shardapi.OpLeaseForget, copied.Append(nil), shardapi.OK)
	owner.grant(5, 60, shardapi.OK)
	owner.put("k", nil, 5)
}

func TestALeaseKnowsItsGranterAfterASnapshot(t *testing.T) {
	s := newShard(t)
	s.do(shardapi.OpLeaseGrant, etcdwire.AppendInt(etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, 60), 2, 5), 5, -7), shardapi.OK)
	s.grant(6, 60, shardapi.OK)
	s.restore(s.save(s.Snapshot()))
	renew := func(id, renewer int64, want shardapi.Code) {
		s.do(shardapi.OpLeaseKeepAlive, etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, id), 2, renewer), want)
	}
	renew(5, 9, shardapi.LeaseChanged)
	renew(5, -7, shardapi.OK)
	renew(5, 0, shardapi.OK)
	renew(6, 9, shardapi.OK)
}

func TestAStripeThatWasAwayHearsOfSeals(t *testing.T) {
	s := newStripedShard(t, 1)
	seal := func(id int64, former bool, want shardapi.Code) {
		copied := shardapi.LeaseCopy{ID: id, Serial: 1, Shard: "events"}
		s.do(shardapi.OpLeaseSeal, shardapi.LeaseSeal{LeaseCopy: copied, Number: 7, Former: former}.Append(nil), want)
	}
	s.settle()
	s.do(shardapi.OpLeaseAdopt, shardapi.LeaseCopy{ID: 1, Serial: 1}.Append(nil), shardapi.OK)
	s.settle()
	s.pass(2 * awayAfter)
	seal(1, true, shardapi.StripeAway)
	for id := int64(1); id <= 3; id++ { // it has heard of only the first
		seal(id, false, shardapi.OK)
	}
	s.do(shardapi.OpLeaseEndCopy, shardapi.LeaseCopy{ID: 3, Serial: 1}.Append(nil), shardapi.OK)
	s.settle()
	same(t, "the stripe's seals", fmt.Sprint(s.stripes[0].leases.seals), "map[1:7 2:7]")
}
