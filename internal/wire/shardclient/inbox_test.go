package shardclient

import (
	"testing"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestWritesDoNotWaitForTheLockAndKeepTheirOrder(t *testing.T) {
	const writes = 50
	l, replies := startLeader(t), make(chan shardapi.Reply, writes)
	l.client.mu.Lock()
	for cost := range writes {
		ticket := admission.Ticket{Level: admission.Critical, Regular: cost%2 == 0, Cost: 1 + cost}
		l.client.Submit(&session.Write{Op: shardapi.OpTxn, Ticket: ticket, Caller: waitingCaller{reply: replies}})
	}
	l.client.mu.Unlock()
	for cost := range writes {
		w := <-l.attempts
		if w.Cost != 1+cost || w.Regular != (cost%2 == 0) {
			t.Fatalf("attempt %d is %+v", cost, w)
		}
		l.answer(w, shardapi.OK)
		if reply := <-replies; reply.Code != shardapi.OK {
			t.Fatalf("write %d got code %d", cost, reply.Code)
		}
	}
}
