package gateway

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/apicall"
)

// At a shutdown a watch is ended every watchSpacing, or faster if that would take over longestDrain.
const (
	watchSpacing = 500 * time.Microsecond
	longestDrain = 30 * time.Second
)

// watches can end all the watches under way, which would not end by themselves.
type watches struct {
	open   atomic.Int64
	ending context.Context
	end    context.CancelFunc
	spread time.Duration // set before ending ends
}

func newWatches() *watches {
	ending, end := context.WithCancel(context.Background())
	return &watches{ending: ending, end: end}
}

// begin has endAll cancel a watch.
func (s *watches) begin(cancel func()) (done func()) {
	s.open.Add(1)
	forget := context.AfterFunc(s.ending, func() { time.AfterFunc(rand.N(s.spread+1), cancel) })
	return func() {
		forget()
		s.open.Add(-1)
	}
}

// endAll returns the time over which it will end them, so that they do not all begin again at once.
func (s *watches) endAll() time.Duration {
	s.spread = min(time.Duration(s.open.Load())*watchSpacing, longestDrain)
	s.end()
	return s.spread
}

// endsCleanly reports whether an answer must end cleanly, whatever has cut it short. client-go then resumes the watch, as it
// does when it loses its own connection. A stream that was reset would make it list again.
func (r *request) endsCleanly(status int) bool {
	return r.Kind == apicall.Watch && status == http.StatusOK
}

// A watchBody ends cleanly.
type watchBody struct{ io.ReadCloser }

func (b watchBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil {
		err = io.EOF
	}
	return n, err
}
