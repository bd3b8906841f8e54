package replica

import (
	"testing"
	"time"
)

func TestAPauseInAFloodIsNoCalm(t *testing.T) {
	var g logGrowth
	grow := func(seconds int, perSecond int64) (calm int) {
		for range seconds {
			if g.observe(g.bytes+perSecond, false, g.at+time.Second); g.calm() {
				calm++
			}
		}
		return calm
	}
	if calm := grow(10, 2<<20); calm != 10 {
		t.Errorf("%d of 10 seconds of renewals were calm", calm)
	}
	calm := grow(10, 50<<20)
	g.observe(0, false, g.at+time.Second) // a snapshot
	if calm += grow(5, 0) + grow(1, 50<<20); calm > 0 {
		t.Errorf("%d seconds of a flood were calm", calm)
	}
	if grow(15, 1<<20) == 0 {
		t.Error("the flood's end goes unnoticed")
	}
	if g.observe(g.bytes, true, g.at+time.Second); grow(5, 0) > 0 {
		t.Error("a disk that cannot keep up is calm")
	}
}
