package adminapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestACallWithNoDeadlineLastsOnlyWhileItsServerAnswers(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		probed, released := make(chan struct{}, 100), make(chan struct{})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case hangs:
				<-released
			case r.Method == http.MethodGet:
				probed <- struct{}{}
				http.NotFound(w, r) // any answer is a sign of life
			default:
				for range 3 {
					select {
					case <-probed:
					case <-released:
					}
				}
			}
		}))
		client, err := OpenLocal(nil, nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		client.probeEvery = 500 * time.Millisecond
		ended := make(chan error, 1)
		go func() { ended <- client.Post(t.Context(), server.Listener.Addr().String(), "/work", nil, nil) }()
		select {
		case err := <-ended:
			if (err != nil) != hangs || hangs && !strings.Contains(err.Error(), "stopped answering") {
				t.Errorf("with hangs=%v, got %v", hangs, err)
			}
		case <-time.After(30 * time.Second):
			t.Errorf("with hangs=%v, the call does not end", hangs)
		}
		close(released)
		server.Close()
	}
}
