package state

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func (s *shard) facts(of shardapi.LeasePart) shardapi.LeaseFacts {
	s.Helper()
	facts, err := shardapi.ParseLeaseFacts(s.expect(s.Read(shardapi.OpLeaseFacts, of.Append(nil), nil), shardapi.OK).Body)
	same(s, "error", err, nil)
	return facts
}

// makePart returns the body for the part's later steps.
func (s *shard) makePart(id int64, grant, replaces uint64) shardapi.PartChange {
	s.Helper()
	c := shardapi.PartChange{LeasePart: shardapi.LeasePart{ID: id}, Replaces: replaces, Home: "default", Grant: grant, Since: grant, TTL: 60, Left: 10 * time.Second}
	r := codec.NewReader(s.do(shardapi.OpPartMake, c.Append(nil), shardapi.OK).Body)
	c.Number = r.Uint()
	return c
}

func TestAPartThatEndsDuringALoadTakesItsKeysAsTheShardOpens(t *testing.T) {
	s := newShard(t)
	s.do(shardapi.OpBeginLoad, []byte("split"), shardapi.OK)
	part := s.makePart(1, 9, 0).Append(nil)
	s.do(shardapi.OpPartRenew, part, shardapi.OK)
	s.do(shardapi.OpPartEnd, part, shardapi.OK)
	s.do(shardapi.OpPartRenew, part, shardapi.LeaseNotFound)
	key := etcdwire.KeyValue{Key: []byte("k"), Create: 1, Mod: 1, Version: 1, Lease: 1}
	s.do(shardapi.OpLoad, shardapi.Load{KVs: key.Append(nil, 2)}.Append(nil), shardapi.OK)
	s.restore(s.disk())
	replies := s.apply(shardapi.Command{Op: shardapi.OpEndLoad, Body: codec.AppendInt(nil, 9)}, putCommand("other", nil, 1))
	s.expect(replies[1], shardapi.LeaseNotFound)
	same(t, "keys", s.Stats().Keys, int64(0))
}

func TestStripesHearOfAPartOnceItOpensAndGiveItBackUntimed(t *testing.T) {
	s := newStripedShard(t, 2)
	s.elect()
	s.settle()
	part := s.makePart(1, 1, 0)
	s.settle()
	same(t, "a stripe's leases while the part is closed", s.stripes[0].Stats().Leases, int64(0))
	survivor := s.disk()
	s.do(shardapi.OpPartRenew, part.Append(nil), shardapi.OK)
	s.settle()
	s.stripes[0].commit(putCommand("k", nil, 1))
	s.settle()
	s.recoverOrder(survivor)
	s.settle()
	s.do(shardapi.OpPartRenew, part.Append(nil), shardapi.LeaseChanged)
	same(t, "untimed", s.Stats().LeaseChores.Due[shardapi.TimeParts], true)
	s.makePart(1, 1, part.Number)
	s.settle()
	same(t, "keys", s.stripes[0].Stats().Keys, int64(1))
	s.pass(part.Left)
	s.settle()
	same(t, "keys after its time", s.stripes[0].Stats().Keys, int64(0))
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

// A router may have read the lease before its first part was made, and make a second once that has expired with its keys.
func TestALatePartDoesNotHideTheEndOfTheListedOne(t *testing.T) {
	const id = 5
	home, holder := newShard(t), newShard(t)
	home.grant(id, 60, shardapi.OK)
	first := holder.makePart(id, 1, 0)
	home.do(shardapi.OpPartList, first.Append(nil), shardapi.OK)
	holder.expect(holder.apply(putCommand("k", nil, id))[0], shardapi.LeaseNotFound)
	holder.do(shardapi.OpPartRenew, first.Append(nil), shardapi.OK)
	holder.put("k", nil, id)
	holder.pass(first.Left)
	same(t, "the late part, while the holder remembers the first", holder.makePart(id, 1, 0).Number, first.Number)
	clear(holder.leases.expired)
	home.do(shardapi.OpPartList, holder.makePart(id, 1, 0).Append(nil), shardapi.LeaseChanged)
	holder.do(shardapi.OpPartRenew, first.Append(nil), shardapi.LeaseNotFound)
}

func TestASealLastsUntilItsSoleUserLiftsItOrItLapses(t *testing.T) {
	const id = 5
	s := newShard(t)
	s.grant(id, 60, shardapi.OK)
	seal := func(lifter uint64) uint64 {
		r := codec.NewReader(s.do(shardapi.OpSeal, shardapi.PartChange{LeasePart: shardapi.LeasePart{ID: id}, Grant: 1, Replaces: lifter}.Append(nil), shardapi.OK).Body)
		return uint64(r.Int())
	}
	expectPut := func(want shardapi.Code) {
		t.Helper()
		s.do(shardapi.OpLiftSeals, nil, shardapi.OK)
		s.expect(s.apply(putCommand("k", nil, id))[0], want)
	}
	lifter := seal(0)
	expectPut(shardapi.LeaseSealed)
	s.do(shardapi.OpPartList, newShard(t).makePart(id, 1, 0).Append(nil), shardapi.LeaseSealed)
	seal(lifter)
	expectPut(shardapi.OK)

	lifter = seal(0)
	same(t, "a second user's number", seal(0), uint64(0))
	seal(lifter)
	s.restore(s.save(s.Snapshot()))
	s.pass(shardapi.ResendWithin)
	expectPut(shardapi.LeaseSealed)
	s.pass(2 * time.Second)
	same(t, "lapsed", s.Stats().Sealed, true)
	expectPut(shardapi.OK)
}
