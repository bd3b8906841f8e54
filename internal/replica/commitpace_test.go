package replica

import (
	"errors"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

type pacedStripe struct {
	pace  commitPace
	index uint64
	now   time.Duration
}

// commitFor returns how many reports came between commits, and when the last one did.
func (s *pacedStripe) commitFor(gap time.Duration) (reports int, last time.Duration) {
	s.index++
	for began := s.now; s.now-began < gap; s.now += strandingEvery {
		if s.pace.wantsReport(s.index, s.now) {
			reports, last = reports+1, s.now-began
		}
	}
	return reports, last
}

func TestASlowStripeGoesOnReportingUnlessItsCommitsStayLate(t *testing.T) {
	const slow, late = 1700 * time.Millisecond, 2400 * time.Millisecond
	var pace pacedStripe
	for i, gap := range []time.Duration{time.Second / 2, slow, slow, late, slow, slow, late, late, slow, slow} {
		if reports, _ := pace.commitFor(gap); i > 1 && reports < 3 {
			t.Errorf("it reported %d times before commit %d", reports, i)
		}
	}
	for range 4 {
		pace.commitFor(late)
	}
	if reports, _ := pace.commitFor(late); reports > 0 {
		t.Errorf("a stripe that is too slow for reads reported %d times", reports)
	}
}

func TestOnlyASlowStripeReportsBetweenCommits(t *testing.T) {
	const quick, slow = 500 * time.Millisecond, 1700 * time.Millisecond
	commitFor := new(pacedStripe).commitFor
	commitFor(quick)
	if reports, _ := commitFor(slow); reports > 0 {
		t.Errorf("a stripe that had been quick reported %d times while it hung", reports)
	}
	if reports, _ := commitFor(slow); reports < 3 {
		t.Errorf("a slow stripe reported %d times in %v", reports, slow)
	}
	for range 30 {
		commitFor(quick)
	}
	if reports, _ := commitFor(slow); reports > 0 {
		t.Errorf("a stripe that was quick again reported %d times while it hung", reports)
	}
	if _, last := commitFor(time.Minute); last > 2*time.Second {
		t.Errorf("a slow stripe still reported after it had hung for %v", last)
	}

	var starved error
	commitFor(2200 * time.Millisecond)
	if reports, _ := commitFor(2200 * time.Millisecond); reports == 0 {
		starved = errors.New("it was silent for long enough to be excluded")
	}
	knownbug.Shows(t, "gets keep a stripe whose commits take over 2 s from writing", starved)
}
