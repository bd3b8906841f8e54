package h2

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"

	"example.com/keyspace.git/internal/gateway/poll"
)

const patience = 30 * time.Second

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A server refuses /refused, has takers echo /taken and hold /taken/held,
// holds /held until its stream ends and /stuck until the test does, and echoes the rest.
type server struct {
	t       testing.TB
	address string
	running atomic.Int64 // handlers and connections
	last    atomic.Pointer[Conn]
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.running.Add(1)
	defer s.running.Add(-1)
	switch r.URL.Path {
	case "/held":
		<-r.Context().Done()
	case "/stuck":
		<-s.t.Context().Done()
	case "/endless":
		for err := error(nil); err == nil; {
			_, err = w.Write(make([]byte, 10_000))
		}
	case "/hurried":
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(10 * time.Millisecond))
		_, err := io.ReadAll(r.Body)
		fmt.Fprint(w, err)
	case "/trailers":
		w.Header().Set("Trailer", "Sum")
		fmt.Fprint(w, r.Header.Get("Cookie"))
		w.Header().Set("Sum", "1")
		w.Header().Set(http.TrailerPrefix+"Late", "2")
	default:
		_, _ = io.Copy(w, r.Body)
	}
}

func (s *server) take(head Head) Taker {
	switch head.URI {
	case "/refused":
		return Refusal{RetryAfter: "2"}
	case "/taken", "/taken/held":
		s.running.Add(1)
		return &taker{server: s, holds: head.URI != "/taken"}
	default:
		return nil
	}
}

type taker struct {
	*server
	holds  bool
	stream *Stream
}

func (t *taker) Arrived(s *Stream, body []byte) {
	if t.stream = s; !t.holds {
		s.Answer(http.StatusOK, nil, body)
	}
}

func (t *taker) Sent(int)  {}
func (t *taker) Gone()     { t.stream.Abort() }
func (t *taker) Released() { t.running.Add(-1) }

func serve(t testing.TB, patience time.Duration) *server {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	s := &server{t: t, address: listener.Addr().String()}
	o := Options{Handler: s, MostHeaderBytes: 64 << 10, Patience: patience, Log: slog.Default(), Take: s.take, Closed: func() { s.running.Add(-1) }}
	loops, err := poll.Start(t.Context(), 2)
	check(t, err)
	go func() {
		for tcp, err := listener.Accept(); err == nil; tcp, err = listener.Accept() {
			s.running.Add(1)
			socket := &poll.Socket{Conn: tcp}
			c := New(t.Context(), socket, socket, o)
			s.last.Store(c)
			if loops.Adopt(socket, c) != nil {
				c.Closed()
			}
		}
	}()
	return s
}

func (s *server) await(running int64) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); s.running.Load() != running; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("%d handlers and connections run, want %d", s.running.Load(), running)
		}
	}
}

func (s *server) client() *http.Client {
	var two http.Protocols
	two.SetUnencryptedHTTP2(true)
	return &http.Client{Timeout: patience, Transport: &http.Transport{
		Protocols: &two, MaxConnsPerHost: 1, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 20_000, MaxReceiveBufferPerConnection: 70_000},
	}}
}

// A raw client sends what frames it likes.
type raw struct {
	*http2.Framer
	t      testing.TB
	socket net.Conn
}

func (s *server) raw() *raw {
	socket, err := net.Dial("tcp", s.address)
	check(s.t, err)
	s.t.Cleanup(func() { socket.Close() })
	check(s.t, socket.SetDeadline(time.Now().Add(patience)))
	fmt.Fprint(socket, http2.ClientPreface)
	r := &raw{http2.NewFramer(socket, socket), s.t, socket}
	r.ReadMetaHeaders, r.AllowIllegalWrites = hpack.NewDecoder(tableBytes, nil), true
	check(s.t, r.WriteSettings())
	return r
}

func (r *raw) post(id uint32, path string, ended bool, headers ...string) {
	var block bytes.Buffer
	for _, header := range append([]string{":method POST", ":scheme https", ":path " + path}, headers...) {
		name, value, _ := strings.Cut(header, " ")
		_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: name, Value: value})
	}
	_ = r.WriteHeaders(http2.HeadersFrameParam{StreamID: id, EndStream: ended})
	for block.Len() > 0 {
		next := block.Next(frameBytes)
		_ = r.WriteContinuation(id, block.Len() == 0, next)
	}
}

func (r *raw) send(id uint32, ended bool, text string) { _ = r.WriteData(id, ended, []byte(text)) }

