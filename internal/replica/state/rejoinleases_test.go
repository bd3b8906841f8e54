package state

import (
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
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
