package replica

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// mostLargeAnswerBytes bounds what waits for one router. Past that it is taken to have stopped reading.
const mostLargeAnswerBytes = 256 << 20

// largeAnswers sends one router the large answers to its writes, in pieces and at the pace of its link.
// Beacons and other answers pass between the pieces, so the router does not take its leader for silent.
type largeAnswers struct {
	conn    *link.Conn
	waiting *mailbox[shardapi.WriteAnswer]
	bytes   atomic.Int64
}

func (l *largeAnswers) put(a shardapi.WriteAnswer) {
	if size := int64(len(a.Reply.Body)); l.bytes.Add(size)-size > mostLargeAnswerBytes {
		l.conn.Close()
		return
	}
	// The runtime cannot interrupt one long copy, and a collection would stop the heartbeats until its end.
	body := make([]byte, 0, len(a.Reply.Body))
	for piece := range slices.Chunk(a.Reply.Body, shardapi.PieceBytes) {
		body = append(body, piece...)
		runtime.Gosched()
	}
	a.Reply.Body = body
	l.waiting.put(a)
}

// send returns when ctx ends.
func (l *largeAnswers) send(ctx context.Context) {
	for answers := range l.waiting.batches(ctx) {
		for i, a := range answers {
			answers[i].Reply.Body = nil
			size := int64(len(a.Reply.Body))
			for ; len(a.Reply.Body) > shardapi.PieceBytes; a.Reply.Body = a.Reply.Body[shardapi.PieceBytes:] {
				_ = l.conn.QueuePaced(shardapi.FramePiece, shardapi.Piece{Seq: a.Seq, Body: a.Reply.Body[:shardapi.PieceBytes]}.Append)
			}
			_ = l.conn.QueuePaced(shardapi.FrameLastPiece, a.Append) // these fail only if the router has gone
			l.bytes.Add(-size)
			l.conn.Flush()
		}
	}
}
