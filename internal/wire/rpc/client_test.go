package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// These tests run the client against grpc-go's server, which is what etcd uses.

func TestClientCallsOfEverySizeAtOnce(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		_, address := startReference(t, config)
		checkEchoesAtOnce(t, dial(t, address, config))
	})
}

func checkEchoesAtOnce(t *testing.T, conn *Conn) {
	var bodies [][]byte
	var results []<-chan outcome
	for i := range 3000 {
		size := i % 900
		if i%100 == 0 {
			size = awkwardSizes[i/100%len(awkwardSizes)]
		}
		bodies = append(bodies, randomBytes(uint64(i), size))
		results = append(results, begin(t, conn, methodEcho, bodies[i], patience+time.Duration(i)))
	}
	for i, result := range results {
		if got := await(t, result); got.status != nil || !bytes.Equal(got.reply, bodies[i]) {
			t.Fatalf("call %d of %d bytes: got %d bytes, %v", i, len(bodies[i]), len(got.reply), got.status)
		}
	}
}

func TestClientReportsStatuses(t *testing.T) {
	_, address := startReference(t, nil, grpc.MaxRecvMsgSize(1000))
	conn := dial(t, address, nil)
	for _, message := range []string{"plain", "plain", "100% naïve+\n", ""} {
		if got := await(t, begin(t, conn, methodFail, []byte(message), 0)).status; got.Code() != codes.NotFound || got.Message() != message {
			t.Errorf("got %v, want NotFound: %q", got, message)
		}
	}
	// The server answers while most of this request is still unsent.
	if got := await(t, begin(t, conn, methodEcho, make([]byte, 8<<20), 0)).status; got.Code() != codes.ResourceExhausted {
		t.Errorf("oversized request: %v", got)
	}
	checkEcho(t, conn, []byte("still usable"))
}

func TestClientTimeoutsInAnyOrder(t *testing.T) {
	_, address := startReference(t, nil)
	conn := dial(t, address, nil)
	long := begin(t, conn, methodHang, nil, time.Hour)
	start := time.Now()
	later, sooner := begin(t, conn, methodHang, nil, 60*time.Millisecond), begin(t, conn, methodHang, nil, 20*time.Millisecond)
	for _, result := range []<-chan outcome{sooner, later} {
		if got := await(t, result).status; got.Code() != codes.DeadlineExceeded {
			t.Errorf("got %v", got)
		}
	}
	if waited := time.Since(start); waited < 60*time.Millisecond {
		t.Errorf("timed out after only %v", waited)
	}
	conn.Close()
	if got := await(t, long).status; got.Code() != codes.Unavailable {
		t.Errorf("after Close: %v", got)
	}
	if conn.Go(methodEcho, nil, 0, nil) || conn.Err() == nil {
		t.Error("a closed connection took a call")
	}
}

func TestClientKeepsToTheServersStreamLimit(t *testing.T) {
	_, address := startReference(t, nil, grpc.MaxConcurrentStreams(1))
	conn := dial(t, address, nil)
	stream := must(conn.NewStream(t.Context(), methodMirror))
	if _, err := conn.NewStream(t.Context(), methodMirror); !errors.Is(err, ErrBusy) {
		t.Fatalf("second stream: %v", err)
	}
	stream.Close()
	checkEcho(t, conn, nil)
}

func TestClientStream(t *testing.T) {
	_, address := startReference(t, nil)
	checkMirror(t, must(dial(t, address, nil).NewStream(t.Context(), methodMirror)))
}

func TestEachTakesMessagesOldAndNewInOrder(t *testing.T) {
	const messages = 2000
	stream := must(dial(t, startPlainServer(t).address, nil).NewStream(t.Context(), methodMirror))
	got := make(chan []byte, messages)
	for i := range uint64(messages) {
		if do(stream.Send(randomBytes(i, 10))); i == messages/2 {
			stream.Each(func(message []byte) { got <- message })
		}
	}
	for i := range uint64(messages) {
		if !bytes.Equal(await(t, got), randomBytes(i, 10)) {
			t.Fatalf("message %d is out of place", i)
		}
	}
	stream.CloseSend()
	if err := stream.Wait(); !errors.Is(err, io.EOF) {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestOnlyAReusedMessageIsOverwritten(t *testing.T) {
	stream := must(dial(t, startPlainServer(t).address, nil).NewStream(t.Context(), methodMirror))
	kept := map[int][]byte{}
	for i := range 3 * len(awkwardSizes) {
		sent := randomBytes(uint64(i), awkwardSizes[i%len(awkwardSizes)])
		do(stream.Send(sent))
		if got := must(stream.Recv()); !bytes.Equal(got, sent) {
			t.Fatalf("message %d differs", i)
		} else if i%2 == 0 {
			stream.Reuse(got)
		} else {
			kept[i] = got
		}
	}
	for i, message := range kept {
		if !bytes.Equal(message, randomBytes(uint64(i), len(message))) {
			t.Errorf("message %d has changed", i)
		}
	}
}

func checkMirror(t *testing.T, stream *ClientStream) {
	go func() {
		for i, size := range awkwardSizes {
			body := randomBytes(uint64(i), size)
			if err := stream.Send(body[:size/3], nil, body[size/3:]); err != nil {
				t.Error(err)
			}
		}
		stream.CloseSend()
	}()
	for i, size := range awkwardSizes {
		if got, err := stream.Recv(); err != nil || !bytes.Equal(got, randomBytes(uint64(i), size)) {
			t.Fatalf("message of %d bytes: got %d, %v", size, len(got), err)
		}
	}
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Fatalf("at the end: %v", err)
	}
}

func TestClientStreamEndsWithItsContext(t *testing.T) {
	_, address := startReference(t, nil)
	ctx, cancel := context.WithCancel(t.Context())
	stream := must(dial(t, address, nil).NewStream(ctx, methodMirror))
	time.AfterFunc(time.Millisecond, cancel)
	if _, err := stream.Recv(); status.Code(err) != codes.Canceled {
		t.Fatal(err)
	}
}

func TestClientFinishesItsStreamsAfterGoAway(t *testing.T) {
	server, address := startReference(t, nil)
	conn := dial(t, address, nil)
	stream := must(conn.NewStream(t.Context(), methodMirror))
	checkEcho(t, conn, nil)
	go server.GracefulStop()
	eventually(t, "the client hears", func() bool { return errors.Is(conn.Err(), ErrGoingAway) })
	if conn.Go(methodEcho, nil, 0, nil) {
		t.Error("took a call after GOAWAY")
	}
	checkMirror(t, stream)
}

func TestDialGivesUpOnASilentServer(t *testing.T) {
	l := listen()
	defer func() { _ = l.Close() }()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := Dial(ctx, l.Addr().String(), nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
}
