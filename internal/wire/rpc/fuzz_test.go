package rpc

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/status"
)

// tape is a connection that plays input back in steps, and records what is written.
type tape struct {
	net.Conn
	input  []byte
	step   int
	output bytes.Buffer
}

func (c *tape) Read(b []byte) (int, error) {
	if len(c.input) == 0 {
		return 0, io.EOF
	}
	n := copy(b[:min(len(b), c.step)], c.input)
	c.input = c.input[n:]
	return n, nil
}

func (c *tape) Write(b []byte) (int, error)     { return c.output.Write(b) }
func (c *tape) Close() error                    { return nil }
func (c *tape) SetReadDeadline(time.Time) error { return nil }

// play runs a transport to the end of its tape, and checks that it wrote only
// well-formed frames and is left with nothing. finish waits for its users.
func play(t *testing.T, end *transport, c *tape, finish func()) {
	_ = end.read()
	finish()
	eventually(t, "the writer ends", func() bool {
		end.mu.Lock()
		defer end.unlock()
		return !end.writing && end.out == nil
	})
	end.mu.Lock()
	defer end.unlock()
	if end.streams.count != 0 || !end.turns.empty() || end.unsentBytes != 0 || end.heldBytes != 0 {
		t.Errorf("left %d streams, %d unsent bytes and %d held", end.streams.count, end.unsentBytes, end.heldBytes)
	}
	for reader := newScript(nil, &c.output); ; {
		if _, err := reader.ReadFrame(); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			t.Fatalf("wrote a bad frame: %v, %v", err, reader.ErrorDetail())
		}
	}
}

var emptySettings = scripted(func(s *script) { do(s.WriteSettings()) })

func FuzzServer(f *testing.F) {
	add := func(send func(*script)) {
		if frames := scripted(send); len(frames) < 1000 {
			f.Add(frames, uint8(len(frames)))
		}
	}
	for _, test := range badRequests {
		add(test.send)
	}
	for _, test := range violations {
		add(test.send)
	}
	add(func(s *script) { unusualRequest(s, []byte("abc")) })
	add(func(s *script) {
		s.setWindow(3)
		s.call(1, methodEcho, []byte("queued"))
		s.call(3, methodMirror, []byte("mirrored"))
		s.call(5, methodFail, []byte("failed\n"))
		do(s.WriteWindowUpdate(1, 2), s.WriteRSTStream(3, http2.ErrCodeCancel), s.WriteGoAway(0, 0, nil))
		s.setWindow(100)
	})
	f.Fuzz(func(t *testing.T, frames []byte, step uint8) {
		l := defaultLimits
		l.streamsPerConn, l.heldBytes, l.stall = 8, 16<<10, time.Millisecond
		server := newTestServer(t, ServerOptions{HTTP: http.NewServeMux()}, l)
		delete(server.handlers, methodHold)
		delete(server.handlers, methodHang)
		server.budget.connections.Add(1)
		defer server.budget.connections.Add(-1)

		socket := &tape{input: append(bytes.Clone(emptySettings), frames...), step: 1 + int(step)*int(step)}
		c := server.newConn(socket, socket, Peer{}, time.NewTimer(time.Hour))
		play(t, &c.t, socket, server.running.Wait)
	})
}

func FuzzClient(f *testing.F) {
	respond := func(s *script, id uint32, end bool, fields ...hpack.HeaderField) {
		s.block.Reset()
		for _, field := range fields {
			do(s.encoder.WriteField(field))
		}
		do(s.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: s.block.Bytes(), EndHeaders: true, EndStream: end}))
	}
	f.Add(scripted(func(s *script) {
		for _, id := range []uint32{1, 5} {
			respond(s, id, false, hpack.HeaderField{Name: ":status", Value: "200"}, hpack.HeaderField{Name: "content-type", Value: contentType})
			do(s.WriteData(id, false, framed([]byte("reply"))), s.WriteWindowUpdate(0, 1000))
			respond(s, id, true, hpack.HeaderField{Name: "grpc-status", Value: "0"}, hpack.HeaderField{Name: "grpc-message", Value: "%41"})
		}
		do(s.WriteGoAway(1, 0, nil), s.WriteRSTStream(3, http2.ErrCodeRefusedStream))
	}))
	f.Fuzz(func(t *testing.T, frames []byte) {
		socket := &tape{input: append(bytes.Clone(emptySettings), frames...), step: math.MaxInt}
		c := newConn(socket, socket, "http", "test")
		defer c.timer.Stop()
		done := make(chan bool, 10)
		for _, size := range []int{10, 2 * defaultWindow} {
			c.Go(methodEcho, make([]byte, size), time.Hour, func([]byte, *status.Status) { done <- true })
		}
		stream := must(c.NewStream(t.Context(), methodMirror))
		play(t, &c.t, socket, func() {
			for err := error(nil); err == nil; {
				_, err = stream.Recv()
			}
		})
		if len(done) != 2 || c.t.streams.count != 0 {
			t.Errorf("two calls had %d outcomes and left %d streams", len(done), c.t.streams.count)
		}
	})
}
