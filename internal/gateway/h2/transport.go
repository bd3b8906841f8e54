package h2

import (
	"bytes"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/net/http2"

	"example.com/keyspace.git/internal/gateway/poll"
	"example.com/keyspace.git/internal/wire/warm"
)

const (
	// Window is how much of a body a client may send ahead of the handler. It is the protocol's default, as is frameBytes.
	Window           = 1<<16 - 1
	frameBytes       = 16 << 10
	frameHeaderBytes = 9
	// The streams' windows bound the memory, so the connection's is wide, and one stream cannot hold up another.
	connectionWindow = 1 << 30

	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// A transport is what both ends of a connection have.
type transport struct {
	socket *poll.Socket

	// Only the socket's turns use these.
	preface string       // what must still come before the first frame
	partial []byte       // the beginning of a frame
	frame   bytes.Reader // a whole one, for the framer
	headers headerReader

	mu                          sync.Mutex
	out                         output
	framer                      *http2.Framer // reads from frame, and with the lock writes to out
	sendWindow, firstSendWindow int64
	stalled                     bool   // a stream may be waiting to send, and is tried again at the end of the next turn
	unreturned                  uint32 // of the connection's window
}

// init queues a greeting. conn is the socket, or TLS upon it.
func (t *transport) init(conn net.Conn, socket *poll.Socket, mostHeaderBytes uint32, settings ...http2.Setting) {
	t.out.conn, t.socket, t.sendWindow, t.firstSendWindow = conn, socket, Window, Window
	t.headers.init(int(mostHeaderBytes))
	t.framer = http2.NewFramer(&t.out, &t.frame)
	t.framer.SetReuseFrames()
	queued(t.framer.WriteSettings(append(settings, http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: mostHeaderBytes})...))
	queued(t.framer.WriteWindowUpdate(0, connectionWindow-Window))
}

// warm fetches what parsing will need, while the kernel is asked for the bytes. Among thousands of connections none of it is in a cache.
func (t *transport) warm() {
	warm.Object(t)
	if secured, ok := t.out.conn.(*tls.Conn); ok {
		warm.Object(secured)
	}
	warm.Object(t.framer)
	warm.Object(t.headers.decoder)
	for _, value := range t.headers.lately {
		warm.Memory(unsafe.Pointer(unsafe.StringData(value)), uintptr(len(value)))
	}
}

// read passes on the result of parsing each frame that has come whole. Any error that it returns ends the connection.
func (t *transport) read(buffer []byte, handle func(http2.Frame, error) error) error {
	t.warm()
	for rest := t.partial; ; {
		filled := copy(buffer, rest)
		n, readErr := t.out.conn.Read(buffer[filled:])
		var err error
		switch rest, err = t.parse(buffer[:filled+n], handle); {
		case err != nil:
			return err
		case readErr == nil:
		case !errors.Is(readErr, poll.ErrNoInput):
			return readErr
		case len(rest) == 0:
			t.partial = nil
			return nil
		default:
			t.partial = append(t.partial[:0], rest...)
			return nil
		}
	}
}

func (t *transport) parse(input []byte, handle func(http2.Frame, error) error) (rest []byte, err error) {
	n := min(len(input), len(t.preface))
	if !strings.HasPrefix(t.preface, string(input[:n])) {
		return nil, errProtocol
	}
	for input, t.preface = input[n:], t.preface[n:]; len(input) >= frameHeaderBytes && err == nil; input = input[n:] {
		length := int(input[0])<<16 | int(input[1])<<8 | int(input[2])
		if length > frameBytes {
			return nil, http2.ConnectionError(http2.ErrCodeFrameSize)
		}
		if n = frameHeaderBytes + length; n > len(input) {
			break
		}
		t.frame.Reset(input[:n])
		err = handle(t.framer.ReadFrame())
	}
	return input, err
}

// An end is a Conn or a Client.
type end interface {
	// headersLocked takes a whole block, and may put it back into headerBlocks.
	headersLocked(*headerBlock) error
	// dataLocked takes data that has used so much of its stream's window.
	dataLocked(id uint32, data []byte, used int, last bool) error
	// widenLocked lets a stream send more.
	widenLocked(id uint32, by int64) error
}

// frameLocked deals with the frames that mean the same at both ends.
func (t *transport) frameLocked(e end, frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.PushPromiseFrame:
		return errProtocol
	case headerFrame:
		block, err := t.headers.read(f)
		if block == nil {
			return err
		}
		return e.headersLocked(block)
	case *http2.DataFrame:
		if t.unreturned += f.Length; t.unreturned > connectionWindow/2 {
			queued(t.framer.WriteWindowUpdate(0, t.unreturned))
			t.unreturned = 0
		}
		return e.dataLocked(f.StreamID, f.Data(), int(f.Length), f.StreamEnded())
	case *http2.WindowUpdateFrame:
		if f.StreamID != 0 {
			return e.widenLocked(f.StreamID, int64(f.Increment))
		}
		if t.sendWindow += int64(f.Increment); t.sendWindow > math.MaxInt32 {
			return errFlowControl
		}
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return t.settingsLocked(f)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			queued(t.framer.WritePing(true, f.Data))
		}
	}
	return nil
}

func (t *transport) settingsLocked(f *http2.SettingsFrame) error {
	err := f.ForeachSetting(func(s http2.Setting) error {
		if s.ID == http2.SettingInitialWindowSize {
			t.firstSendWindow = int64(s.Val)
		}
		return s.Valid()
	})
	if err == nil {
		queued(t.framer.WriteSettingsAck())
	}
	return err
}

// sendLocked queues as much of a body as the windows and the socket allow, and returns the rest. If none is left, last ends the stream.
// credit is how much wider the stream's window is than a new stream's.
func (t *transport) sendLocked(id uint32, credit *int64, data []byte, last bool) (rest []byte) {
	if len(data) == 0 && last {
		t.out.data(id, nil, true)
	}
	for len(data) > 0 {
		size := min(int64(len(data)), frameBytes, t.firstSendWindow+*credit, t.sendWindow)
		if size <= 0 || t.socket.Backlogged() {
			t.stalled = true
			t.out.flush()
			return data
		}
		t.out.data(id, data[:size], last && size == int64(len(data)))
		data, *credit, t.sendWindow = data[size:], *credit-size, t.sendWindow-size
	}
	return nil
}

func (t *transport) hangUp() { _ = t.socket.Close() } // which cannot fail once it is adopted
