package rpc

import (
	"bytes"
	"io"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

// script writes a client's frames with x/net's Framer, legal or not.
type script struct {
	*http2.Framer
	encoder *hpack.Encoder
	block   bytes.Buffer
}

func newScript(w io.Writer, r io.Reader) *script {
	s := &script{Framer: http2.NewFramer(w, r)}
	s.AllowIllegalWrites = true
	s.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	s.encoder = hpack.NewEncoder(&s.block)
	return s
}

// do takes the result of a write. A server may hang up at any time, which reading shows.
func do(...error) {}

// requestBlock encodes a request's headers. more holds names and values that add to or override them.
func (s *script) requestBlock(method string, more ...string) []byte {
	s.block.Reset()
	fields := []string{":method", "POST", ":scheme", "http", ":path", method, "content-type", contentType, "user-agent", grpcGoAgent}
	for ; len(more) > 0; more = more[2:] {
		if i := slices.Index(fields, more[0]); i >= 0 {
			fields[i+1] = more[1]
		} else {
			fields = append(fields, more[:2]...)
		}
	}
	for ; len(fields) > 0; fields = fields[2:] {
		do(s.encoder.WriteField(hpack.HeaderField{Name: fields[0], Value: fields[1]}))
	}
	return s.block.Bytes()
}

func (s *script) open(id uint32, method string, more ...string) {
	do(s.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: s.requestBlock(method, more...), EndHeaders: true}))
}

func (s *script) call(id uint32, method string, body []byte) {
	s.open(id, method)
	do(s.WriteData(id, true, framed(body)))
}

func (s *script) setWindow(n uint32) {
	do(s.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: n}))
}

func framed(message []byte) []byte { return append(appendPrefix(nil, len(message)), message...) }

// rawClient is a script on a connection, which reads only when told to.
type rawClient struct {
	*script
	t      *testing.T
	socket net.Conn
	// data has what each stream has received.
	data map[uint32][]byte
}

func dialRaw(t *testing.T, address string) *rawClient {
	socket := dialSocket(t, address)
	must(io.WriteString(socket, http2.ClientPreface))
	c := &rawClient{newScript(socket, socket), t, socket, map[uint32][]byte{}}
	do(c.WriteSettings())
	return c
}

func dialSocket(t *testing.T, address string) net.Conn {
	socket := must(net.Dial("tcp", address))
	t.Cleanup(func() { socket.Close() })
	do(socket.SetDeadline(time.Now().Add(patience)))
	return socket
}

// readUntil reads frames, and returns the first of type F that is wanted.
func readUntil[F http2.Frame](c *rawClient, wanted func(F) bool) F {
	c.t.Helper()
	for {
		frame, err := c.ReadFrame()
		if err != nil {
			c.t.Fatalf("waiting for a %T: %v", *new(F), err)
		}
		if data, ok := frame.(*http2.DataFrame); ok {
			c.data[data.StreamID] = append(c.data[data.StreamID], data.Data()...)
		}
		if f, ok := frame.(F); ok && (wanted == nil || wanted(f)) {
			return f
		}
	}
}

// expectStatus reads up to the next trailers, which must be these.
func (c *rawClient) expectStatus(id uint32, want codes.Code) {
	c.t.Helper()
	f := readUntil(c, (*http2.MetaHeadersFrame).StreamEnded)
	var h headers
	for _, field := range f.Fields {
		h.set(field)
	}
	if f.StreamID != id || h.code != strconv.Itoa(int(want)) {
		c.t.Fatalf("stream %d ended with %s %q, want stream %d with %v", f.StreamID, h.code, h.message, id, want)
	}
}

func (c *rawClient) expectReply(id uint32, want []byte) {
	c.t.Helper()
	c.expectStatus(id, codes.OK)
	if !bytes.Equal(c.data[id], framed(want)) {
		c.t.Fatalf("stream %d got %d bytes, not the %d wanted", id, len(c.data[id]), len(framed(want)))
	}
}

// sync returns when the server has handled all that was sent.
func (c *rawClient) sync() {
	c.t.Helper()
	do(c.WritePing(false, [8]byte{1, 2, 3}))
	readUntil(c, func(f *http2.PingFrame) bool { return f.IsAck() && f.Data == [8]byte{1, 2, 3} })
}
