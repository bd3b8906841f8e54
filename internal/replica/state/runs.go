package state

import (
	"cmp"
	"math"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// step makes a write of a move, unless a later run has made one. So the shard's log decides which run is the current one.
func (m *moves) step(body []byte) (code shardapi.Code) {
	step, err := shardapi.ParseStep(body)
	run := &m.guard.Run
	switch {
	case err != nil || step.Lapse < 0:
		return shardapi.Malformed
	case step.Run < run.Number:
		return shardapi.Superseded
	}
	switch step.Op {
	case 0:
	case shardapi.OpFence:
		code = m.fence(step.Body)
	case shardapi.OpFreeze:
		code, step.Op = m.freeze(step.Body), shardapi.OpFence
	case shardapi.OpBeginLoad:
		code = m.beginLoad(string(step.Body))
	case shardapi.OpLoad:
		code = m.load(step.Body)
	case shardapi.OpEndLoad:
		code = m.endLoad(step.Body)
	case shardapi.OpLeap:
		code = m.leap(step.Body)
	default:
		code = shardapi.Malformed
	}
	if code != shardapi.OK {
		return code
	}
	if run.Number = step.Run; step.Outcome != "" {
		run.Outcome = step.Outcome
		m.guard.reopening = run.Reopening()
	}
	switch lapsesAt := m.clock + min(step.Lapse, math.MaxInt64-m.clock); {
	case step.Op == shardapi.OpFence && step.Lapse == 0:
		run.LapsesAt = 0
	case step.Op == shardapi.OpFence:
		run.LapsesAt = lapsesAt
	case step.Op == 0 && run.LapsesAt != 0:
		run.LapsesAt = max(run.LapsesAt, lapsesAt)
	}
	return shardapi.OK
}

// lapse lifts fences that their run has not confirmed in time. That run is superseded in the same instant, so it can no longer cut over.
func (g *guard) lapse(now time.Duration) {
	if g.Run.LapsesAt != 0 && now >= g.Run.LapsesAt {
		g.Fences, g.Run.LapsesAt = nil, 0
		g.Run.Number++
	}
}

// freeze sets a fence. One around all keys refuses keep-alives, so the time for which it stands is not counted against leases.
func (m *moves) freeze(body []byte) shardapi.Code {
	code := m.fence(body)
	if m.guard.frozen() && m.guard.frozenAt == 0 {
		m.guard.frozenAt = max(m.clock, 1)
	}
	return code
}

// now returns the time from which a TTL counts. It stands still in a freeze, since thaw adds all of that.
func (ls *leases) now() time.Duration { return cmp.Or(ls.guard.frozenAt, ls.clock) }

// thaw gives each lease the time that it had left when a freeze began, if that has now ended.
func (m *moves) thaw() {
	began := m.guard.frozenAt
	if began == 0 || m.guard.frozen() {
		return
	}
	m.guard.frozenAt = 0
	for l := range m.leases.byID.Copy().Scan {
		if l.deadline > began {
			l.deadline += min(max(m.clock-began, 0), math.MaxInt64-l.deadline)
			m.leases.set(l)
		}
	}
}

const maxLeapGap = 1 << 40

func (m *moves) leap(body []byte) shardapi.Code {
	l, err := shardapi.ParseLeap(body)
	if err != nil || l.Epoch > maxEpoch || l.Past > maxStartRevision || l.Gap < 1 || l.Gap > maxLeapGap {
		return shardapi.Malformed
	}
	if !m.ofStripe { // a stripe follows its ordering group there
		m.restartAt(max(int64(l.Epoch)<<epochShift, max(l.Past, m.revision)+l.Gap))
	}
	return shardapi.OK
}
