package rpc

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

// oddScreen refuses the requests whose first byte is odd.
type oddScreen struct {
	refused int
	settled chan int
}

func (s *oddScreen) Refuses(_ string, body []byte, _ time.Duration) (time.Duration, bool) {
	s.refused += int(body[0] % 2)
	return time.Second, body[0]%2 == 1
}

func (s *oddScreen) Settle() { s.settled <- s.refused }

func TestAScreenIsShownTheRestOfAReadAfterARefusal(t *testing.T) {
	screen, l := &oddScreen{settled: make(chan int, 8)}, listen()
	server := NewServer(ServerOptions{Screen: func(*Peer) Screen { return screen }})
	server.Unary(methodEcho, func(call *Call) { call.Reply(call.Body()) })
	server.Unary(methodFail, func(call *Call) { call.Fail(TooManyRequests, time.Second) })
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { server.Shutdown(t.Context()) })
	c := dialRaw(t, l.Addr().String())
	c.sync()
	var packet bytes.Buffer
	requests := newScript(&packet, nil)
	requests.call(1, methodEcho, []byte{1})
	requests.call(3, methodFail, []byte{0})
	requests.call(5, methodEcho, []byte{1})
	requests.call(7, methodEcho, []byte{2})
	requests.open(9, methodEcho) // and its body in two frames
	do(requests.WriteData(9, false, framed([]byte{1})), requests.WriteData(9, true, nil), requests.WriteRSTStream(5, http2.ErrCodeCancel))
	must(packet.WriteTo(c.socket))
	c.expectReply(1, []byte{1})
	c.expectStatus(3, codes.ResourceExhausted)
	c.expectStatus(5, codes.ResourceExhausted)
	c.expectReply(7, []byte{2})
	c.expectReply(9, []byte{1})
	if refused := await(t, screen.settled); refused != 1 {
		t.Errorf("the screen refused %d", refused)
	}
	requests.call(11, methodEcho, []byte{1})
	must(packet.WriteTo(c.socket))
	c.expectReply(11, []byte{1})
}

func TestKnownHeaderBlocksMeanWhatTheTableNowSays(t *testing.T) {
	var block bytes.Buffer
	var in inbound
	in.decoder = hpack.NewDecoder(headerTableBytes, in.headers.set)
	encoder, random := hpack.NewEncoder(&block), rand.New(rand.NewPCG(1, 2))
	for i := range 20_000 {
		if block.Reset(); random.IntN(500) == 0 {
			encoder.SetMaxDynamicTableSize(random.Uint32N(headerTableBytes))
		}
		var want headers
		for _, name := range []string{":path", "grpc-timeout"}[:1+random.IntN(2)] {
			field := hpack.HeaderField{Name: name, Value: string(rune('a' + i/100 + random.IntN(2)))}
			want.set(field)
			do(encoder.WriteField(field))
		}
		if err := in.decode(http2.FrameHeader{Type: http2.FrameHeaders, Flags: http2.FlagHeadersEndHeaders, StreamID: 1}, block.Bytes()); err != nil || in.headers != want {
			t.Fatalf("block %d was read as %+v, %v", i, in.headers, err)
		}
	}
	if in.known.blocks == nil {
		t.Error("no block was kept")
	}
}
