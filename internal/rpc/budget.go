package rpc

import (
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
)

const (
	// What a call, a streaming call with its goroutine, and a message are
	// taken to cost beyond the bytes of the messages.
	callOverheadBytes    = 512
	streamOverheadBytes  = 2 << 10
	messageOverheadBytes = 32

	// budgetUnitBytes is the step in which connections report what they hold,
	// so that small calls do not contend for the shared count.
	budgetUnitBytes = 4 << 10
)

// statusTooManyRequests is the one refusal that etcd's clients know. It is
// given only for a request that no handler has seen.
var statusTooManyRequests = status.Convert(rpctypes.ErrGRPCRequestTooManyRequests)

// budget bounds the memory that a server holds for its clients: open calls,
// their requests, and replies that wait to be sent. Once it is spent, only the
// connections that hold less than an equal share of it get more. So the total
// stays near twice the limit at worst, and a greedy client starves no modest one.
type budget struct {
	limitBytes  int64
	heldUnits   atomic.Int64
	connections atomic.Int64
}

func (b *budget) allows(heldBytes int) bool {
	return b.heldUnits.Load()*budgetUnitBytes < b.limitBytes || int64(heldBytes)*b.connections.Load() < b.limitBytes
}

// holdLocked counts n bytes against the budget, if it allows any more.
func (s *stream) holdLocked(n int) bool {
	if s.t.budget == nil {
		return true
	}
	if !s.t.budget.allows(s.t.heldBytes) {
		return false
	}
	s.accountLocked(n)
	return true
}

// releaseLocked gives back n bytes, or all that the stream holds if that is less.
func (s *stream) releaseLocked(n int) { s.accountLocked(-min(n, s.heldBytes)) }

func (s *stream) accountLocked(change int) {
	before := s.t.heldBytes / budgetUnitBytes
	s.heldBytes += change
	s.t.heldBytes += change
	if after := s.t.heldBytes / budgetUnitBytes; after != before {
		s.t.budget.heldUnits.Add(int64(after - before))
	}
}
