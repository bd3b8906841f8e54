package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
)

// unusualRequest is a legal call of methodEcho on stream 1, in as many odd frames as it takes.
func unusualRequest(s *script, body []byte) {
	do(s.WriteRawFrame(0xee, 0xff, 0, []byte("unknown")), s.WritePriority(7, http2.PriorityParam{Weight: 3}))
	block := s.requestBlock(methodEcho, "content-type", contentType+"+proto", "grpc-encoding", "identity", "grpc-timeout", "1H")
	do(s.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block[:5], PadLength: 9, Priority: http2.PriorityParam{Weight: 1}}))
	do(s.WriteContinuation(1, false, block[5:20]), s.WriteContinuation(1, true, block[20:]))
	for _, b := range framed(body) {
		do(s.WriteDataPadded(1, false, []byte{b}, make([]byte, b%3)))
	}
	do(s.WriteData(1, true, nil))
}

func TestUnusualFrames(t *testing.T) {
	c := dialRaw(t, startPlainServer(t).address)
	unusualRequest(c.script, []byte("in pieces"))
	c.expectReply(1, []byte("in pieces"))

	do(c.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: 0}))
	c.sync()
	c.ReadMetaHeaders = hpack.NewDecoder(0, nil)
	for id := uint32(3); id < 9; id += 2 {
		c.call(id, methodEcho, []byte("no table"))
		c.expectReply(id, []byte("no table"))
	}
}

func TestRepliesKeepToWindowsThatChange(t *testing.T) {
	c := dialRaw(t, startPlainServer(t).address)
	body := randomBytes(1, 100)
	expectTotal := func(n int) {
		t.Helper()
		for len(c.data[1]) < n {
			readUntil[*http2.DataFrame](c, nil)
		}
		if c.sync(); len(c.data[1]) != n {
			t.Fatalf("got %d bytes with a window of %d", len(c.data[1]), n)
		}
	}
	c.setWindow(10)
	c.call(1, methodEcho, body)
	expectTotal(10)
	c.setWindow(30)
	expectTotal(30)
	c.setWindow(0) // The window is now -30.
	do(c.WriteWindowUpdate(1, 35))
	expectTotal(35)
	do(c.WriteWindowUpdate(1, 70))
	c.expectReply(1, body)
}

func TestSmallReplyOvertakesALargeOne(t *testing.T) {
	server := startPlainServer(t)
	c := dialRaw(t, server.address)
	c.setWindow(maxWindow)
	c.call(1, methodHold, nil)
	large := randomBytes(1, 8<<20)
	await(t, server.held).ReplyOwned([][]byte{large[:100], nil, large[100:]}, nil)
	for len(c.data[1]) < defaultWindow {
		readUntil[*http2.DataFrame](c, nil)
	}
	c.call(3, methodEcho, []byte("small"))
	do(c.WriteWindowUpdate(0, 1<<30))
	c.expectReply(3, []byte("small"))
	if ahead := len(c.data[1]) - defaultWindow; ahead > maxFrameBytes {
		t.Errorf("the small reply waited for %d bytes", ahead)
	}
	c.expectReply(1, large)
}

func TestSmallReplyWaitsForNoRoundOfManyLargeOnes(t *testing.T) {
	const largeReplies, smallID = 50, 2*50 + 1
	server := startPlainServer(t)
	c := dialRaw(t, server.address)
	c.setWindow(maxWindow)
	large := randomBytes(1, 4*defaultWindow)
	for i := range uint32(largeReplies) {
		c.call(2*i+1, methodHold, nil)
		await(t, server.held).ReplyOwned([][]byte{large}, nil)
	}
	received := func() (bytes int) {
		for _, data := range c.data {
			bytes += len(data)
		}
		return bytes
	}
	for received() < defaultWindow {
		readUntil[*http2.DataFrame](c, nil)
	}
	c.call(smallID, methodEcho, []byte("small"))
	do(c.WriteWindowUpdate(0, 1<<30))
	c.expectReply(smallID, []byte("small"))
	if ahead := received() - defaultWindow; ahead > 2*maxFrameBytes {
		t.Errorf("the small reply waited for %d bytes", ahead)
	}
}

