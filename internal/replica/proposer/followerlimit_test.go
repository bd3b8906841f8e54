package proposer

import (
	"cmp"
	"testing"
	"time"
)

const mib = 1 << 20

// A floodModel is a leader that could write 60 MiB a second, at twice that cost, and a follower that applies in steps of 2 MiB.
type floodModel struct {
	followerLimit
	now             time.Duration
	leader, written float64 // bytes
	worstLag        float64
}

// run plays a minute, and returns the leader's MiB a second overall, and in its worst quarter of a second.
func (m *floodModel) run(followerRate float64) (mean, worst float64) {
	const step, freeRate = time.Millisecond, 60
	began, quarter := m.leader, m.leader
	worst, m.worstLag = freeRate, 0
	for range time.Minute / step {
		m.now += step
		m.leader += min(cmp.Or(m.costRate()/2, freeRate*mib), freeRate*mib) * step.Seconds()
		m.written = min(m.leader, m.written+followerRate*mib*step.Seconds())
		m.worstLag = max(m.worstLag, (m.leader-m.written)/mib)
		if m.now%(50*time.Millisecond) == 0 {
			m.observe(lagSample{m.now, int64(m.leader), int64(m.written) &^ (2*mib - 1), 2 * int64(m.leader)})
		}
		if m.now%(time.Second/4) == 0 {
			worst, quarter = min(worst, (m.leader-quarter)*4/mib), m.leader
		}
	}
	return (m.leader - began) / mib / 60, worst
}

func TestFollowerLimitKeepsASlowFollowerNear(t *testing.T) {
	for _, rate := range []float64{25, 40, 55} {
		var m floodModel
		mean, worst := m.run(rate)
		if catchUp := m.worstLag / rate; catchUp > 2.5 || mean < 0.95*rate || worst < 0.6*rate {
			t.Errorf("with a follower of %v MiB/s: %.1f s to catch up, %.1f MiB/s, and %.1f at worst", rate, catchUp, mean, worst)
		}
		if _, worst := m.run(rate); m.worstLag > rate || worst < 0.9*rate {
			t.Errorf("with a follower of %v MiB/s it has not settled: %.0f MiB behind, and %.1f MiB/s at worst", rate, m.worstLag, worst)
		}
	}
}

func TestFollowerLimitIgnoresAFollowerThatIsQuickOrHopeless(t *testing.T) {
	for _, rate := range []float64{0, 1, 10, 14, 15, 16, 60, 200} {
		var m floodModel
		m.run(100)
		if _, worst := m.run(rate); worst < 59 {
			t.Errorf("a follower of %v MiB/s held the leader to %.1f", rate, worst)
		}
	}
}

// A disk that has just been capped still has a burst to spend.
func TestFollowerLimitIgnoresAFollowerThatSlowsToHopeless(t *testing.T) {
	const step, leaderBytes = 50 * time.Millisecond, 3 << 20
	var l followerLimit
	var s lagSample
	for ; s.at < 10*time.Second; l.observe(s) {
		followerBytes := int64(leaderBytes / 8)
		if s.at < 3*time.Second {
			followerBytes = leaderBytes
		} else if s.at < 3700*time.Millisecond {
			followerBytes = leaderBytes * 3 / 10
		}
		if s = (lagSample{s.at + step, s.leader + leaderBytes, s.follower + followerBytes, s.cost + leaderBytes}); l.rate != 0 {
			t.Fatalf("at %v the leader is held to %.0f MiB/s", s.at, l.rate/mib)
		}
	}
}

func TestFollowerLimitLetsAFollowerCatchUpAfterAnOutage(t *testing.T) {
	var m floodModel
	m.run(0)
	for range 5 {
		if _, worst := m.run(60); worst < 30 {
			t.Errorf("the leader was held to %.1f MiB/s", worst)
		}
	}
	if lag := (m.leader - m.written) / mib; lag > 60 {
		t.Errorf("a follower as quick as its leader is still %.0f MiB behind", lag)
	}
}

func TestFollowerLimitLetsGoOfAFollowerThatStops(t *testing.T) {
	var m floodModel
	m.run(30)
	if mean, worst := m.run(0); mean < 57 || worst < 10 {
		t.Errorf("%.1f MiB/s, and %.1f at worst", mean, worst)
	}
}

// A leader that was itself paused has no recent sample to take a rate from.
func TestFollowerLimitLetsGoAfterTheLeaderWasPaused(t *testing.T) {
	const step, leaderBytes, followerBytes = 50 * time.Millisecond, 5 << 20, 2 << 20
	var b followerLimit
	var s lagSample
	for ; b.rate == 0; b.observe(s) {
		if s = (lagSample{s.at + step, s.leader + leaderBytes, s.follower + followerBytes, s.cost + leaderBytes}); s.at > time.Minute {
			t.Fatal("the limit does not go on")
		}
	}
	s.at += rateSpan + step
	b.observe(s)
	if rate := b.costRate(); rate != 0 {
		t.Errorf("it is held to %v", rate)
	}
}
