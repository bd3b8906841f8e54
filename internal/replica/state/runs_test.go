package state

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func (s *shard) takeStep(step shardapi.Step, want shardapi.Code) {
	s.Helper()
	s.do(shardapi.OpStep, step.Append(nil), want)
}

func TestALaterRunEndsTheStepsOfAnEarlierOne(t *testing.T) {
	s := newShard(t)
	s.takeStep(shardapi.Step{Run: 1, Op: shardapi.OpBeginLoad, Body: []byte("import")}, shardapi.OK)
	s.takeStep(shardapi.Step{Run: 2}, shardapi.OK)
	s.restore(s.save(s.Snapshot()))
	for op, body := range map[shardapi.Op][]byte{
		0: nil, shardapi.OpLoad: shardapi.Load{}.Append(nil), shardapi.OpEndLoad: {0},
		shardapi.OpFence: shardapi.Fence{}.Append(nil), shardapi.OpLeap: shardapi.Leap{}.Append(nil),
	} {
		s.takeStep(shardapi.Step{Run: 1, Op: op, Body: body, Outcome: "early"}, shardapi.Superseded)
	}
	s.takeStep(shardapi.Step{Run: 2, Op: shardapi.OpEndLoad, Body: []byte{0}, Outcome: "late"}, shardapi.OK)
	s.restore(s.save(s.Snapshot()))
	same(t, "run", s.Stats().MoveState.Run, shardapi.Run{Number: 2, Outcome: "late"})
}

func TestAFenceEitherLapsesOrIsConfirmed(t *testing.T) {
	const lapse = 20 * time.Second
	for wait, confirmed := range map[time.Duration]bool{lapse - 1: true, lapse: false} {
		s := newShard(t)
		fence := shardapi.Step{Run: 1, Op: shardapi.OpFence, Body: shardapi.Fence{Level: shardapi.NoWrites}.Append(nil), Lapse: lapse}
		s.takeStep(fence, shardapi.OK)
		s.expect(s.apply(putCommand("a", nil, 0))[0], shardapi.Fenced)
		s.restore(s.save(s.Snapshot()))
		confirming, writing := shardapi.Superseded, shardapi.OK
		if confirmed {
			confirming, writing = shardapi.OK, shardapi.Fenced
		}
		s.now, fence.Lapse = s.now+wait, 0
		s.takeStep(fence, confirming)
		s.pass(time.Hour)
		s.expect(s.apply(putCommand("a", nil, 0))[0], writing)
	}
}

func TestATakeOverPutsALapseOffAndKeepsIt(t *testing.T) {
	s := newShard(t)
	s.takeStep(shardapi.Step{Run: 1, Op: shardapi.OpFence, Body: shardapi.Fence{Level: shardapi.NoWrites}.Append(nil), Lapse: time.Second}, shardapi.OK)
	s.takeStep(shardapi.Step{Run: 2, Lapse: 10 * time.Second}, shardapi.OK)
	s.pass(9 * time.Second)
	s.takeStep(shardapi.Step{Run: 2}, shardapi.OK)
	s.expect(s.apply(putCommand("a", nil, 0))[0], shardapi.Fenced)
	s.pass(time.Second)
	s.put("a", nil, 0)
}

func TestAFreezeTakesNoTimeFromLeases(t *testing.T) {
	for op, kept := range map[shardapi.Op]int64{shardapi.OpFreeze: 1, shardapi.OpFence: 0} { // the latter is in older logs
		for _, lapse := range []time.Duration{20 * time.Second, 0} {
			s := newShard(t)
			s.grant(1, 10, shardapi.OK)
			s.put("a", nil, 1)
			s.pass(4 * time.Second)
			fence := shardapi.Step{Run: 1, Op: op, Body: shardapi.Fence{Level: shardapi.NoWrites}.Append(nil)}
			s.takeStep(fence, shardapi.OK)
			s.pass(15 * time.Second)
			fence.Lapse = lapse
			s.takeStep(fence, shardapi.OK)
			s.restore(s.save(s.Snapshot()))
			if s.pass(20 * time.Second); lapse == 0 {
				s.takeStep(shardapi.Step{Run: 1, Op: op, Body: shardapi.Fence{}.Append(nil)}, shardapi.OK)
			}
			s.pass(5 * time.Second)
			same(t, "leases with a second left", s.Stats().Leases, kept)
			s.pass(time.Second)
			same(t, "leases whose time is up", s.Stats().Leases, int64(0))
		}
	}
}
