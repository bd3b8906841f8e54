package shardclient

import (
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/warm"
)

const maxAnswersAtOnce = 512

// An answerBatch holds a replica's answers to writes that came together. They take the Client's lock once: in a flood,
// new writes would otherwise win it most of the time, and the credit would stay used up. They also reach each client in one write.
type answerBatch struct {
	client *Client
	from   *replica
	conn   *link.Conn

	answers []shardapi.WriteAnswer
	ended   []session.Ended
	replies presence.Replies
}

func (b *answerBatch) add(answer shardapi.WriteAnswer) {
	if b.answers = append(b.answers, answer); !b.conn.More() || len(b.answers) == maxAnswersAtOnce {
		b.handOver()
	}
}

// handOver gives the answers to the writer, and their outcomes to the callers.
func (b *answerBatch) handOver() {
	if len(b.answers) == 0 {
		return
	}
	c := b.client
	c.mu.Lock()
	now := c.now()
	b.from.contact.hearAnswer(now)
	c.writer.Warm(b.answers)
	for _, answer := range b.answers {
		c.writer.Answered(b.conn, answer, now)
	}
	c.writer.Pump(now)
	c.tickSoonLocked()
	b.ended = c.writer.TakeEnded(b.ended[:0])
	c.mu.Unlock()

	for _, e := range b.ended {
		warm.Any(e.Caller)
	}
	for _, e := range b.ended {
		b.replies.Hold(e.Line)
		e.Caller.Done(e.Reply)
	}
	b.replies.Send()
	clear(b.ended)
	clear(b.answers)
	b.answers = b.answers[:0]
}
