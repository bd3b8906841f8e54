package state

import (
	"encoding/json"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

// renews sends a keep-alive for one of the shard's own leases.
func (s *shard) renews(id int64) bool {
	return field(s.do(shardapi.OpLeaseKeepAlive, etcdwire.AppendInt(nil, 1, id), shardapi.OK).Body, 3) > 0
}

func (s *shard) renewsPart(part shardapi.PartChange) bool {
	reply := s.apply(shardapi.Command{Op: shardapi.OpPartRenew, Body: part.Append(nil)})[0]
	unrenewable := codec.NewReader(reply.Body)
	return reply.Code == shardapi.OK && unrenewable.Int() == 0
}

func TestALeaseOutlivesARestoreOrARecoveryUnrenewed(t *testing.T) {
	for _, recovered := range []bool{false, true} {
		for v, wantRenewed := range map[version.Number]bool{stopsRenewals - 1: true, stopsRenewals: false} {
			s := newShard(t)
			s.version = v
			s.grant(1, 10, shardapi.OK)
			s.do(shardapi.OpNewEpoch, codec.AppendBool(codec.AppendUint(nil, 1), recovered), shardapi.OK)
			s.grant(2, 10, shardapi.OK)
			s.restore(s.disk())
			s.put("old", nil, 1)
			s.put("new", nil, 2)
			s.pass(9 * time.Second)
			same(t, "the renewals", [...]bool{s.renews(1), s.renews(2)}, [...]bool{wantRenewed, true})
			same(t, "keys within the TTL", s.Stats().Keys, int64(2))
			s.pass(time.Second)
			same(t, "whether the old lease's key outlasts its TTL", s.Stats().Keys == 2, wantRenewed)
		}
	}
}

func TestAReopenedShardCallsOnlyItsEarlierLeasesUnrenewable(t *testing.T) {
	s := newShard(t)
	s.grant(1, 10, shardapi.OK)
	record, _ := json.Marshal(shardapi.Reopening{FirstRenewable: s.facts(shardapi.LeasePart{}).LastSerial + 1})
	s.takeStep(shardapi.Step{Run: 1, Outcome: string(record)}, shardapi.OK)
	s.grant(2, 10, shardapi.OK)
	for range 2 {
		same(t, "which are unrenewable", [...]bool{s.facts(shardapi.LeasePart{ID: 1}).Unrenewable, s.facts(shardapi.LeasePart{ID: 2}).Unrenewable}, [...]bool{true, false})
		s.restore(s.disk())
	}
}

// Stripe 0 misses the end, and stripe 1 forgets how well informed it is as it loads its snapshot.
func TestNoKeepAliveIsConfirmedOverAKeyThatExpiredInOneStripe(t *testing.T) {
	s := holderAt(t, version.Newest)
	s.grant(1, 10, shardapi.OK)
	s.settle()
	survivor := s.disk()
	s.write(0, "kept", 1)
	s.write(1, "expired", 1)
	s.settle()
	s.pass(10 * time.Second)
	s.settle(s.stripes[1])
	s.stripes[1].restore(s.stripes[1].disk())
	s.recoverOrder(survivor)
	s.settle()
	same(t, "the recovered shard", s.contents(), "kept[{1 10}]")
	same(t, "renewed", s.renews(1), false)
}

func TestALeaseThatStripesBringBackIsNotRenewed(t *testing.T) {
	s := holderAt(t, version.Newest)
	survivor := s.disk()
	s.grant(1, 60, shardapi.OK)
	part := s.makePart(2, 1, 0)
	same(t, "the part is renewed before", s.renewsPart(part), true)
	s.settle()
	s.write(0, "own", 1)
	s.write(1, "part", 2)
	s.settle()
	s.recoverOrder(survivor)
	s.settle()
	timed := s.makePart(2, 1, part.Number)
	s.grant(3, 60, shardapi.OK)
	s.settle()
	same(t, "the recovered shard", s.contents(), "own part[{1 60} {2 0} {3 60}]")
	same(t, "the renewals", [...]bool{s.renews(1), s.renewsPart(timed), s.renews(3)}, [...]bool{false, false, true})
}

func TestARecoveredOrderingGroupRenewsNoExpiredPart(t *testing.T) {
	for _, survivorHasPart := range []bool{false, true} {
		s, part := expiredSinceSurvivor(t, version.Newest, survivorHasPart)
		same(t, "renewed", s.renewsPart(part), false)
	}
}

func TestAPartThatReplacesALostOneStopsItsLeasesRenewals(t *testing.T) {
	home := newShard(t)
	home.version = stopsRenewals
	home.grant(1, 60, shardapi.OK)
	listing := shardapi.PartChange{LeasePart: shardapi.LeasePart{ID: 1, Number: shardapi.FirstPartNumber, Shard: "x"}, Grant: 1}
	for range 2 {
		home.do(shardapi.OpPartList, listing.Append(nil), shardapi.OK)
	}
	same(t, "renewed with the first part", home.renews(1), true)
	listing.Replaces, listing.Number = listing.Number, listing.Number+1<<epochShift
	home.do(shardapi.OpPartList, listing.Append(nil), shardapi.OK)
	same(t, "renewed with the second", home.renews(1), false)
}