func TestLargeRepliesToACrowdRunOnlyALittleAheadOfTheReader(t *testing.T) {
	t.Run("a few", func(t *testing.T) { expectLead(t, backlogReplies-1, leastLeadBytes) })
	t.Run("a backlog", func(t *testing.T) { expectLead(t, 4*crowdedConnCalls, leastLeadBytes/backlogParts) })
}

// expectLead gives so many large replies on a crowded connection, and checks how much of them is sent before any ping is answered.
func expectLead(t *testing.T, replies, leadBytes int) {
	const open, smallID = 4 * crowdedConnCalls, 8*crowdedConnCalls + 1
	server := startPlainServer(t)
	c := dialRaw(t, server.address)
	c.setWindow(maxWindow)
	var calls []*Call
	for i := range uint32(open) {
		c.call(2*i+1, methodHold, nil)
		calls = append(calls, await(t, server.held))
	}
	large := randomBytes(1, 200_000)
	for _, call := range calls[:replies] {
		call.ReplyOwned([][]byte{large}, nil)
	}
	do(c.WriteWindowUpdate(0, 1<<30))
	received, ended, pings := 0, 0, [][8]byte(nil)
	readFrame := func() (isSmall bool) {
		switch f := readUntil[http2.Frame](c, nil).(type) {
		case *http2.DataFrame:
			received += len(f.Data())
			return f.StreamID == smallID
		case *http2.PingFrame:
			pings = append(pings, f.Data)
		case *http2.MetaHeadersFrame:
			if f.StreamEnded() {
				ended++
			}
		}
		return false
	}
	for received < leadBytes {
		readFrame()
	}
	c.call(smallID, methodEcho, []byte("small"))
	for !readFrame() {
	}
	if received > leadBytes+2*maxFrameBytes {
		t.Errorf("%d bytes came before the small reply, though no ping had been answered", received)
	}

	for ended <= replies {
		for _, ping := range pings {
			do(c.WritePing(true, ping))
		}
		pings = nil
		readFrame()
	}
	if want := replies*len(framed(large)) + len(framed([]byte("small"))); received != want {
		t.Errorf("%d of %d bytes came", received, want)
	}
	for _, call := range calls[replies:] {
		call.Reply()
	}
}

var badRequests = []struct {
	name string
	send func(*script)
	want codes.Code
}{
	{"no message", func(s *script) { s.open(1, methodEcho); do(s.WriteData(1, true, nil)) }, codes.Internal},
	{"two messages", func(s *script) { s.open(1, methodEcho); do(s.WriteData(1, true, append(framed(nil), framed(nil)...))) }, codes.Internal},
	{"half a message", func(s *script) { s.open(1, methodMirror); do(s.WriteData(1, true, framed([]byte("abc"))[:6])) }, codes.Internal},
	{"compressed flag", func(s *script) { s.open(1, methodEcho); do(s.WriteData(1, true, []byte{1, 0, 0, 0, 0})) }, codes.Internal},
	{"damaged gzip", func(s *script) {
		s.open(1, methodEcho, "grpc-encoding", "gzip")
		do(s.WriteData(1, true, []byte{1, 0, 0, 0, 1, 'x'}))
	}, codes.Internal},
	{"unknown encoding", func(s *script) { s.open(1, methodEcho, "grpc-encoding", "snappy") }, codes.Unimplemented},
	{"only the length of an oversized message", func(s *script) {
		s.open(1, methodEcho)
		do(s.WriteData(1, false, appendPrefix(nil, 1<<32-1)))
	}, codes.ResourceExhausted},
	{"bad timeout", func(s *script) { s.open(1, methodEcho, "grpc-timeout", "soon") }, codes.Internal},
	{"stream past its deadline", func(s *script) { s.open(1, methodMirror, "grpc-timeout", "1m") }, codes.DeadlineExceeded},
	{"not gRPC", func(s *script) { s.open(1, methodEcho, "content-type", "text/plain") }, codes.InvalidArgument},
}

