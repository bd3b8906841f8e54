package state

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// The ordering group's leader logs what never commits, and is the survivor after another has led.
func TestARecoveryDropsWhatTheSurvivorNeverCommitted(t *testing.T) {
	burst := func(s *stripedShard) {
		for id := range int64(50) {
			s.grant(100+id, 60, shardapi.OK)
		}
	}
	for name, c := range map[string]struct {
		committed, dead, later func(s *stripedShard)
		want                   string
	}{
		"grants": {want: "a b later[{1 60} {2 60}]", dead: burst, later: func(s *stripedShard) {
			s.grant(2, 60, shardapi.OK)
			s.write(1, "later", 2)
		}},
		"range deletes": {want: "a b later[{1 60}]", later: func(s *stripedShard) { s.write(1, "later", 0) }, dead: func(s *stripedShard) {
			for range 50 {
				s.deleteAll()
			}
		}},
		"a lease's end": {want: "a b[{1 60}]", dead: func(s *stripedShard) {
			s.revoke(1)
			burst(s)
		}},
		"a lease's end while the stripes seemed away": {want: "a b[{1 60}]", dead: func(s *stripedShard) {
			s.pass(2 * awayAfter)
			s.revoke(1)
		}},
		"an ID's second grant": {want: "a b[{1 60}]", dead: func(s *stripedShard) {
			s.revoke(1)
			s.grant(1, 5, shardapi.OK)
		}},
		"a grant whose ID and revision another took": {want: "a b[{1 60} {2 90}]",
			dead:  func(s *stripedShard) { s.grant(2, 5, shardapi.OK) },
			later: func(s *stripedShard) { s.grant(2, 90, shardapi.OK) },
		},
		"a range delete after one that committed": {want: "later[{1 60}]",
			committed: (*stripedShard).deleteAll, dead: (*stripedShard).deleteAll, later: func(s *stripedShard) { s.write(1, "later", 0) },
		},
		"a range delete whose revision another took": {want: "b[{1 60}]", dead: (*stripedShard).deleteAll, later: func(s *stripedShard) {
			s.do(shardapi.OpDeleteAcross, encode(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}), shardapi.OK)
		}},
	} {
		for who, behind := range map[string]bool{"every stripe has heard the next leader": false, "one has not": true} {
			t.Run(name+"/"+who, func(t *testing.T) {
				s := newStripedShard(t, 2)
				play := func(part func(*stripedShard)) {
					if part != nil {
						part(s)
					}
				}
				s.elect()
				s.settle()
				s.grant(1, 60, shardapi.OK)
				s.write(0, "a", 1)
				s.write(1, "b", 1)
				s.settle()
				play(c.committed)
				committed, first := s.disk(), s.stripes[0].disk()
				play(c.dead)
				survivor := s.disk()
				s.restore(committed)
				s.elect()
				s.settle()
				play(c.later)
				s.settle()
				same(t, "before the loss", s.contents(), c.want)
				if behind {
					s.recoverStripe(s.stripes[0], first)
				}
				s.recoverOrder(survivor)
				s.settle()
				same(t, "the shard", s.contents(), c.want)
			})
		}
	}
}

// The first recovery goes on from a replica that is behind, and numbers directives on from there. The second takes one that was ahead.
func TestASecondRecoveryOfAStripeFromAReplicaThatWasAhead(t *testing.T) {
	for name, c := range map[string]struct {
		// Only the second survivor has followed ahead. It misses between, which follows the first recovery.
		ahead, between func(s *stripedShard)
		want           string
	}{
		"a range delete between": {want: "[{1 60}]", ahead: func(*stripedShard) {}, between: (*stripedShard).deleteAll},
		"a write that it held":   {want: "[{1 60}]", ahead: func(s *stripedShard) { s.stripes[0].commit(putCommand("held", nil, 0)) }, between: (*stripedShard).deleteAll},
		"a lease's end between":  {want: "[{1 30}]", ahead: func(*stripedShard) {}, between: func(s *stripedShard) { s.revoke(1); s.grant(1, 30, shardapi.OK) }},
		"a delete that it has made": {want: "later[{1 60}]", between: func(*stripedShard) {}, ahead: func(s *stripedShard) {
			s.deleteAll()
			s.write(0, "later", 0)
		}},
		"a delete that follows its held write": {want: "[{1 60}]", between: func(*stripedShard) {}, ahead: func(s *stripedShard) {
			s.stripes[0].commit(putCommand("held", nil, 0))
			s.orderUnheard()
			s.deleteAll()
		}},
		"an end that it has made": {want: "later[{1 30}]", between: func(*stripedShard) {}, ahead: func(s *stripedShard) {
			s.revoke(1)
			s.grant(1, 30, shardapi.OK)
			s.write(0, "later", 1)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStripedShard(t, 2)
			s.elect()
			s.settle()
			s.grant(1, 60, shardapi.OK)
			s.write(0, "first", 1)
			st := s.stripes[0]
			behind := st.disk()
			for range 20 {
				s.settle()
			}
			c.ahead(s)
			ahead := st.disk()
			s.recoverStripe(st, behind)
			s.settle()
			c.between(s)
			s.settle()
			s.recoverStripe(st, ahead)
			s.settle()
			same(t, "the shard", s.contents(), c.want)
			s.recoverStripe(st, behind)
			s.settle()
			same(t, "the first key, after a third recovery", strings.Contains(s.contents(), "first"), false)
		})
	}
}

func TestKeepAlivesThatTheSurvivorMissedEndNoLease(t *testing.T) {
	s := newStripedShard(t, 2)
	s.settle()
	s.grant(1, 60, shardapi.OK)
	s.write(0, "key", 1)
	s.pass(59 * time.Second)
	s.recoverOrder(s.disk())
	s.pass(2 * time.Minute) // while it waits for its stripes
	s.settle()
	s.pass(59 * time.Second)
	s.settle()
	same(t, "within its TTL of the recovery", s.contents(), "key[{1 60}]")
	s.pass(2 * time.Second)
	s.settle()
	same(t, "afterwards", s.contents(), "[]")
}

func TestARevokeThatNeverCommittedEndsNoPartInAnotherShard(t *testing.T) {
	s := newStripedShard(t, 2)
	s.elect()
	s.settle()
	s.grant(1, 60, shardapi.OK)
	part := shardapi.LeasePart{ID: 1, Number: shardapi.FirstPartNumber, Shard: "pods"}
	grant := s.facts(part).Grant
	s.do(shardapi.OpPartList, shardapi.PartChange{LeasePart: part, Grant: grant}.Append(nil), shardapi.OK)
	committed := s.disk()
	s.revoke(1)
	survivor := s.disk()
	s.restore(committed)
	s.elect()
	s.settle()
	s.recoverOrder(survivor)
	s.expect(s.Read(shardapi.OpLeaseFacts, part.Append(nil), nil), shardapi.Resend)
	same(t, "a Revoke waits", s.MayLackLease(&shardapi.Command{Op: shardapi.OpLeaseRevoke, Body: encode(&pb.LeaseRevokeRequest{ID: 1})}), true)
	s.settle()
	if f := s.facts(part); f.Kind != shardapi.WholeLease || !f.Unlisted || f.Since > grant {
		t.Errorf("a search would not find the part of grant %d for %+v", grant, f)
	}
}
