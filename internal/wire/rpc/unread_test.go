package rpc

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func TestUnreadPagesAreFewAndAreDropped(t *testing.T) {
	const asked = 1000
	var built atomic.Int64
	pages := http.NewServeMux()
	pages.HandleFunc("/page", func(w http.ResponseWriter, _ *http.Request) {
		built.Add(1)
		_, _ = w.Write(make([]byte, 1000))
	})
	ask := func(l limits, n uint32) *rawClient {
		c := dialRaw(t, startServer(t, ServerOptions{HTTP: pages}, l).address)
		c.setWindow(0)
		for i := range n {
			block := c.requestBlock("/page", ":method", "GET", "content-type", "text/plain")
			do(c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1 + 2*i, BlockFragment: block, EndHeaders: true, EndStream: true}))
		}
		return c
	}
	c := ask(defaultLimits, asked)
	readUntil(c, func(f *http2.RSTStreamFrame) bool {
		return f.StreamID == 2*asked-1 && f.ErrCode == http2.ErrCodeRefusedStream
	})
	if built.Load() > pagesPerConn {
		t.Errorf("%d pages were built for a client that reads none", built.Load())
	}

	impatient := defaultLimits
	impatient.stall = 10 * time.Millisecond
	readUntil[*http2.RSTStreamFrame](ask(impatient, 1), nil)
}

func TestAReplyThatAwaitsItsTurnMovesWithItsConnection(t *testing.T) {
	const replies = 10
	server := startServer(t, ServerOptions{}, defaultLimits)
	c := dialRaw(t, server.address)
	c.setWindow(1 << 30) // so only the connection's window holds replies back
	var last Backlog
	for i := range uint32(replies) {
		c.call(1+2*i, methodHold, nil)
		call := await(t, server.held)
		last = call.Backlog()
		call.ReplyOwned([][]byte{make([]byte, 1<<20)}, func() {})
	}
	received := 0
	readUpTo := func(bytes int) {
		readUntil(c, func(f *http2.DataFrame) bool { received += len(f.Data()); return received >= bytes })
		c.sync()
	}
	const firstWindow = 1<<16 - 1
	readUpTo(firstWindow)

	before := last.Progress()
	if c.sync(); last.Progress() != before {
		t.Error("a reply moves while its connection does not")
	}
	for i := range 2 { // of which at most one is its own turn
		before = last.Progress()
		do(c.WriteWindowUpdate(0, 100))
		if readUpTo(firstWindow + 100*(i+1)); last.Progress() == before {
			t.Error("a reply counts as unread while its connection is being read")
		}
	}

	c.setWindow(0)
	do(c.WriteWindowUpdate(1, 1<<20))
	c.sync()
	before = last.Progress()
	do(c.WriteWindowUpdate(0, 100))
	if readUpTo(firstWindow + 300); last.Progress() != before {
		t.Error("a reply whose own window is shut moves with the others")
	}
}