// expect reads the next frames, but for those about settings and windows.
func (r *raw) expect(want ...string) {
	r.t.Helper()
	for len(want) > 0 {
		frame, err := r.ReadFrame()
		got := "end"
		switch f := frame.(type) {
		case *http2.SettingsFrame, *http2.WindowUpdateFrame:
			continue
		case *http2.MetaHeadersFrame:
			got = fmt.Sprint(f.StreamID, " ", f.PseudoValue("status"))
		case *http2.DataFrame:
			got = fmt.Sprintf("%d %q", f.StreamID, f.Data())
		case *http2.RSTStreamFrame:
			got = fmt.Sprint(f.StreamID, f.ErrCode)
		case *http2.GoAwayFrame:
			got = fmt.Sprint("away ", f.LastStreamID, f.ErrCode)
		case *http2.PingFrame:
			got = "pong"
		}
		if got != want[0] || os.IsTimeout(err) {
			r.t.Fatalf("got %.100s (%v), want %s", got, err, want[0])
		}
		want = want[1:]
	}
}

func (r *raw) ping() {
	r.t.Helper()
	check(r.t, r.WritePing(false, [8]byte{}))
	r.expect("pong")
}

func TestStreamsOfAllSizesShareAConnection(t *testing.T) {
	s := serve(t, patience)
	client := s.client()
	var all sync.WaitGroup
	for i := range 60 {
		all.Go(func() {
			sent, path, want := strings.Repeat(fmt.Sprint(i, ","), 1+i*i*i/4), []string{"/", "/taken"}[i%2], "200"
			if i%3 == 0 && len(sent) <= Window {
				path, want = "/refused", "4292"
			} else {
				want += sent
			}
			response, err := client.Post("http://"+s.address+path, "", strings.NewReader(sent))
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			if body, err := io.ReadAll(response.Body); fmt.Sprint(response.StatusCode, response.Header.Get("Retry-After"), string(body)) != want {
				t.Errorf("%d bytes to %s got %s, %d bytes and %v", len(sent), path, response.Status, len(body), err)
			}
		})
	}
	all.Wait()
}

func TestCookiesAndTrailers(t *testing.T) {
	s := serve(t, patience)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+s.address+"/trailers", nil)
	check(t, err)
	request.Header.Set("Cookie", "a=1; b=2")
	response, err := s.client().Do(request)
	check(t, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); fmt.Sprint(string(body), response.Trailer) != "a=1; b=2map[Late:[2] Sum:[1]]" {
		t.Fatal(string(body), response.Trailer, err)
	}
}

func TestFramesGetTheirAnswers(t *testing.T) {
	s := serve(t, patience)
	for name, play := range map[string]func(*raw){
		"a refusal waits for the body": func(r *raw) {
			r.post(1, "/refused", false, "content-length 1")
			r.ping()
			r.send(1, true, "a")
			r.expect("1 429")
		},
		"a request that comes with its reset is dropped": func(r *raw) {
			var both bytes.Buffer
			held := &raw{Framer: http2.NewFramer(&both, nil)}
			held.post(1, "/taken", true)
			check(r.t, held.WriteRSTStream(1, http2.ErrCodeCancel))
			_, err := both.WriteTo(r.socket)
			check(r.t, err)
			r.post(3, "/taken", true)
			r.expect("3 200")
		},
		"bad headers fail only their request": func(r *raw) {
			id := uint32(1)
			for _, header := range []string{"upgrade websocket", "connection close", "te gzip", "Capital a", "content-length -1", "content-length 1", "a \r\n", ":path /"} {
				r.post(id, "/", true, header)
				r.expect(fmt.Sprint(id, " PROTOCOL_ERROR"))
				id += 2
			}
			r.post(id, "/", true)
			r.expect(fmt.Sprint(id, " 200"))
		},
		"a body has its stated length": func(r *raw) {
			r.post(1, "/held", false, "content-length 2")
			r.send(1, true, "a")
			r.post(3, "/held", false, "content-length 2")
			r.send(3, false, "abc")
			r.expect("1 PROTOCOL_ERROR", "3 PROTOCOL_ERROR")
		},
		"a body keeps to its window": func(r *raw) {
			r.post(1, "/held", false)
			for range 4 {
				r.send(1, false, strings.Repeat("a", frameBytes))
			}
			r.expect("1 FLOW_CONTROL_ERROR")
		},
		"an answer keeps to its window": func(r *raw) {
			_ = r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
			r.post(1, "/", false, "expect 100-continue")
			r.expect("1 100")
			r.send(1, true, "abcd")
			r.expect("1 200", `1 "a"`)
			_ = r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3})
			r.expect(`1 "bc"`)
			_ = r.WriteWindowUpdate(1, 9)
			r.expect(`1 "d"`, `1 ""`)
		},
		"a taker's answer keeps to its window": func(r *raw) {
			_ = r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
			r.post(1, "/taken", false, "content-length 3")
			r.send(1, true, "abc")
			r.expect("1 200", `1 "a"`)
			_ = r.WriteWindowUpdate(1, 9)
			r.expect(`1 "bc"`)
		},
		"a frame may come a byte at a time": func(r *raw) {
			var frame bytes.Buffer
			_ = http2.NewFramer(&frame, nil).WritePing(false, [8]byte{})
			for frame.Len() > 0 {
				_, _ = r.socket.Write(frame.Next(1))
				time.Sleep(time.Millisecond)
			}
			r.expect("pong")
		},
		"headers have a limit": func(r *raw) {
			r.post(1, "/", true, slices.Repeat([]string{"a " + strings.Repeat("a", 1000)}, 70)...)
			r.expect("1 431")
			_ = r.WriteHeaders(http2.HeadersFrameParam{StreamID: 3})
			for range 2 * (64 << 10) / frameHeaderBytes {
				_ = r.WriteContinuation(3, false, nil)
			}
			r.expect("away 1 PROTOCOL_ERROR", "end")
		},
		"a path that is too long to decode fails only its request": func(r *raw) {
			r.post(1, "/", false)
			r.post(3, "/"+strings.Repeat("~", 300<<10), false)
			r.post(5, "/", true)
			r.send(1, true, "a")
			r.expect("3 431", "away 3 NO_ERROR", "3 NO_ERROR", "5 REFUSED_STREAM", "1 200", `1 "a"`, `1 ""`, "end")
		},
		"a slow body misses its deadline": func(r *raw) {
			r.post(1, "/hurried", false)
			r.expect("1 200", `1 "i/o timeout"`, `1 ""`, "1 NO_ERROR")
		},
		"an ID is used once": func(r *raw) {
			r.post(3, "/held", true)
			r.post(1, "/", true)
			r.expect("away 3 PROTOCOL_ERROR", "end")
		},
		"handlers of reset streams count": func(r *raw) {
			for id := uint32(1); id < 4*mostStreams; id += 2 {
				r.post(id, "/stuck", true)
				_ = r.WriteRSTStream(id, http2.ErrCodeCancel)
			}
			r.post(9999, "/", true)
			r.expect("9999 REFUSED_STREAM")
		},
		"going away finishes what has begun": func(r *raw) {
			r.post(1, "/", false)
			r.ping()
			s.last.Load().GoAway()
			r.post(3, "/", true)
			r.send(1, true, "a")
			r.expect("away 1 NO_ERROR", "3 REFUSED_STREAM", "1 200", `1 "a"`, `1 ""`, "end")
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := s.raw()
			r.t = t
			play(r)
		})
	}
}

