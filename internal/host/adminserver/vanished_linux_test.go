package adminserver

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/keyspace.git/internal/wire/pause"
)

func TestAnAnswerThatTricklesEndsWhenItsCallerVanishes(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ended := make(chan error, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		err := EndIfVanished(r)
		for pause.For(r.Context(), 100*time.Millisecond) && t.Context().Err() == nil {
			_, _ = w.Write([]byte{'.'})
			_ = http.NewResponseController(w).Flush()
		}
		ended <- err
	}))
	server.Config.ConnContext = withConn
	server.Start()
	t.Cleanup(server.Close)
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	must(err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
	must(err)
	_, err = conn.Read(make([]byte, 1))
	must(err)
	raw, err := conn.(*net.TCPConn).SyscallConn()
	must(err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	must(raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	if errors.Is(err, unix.EPERM) && unix.Geteuid() != 0 {
		t.Skip("this kernel lets only root filter a TCP socket")
	}
	must(err)
	select {
	case err := <-ended:
		must(err)
	case <-time.After(6 * vanishedAfter):
		t.Error("the request goes on")
	}
}
