package link

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"example.com/keyspace.git/internal/wire/version"
)

func payloadOf(p []byte) func([]byte) []byte {
	return func(b []byte) []byte { return append(b, p...) }
}

// connect returns both ends of a connection, or the dialer's error.
func connect(t *testing.T, check func(Hello) error) (dialer, listener *Conn, err error) {
	t.Helper()
	l, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	accepted := make(chan *Conn, 1)
	go func() {
		var conn *Conn
		if socket, err := l.Accept(); err == nil {
			conn, _, _ = Accept(socket, nil, check)
		}
		accepted <- conn
	}()
	dialer, err = Dial(t.Context(), l.Addr().String(), nil, Hello{Cluster: "c", Shard: "s", To: 2, From: 1, Purpose: Raft})
	if listener = <-accepted; err == nil {
		t.Cleanup(dialer.Close)
		t.Cleanup(listener.Close)
	}
	return dialer, listener, err
}

func acceptAll(Hello) error { return nil }

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	dialer, listener, err := connect(t, acceptAll)
	if err != nil {
		t.Fatal(err)
	}
	random := rand.NewChaCha8([32]byte{1})
	var sent [][]byte
	for _, size := range []int{0, 1, minReadBytes, 3, 2 * hugeReadBytes, 7, busyReadBytes, 0, 100} {
		p := make([]byte, size)
		_, _ = random.Read(p)
		sent = append(sent, p)
		dialer.Send(Kind(len(sent)), payloadOf(p))
	}
	for i, want := range sent {
		kind, got, err := listener.Receive()
		if err != nil || kind != Kind(i+1) || !bytes.Equal(got, want) {
			t.Fatalf("frame %d: kind %d, %d bytes, error %v; want %d bytes", i, kind, len(got), err, len(want))
		}
	}
}

func TestKeptFramesOutlastLaterOnes(t *testing.T) {
	dialer, listener, err := connect(t, acceptAll)
	if err != nil {
		t.Fatal(err)
	}
	random := rand.NewChaCha8([32]byte{2})
	var sent, kept [][]byte
	for range 3 {
		for _, size := range []int{largeFrameBytes, 5, 1<<20 - 2, 1 << 20, largeFrameBytes, largeFrameBytes - 1, 0} {
			p := make([]byte, size)
			_, _ = random.Read(p)
			sent = append(sent, p)
		}
	}
	go func() {
		for i, p := range sent {
			_ = dialer.QueueLarge(1, payloadOf([]byte{byte(i)}), p) // a failure shows below
			dialer.Flush()
		}
	}()
	kept = make([][]byte, len(sent))
	for range sent {
		_, payload, err := listener.Receive()
		if err != nil {
			t.Fatal(err)
		}
		kept[payload[0]], _ = listener.Keep(payload[1:])
	}
	for i := range sent {
		if !bytes.Equal(kept[i], sent[i]) {
			t.Errorf("frame %d of %d bytes has changed", i, len(sent[i]))
		}
	}
}

func TestRefusalReachesTheDialer(t *testing.T) {
	var heard Hello
	_, _, err := connect(t, func(h Hello) error {
		heard = h
		return errors.New("wrong cluster")
	})
	if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "wrong cluster") {
		t.Errorf("Dial returned %v", err)
	}
	if want := (Hello{Cluster: "c", Shard: "s", To: 2, From: 1, Purpose: Raft, Version: version.Newest}); heard != want {
		t.Errorf("the listener heard %+v", heard)
	}
}

func TestAConnectionHasTheNewestVersionOfBothBuilds(t *testing.T) {
	from := func(oldest, newest version.Number) (Hello, error) {
		b := Hello{}.append(nil)
		b[1+len(magic)], b[2+len(magic)] = byte(newest), byte(oldest)
		return parseHello(b)
	}
	if h, err := from(version.Newest, version.Newest+1); err != nil || h.Version != version.Newest {
		t.Errorf("the next build gets version %d: %v", h.Version, err)
	}
	if _, err := from(98, 99); err == nil || !strings.Contains(err.Error(), "cluster versions 98 to 99") {
		t.Errorf("a much later build gets %v", err)
	}
	if _, err := from(40, 8); err == nil || !strings.Contains(err.Error(), "cluster version 8,") { // it sends one number
		t.Errorf("a build of protocol 8 gets %v", err)
	}
}

func TestHangUpShowsBehindUnreadFrames(t *testing.T) {
	dialer, listener, err := connect(t, acceptAll)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := dialer.Writer(1).Write([]byte("unread")); err != nil {
		t.Fatal(err)
	}
	if listener.HungUp() {
		t.Fatal("an open connection looks hung up")
	}
	dialer.Close()
	for deadline := time.Now().Add(10 * time.Second); !listener.HungUp(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the hang-up never showed")
		}
	}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	frame := appendFrame(nil, 1, payloadOf([]byte("payload")))
	for bit := range 8 * len(frame) {
		damaged := bytes.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		reader := frameReader{source: bytes.NewReader(damaged), limit: maxFrameBytes}
		if _, _, err := reader.next(); !errors.Is(err, ErrBadFrame) && !errors.Is(err, io.EOF) {
			t.Fatalf("bit %d: %v", bit, err)
		}
	}
}

// Whatever the reader accepts must be exactly the frames that the input starts with.
func FuzzFrameReader(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, 0, Hello{Cluster: "c"}.append), 2, payloadOf(nil)))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{source: iotest.HalfReader(bytes.NewReader(input)), limit: maxFrameBytes}
		var again []byte
		for kind, payload, err := reader.next(); err == nil; kind, payload, err = reader.next() {
			again = appendFrame(again, kind, payloadOf(payload))
			_, _ = parseHello(payload)
		}
		if !bytes.HasPrefix(input, again) || len(reader.buf) > 4*len(input)+minReadBytes {
			t.Fatalf("accepted %x with a buffer of %d bytes", again, len(reader.buf))
		}
	})
}
