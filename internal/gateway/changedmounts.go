package gateway

import (
	"net/http"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/gate"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/upstream"
)

// With fewer arrivals waiting than this, a mount's own turn comes soon enough.
const manyArrivals = 64

// A waitingMount is a node's resumed watch of one ConfigMap or Secret, in a long queue at the gate for arrivals. Its node misses nothing until the object changes.
//
// Then the gateway tries the caller's request at an apiserver ahead of its turn, and lets it pass if that accepts. Any other answer is dropped, and the request
// keeps its place: from an early refusal, a caller with no right would learn of the change. See journal/reconnecting-nodes.md.
type waitingMount struct {
	request *framed
	passed  atomic.Bool // it has left the queue, in its turn or ahead of that

	seat  *gate.Turn // of the early try
	trial *upstream.Relay
}

func (r *request) joinAsKnownMount(flow uint64) {
	f, isFramed := r.way.(*framed)
	if !isFramed || f.servable == nil || f.servable.InitialEvents || r.arrivals.Stats().Waiting < manyArrivals {
		r.arrivals.Join(knownMountRank, flow, r.seated)
		return
	}
	m := &waitingMount{request: f}
	stop := r.served.AwaitChange(*f.servable, func() { f.arrivals.Join(newMountRank, flow, m.tryEarly) })
	r.arrivals.Join(knownMountRank, flow, func(turn *gate.Turn) {
		stop()
		m.pass(turn)
	})
}

func (m *waitingMount) pass(turn *gate.Turn) {
	if m.passed.Swap(true) {
		turn.Leave(false)
	} else {
		m.request.seated(turn)
	}
}

func (m *waitingMount) tryEarly(seat *gate.Turn) {
	f := m.request
	if seat == nil || m.passed.Load() || f.abandoned() {
		seat.Leave(false)
		return
	}
	time.AfterFunc(longestSeat, func() { seat.Leave(true) })
	m.seat, m.trial = seat, &upstream.Relay{Head: f.head, Kind: f.Kind, Caller: f.caller, Address: f.peer.Addresses(), Receiver: m}
	f.apiservers.Start(m.trial)
}

func (m *waitingMount) Began(status int, _ []h2.Field, _ bool) {
	if status == http.StatusOK {
		m.pass(m.seat)
	} else {
		m.seat.Leave(false)
	}
	m.trial.Cancel()
}

func (m *waitingMount) Received([]byte, bool) {}

// Failed also follows the cancellation, when the seat may be the request's.
func (m *waitingMount) Failed(error) {
	if !m.passed.Load() {
		m.seat.Leave(false)
	}
}
