package pulse

import (
	"os/exec"
	"testing"
	"time"
)

// lasts returns for how long a run goes on while every look finds the same, or a day.
func (w *Watchdog) lasts(s sighting) (passed time.Duration) {
	for passed = frozenLook; passed < 24*time.Hour && !w.frozen(s); {
		passed += frozenLook
	}
	return passed
}

func TestARouterIsEndedOnlyForTimeInWhichItCouldHaveBeaten(t *testing.T) {
	for name, c := range map[string]struct {
		sighting
		lasts time.Duration
	}{
		"stopped or deadlocked": {sighting{}, time.Second},
		"spinning on 8 cores":   {sighting{runnable: true, worked: 8 * frozenLook}, 5 * time.Second},
		"given 1% of a core":    {sighting{runnable: true, worked: frozenLook / 100}, 500 * time.Second},
		"given no core":         {sighting{runnable: true}, 24 * time.Hour},
	} {
		var w Watchdog
		if w.lasts(c.sighting) < 24*time.Hour {
			t.Errorf("%s: it is ended while it starts", name)
		}
		w.frozen(sighting{beaten: true})
		if got := w.lasts(c.sighting); got != c.lasts {
			t.Errorf("%s: it lasts for %v", name, got)
		}
	}
}

func TestAProcessThatIsIrreplaceableOutlastsAShortStall(t *testing.T) {
	p, err := attachPulse(new(exec.Cmd))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	beat := beatingTo(p.out)
	for last, want := range map[bool]time.Duration{true: 15 * time.Second, false: time.Second} {
		var w Watchdog
		for _, irreplaceable := range []bool{true, last} {
			beat(!irreplaceable)
			beat(irreplaceable)
			var s sighting
			s.beaten, s.irreplaceable = p.felt()
			w.frozen(s)
		}
		if got := w.lasts(sighting{}); got != want {
			t.Errorf("after a last beat that says %t, it lasts for %v", last, got)
		}
	}
}

func TestARouterThatAlwaysSeemsFrozenIsNotEndedInALoop(t *testing.T) {
	var w Watchdog
	freeze := func(after time.Duration) time.Duration {
		w.newRun()
		for range after / frozenLook {
			w.frozen(sighting{beaten: true})
		}
		return w.lasts(sighting{})
	}
	for passed := time.Duration(0); passed < time.Hour; {
		passed += freeze(frozenLook)
	}
	if w.endings > 15 {
		t.Errorf("it is ended %d times in an hour", w.endings)
	}
	if got := freeze(soundRun); got != frozenAfter {
		t.Errorf("after a sound run a freeze lasts for %v", got)
	}
}
