package state

import (
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func (s *stripedShard) excludeFirst() {
	s.Helper()
	s.pass(2 * awayAfter)
	s.do(shardapi.OpExclude, codec.AppendInt(nil, 0), shardapi.OK)
	s.restore(s.disk())
}

// reportSettled returns what the ordering group wants settled next, and how it answered the stripe's writes.
func (s *stripedShard) reportSettled(st *loneStripe, settled time.Duration) (settle time.Duration, answers []shardapi.Code) {
	s.Helper()
	r := st.Progress().Report
	r.Settled = settled
	d, err := shardapi.ParseDirectives(s.do(shardapi.OpReport, r.Append(nil), shardapi.OK).Body)
	if err == nil {
		err = st.Learn(d, func(uint64) (func(int, shardapi.Reply), func()) {
			return func(_ int, r shardapi.Reply) { answers = append(answers, r.Code) }, func() {}
		})
	}
	if err != nil {
		s.Fatal(err)
	}
	s.restore(s.disk())
	return d.Settle, answers
}

func TestAnExcludedStripesWritesNeverRun(t *testing.T) {
	for name, play := range map[string]func(s *stripedShard, st *loneStripe){
		"it returns": func(s *stripedShard, st *loneStripe) {
			settle, early := s.reportSettled(st, 0)
			st.commit(putCommand("queued", nil, 0))
			if _, answers := s.reportSettled(st, settle); len(early) > 0 || !slices.Equal(answers, []shardapi.Code{shardapi.Resend, shardapi.Resend}) {
				s.Errorf("the writes were answered %v, and then %v", early, answers)
			}
		},
		"it is excluded again before it has settled": func(s *stripedShard, st *loneStripe) {
			first, _ := s.reportSettled(st, 0)
			s.excludeFirst()
			s.reportSettled(st, first)
			second, _ := s.reportSettled(st, first)
			st.commit(putCommand("queued", nil, 0))
			s.reportSettled(st, second)
		},
		"it is recovered": func(s *stripedShard, st *loneStripe) {
			s.recoverStripe(st, st.disk())
			s.settle(st)
			settle, _ := s.reportSettled(st, 0)
			s.reportSettled(st, settle)
		},
		"it is recovered from before it skipped them": func(s *stripedShard, st *loneStripe) {
			old := st.disk()
			settle, _ := s.reportSettled(st, 0)
			s.reportSettled(st, settle)
			s.recoverStripe(st, old)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStripedShard(t, 2)
			st := s.stripes[0]
			s.write(0, "before", 0)
			s.settle()
			s.do(shardapi.OpExclude, codec.AppendInt(nil, 0), shardapi.StripeReports)
			st.commit(putCommand("held", nil, 0))
			s.excludeFirst()
			play(s, st)
			s.settle()
			s.write(0, "later", 0)
			if got := s.contents(); got != "before later[]" {
				t.Errorf("the shard has %q", got)
			}
		})
	}
}
