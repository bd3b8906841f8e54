package upstream

import (
	"net/http"
	"time"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
)

// A relayedWatch is the state of a Relay that watches. Only the calls of its h2.Receiver use it.
//
// An apiserver's history begins at its own start, so one that has restarted says "too old resource version" to a watch that another could serve.
// An informer would list again. So if that is a watch's first event, the gateway holds it back, and asks one other apiserver.
// The caller has had only the head of the first answer by then, and gets the body of the second.
type relayedWatch struct {
	began    time.Time // or zero, until the caller has the head
	format   [2]string // of the body, by that head
	flowing  bool      // the caller has had some of the body, or its length
	expiry   []byte    // the body that is held back, until another apiserver has taken the watch
	repeated bool
	moving   bool // it will soon be ended, so that it resumes at another apiserver
}

// mostExpiryBytes is far more than such an event has.
const mostExpiryBytes = 4 << 10

func formatOf(fields []h2.Field) [2]string {
	return [2]string{h2.Value(fields, "content-type"), h2.Value(fields, "content-encoding")}
}

func (r *Relay) watchBegan(status int, fields []h2.Field, last bool) {
	w := &r.watch
	switch {
	case !w.repeated:
		w.began, w.format = time.Now(), formatOf(fields)
		w.flowing = h2.Value(fields, "content-length") != "" // which another body would not have
		r.Receiver.Began(status, fields, last)
	case last:
		r.Receiver.Received(w.expiry, true)
	case status == http.StatusOK && formatOf(fields) == w.format:
		w.expiry = nil
	default:
		r.Cancel() // and its end passes the expiry on
	}
}

func (r *Relay) watchReceived(data []byte, last bool) {
	w := &r.watch
	if !w.repeated && !w.flowing && (w.expiry != nil || apicall.BeginsExpired(data)) {
		w.expiry = append(w.expiry, data...)
	}
	switch {
	case w.expiry == nil:
		w.flowing = true
		r.moveIfSurplus()
		r.Receiver.Received(data, last)
	case last:
		r.repeatWatch()
	case len(w.expiry) > mostExpiryBytes:
		r.Cancel() // and its end passes the expiry on
	}
}

// repeatWatch asks the ready apiserver that has most of this gateway's watches, and so has likely run for longest.
func (r *Relay) repeatWatch() {
	var best *Server
	for _, o := range r.set.servers {
		if o != r.Server && o.General && o.Ready() && (best == nil || o.Watches() > best.Watches()) {
			best = o
		}
	}
	if best == nil || r.watch.repeated {
		r.Receiver.Received(r.watch.expiry, true)
		return
	}
	r.watch.repeated = true
	r.startAt(best)
}
