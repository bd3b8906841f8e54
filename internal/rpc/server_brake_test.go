package rpc

import (
	"context"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
)

func TestRefusalsWaitWhileAPingIsLate(t *testing.T) {
	server := startPlainServer(t)
	c, id := dialRaw(t, server.address), uint32(1)
	call := func(method string, more ...string) uint32 {
		id += 2
		c.open(id, method, more...)
		do(c.WriteData(id, true, framed(nil)))
		return id
	}
	refuseUntilPinged := func() {
		time.Sleep(pingEvery)
		for range refusalsPerPing - 1 {
			c.expectStatus(call(methodFail), codes.NotFound)
		}
		call(methodFail)
		readUntil(c, func(f *http2.PingFrame) bool { return !f.IsAck() })
		c.expectStatus(id, codes.NotFound)
	}
	began := time.Now()
	refuseUntilPinged()
	do(c.WritePing(true, [8]byte{}))
	c.sync()
	quickest := time.Since(began)
	refuseUntilPinged()
	time.Sleep(quickest + 2*pingSlack + grace)

	// Others overtake a held refusal, and so does a refusal that its deadline could not wait for.
	began = time.Now()
	held := call(methodFail)
	call(methodEcho)
	call(methodFail, "grpc-timeout", "900m")
	c.expectReply(held+2, nil)
	c.expectStatus(held+4, codes.NotFound)
	c.expectStatus(held, codes.NotFound)
	if waited := time.Since(began); waited < longestHold/3 {
		t.Errorf("the refusal came after %v", waited)
	}

	// None is lost when the server stops.
	held = call(methodFail)
	c.sync()
	go server.Shutdown(context.WithoutCancel(t.Context()))
	c.expectStatus(held, codes.NotFound)
}

func TestBrakeLetsGoWhenPingsAreQuick(t *testing.T) {
	now := time.Now()
	b := brake{late: grace + longestHold, lateAt: now, quickest: time.Millisecond}
	if before, after := b.holdNow(now), b.holdNow(now.Add(longestHold/2)); before != longestHold || after != 0 {
		t.Errorf("the hold fell from %v to %v", before, after)
	}
}

func TestOneStallHoldsNothing(t *testing.T) {
	now := time.Now()
	b := brake{pinging: true, pingedAt: now, quickest: time.Millisecond}
	if stall, storm := b.holdNow(now.Add(500*time.Millisecond)), b.holdNow(now.Add(time.Second)); stall != 0 || storm == 0 {
		t.Errorf("a ping that is half a second late holds refusals for %v, and a second, %v", stall, storm)
	}
}
