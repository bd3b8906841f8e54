package fleet

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"sync"
)

// An attempt is what became of the latest requests of one watch. client-go hides the refusals that it sends again after.
// It is safe for concurrent use.
type attempt struct {
	mu      sync.Mutex
	server  string
	failure string // "" if the last answer was a success, or none has come
}

type attemptKey struct{}

// follow returns a context whose requests are noted, if they pass a notingTransport.
func (a *attempt) follow(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(context.WithValue(ctx, attemptKey{}, a), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.server = got.Conn.RemoteAddr().String()
	}})
}

func (a *attempt) note(answer *http.Response, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case err != nil:
		_, why := Judge(err)
		a.failure = "failed with " + why
	case answer.StatusCode != http.StatusOK:
		a.failure = "refused with " + answer.Status
	default:
		a.failure = ""
	}
}

func (a *attempt) latest() (server, failure string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.server, a.failure
}

type notingTransport struct{ http.RoundTripper }

func (t notingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := t.RoundTripper.RoundTrip(r)
	if a, followed := r.Context().Value(attemptKey{}).(*attempt); followed {
		a.note(answer, err)
	}
	return answer, err
}

// WrappedRoundTripper lets client-go reach the sockets.
func (t notingTransport) WrappedRoundTripper() http.RoundTripper { return t.RoundTripper }
