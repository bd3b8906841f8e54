package state

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestHistoryOutlastsItsCompactionWhileAWriteMayBeSentAgain(t *testing.T) {
	const almost = shardapi.ResendWithin - time.Second
	remove := shardapi.Command{Op: shardapi.OpDeleteRange, Body: encode(&pb.DeleteRangeRequest{Key: []byte("k"), PrevKv: true})}
	lookBack := shardapi.Command{Op: shardapi.OpTxn, Body: encode(&pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k"), Revision: 2}}},
	}})}
	for name, c := range map[string]struct {
		write    shardapi.Command
		session  uint64
		answered bool
		wait     time.Duration
		kept     bool
	}{
		"a reply from history":           {remove, shardapi.SessionID(1), false, almost, true},
		"a reply from further back":      {lookBack, shardapi.SessionID(1), false, almost, true},
		"its router has the reply":       {remove, shardapi.SessionID(1), true, compactionGrace, false},
		"its router has given up":        {remove, shardapi.SessionID(1), false, shardapi.ResendWithin, false},
		"a reply that needs no history":  {putCommand("k", nil, 0), shardapi.SessionID(1), false, compactionGrace, false},
		"a session of an earlier router": {remove, 1, false, compactionGrace, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t)
			s.put("k", []byte("older"), 0)
			s.put("k", []byte("old"), 0)
			c.write.Session, c.write.Seq = c.session, 1
			open := shardapi.Command{Session: c.session, Op: shardapi.OpOpenSession}
			first := s.expect(s.apply(open, c.write)[1], shardapi.OK)
			if open.Seq, open.Floor = 2, 2; c.answered {
				s.apply(open)
			}
			s.compact(first.Revision)
			s.restore(s.save(s.Snapshot()))
			s.pass(c.wait)
			if same(t, "history is kept", s.kept < first.Revision, c.kept); c.kept {
				same(t, "the second reply", s.apply(c.write)[0], first)
			}
		})
	}
}