func TestBadRequestsFailAlone(t *testing.T) {
	server := startPlainServer(t)
	for _, test := range badRequests {
		t.Run(test.name, func(t *testing.T) {
			c := dialRaw(t, server.address)
			test.send(c.script)
			c.expectStatus(1, test.want)
			do(c.WriteData(1, true, []byte("late")), c.WriteWindowUpdate(1, 1), c.WriteRSTStream(1, http2.ErrCodeCancel))
			c.call(3, methodEcho, []byte("next"))
			c.expectReply(3, []byte("next"))
		})
	}
}

func TestMalformedHeadersResetTheStream(t *testing.T) {
	c := dialRaw(t, startPlainServer(t).address)
	malformed := [][]string{{":scheme", ""}, {":path", ""}, {":authority", "after a regular field"}, {"Upper", "x"}, {"connection", "close"}, {"te", "gzip"}}
	for i, field := range malformed {
		id := uint32(2*i + 1)
		c.open(id, methodEcho, field...)
		if f := readUntil[*http2.RSTStreamFrame](c, nil); f.StreamID != id || f.ErrCode != http2.ErrCodeProtocol {
			t.Errorf("%q: got %v on stream %d", field, f.ErrCode, f.StreamID)
		}
	}
	c.call(99, methodEcho, []byte("next"))
	c.expectReply(99, []byte("next"))
}

func TestStreamViolationsResetTheStream(t *testing.T) {
	server := newTestServer(t, ServerOptions{}, defaultLimits)
	server.Stream("/test/Deaf", func(s *Stream) error { <-s.Context().Done(); return nil })
	l := listen()
	go func() { _ = server.Serve(l) }()
	c := dialRaw(t, l.Addr().String())
	for i, test := range []struct {
		send func(id uint32)
		want http2.ErrCode
	}{
		{func(id uint32) { do(c.WriteWindowUpdate(id, 0)) }, http2.ErrCodeProtocol},
		{func(id uint32) { do(c.WriteWindowUpdate(id, maxWindow)) }, http2.ErrCodeFlowControl},
		{func(id uint32) { c.open(id, methodEcho) }, http2.ErrCodeProtocol},
		{func(id uint32) { do(c.WriteData(id, true, nil), c.WriteData(id, false, []byte{0})) }, http2.ErrCodeStreamClosed},
		{func(id uint32) {
			for range streamWindow/10_000 + 1 {
				do(c.WriteData(id, false, framed(make([]byte, 10_000))))
			}
		}, http2.ErrCodeFlowControl},
	} {
		id := uint32(2*i + 1)
		c.open(id, "/test/Deaf")
		test.send(id)
		if f := readUntil[*http2.RSTStreamFrame](c, nil); f.StreamID != id || f.ErrCode != test.want {
			t.Errorf("case %d: got %v on stream %d, want %v", i, f.ErrCode, f.StreamID, test.want)
		}
	}
}

func flood(send func(*script) error) func(*script) {
	return func(s *script) {
		for range 10 * maxChatter {
			do(send(s))
		}
	}
}

