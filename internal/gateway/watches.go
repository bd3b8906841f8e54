package gateway

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/front"
	"example.com/keyspace.git/internal/gateway/resume"
	"example.com/keyspace.git/internal/gateway/room"
)

const (
	// At a shutdown a watch is ended every watchSpacing, or faster if that would take over longestDrain.
	watchSpacing = 500 * time.Microsecond
	longestDrain = 30 * time.Second
	// A caller that is sent away has goAwayLead to hear of that. Its watches then end over leastSpread or more, so that they share its next connection.
	goAwayLead, leastSpread = 100 * time.Millisecond, time.Second
)

// watches ends the watches of callers that are sent away, which would not end by themselves.
type watches struct {
	open  atomic.Int64
	drain atomic.Int64 // the time.Duration over which a shutdown ends them
}

// begin has a watch canceled soon after its peer is sent away.
func (s *watches) begin(peer *front.Peer, cancel func()) (done func()) {
	s.open.Add(1)
	peer.Watches.Add(1)
	earliestEnd := time.Now().Add(apicall.ShortestWatch)
	forget := context.AfterFunc(peer.Leaving, func() {
		spread := max(leastSpread, time.Duration(s.drain.Load()))
		time.AfterFunc(max(goAwayLead, time.Until(earliestEnd))+rand.N(spread), cancel)
	})
	return func() {
		forget()
		peer.Watches.Add(-1)
		s.open.Add(-1)
	}
}

// planDrain comes before all peers are sent away. It returns the time over which their watches will end, so that they do not all begin again at once.
func (s *watches) planDrain() time.Duration {
	drain := min(time.Duration(s.open.Load())*watchSpacing, longestDrain)
	s.drain.Store(int64(drain))
	return drain
}

// endsCleanly reports whether an answer must end cleanly when it is cut short, as far as package resume finds that safe. client-go then resumes the watch, as it
// does when it loses its own connection. A stream that was reset would make it list again.
func (r *request) endsCleanly(status int) bool {
	return r.Kind == apicall.Watch && status == http.StatusOK
}

// A watchBody is that of a watch through net/http.
type watchBody struct {
	io.ReadCloser
	held *unreadBytes
}

func (r *handled) watchBody(response *http.Response) watchBody {
	held := &unreadBytes{room: r.room, claim: r.answerClaim(room.UnreadWatch)}
	return watchBody{resume.ForCallerToResume(r.path+"?"+r.query, response, held.hold), held}
}

func (b watchBody) Close() error {
	b.held.close()
	return b.ReadCloser.Close()
}
