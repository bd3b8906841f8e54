package quota

import (
	"testing"
	"time"
)

func TestEachKeyHasOneRenewalASecond(t *testing.T) {
	var r Renewals
	due, start := 0, time.Now()
	for i := range 10_000 {
		now := start.Add(time.Duration(i) * time.Millisecond)
		if r.Due(now, []byte("hot")) {
			due++
		}
		if i%1000 == 0 && !r.Due(now, []byte("calm")) {
			t.Fatalf("a calm key's renewal at %d ms is not one", i)
		}
	}
	if due != 10 {
		t.Errorf("a hot key had %d renewals in ten seconds", due)
	}
}
