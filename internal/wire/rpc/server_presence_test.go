package rpc

import (
	"testing"
	"time"

	"golang.org/x/net/http2"
)

// holdAndPing has the server hold a call and ask after its client, and returns the ping. more is as for requestBlock.
func holdAndPing(c *rawClient, server *testServer, id uint32, more ...string) (call *Call, ping [8]byte, seen <-chan struct{}) {
	c.open(id, methodHold, append([]string{"grpc-timeout", "1H"}, more...)...)
	do(c.WriteData(id, true, framed(nil)))
	call, woken := await(c.t, server.held), make(chan struct{})
	call.Tie().Line.AwaitSeen(func(bool) { close(woken) })
	return call, c.nextPing(), woken
}

func (c *rawClient) nextPing() [8]byte {
	return readUntil(c, func(f *http2.PingFrame) bool { return !f.IsAck() }).Data
}

func TestDeadlineCountsFromTheLastAcknowledgedPing(t *testing.T) {
	server := startPlainServer(t)
	c, began := dialRaw(t, server.address), time.Now()
	first, ping, seen := holdAndPing(c, server, 1)
	pinged := time.Now()
	if !first.Tie().EarliestDeadline.Before(began) || !first.Tie().Line.Seen().At.IsZero() {
		t.Errorf("a request that no ping preceded may be of any age, but its deadline is %v at the earliest", first.Tie().EarliestDeadline)
	}

	do(c.WritePing(true, [8]byte{9}))
	if c.sync(); !first.Tie().Line.Seen().At.IsZero() {
		t.Error("the answer to some other ping was believed")
	}

	// The acknowledgement, and the request behind it, are held up on their way.
	time.Sleep(20 * time.Millisecond)
	do(c.WritePing(true, ping))
	await(t, seen)
	second, _, _ := holdAndPing(c, server, 3)
	if sent := second.Tie().EarliestDeadline.Add(-time.Hour); sent.Before(began) || sent.After(pinged) {
		t.Errorf("the request counts as sent at %v, and the ping left between %v and %v", sent, began, pinged)
	}
	if at := second.Tie().Line.Seen().At; at.Before(began) || at.After(pinged) {
		t.Errorf("the client counts as seen at %v, and the ping left between %v and %v", at, began, pinged)
	}
	first.Reply()
	second.Reply()
}

func TestWhoeverAwaitsAClientLearnsThatItGaveUp(t *testing.T) {
	server := startPlainServer(t)
	for how, giveUp := range map[string]func(*rawClient, [8]byte){
		"reset": func(c *rawClient, ping [8]byte) {
			do(c.WriteRSTStream(1, http2.ErrCodeCancel), c.WritePing(true, ping))
		},
		"hang-up": func(c *rawClient, _ [8]byte) { c.socket.Close() },
	} {
		c := dialRaw(t, server.address)
		call, ping, seen := holdAndPing(c, server, 1)
		giveUp(c, ping)
		if await(t, seen); !call.Canceled() {
			t.Errorf("after a %s the call is still wanted", how)
		}
		if tie := call.Tie(); how == "reset" && (!tie.Counted || tie.Line.Seen().GivenUp != 1) {
			t.Errorf("the answer after a reset shows %+v", tie.Line.Seen())
		}
		call.Reply()
	}
}

func TestAnotherLibraryIsSeenOnlyAfterASecondPing(t *testing.T) {
	server := startPlainServer(t)
	for _, agent := range []string{"grpc-node-js/1.14.0", "grpc-python/1.51.1 grpc-c/29.0.0 (linux; chttp2)", "not-grpc-go/1", ""} {
		c := dialRaw(t, server.address)
		call, first, seen := holdAndPing(c, server, 1, "user-agent", agent)
		pinged := time.Now()
		do(c.WritePing(true, first))
		second := c.nextPing()
		do(c.WritePing(true, first))
		c.sync()
		if !call.conn.Seen().Asked.IsZero() {
			t.Errorf("%q counts as seen, though a reset may follow its first answer", agent)
		}
		do(c.WriteRSTStream(1, http2.ErrCodeCancel), c.WritePing(true, second))
		await(t, seen)
		// A call that was given up between the two pings may be reset after both answers.
		if got := call.conn.Seen(); got.Asked.After(pinged) || got.GivenUp != 1 {
			t.Errorf("%q was first pinged by %v, and its answers show %+v", agent, pinged, got)
		}
		call.Reply()
	}
}

func TestGoClientsAreKnownAndPingedOnce(t *testing.T) {
	server := startPlainServer(t)
	for _, agent := range []string{"grpc-go/1.80.0", "some-program/2 grpc-go/1.80.0"} {
		c := dialRaw(t, server.address)
		call, ping, seen := holdAndPing(c, server, 1, "user-agent", agent)
		do(c.WritePing(true, ping))
		await(t, seen)
		call.Reply()
	}
	conn := must(Dial(t.Context(), server.address, nil))
	defer conn.Close()
	begin(t, conn, methodHold, nil, 0)
	call := await(t, server.held)
	defer call.Reply()
	if call.Library() != GoLibrary {
		t.Errorf("this package's client passes for library %d", call.Library())
	}
}

func TestOnlyAClientThatSwapsIsPingedWithAnAnswer(t *testing.T) {
	server := startPlainServer(t)
	dialRaw(t, server.address).call(1, methodHold, nil)
	call := await(t, server.held)
	defer call.Reply()
	if call.ProbeForSwap(time.Now()); call.conn.pings.pinging.Load() {
		t.Error("a client that only reads was pinged")
	}
	call.NoteSwap()
	if call.ProbeForSwap(time.Now()); !call.conn.pings.pinging.Load() {
		t.Error("a client that swaps was not pinged")
	}
}
