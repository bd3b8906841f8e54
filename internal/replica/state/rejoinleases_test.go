package state

import (
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

func (s *shard) timeLeft(id int64) time.Duration {
	l, _ := s.leases.get(id)
	return (l.deadline - s.clock).Round(time.Second)
}

func (s *shard) freezeAt(level shardapi.Fence) {
	s.takeStep(shardapi.Step{Run: 1, Op: shardapi.OpFreeze, Body: level.Append(nil)}, shardapi.OK)
}

// eachRecovery gives a test each kind of shard, and the means to recover it from a disk.
func eachRecovery(t *testing.T, test func(s *shard, recoverFrom func(disk []byte), kind string)) {
	plain := newShard(t)
	test(plain, func(disk []byte) {
		plain.restore(disk)
		plain.do(shardapi.OpNewEpoch, codec.AppendBool(codec.AppendUint(nil, 1), true), shardapi.OK)
	}, "plain")
	for _, kind := range []string{"striped", "an earlier build's"} {
		s := newStripedShard(t, 2)
		s.settle()
		test(s.shard, func(disk []byte) {
			s.settle()
			s.recoverOrder(disk)
			for _, st := range s.stripes {
				st.commit()
				r := st.Claim()
				r.Claim.KeepsLeaseTime = r.Claim.KeepsLeaseTime && kind == "striped"
				s.apply(shardapi.Command{Op: shardapi.OpReport, Body: r.Append(nil)})
				s.restore(s.disk())
			}
			same(t, "stripes that have not rejoined", s.ordering.hasOrphans(), false)
		}, kind)
	}
}

func TestARecoveryShortensNoLease(t *testing.T) {
	eachRecovery(t, func(s *shard, recoverFrom func([]byte), kind string) {
		s.grant(1, 10, shardapi.OK)
		s.grant(2, 10, shardapi.OK)
		imported, _ := s.leases.get(1)
		imported.deadline += time.Minute
		s.leases.set(imported)
		s.pass(2 * time.Second)
		recoverFrom(s.disk())
		want := "1m8s 10s"
		if kind == "an earlier build's" {
			want = "10s 10s"
		}
		same(t, kind, fmt.Sprint(s.timeLeft(1), s.timeLeft(2)), want)
	})
}

func TestARecoveryAddsNoFreezeToLeases(t *testing.T) {
	eachRecovery(t, func(s *shard, recoverFrom func([]byte), kind string) {
		s.grant(1, 10, shardapi.OK)
		s.pass(4 * time.Second)
		s.freezeAt(shardapi.Fence{Level: shardapi.NoWrites})
		s.pass(40 * time.Second)
		recoverFrom(s.disk())
		s.pass(20 * time.Second)
		s.freezeAt(shardapi.Fence{})
		want := 10 * time.Second
		if kind == "an earlier build's" {
			want += 40 * time.Second
		}
		same(t, kind, s.timeLeft(1), want)
	})
}

// expiredSinceSurvivor has a part's key expire, and then recovers the ordering group alone, from a disk that has the part or not.
func expiredSinceSurvivor(t *testing.T, v version.Number, hasPart bool) (*stripedShard, shardapi.PartChange) {
	s := holderAt(t, v)
	survivor := s.disk()
	part := s.makePart(1, 1, 0)
	s.do(shardapi.OpPartRenew, part.Append(nil), shardapi.OK)
	s.settle()
	s.write(0, "key", 1)
	if s.settle(); hasPart {
		survivor = s.disk()
	}
	same(t, "the shard", s.contents(), "key[{1 0}]")
	s.pass(part.Left)
	s.settle()
	s.recoverOrder(survivor)
	s.settle()
	same(t, "the recovered shard", s.contents(), "[]")
	return s, part
}

func holderAt(t *testing.T, v version.Number) *stripedShard {
	s := newStripedShard(t, 2)
	if err := s.Apply(v.Stamp(EncodeEntry(0, nil)), nil); err != nil {
		t.Fatal(err)
	}
	s.elect()
	s.settle()
	return s
}

// searchFor asks as a home does that has lost a part's listing.
func (s *stripedShard) searchFor(part shardapi.PartChange) error {
	if found := s.facts(shardapi.LeasePart{ID: part.ID}); found.Home != part.Home || found.Number != part.Number || found.Grant != part.Grant {
		return fmt.Errorf("a search finds %+v", found)
	}
	return nil
}

func TestInVersion10ARecoveredOrderingGroupRemembersAPartThatItsStripesSawEnd(t *testing.T) {
	s, part := expiredSinceSurvivor(t, datesListings, true)
	if err := s.searchFor(part); err != nil {
		t.Error(err)
	}
	same(t, "the part that a put is given", s.makePart(1, 1, 0).Number, part.Number)
	s.do(shardapi.OpPartRenew, part.Append(nil), shardapi.LeaseNotFound)
	s.do(shardapi.OpPartRenew, s.makePart(1, 2, 0).Append(nil), shardapi.OK) // of a later grant
}

// A router may die between listing a part and opening it. That lease lives.
func TestARecoveredOrderingGroupTakesNoUnopenedPartForExpired(t *testing.T) {
	for _, survivorHas := range []string{"nothing", "a closed part", "an opening that never committed"} {
		t.Run(survivorHas, func(t *testing.T) {
			s := holderAt(t, version.Newest)
			survivor := s.disk()
			part := s.makePart(1, 1, 0)
			committed := s.disk()
			switch survivorHas {
			case "a closed part":
				survivor = committed
			case "an opening that never committed":
				s.do(shardapi.OpPartRenew, part.Append(nil), shardapi.OK)
				survivor = s.disk()
			}
			s.restore(committed)
			s.elect()
			s.write(0, "a", 0)
			s.write(1, "b", 0)
			s.settle()
			s.recoverOrder(survivor)
			s.settle()
			if survivorHas == "nothing" { // so its home's listing is all that is left
				s.do(shardapi.OpPartRenew, part.Append(nil), shardapi.LeaseChanged)
			}
			s.do(shardapi.OpPartRenew, s.makePart(1, 1, 0).Append(nil), shardapi.OK)
		})
	}
}

func TestInVersion10ALossCountsOnlyAgainstOlderLeasesAmongThoseThatStripesBringBack(t *testing.T) {
	s := holderAt(t, datesListings)
	losses := func(id int64) int { return len(s.facts(shardapi.LeasePart{ID: id}).Lost) }
	for id := int64(1); id <= 3; id++ { // each is lost by one recovery, and none is searched for
		survivor := s.disk()
		s.grant(id, 60, shardapi.OK)
		s.settle()
		s.epoch += 100
		s.recoverOrder(survivor)
		s.settle()
	}
	same(t, "the losses since each grant", [...]int{losses(1), losses(2), losses(3)}, [...]int{3, 2, 1})
}
