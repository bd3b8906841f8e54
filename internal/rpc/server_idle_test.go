package rpc

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestDetachedStreamOutlivesItsHandler(t *testing.T) {
	server := newTestServer(t, ServerOptions{}, defaultLimits)
	opened, changed := make(chan *Stream), make(chan struct{}, 10)
	server.Stream("/test/Idle", func(s *Stream) error {
		s.Detach(func() { changed <- struct{}{} })
		opened <- s
		return nil
	})
	listener := listen()
	go func() { _ = server.Serve(listener) }()
	client := must(dial(t, listener.Addr().String(), nil).NewStream(t.Context(), "/test/Idle"))
	s := await(t, opened)
	if _, ok, err := s.TryRecv(); ok || err != nil {
		t.Fatalf("before any message: %v, %v", ok, err)
	}

	do(client.Send([]byte("ping")))
	await(t, changed)
	if message, _, err := s.TryRecv(); string(message) != "ping" {
		t.Fatalf("got %q, %v", message, err)
	}

	message, sent := randomBytes(1, 10_000), 0
	for ; s.TrySend(message); sent++ {
	}
	if sent == 0 || sent*len(message) > streamWindow {
		t.Errorf("%d messages went to a client that does not read", sent)
	}

	client.CloseSend()
	await(t, changed)
	if _, _, err := s.TryRecv(); !errors.Is(err, io.EOF) {
		t.Fatalf("after the last message: %v", err)
	}
	s.End(status.Error(codes.NotFound, "done"))
	await(t, changed)
	for range sent {
		if !bytes.Equal(must(client.Recv()), message) {
			t.Fatal("a message was damaged")
		}
	}
	if _, err := client.Recv(); status.Code(err) != codes.NotFound {
		t.Fatalf("ended with %v", err)
	}
}