var violations = []struct {
	name string
	send func(*script)
	want http2.ErrCode
}{
	{"even stream", func(s *script) { s.open(2, methodEcho) }, http2.ErrCodeProtocol},
	{"data on an idle stream", func(s *script) { do(s.WriteData(1, true, nil)) }, http2.ErrCodeProtocol},
	{"reset of an idle stream", func(s *script) { do(s.WriteRSTStream(1, 0)) }, http2.ErrCodeProtocol},
	{"stray continuation", func(s *script) { do(s.WriteContinuation(1, true, nil)) }, http2.ErrCodeProtocol},
	{"frame inside a header block", func(s *script) {
		do(s.WriteHeaders(http2.HeadersFrameParam{StreamID: 1}), s.WritePing(false, [8]byte{}))
	}, http2.ErrCodeProtocol},
	{"too much padding", func(s *script) {
		s.open(1, methodEcho)
		do(s.WriteRawFrame(http2.FrameData, http2.FlagDataPadded, 1, []byte{2, 0}))
	}, http2.ErrCodeProtocol},
	{"push", func(s *script) { do(s.WritePushPromise(http2.PushPromiseParam{StreamID: 1, PromiseID: 2})) }, http2.ErrCodeProtocol},
	{"short ping", func(s *script) { do(s.WriteRawFrame(http2.FramePing, 0, 0, []byte{1})) }, http2.ErrCodeFrameSize},
	{"long frame", func(s *script) { s.open(1, methodEcho); do(s.WriteData(1, true, make([]byte, maxFrameBytes+1))) }, http2.ErrCodeFrameSize},
	{"bad HPACK", func(s *script) {
		do(s.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xff, 0x7f}, EndHeaders: true}))
	}, http2.ErrCodeCompression},
	{"window overflow", func(s *script) { do(s.WriteWindowUpdate(0, maxWindow)) }, http2.ErrCodeFlowControl},
	{"initial window overflow", func(s *script) { s.setWindow(maxWindow + 1) }, http2.ErrCodeFlowControl},
	{"ping flood", flood(func(s *script) error { return s.WritePing(false, [8]byte{}) }), http2.ErrCodeEnhanceYourCalm},
	{"settings flood", flood(func(s *script) error { return s.WriteSettings() }), http2.ErrCodeEnhanceYourCalm},
	{"empty data flood", func(s *script) {
		s.open(1, methodEcho)
		flood(func(s *script) error { return s.WriteData(1, false, nil) })(s)
	}, http2.ErrCodeEnhanceYourCalm},
	{"continuation flood", func(s *script) {
		do(s.WriteHeaders(http2.HeadersFrameParam{StreamID: 1}))
		flood(func(s *script) error { return s.WriteContinuation(1, false, nil) })(s)
	}, http2.ErrCodeEnhanceYourCalm},
}

func scripted(send func(*script)) []byte {
	var frames bytes.Buffer
	send(newScript(&frames, nil))
	return frames.Bytes()
}

func TestViolationsEndTheConnection(t *testing.T) {
	server := startPlainServer(t)
	for _, test := range violations {
		t.Run(test.name, func(t *testing.T) {
			c := dialRaw(t, server.address)
			go func() { _, _ = c.socket.Write(scripted(test.send)) }()
			if got := readUntil[*http2.GoAwayFrame](c, nil).ErrCode; got != test.want {
				t.Errorf("got %v, want %v", got, test.want)
			}
		})
	}
	checkEcho(t, dial(t, server.address, nil), []byte("unharmed"))
}

func TestResetCallsCountUntilAnswered(t *testing.T) {
	l := defaultLimits
	l.streamsPerConn = 50
	server := startServer(t, ServerOptions{}, l)
	c := dialRaw(t, server.address)
	id := uint32(1)
	for ; id < 1000; id += 2 {
		c.call(id, methodHold, nil)
		do(c.WriteRSTStream(id, http2.ErrCodeCancel))
	}
	c.expectStatus(101, codes.ResourceExhausted)
	if c.sync(); len(server.held) != l.streamsPerConn {
		t.Fatalf("%d calls reached the handler", len(server.held))
	}
	for range l.streamsPerConn {
		(<-server.held).Reply()
	}
	c.call(id, methodEcho, nil)
	c.expectReply(id, nil)
}

func TestAStreamPastTheAdvertisedLimitIsReset(t *testing.T) {
	l := defaultLimits
	l.streamsPerConn = 1
	server := startServer(t, ServerOptions{}, l)
	c := dialRaw(t, server.address)
	c.call(1, methodHold, nil)
	c.call(3, methodEcho, nil)
	if f := readUntil(c, func(*http2.RSTStreamFrame) bool { return true }); f.StreamID != 3 || f.ErrCode != http2.ErrCodeRefusedStream {
		t.Errorf("got %v", f)
	}
	(<-server.held).Reply()
	c.expectReply(1, nil)
}

