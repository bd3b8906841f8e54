package link

import (
	"bytes"
	"math/rand/v2"
	"net"
	"testing"
	"time"
)

// Each frame is sent on a quiet connection, so from the sender's own goroutine, until the peer's buffers are full and one is cut.
func TestSendingToAPeerThatDoesNotReadNeitherBlocksNorReorders(t *testing.T) {
	dialer, listener, err := connect(t, acceptAll)
	if err != nil {
		t.Fatal(err)
	}
	_ = dialer.socket.(*net.TCPConn).SetWriteBuffer(32 << 10)
	source, sent := rand.NewChaCha8([32]byte{3}), make([][]byte, 400)
	for i := range sent {
		sent[i] = make([]byte, mostHurriedBytes/2+i)
		_, _ = source.Read(sent[i])
		dialer.Send(1, payloadOf(sent[i]))
		time.Sleep(2 * quietAfter)
	}
	for i, want := range sent {
		if _, got, err := listener.Receive(); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("frame %d differs: %v", i, err)
		}
	}
}
