package state

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// newFormerShard returns one whose ordering group gets the commands of an earlier release's log.
func newFormerShard(t *testing.T, stripes int) *stripedShard {
	s := newStripedShard(t, stripes)
	for _, st := range s.stripes {
		st.former = true
	}
	return s
}

func (s *stripedShard) excludeFirst() {
	s.Helper()
	s.pass(2 * awayAfter)
	if s.apply(shardapi.Command{Op: shardapi.OpExclude, Body: shardapi.Exclusion{}.Append(nil)})[0].Code != shardapi.OK {
		s.do(shardapi.OpExclude, shardapi.Exclusion{Begun: true}.Append(nil), shardapi.OK)
	}
	s.restore(s.disk())
}

// reportSettled returns what the ordering group wants settled next, and how it answered the stripe's writes.
func (s *stripedShard) reportSettled(st *loneStripe, settled time.Duration) (settle time.Duration, answers []shardapi.Code) {
	s.Helper()
	r := st.report()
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
	return s.ordering.ledgers[r.Stripe].returnedAt, answers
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
			s := newFormerShard(t, 2)
			st := s.stripes[0]
			s.write(0, "before", 0)
			s.settle()
			s.do(shardapi.OpExclude, shardapi.Exclusion{}.Append(nil), shardapi.StripeReports)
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

func TestAnExclusionOutlastsTheOrderingGroupsRecovery(t *testing.T) {
	for name, play := range map[string]func(s *stripedShard, st *loneStripe) (survivor []byte){
		"the stripe is still away": func(s *stripedShard, _ *loneStripe) []byte { return s.disk() },
		"it has returned": func(s *stripedShard, st *loneStripe) []byte {
			s.reportSettled(st, 0)
			return s.disk()
		},
		"it has followed directives that are lost": func(s *stripedShard, st *loneStripe) []byte {
			old := s.disk()
			s.grant(1, 60, shardapi.OK)
			s.reportSettled(st, 0)
			s.revoke(1)
			s.settle()
			return old
		},
		"a second recovery": func(s *stripedShard, _ *loneStripe) []byte {
			s.recoverOrder(s.disk())
			s.settle()
			return s.disk()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFormerShard(t, 2)
			s.settle()
			st := s.stripes[0]
			st.commit(putCommand("settled", nil, 0))
			s.excludeFirst()
			s.recoverOrder(play(s, st))
			s.endExclusion()
			s.write(0, "later", 0)
			if got := s.contents(); !strings.HasPrefix(got, "later[") {
				t.Errorf("the shard has %s", got)
			}
		})
	}
}

// endExclusion has the first stripe do all that the ordering group asks.
func (s *stripedShard) endExclusion() {
	s.settle()
	settle, _ := s.reportSettled(s.stripes[0], 0)
	s.reportSettled(s.stripes[0], settle)
	s.settle()
}

// Each time the ordering group's survivor has an exclusion, and the stripe's has an acknowledged write with no directive.
func TestAnExclusionThatIsNotInForceDropsNoWriteInARecovery(t *testing.T) {
	for name, play := range map[string]func(s *stripedShard, st *loneStripe) (survivor []byte){
		"it has ended": func(s *stripedShard, st *loneStripe) []byte {
			s.excludeFirst()
			old := s.disk()
			settle, _ := s.reportSettled(st, 0)
			s.reportSettled(st, settle)
			st.commit()
			s.reportSettled(st, settle)
			return old
		},
		"it was never committed": func(s *stripedShard, _ *loneStripe) []byte {
			committed := s.disk()
			s.pass(2 * awayAfter)
			s.do(shardapi.OpExclude, shardapi.Exclusion{}.Append(nil), shardapi.StripeAway)
			defer s.restore(committed)
			return s.disk()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFormerShard(t, 2)
			s.settle()
			st := s.stripes[0]
			old := play(s, st)
			st.commit(putCommand("acknowledged", nil, 0))
			restarted := st.disk()
			s.report(st)
			same(t, "before the loss", s.contents(), "acknowledged[]")
			st.restore(restarted)
			s.recoverOrder(old)
			s.endExclusion()
			same(t, "after the recovery", s.contents(), "acknowledged[]")
		})
	}
}

// A survivor whose log ended with such an entry could not show that its exclusion had ended.
func TestNoEntryRunsThatPrecedesTheSkipInTheLog(t *testing.T) {
	for want, restarts := range map[string]bool{"after[]": false, "[]": true} {
		s := newFormerShard(t, 1)
		s.settle()
		st := s.stripes[0]
		st.commit(putCommand("held", nil, 0))
		s.excludeFirst()
		r := st.report()
		r.Settled, _ = s.reportSettled(st, 0)
		s.do(shardapi.OpReport, r.Append(nil), shardapi.OK)
		st.commit(putCommand("between", nil, 0))
		s.report(st)
		if st.commit(putCommand("after", nil, 0)); restarts {
			st.beforeSkip = shardapi.Mark{}
		}
		s.settle()
		same(t, "the shard", s.contents(), want)
	}
}

func TestAStripeThatReportsIsAskedToSettle(t *testing.T) {
	s := newFormerShard(t, 1)
	s.settle()
	st := s.stripes[0]
	ask := func(ticket int64, want shardapi.Code) int64 {
		t.Helper()
		r := codec.NewReader(s.do(shardapi.OpExclude, shardapi.Exclusion{Ticket: ticket}.Append(nil), want).Body)
		defer s.restore(s.disk())
		return r.Int()
	}
	answer := func(ticket int64) (asked int64) {
		r := st.report()
		r.Answered = ticket
		s.do(shardapi.OpReport, r.Append(nil), shardapi.OK)
		if l := s.ordering.ledgers[0]; l.asked > l.answered {
			return l.asked
		}
		return 0
	}
	first := ask(0, shardapi.StripeReports)
	same(t, "what the stripe is asked", answer(0), first)
	same(t, "the ticket", ask(first, shardapi.StripeReports), first)
	second := ask(0, shardapi.StripeReports)
	st.commit(putCommand("held", nil, 0))
	same(t, "what the stripe is asked next", answer(first), second)
	ask(first, shardapi.OK)
	ask(second, shardapi.StripeReports)
	same(t, "what is left", answer(second), int64(0))
	ask(second, shardapi.OK)
	s.settle()
	same(t, "the shard", s.contents(), "held[]")
}

func TestAnUpgradeSkipsWhatAnEarlierBuildLeftUnordered(t *testing.T) {
	for _, excluded := range []bool{false, true} {
		s := newFormerShard(t, 1)
		s.settle()
		st := s.stripes[0]
		st.commit(putCommand("ordered", nil, 0))
		s.orderUnheard()
		if st.commit(putCommand("held", nil, 0)); excluded {
			s.excludeFirst()
		}
		st.former = false
		s.settle()
		s.write(0, "later", 0)
		same(t, "the shard", s.contents(), "later ordered[]")
	}
}
