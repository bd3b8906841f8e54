package admission

import (
	"testing"
	"time"
)

func TestRationSpacesOutCostlyWrites(t *testing.T) {
	r, start, turns := NewRation(2), time.Now(), []time.Duration{}
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		if wait, ok := r.Turn(start.Add(now), 2*rationPerSecond, time.Hour); ok {
			if turns = append(turns, now+wait); wait > maxWait {
				t.Fatalf("a write waits %v", wait)
			}
		}
	}
	if len(turns) != 16 || turns[15]-turns[1] != 14*4*time.Second {
		t.Errorf("writes of four seconds' work went at %v", turns)
	}
}
