package state

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// revisions lists each key with its revision, or with "new" if that is after last.
func (s *stripedShard) revisions(last int64) string {
	var all []string
	for _, st := range s.stripes {
		_, kvs := st.page(shardapi.OpRange, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z")})
		for _, kv := range kvs {
			if kv.ModRevision > last {
				all = append(all, fmt.Sprintf("%s@new", kv.Key))
			} else {
				all = append(all, fmt.Sprintf("%s@%d", kv.Key, kv.ModRevision))
			}
		}
	}
	return strings.Join(all, " ")
}

func TestARecoveredStripeKeepsTheRevisionsThatItsPeersHadNotLogged(t *testing.T) {
	hold := func(st *loneStripe, key string, lease int64) { st.commit(putCommand(key, nil, lease)) }
	for name, c := range map[string]struct {
		play func(s *stripedShard, st *loneStripe) // ends with the recovery of st
		last int64                                 // the revision before that
		want string
	}{
		"a lock": {last: 3, want: "holder@2 waiter@3", play: func(s *stripedShard, st *loneStripe) {
			hold(st, "holder", 0)
			survivor := st.disk()
			s.report(st)
			s.write(1, "waiter", 0)
			s.recoverStripe(st, survivor)
		}},
		"writes between changes of leases and a range delete": {last: 8, want: "kept@6 last@8 unordered@new other@7", play: func(s *stripedShard, st *loneStripe) {
			hold(st, "deleted", 0)
			s.orderUnheard()
			s.deleteAll()
			s.grant(1, 60, shardapi.OK)
			hold(st, "ended", 1)
			s.orderUnheard()
			s.revoke(1)
			s.grant(1, 60, shardapi.OK)
			hold(st, "kept", 1)
			s.orderUnheard()
			s.write(1, "other", 0)
			s.elect()
			hold(st, "last", 0)
			s.orderUnheard()
			hold(st, "unordered", 0)
			s.recoverStripe(st, st.disk())
		}},
		"part of a block": {last: 4, want: "held@2 other@4", play: func(s *stripedShard, st *loneStripe) {
			hold(st, "held", 0)
			survivor := st.disk()
			s.write(0, "lost", 0)
			s.write(1, "other", 0)
			s.recoverStripe(st, survivor)
		}},
		"but not for an entry that a later leader replaced": {last: 2, want: "key@new", play: func(s *stripedShard, st *loneStripe) {
			committed := st.disk()
			hold(st, "key", 0)
			survivor := st.disk()
			st.restore(committed)
			p := st.Progress()
			if err := st.Hold(p.Held.Index+1, p.Held.Term+1, p.Wrap(entryOf(0, putCommand("key", []byte("seen"), 0)), 0, 1, shardapi.Permit{}), nobodyWaits); err != nil {
				s.Fatal(err)
			}
			s.report(st)
			s.epoch++ // so that the recovery's term is later still
			s.recoverStripe(st, survivor)
		}},
		"nor one that the ordering group may never have committed": {last: 2, want: "key@new", play: func(s *stripedShard, st *loneStripe) {
			hold(st, "key", 0)
			s.orderUnheard()
			s.recoverOrder(s.disk())
		}},
		"nor for an earlier build's claim": {last: 2, want: "key@new", play: func(s *stripedShard, st *loneStripe) {
			hold(st, "key", 0)
			s.orderUnheard()
			s.recoverStripe(st, st.disk())
			st.commit()
			r := st.Claim()
			r.Claim.KeepsRevisions = false
			s.do(shardapi.OpReport, r.Append(nil), shardapi.OK)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStripedShard(t, 2)
			s.elect()
			s.settle()
			c.play(s, s.stripes[0])
			s.settle()
			same(t, "the keys", s.revisions(c.last), c.want)
		})
	}
}

// Once the lost replicas have logged a write's revision, no recovery can tell which of two keys held a lock.
func TestTwoOrdersOfALocksKeysLeaveTheSameDisks(t *testing.T) {
	play := func(first, last int) (seen string, disks []byte) {
		s := newStripedShard(t, 3)
		s.elect()
		s.settle()
		s.stripes[0].commit(putCommand("a", nil, 0))
		s.stripes[1].commit(putCommand("b", nil, 0))
		s.stripes[2].commit(putCommand("refused", nil, 7))
		survivor := s.stripes[0].disk()
		for _, i := range []int{first, 1, last} {
			s.report(s.stripes[i])
		}
		s.write(0, "lost", 0)
		s.write(2, "later", 0)
		s.settle()
		return s.revisions(s.Stats().Revision), bytes.Join([][]byte{survivor, s.stripes[1].disk(), s.stripes[2].disk(), s.disk()}, nil)
	}
	seen, disks := play(0, 2)
	same(t, "one order", seen, "a@2 lost@5 b@3 later@6")
	seen, others := play(2, 0)
	same(t, "the other", seen, "a@4 lost@5 b@3 later@6")
	same(t, "the disks that are left are alike", bytes.Equal(others, disks), true)
}
