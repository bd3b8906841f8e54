package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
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

func TestAStripeThatHasDozedAnswersOnceItHasNewsOrIsCutOff(t *testing.T) {
	for newsAfter, waits := range map[time.Duration]time.Duration{130 * time.Millisecond: 130 * time.Millisecond, 450 * time.Millisecond: 450 * time.Millisecond, time.Hour: doubtAfter} {
		synctest.Test(t, func(t *testing.T) {
			s := &stripe{core: &core{opening: opening{process: &process{started: time.Now()}}}}
			time.Sleep(time.Second)
			s.doze.endedAt.Store(int64(s.now()))
			defer time.AfterFunc(newsAfter, func() { s.learnedAt.Store(int64(s.now())) }).Stop()
			began := time.Now()
			s.rouseFor(shardapi.ReadRequest{Op: shardapi.OpRange})
			if took := time.Since(began); took < waits || took > waits+time.Millisecond {
				t.Errorf("with news after %v it waits %v", newsAfter, took)
			}
		})
	}
}
