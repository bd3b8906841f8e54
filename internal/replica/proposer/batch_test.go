package proposer

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

type deafConn struct{}

func (deafConn) Queue(link.Kind, func([]byte) []byte) {}
func (deafConn) Flush()                               {}
func (deafConn) HungUp() bool                         { return false }

func TestExpiredWritesLeaveTheBatchWithTheirCost(t *testing.T) {
	var b Batch
	for seq, appendBy := range []time.Duration{1, 3, 1} {
		b.Add(&Router{Conn: deafConn{}}, &shardapi.WriteRequest{AppendBy: appendBy, Cost: 100 << seq, Command: shardapi.Command{Seq: uint64(seq)}})
	}
	if b.dropAbandoned(2); len(b.writes) != 1 || b.cost != 200 {
		t.Errorf("%d writes are left, at a cost of %d", len(b.writes), b.cost)
	}
}
