package rpc

import (
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func isSizingAnswer(f *http2.PingFrame) bool { return f.IsAck() && string(f.Data[:]) == sizingPing }

func TestEverySizingPingIsAnsweredButNotAtOnce(t *testing.T) {
	c := dialRaw(t, startPlainServer(t).address)
	for range 2 {
		sent := time.Now()
		do(c.WritePing(false, [8]byte([]byte(sizingPing))))
		if readUntil(c, isSizingAnswer); time.Since(sent) < sizingPause {
			t.Errorf("the answer came after %v", time.Since(sent))
		}
	}
}

func TestASizingPingIsAnsweredWithTheWriteThatFillsTheWindow(t *testing.T) {
	c, body := dialRaw(t, startPlainServer(t).address), make([]byte, defaultWindow/5)
	do(c.WritePing(false, [8]byte([]byte(sizingPing))))
	for id := uint32(1); id <= 5; id += 2 {
		c.call(id, methodEcho, body)
	}
	answered := false
	readUntil(c, func(frame http2.Frame) bool {
		switch f := frame.(type) {
		case *http2.MetaHeadersFrame:
			if f.StreamEnded() && f.StreamID == 5 {
				do(c.WritePing(false, [8]byte{}))
			}
		case *http2.PingFrame:
			answered = answered || isSizingAnswer(f)
			return !isSizingAnswer(f)
		}
		return false
	})
	if !answered {
		t.Error("three fifths of the window are in use, and the client may not grow it")
	}
}
