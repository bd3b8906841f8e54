package rpc

import (
	"bytes"
	"context"
	"testing"

	"example.com/keyspace.git/internal/wire/presence"
)

func TestCallsOfOneReadArePassedOnAndAnsweredTogether(t *testing.T) {
	const calls = 5
	server, l := NewServer(ServerOptions{}), listen()
	var gathered []*Call
	batches := make(chan []*Call, calls)
	server.Unary(methodEcho, func(call *Call) {
		if gathered = append(gathered, call); len(gathered) == 1 {
			call.Tie().AfterRead(func() {
				batches <- gathered
				gathered = nil
			})
		}
	})
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { server.Shutdown(t.Context()) })
	c := dialRaw(t, l.Addr().String())
	c.sync()
	var packet bytes.Buffer
	requests := newScript(&packet, nil)
	for i := range uint32(calls) {
		requests.call(2*i+1, methodEcho, []byte{byte(i)})
	}
	must(c.socket.Write(packet.Bytes()))
	batch := await(t, batches)
	if len(batch) != calls {
		t.Fatalf("%d calls came in one packet, and %d were passed on together", calls, len(batch))
	}

	var replies presence.Replies
	tie, conn := batch[0].Tie(), batch[0].t
	for _, call := range batch {
		replies.Hold(tie.Line)
		call.Reply(call.Body())
	}
	conn.mu.Lock()
	if waiting := conn.outBytesLocked(); waiting < calls*3*frameHeaderBytes {
		t.Errorf("only %d bytes of the answers have waited for Send", waiting)
	}
	conn.unlock()
	replies.Send()
	for i := range uint32(calls) {
		c.expectReply(2*i+1, []byte{byte(i)})
	}

	late, called := context.WithCancel(t.Context())
	tie.AfterRead(called) // no read may follow
	await(t, late.Done())
}