func TestDataOnAClosedStreamIsAnErrorUnlessItCrossedAReset(t *testing.T) {
	c := dialRaw(t, startServer(t, ServerOptions{}, defaultLimits).address)
	c.call(1, "/no/such", nil)
	c.expectStatus(1, codes.Unimplemented)
	c.call(3, methodEcho, nil)
	c.expectReply(3, nil)
	do(c.WriteData(1, true, []byte("late")), c.WriteData(3, true, []byte("wrong")))
	if f := readUntil(c, func(f *http2.RSTStreamFrame) bool { return f.ErrCode == http2.ErrCodeStreamClosed }); f.StreamID != 3 {
		t.Errorf("got %v", f)
	}
}

func TestGreedyClientIsRefusedAndOthersAreNot(t *testing.T) {
	l := defaultLimits
	l.heldBytes = 1 << 20
	server := startServer(t, ServerOptions{}, l)
	greedy := dialRaw(t, server.address)
	greedy.setWindow(0)
	greedy.call(1, methodHold, nil)
	greedy.call(3, methodHold, nil)
	for id := uint32(5); id < 1000; id += 2 {
		greedy.call(id, methodEcho, make([]byte, 10_000))
	}
	// The first calls to end are refused ones: none ran only to lose its reply.
	if f := readUntil(greedy, (*http2.MetaHeadersFrame).StreamEnded); f.Fields[2].Value != "8" {
		t.Errorf("got %v", f.Fields)
	}
	greedy.sync()
	if held := server.budget.heldUnits.Load() * budgetUnitBytes; held < l.heldBytes || held > l.heldBytes+30_000 {
		t.Errorf("holding %d bytes", held)
	}
	greedy.call(1001, methodEcho, nil)
	greedy.expectStatus(1001, codes.ResourceExhausted)
	await(t, server.held).Reply(make([]byte, l.heldBytes))
	// This call has run, so it must not look refused.
	await(t, server.held).Reply([]byte("applied"))
	greedy.expectStatus(3, codes.Unavailable)
	checkEcho(t, dial(t, server.address, nil), randomBytes(1, 100_000))
}

func TestClientsThatDoNotReadAreNotRead(t *testing.T) {
	var frames bytes.Buffer
	s := newScript(&frames, nil)
	do(s.WriteSettings())
	// Each failure's trailers are as large as its request, and no window holds them back.
	const messageBytes = maxStatusBytes
	for id := range uint32(4 * maxUnreadBytes / messageBytes) {
		s.call(2*id+1, methodFail, []byte(strings.Repeat("~", messageBytes-3)+string(randomBytes(uint64(id), 3))))
	}

	// offer sends the frames on several connections. It returns how many bytes the server read in all, and how many of replies it then held.
	offer := func(l limits, connections int) (taken, held int64) {
		server := newTestServer(t, ServerOptions{}, l)
		var sent, received atomic.Int64
		var clients, sending sync.WaitGroup
		sending.Add(connections)
		for range connections {
			socket, serverSocket := net.Pipe()
			server.admit(serverSocket)
			clients.Go(func() {
				must(io.WriteString(socket, http2.ClientPreface))
				do(socket.SetWriteDeadline(time.Now().Add(300 * time.Millisecond)))
				n, _ := socket.Write(frames.Bytes())
				sent.Add(int64(n))
				sending.Done()
				sending.Wait()
				do(socket.SetReadDeadline(time.Now().Add(300 * time.Millisecond)))
				replies, _ := io.Copy(io.Discard, socket)
				received.Add(replies)
			})
		}
		clients.Wait()
		return sent.Load(), received.Load()
	}
	// The writer may be stuck with the limit and one read's worth, and as much again may wait for it.
	if taken, _ := offer(defaultLimits, 1); taken > 5*maxUnreadBytes/2 {
		t.Errorf("the server took %d bytes from one client", taken)
	}
	// Past its budget the server may read many calls and hold little, since a refusal is short.
	small := defaultLimits
	small.heldBytes = maxUnreadBytes
	if taken, held := offer(small, 10); held == 0 || held > 7*maxUnreadBytes {
		t.Errorf("with a small budget, the server took %d bytes from ten clients, and held %d of replies", taken, held)
	}
	// Those refusals stop it too, and much sooner than replies do within the budget.
	frames.Reset()
	s = newScript(&frames, nil)
	do(s.WriteSettings())
	for id := range uint32(maxUnreadBytes / frameHeaderBytes) {
		s.call(2*id+1, methodFail, []byte("~"))
	}
	small.heldBytes = 0
	if _, held := offer(small, 1); held == 0 || held > maxUnreadBytes/4 {
		t.Errorf("with no budget left, the server held %d bytes of refusals", held)
	}
}

