package linkqueue

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestJitterOnAnIdleLinkHoldsNothingBack(t *testing.T) {
	const offered, span, shortest = 30_000, 30 * time.Second, 80 * time.Millisecond
	sentWith := func(jitter time.Duration) (sent int) {
		dice, w, now := rand.New(rand.NewPCG(1, 0)), window{size: firstWindow}, time.Now()
		for range offered {
			if now = now.Add(span / offered); !w.full(now) {
				w.wrote(now, simulatedWrite{&now, now.Add(shortest + time.Duration(dice.Float64()*float64(jitter))), shortest}, eventBytes, false)
				sent++
			}
		}
		return sent
	}
	steady, jittery := sentWith(0), sentWith(shortest)
	if steady < offered*9/10 || jittery < offered/4 {
		t.Errorf("of %d writes, %d were sent on a steady link, and %d with jitter", offered, steady, jittery)
	}
	var held error
	if jittery < offered*9/10 {
		held = fmt.Errorf("%d of %d writes were sent", jittery, offered)
	}
	knownbug.Shows(t, "a gateway takes jitter for a full link", held)
}
