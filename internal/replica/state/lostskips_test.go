package state

import (
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// skipHeldWrites has the first stripe skip the writes that have no revision.
func (s *stripedShard) skipHeldWrites() {
	s.Helper()
	if !s.stripes[0].former {
		s.raiseFloor()
		s.report(s.stripes[0])
		return
	}
	s.excludeFirst()
	settle, _ := s.reportSettled(s.stripes[0], 0)
	s.reportSettled(s.stripes[0], settle)
}

// orderUnheard gives the first stripe's writes their revisions, and loses the answer.
func (s *stripedShard) orderUnheard() {
	s.do(shardapi.OpReport, s.stripes[0].report().Append(nil), shardapi.OK)
}

func TestAStripeThatWasBehindSkipsWhatWasSkippedAndNoMore(t *testing.T) {
	for name, c := range map[string]struct {
		// play returns the disk of the first stripe's survivor.
		play func(s *stripedShard, st *loneStripe) []byte
		want string
	}{
		"a write from before the skip": {want: "acknowledged[]", play: func(s *stripedShard, st *loneStripe) []byte {
			st.commit(putCommand("acknowledged", nil, 0))
			old := st.disk()
			s.settle()
			st.commit(putCommand("skipped", nil, 0))
			s.skipHeldWrites()
			return old
		}},
		"writes around two skips": {want: "first second[]", play: func(s *stripedShard, st *loneStripe) (survivor []byte) {
			for _, key := range []string{"first", "second"} {
				st.commit(putCommand(key, nil, 0))
				s.orderUnheard()
				st.commit(putCommand("skipped", nil, 0))
				survivor = st.disk()
				s.skipHeldWrites()
			}
			return survivor
		}},
		"both skips of one exclusion": {want: "first[]", play: func(s *stripedShard, st *loneStripe) []byte {
			st.former = true
			st.commit(putCommand("first", nil, 0))
			s.orderUnheard()
			st.commit(putCommand("skipped", nil, 0))
			s.excludeFirst()
			s.orderUnheard()
			r := st.report()
			r.Settled = s.ordering.ledgers[0].returnedAt
			s.do(shardapi.OpReport, r.Append(nil), shardapi.OK)
			st.commit(putCommand("skipped next", nil, 0))
			old := st.disk()
			s.report(st)
			st.commit()
			s.orderUnheard()
			return old
		}},
		"a range delete before the skip": {want: "later[]", play: func(s *stripedShard, st *loneStripe) []byte {
			st.commit(putCommand("earlier", nil, 0))
			s.orderUnheard()
			s.deleteAll()
			st.commit(putCommand("later", nil, 0))
			s.orderUnheard()
			st.commit(putCommand("skipped", nil, 0))
			old := st.disk()
			s.skipHeldWrites()
			return old
		}},
		"a skip that it had followed": {want: "later[]", play: func(s *stripedShard, st *loneStripe) []byte {
			st.commit(putCommand("skipped", nil, 0))
			s.skipHeldWrites()
			st.commit(putCommand("later", nil, 0))
			return st.disk()
		}},
		"a second loss of the same skip": {want: "[]", play: func(s *stripedShard, st *loneStripe) []byte {
			st.commit(putCommand("skipped", nil, 0))
			old := st.disk()
			s.skipHeldWrites()
			s.settle()
			s.recoverStripe(st, old)
			s.settle()
			return old
		}},
	} {
		for when, logged := range map[string]bool{"at once": false, "after the lost replicas have logged it": true} {
			for losers, orderToo := range map[string]bool{"the stripe": false, "the ordering group too": true} {
				t.Run(name+"/"+when+"/"+losers, func(t *testing.T) {
					for _, s := range []*stripedShard{newFormerShard(t, 2), newPermittedShard(t, 2)} {
						s.settle()
						survivor := c.play(s, s.stripes[0])
						if logged {
							s.settle()
						}
						if s.recoverStripe(s.stripes[0], survivor); orderToo {
							s.recoverOrder(s.disk())
						}
						s.settle()
						if got := s.contents(); got != c.want {
							t.Errorf("the shard has %s, want %s", got, c.want)
						}
					}
				})
			}
		}
	}
}

func TestAnOrderingGroupKeepsOnlyItsLatestSkips(t *testing.T) {
	var l ledger
	for i := range uint64(mostSkips + 5) {
		l.skip(shardapi.Mark{Index: i + 1})
	}
	same(t, "skips", len(l.skips), mostSkips)
	same(t, "the last", l.skips[mostSkips-1].through.Index, uint64(mostSkips+5))
}
