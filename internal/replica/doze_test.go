package replica

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestADozingReplicaSeldomLooksAtAShortDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := doze{ended: make(chan struct{}, 1)}
		wait := func() time.Duration {
			began := time.Now()
			d.awaitUpkeep(t.Context(), true)
			return time.Since(began)
		}
		if took := wait(); took > 2*shortCheckEvery {
			t.Errorf("awake, it waits %v", took)
		}
		d.set(true, 0)
		wait() // until the beat
		if took := wait(); took < diskCheckEvery {
			t.Errorf("dozing, it waits %v", took)
		}
		time.AfterFunc(time.Millisecond, func() { d.set(false, time.Minute) })
		if took := wait(); took != time.Millisecond {
			t.Errorf("woken after a millisecond, it waits %v", took)
		}
	})
}