func TestUnreadReplyIsDropped(t *testing.T) {
	l := defaultLimits
	l.stall = 10 * time.Millisecond
	server := startServer(t, ServerOptions{}, l)
	c := dialRaw(t, server.address)
	c.call(1, methodHold, nil)
	sent := make(chan bool, 1)
	await(t, server.held).ReplyOwned([][]byte{make([]byte, 1<<20)}, func() { sent <- true })
	await(t, sent)
	c.expectStatus(1, codes.Unavailable)
}

func expectHangUp(t *testing.T, socket net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, socket); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the server kept the connection")
	}
}

func TestSlowHandshakesAreCut(t *testing.T) {
	l := defaultLimits
	l.handshake = 20 * time.Millisecond
	for _, o := range []ServerOptions{{}, {TLS: mutualTLS()}} {
		server := startServer(t, o, l)
		for _, opening := range []string{"", "\x16\x03", "PRI * HT", http2.ClientPreface} {
			socket := dialSocket(t, server.address)
			_, _ = io.WriteString(socket, opening) // It may be too late already.
			expectHangUp(t, socket)
		}
	}
}

func TestConnectionLimit(t *testing.T) {
	l := defaultLimits
	l.connections = 1
	server := startServer(t, ServerOptions{}, l)
	first := dial(t, server.address, nil)
	if _, err := Dial(t.Context(), server.address, nil); err == nil {
		t.Error("a second connection was served")
	}
	checkEcho(t, first, nil)
	first.Close()
	eventually(t, "the server notices", func() bool { return server.budget.connections.Load() == 0 })
	checkEcho(t, dial(t, server.address, nil), nil)
}

func TestCallsThatCrossTheNoticeOfAShutdownAreServed(t *testing.T) {
	l := defaultLimits
	l.notice = time.Hour
	server := startServer(t, ServerOptions{}, l)
	c := dialRaw(t, server.address)
	c.sync()
	go server.Shutdown(t.Context())
	if f := readUntil[*http2.GoAwayFrame](c, nil); f.LastStreamID != maxStreamID || f.ErrCode != http2.ErrCodeNo {
		t.Fatalf("got %v", f)
	}
	c.call(1, methodEcho, []byte("late"))
	c.expectReply(1, []byte("late"))
}

func TestStreamsAfterGoAwayAreRefused(t *testing.T) {
	server := startPlainServer(t)
	c := dialRaw(t, server.address)
	c.call(1, methodHold, nil)
	call := await(t, server.held)
	go server.Shutdown(context.WithoutCancel(t.Context()))
	readUntil[*http2.GoAwayFrame](c, nil) // the notice
	if f := readUntil[*http2.GoAwayFrame](c, nil); f.LastStreamID != 1 || f.ErrCode != http2.ErrCodeNo {
		t.Fatalf("got %v", f)
	}
	c.call(3, methodHold, nil)
	if f := readUntil[*http2.RSTStreamFrame](c, nil); f.ErrCode != http2.ErrCodeRefusedStream || len(server.held) > 0 {
		t.Fatalf("got %v", f)
	}
	call.Reply([]byte("last"))
	c.expectReply(1, []byte("last"))
	expectHangUp(t, c.socket)
}