func TestClientsThatAreIdleOrDoNotReadAreDropped(t *testing.T) {
	s := serve(t, 500*time.Millisecond)
	idle, deaf, watching := s.raw(), s.raw(), s.raw()
	watching.post(1, "/held", true)
	check(t, deaf.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}))
	check(t, deaf.WriteWindowUpdate(0, 1<<30))
	deaf.post(1, "/endless", true)
	watching.post(3, "/taken", false, "content-length 1")
	watching.expect("3 CANCEL")
	idle.expect("away 0 NO_ERROR", "end")
	s.await(2)
	watching.ping()
}

func TestNoFramesLeaveAnythingBehind(t *testing.T) {
	s := serve(t, patience)
	rapid.Check(t, func(t *rapid.T) {
		r, next := s.raw(), uint32(1)
		r.ping()
		for range rapid.IntRange(0, 100).Draw(t, "frames") {
			id, size := (next-2*rapid.Uint32Range(1, 3).Draw(t, "age"))%next, rapid.SampledFrom([]uint32{1, 0, 100, frameBytes}).Draw(t, "size")
			switch ended := rapid.Bool().Draw(t, "ended"); rapid.IntRange(0, 7).Draw(t, "kind") {
			case 0, 1:
				r.post(next, rapid.SampledFrom([]string{"/", "/refused", "/held", "/endless", "/trailers", "/taken", "/taken/held"}).Draw(t, "path"), ended, fmt.Sprint("content-length ", size))
				next += 2
			case 2, 3:
				r.send(id, ended, strings.Repeat("a", int(size)))
			case 4:
				_ = r.WriteRSTStream(id, http2.ErrCodeCancel)
			case 5:
				_ = r.WriteWindowUpdate(id, size<<16)
			case 6:
				_ = r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: size})
			case 7:
				_ = r.WriteRawFrame(http2.FrameType(rapid.ByteMax(10).Draw(t, "type")), http2.Flags(rapid.Byte().Draw(t, "flags")), id, rapid.SliceOf(rapid.Byte()).Draw(t, "bytes"))
			}
		}
		_ = r.socket.(*net.TCPConn).CloseWrite()
		_, _ = io.Copy(io.Discard, r.socket)
		r.socket.Close()
		s.await(0)
	})
}

func TestCommonNamesAreSentByTheirPlaces(t *testing.T) {
	for name := range staticNames {
		block := appendText(appendName(nil, name), "a")
		fields, err := hpack.NewDecoder(0, nil).DecodeFull(block)
		if err != nil || len(block) > 4 || len(fields) != 1 || fields[0].Name != name || fields[0].Value != "a" {
			t.Errorf("%s is sent as %x, and read as %v, %v", name, block, fields, err)
		}
	}
}
