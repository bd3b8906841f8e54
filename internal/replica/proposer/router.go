package proposer

import (
	"sync/atomic"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A Conn leads to a router. *link.Conn is one.
type Conn interface {
	Queue(link.Kind, func([]byte) []byte)
	Flush()
	HungUp() bool
}

// A Router is one router's write connection.
type Router struct {
	Conn Conn
	// SendLarge, if it is set, takes the answers that need several pieces. Their bodies are valid during the call only.
	SendLarge func(shardapi.WriteAnswer)
	// Reread is called under the lock, and must have the swap's Answer called soon.
	Reread func(*FailedSwap)
	// Dozes is set while it is a dozing stripe, whose reports leave the group idle.
	Dozes atomic.Bool

	credit  *admission.Credit // whose the account is
	account admission.Account
	granted shardapi.Grant
	recalled
	holding holding
}

// Answer queues the answer to an attempt, until the next flush.
func (r *Router) Answer(seq, term uint64, reply shardapi.Reply) {
	if a := (shardapi.WriteAnswer{Seq: seq, Term: term, Reply: reply}); len(reply.Body) > shardapi.PieceBytes && r.SendLarge != nil {
		r.SendLarge(a)
	} else {
		r.Conn.Queue(shardapi.FrameWriteAnswer, a.Append)
	}
}

// Refuse is Answer for an attempt that the replica's checks keep out of the log.
func (r *Router) Refuse(w *shardapi.WriteRequest, refusal shardapi.Reply) {
	r.Conn.Queue(shardapi.FrameWriteAnswer, shardapi.WriteAnswer{Seq: w.Command.Seq, Term: w.Term, BeforeLog: true, Reply: refusal}.Append)
}
