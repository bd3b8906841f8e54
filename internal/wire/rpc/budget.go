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

	// freeOutputBytes of frames may always wait on a connection, and are not counted.
	freeOutputBytes = 32 << 10

	// budgetUnitBytes is the step in which connections report what they hold,
	// so that small calls do not contend for the shared count.
	budgetUnitBytes = 4 << 10
)

// TooManyRequests is the one refusal that etcd's clients know. A Server
// itself gives it only for a request that no handler has seen.
var TooManyRequests = status.Convert(rpctypes.ErrGRPCRequestTooManyRequests)

// budget bounds the memory that a server holds for its clients: open calls,
// their requests, and replies and frames that wait to be sent.
type budget struct {
	heldUnits   atomic.Int64
	connections atomic.Int64
	// Requests are refused past one limit, and replies dropped past a higher
	// one, since a dropped reply leaves its client in doubt.
	refuseBytes, dropBytes int64

	// Detached streams have an account of their own (server_pull.go).
	overflowBytes, droppedStreams atomic.Int64
	overflowLimit                 int64
	pins                          pins
}

// allows reports whether a connection that holds heldBytes may have more. Past
// the limit, only those below an equal share of it may. So the total stays near
// twice the limit at worst, and a greedy client starves no modest one.
func (b *budget) allows(heldBytes int, limitBytes int64) bool {
	return b.heldUnits.Load()*budgetUnitBytes < limitBytes || int64(heldBytes)*b.connections.Load() < limitBytes
}

// takesRequestsLocked always holds of a Pipe. Its calls are steps of many clients' calls, which have been charged for them.
func (t *transport) takesRequestsLocked() bool {
	return t.prepaid || t.budget.allows(t.heldBytes, t.budget.refuseBytes)
}

func (t *transport) keepsRepliesLocked() bool {
	return t.budget.allows(t.heldBytes, t.budget.dropBytes)
}

// releaseLocked gives back n bytes, or all that the stream holds if that is less.
func (s *stream) releaseLocked(n int) { s.accountLocked(-min(n, s.heldBytes)) }

func (s *stream) accountLocked(change int) {
	s.heldBytes += change
	s.t.holdLocked(change)
}

// accountOutputLocked brings the budget up to date with the frames that the socket has not taken.
func (t *transport) accountOutputLocked() {
	if t.budget != nil {
		counted := max(0, t.outBytesLocked()+t.writingBytes-freeOutputBytes)
		t.holdLocked(counted - t.countedOutputBytes)
		t.countedOutputBytes = counted
	}
}

// outputLimitLocked returns a limit on output, which is lowered while the connection is over budget.
func (t *transport) outputLimitLocked(usual int) int {
	if t.budget == nil || t.takesRequestsLocked() {
		return usual
	}
	return freeOutputBytes
}

func (t *transport) holdLocked(change int) {
	before := t.heldBytes / budgetUnitBytes
	t.heldBytes += change
	if after := t.heldBytes / budgetUnitBytes; after != before {
		t.budget.heldUnits.Add(int64(after - before))
	}
}
