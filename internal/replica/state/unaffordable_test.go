package state

import (
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAnUnaffordableAttemptIsRefusedOnlyIfNoneHasRun(t *testing.T) {
	s := newShard(t)
	send := func(seq uint64, unaffordable bool, want shardapi.Code) int64 {
		t.Helper()
		c := putCommand("k", nil, 0)
		c.Session, c.Seq, c.Floor, c.Unaffordable = 8, seq, 1, unaffordable
		return s.expect(s.apply(c)[0], want).Revision
	}
	s.apply(shardapi.Command{Session: 8, Op: shardapi.OpOpenSession})
	ranAt := send(1, false, shardapi.OK)
	same(t, "the earlier attempt's revision", send(1, true, shardapi.OK), ranAt)

	send(2, true, shardapi.OverBudget)
	s.restore(s.save(s.Snapshot()))
	send(2, false, shardapi.OverBudget)
	same(t, "revision", s.Stats().Revision, ranAt)
}
