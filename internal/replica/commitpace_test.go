package replica

import (
	"errors"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestOnlyASlowStripeReportsBetweenCommits(t *testing.T) {
	const quick, slow = 500 * time.Millisecond, 1700 * time.Millisecond
	var pace commitPace
	var index uint64
	var now time.Duration
	// commitFor returns how many reports came between commits, and when the last one did.
	commitFor := func(gap time.Duration) (reports int, last time.Duration) {
		index++
		for began := now; now-began < gap; now += strandingEvery {
			if pace.wantsReport(index, now) {
				reports, last = reports+1, now-began
			}
		}
		return reports, last
	}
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
