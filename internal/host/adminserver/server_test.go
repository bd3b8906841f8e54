package adminserver

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestProfilesStayOnTheMachine(t *testing.T) {
	handler := guard(nil, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for _, test := range []struct {
		from, path string
		want       int
	}{
		{"127.0.0.1:5", "/debug/pprof/heap", http.StatusOK},
		{"192.0.2.7:5", "/debug/pprof/heap", http.StatusForbidden},
		{"192.0.2.7:5", "/metrics", http.StatusOK},
	} {
		request, reply := httptest.NewRequest(http.MethodGet, test.path, nil), httptest.NewRecorder()
		request.RemoteAddr = test.from
		if handler.ServeHTTP(reply, request); reply.Code != test.want {
			t.Errorf("%s from %s: status %d", test.path, test.from, reply.Code)
		}
	}
}

func TestAWebPageCannotReachLoopbackUnderItsOwnName(t *testing.T) {
	server, err := Serve("127.0.0.1:0", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	for name, want := range map[string]int{
		"127.0.0.1:5": http.StatusOK, "[::1]:5": http.StatusOK, "localhost:5": http.StatusOK, "": http.StatusOK,
		"page.example:5": http.StatusForbidden, "page.example": http.StatusForbidden,
	} {
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		request, reply := httptest.NewRequestWithContext(ctx, http.MethodGet, "/state", nil), httptest.NewRecorder()
		request.Host = name
		if server.Handler.ServeHTTP(reply, request); reply.Code != want {
			t.Errorf("%s: status %d", name, reply.Code)
		}
	}
}

// The gateway serves these to every user of its machine.
func TestTheRoutesOfAnyProcessHaveNoProfiles(t *testing.T) {
	routes, _ := Routes()
	for path, want := range map[string]int{"/metrics": http.StatusOK, "/debug/pprof/goroutine": http.StatusNotFound} {
		answer := httptest.NewRecorder()
		if routes.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)); answer.Code != want {
			t.Errorf("%s gave %d, want %d", path, answer.Code, want)
		}
	}
}
