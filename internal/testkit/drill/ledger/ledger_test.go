package ledger

import (
	"errors"
	"slices"
	"sync"
	"testing"
)

func TestEveryOrderOfAnswerAndDelivery(t *testing.T) {
	steps := map[rune]func(*Ledger, uint64) error{
		'S': func(l *Ledger, n uint64) error { return l.Stored(n, 7) },
		'R': (*Ledger).Rejected,
		'?': func(l *Ledger, n uint64) error { l.InDoubt(n); return nil },
		'd': func(l *Ledger, n uint64) error { return l.Delivered(n, 7) },
		'x': func(l *Ledger, n uint64) error { return l.Delivered(n, 8) },
	}
	for history, wrong := range map[string]bool{
		"Sd": false, "dS": false, "R": false, "?": false, "?d": false, "d?": false,
		"Sx": true, "xS": true, "Rd": true, "dR": true, "Sdd": true, "ddS": true, "dSd": true, "?dx": true,
	} {
		l := New()
		n := l.Open(0)
		var err error
		for _, step := range history {
			err = errors.Join(err, steps[step](l, n))
		}
		if (err != nil) != wrong {
			t.Errorf("%s: got %v, want wrong = %t", history, err, wrong)
		}
	}
	if New().Delivered(0, 1) == nil {
		t.Error("a write that was never sent was accepted")
	}
}

func TestAuditTellsGapsFromLag(t *testing.T) {
	l := New()
	for revision, where := range []Coverage{Skipped, Passed, Ahead, Ahead} {
		if err := l.Stored(l.Open(uint32(where)), int64(revision)); err != nil {
			t.Fatal(err)
		}
	}
	waiting, gaps := l.Audit(func(tag uint32, _ int64) Coverage { return Coverage(tag) })
	if waiting != 2 || !slices.Equal(gaps, []int64{1}) {
		t.Errorf("got %d waiting and gaps %v", waiting, gaps)
	}
}

func TestSettledPagesAreFreedAndStillCatchRepeats(t *testing.T) {
	l := New()
	const writes = 2 * pageEntries
	for range writes {
		l.Open(0)
	}
	var group sync.WaitGroup
	for _, step := range []func(uint64, int64) error{l.Stored, l.Delivered} {
		group.Go(func() {
			for n := range uint64(writes) {
				if err := step(n, int64(n+1)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	if l.pages[0].Load() != nil || l.pages[1].Load() != nil {
		t.Error("settled pages are still held")
	}
	if l.Delivered(5, 6) == nil {
		t.Error("a repeat in a freed page was accepted")
	}
}

func TestARestoredStoresRevisionsAreKeptWhole(t *testing.T) {
	for _, revision := range []int64{1 << 60, 1931912992383829570, 1<<62 + 5} {
		l := New()
		answeredFirst, deliveredFirst, missed, moved := l.Open(0), l.Open(0), l.Open(0), l.Open(0)
		err := errors.Join(l.Stored(answeredFirst, revision), l.Delivered(answeredFirst, revision),
			l.Delivered(deliveredFirst, revision+1), l.Stored(deliveredFirst, revision+1), l.Stored(missed, revision+2), l.Stored(moved, revision+3))
		if err != nil || l.Delivered(moved, revision+4) == nil {
			t.Errorf("at revision %d: got %v for right answers, or nothing for a wrong one", revision, err)
		}
		if _, gaps := l.Audit(func(uint32, int64) Coverage { return Passed }); len(gaps) != 1 || gaps[0] != revision+2 {
			t.Errorf("at revision %d the gaps are %v", revision, gaps)
		}
	}
}
