package state

import (
	"testing"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestOnlyAnAuditOfThisEpochLetsALeaseBeRevoked(t *testing.T) {
	s := newShard(t)
	revoke := etcdwire.AppendBytes(etcdwire.AppendInt(nil, 1, 5), shardapi.AuditsField, codec.AppendBytes(codec.AppendBytes(nil, "a"), "b"))
	due := func(holder string) []byte { return s.Read(shardapi.OpAuditDue, []byte(holder), nil).Body }
	direct := func(op shardapi.Op, body []byte, want shardapi.Code) { // an epoch ends the shard's session
		t.Helper()
		s.expect(s.apply(shardapi.Command{Op: op, Body: body})[0], want)
	}
	direct(shardapi.OpLeaseRevoke, revoke, shardapi.LeaseNotFound)
	s.grant(5, 600, shardapi.OK)
	direct(shardapi.OpNewEpoch, codec.AppendUint(nil, 1), shardapi.OK)
	direct(shardapi.OpAudited, due("a"), shardapi.OK)
	late := due("b")
	direct(shardapi.OpNewEpoch, codec.AppendUint(nil, 2), shardapi.OK)
	direct(shardapi.OpAudited, late, shardapi.Unaudited)
	direct(shardapi.OpAudited, due("b"), shardapi.OK)
	direct(shardapi.OpLeaseRevoke, revoke, shardapi.Unaudited)
	direct(shardapi.OpAudited, due("a"), shardapi.OK)
	s.restore(s.disk())
	direct(shardapi.OpLeaseRevoke, revoke, shardapi.OK)
}

func TestTheIDOfALostLeaseIsNotGrantedWhileItsCopyIsBeingEnded(t *testing.T) {
	s := newShard(t)
	s.grant(1, 600, shardapi.OK)
	s.grant(2, 600, shardapi.OK)
	kept, other, lost := shardapi.LeaseCopy{ID: 1, Serial: 1, Shard: "a"}, shardapi.LeaseCopy{ID: 2, Serial: 9, Shard: "a"}, shardapi.LeaseCopy{ID: 3, Serial: 3, Shard: "a"}
	all := shardapi.AppendLeaseCopies(nil, kept, other, lost)
	same(t, "left out", s.do(shardapi.OpLeaseRecord, all, shardapi.OK).Body, codec.AppendInt(nil, 1))
	s.restore(s.disk())
	same(t, "unrecorded", s.Read(shardapi.OpUnrecorded, all, nil).Body, other.Append(nil))
	same(t, "ended", s.Read(shardapi.OpEndedLeases, []byte("a"), nil).Body, lost.Append(nil))
	s.grant(3, 600, shardapi.LeaseExists)
	s.do(shardapi.OpLeaseForget, lost.Append(nil), shardapi.OK)
	s.grant(3, 600, shardapi.OK)
}

func TestALenderKnowsEachSerialThatItGaveACopyOfARevivedLease(t *testing.T) {
	s := newShard(t)
	s.grant(1, 600, shardapi.OK)
	s.grant(2, 600, shardapi.OK)
	share := func(op shardapi.Op, c shardapi.LeaseCopy) shardapi.LeaseCopy {
		r := codec.NewReader(s.do(op, c.Append(nil), shardapi.OK).Body)
		return shardapi.ReadLeaseCopy(&r)
	}
	c := share(shardapi.OpLeaseShare, shardapi.LeaseCopy{ID: 1, Shard: "a"})
	for range 3 {
		spent := c
		if c = share(shardapi.OpLeaseReshare, spent); c.Serial <= spent.Serial || share(shardapi.OpLeaseReshare, spent) != c {
			t.Errorf("%v follows %v, or a repeat gets another", c, spent)
		}
		others := shardapi.LeaseCopy{ID: 2, Serial: c.Serial, Shard: "a"}
		same(t, "granted", s.Read(shardapi.OpGranted, shardapi.AppendLeaseCopies(nil, c, others), nil).Body, c.Append(nil))
	}
	if old := share(shardapi.OpLeaseShare, c); old.Serial != c.Serial+1 {
		t.Errorf("an earlier build's entry gives %v after %v", old, c)
	}
}
