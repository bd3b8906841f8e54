package h2

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A response is a stream's http.ResponseWriter. It queues frames, and writes only when it must, so a small answer takes one write.
// It adds no header, and takes the headers as they are when the body begins.
type response struct {
	*stream
	header   http.Header
	status   int
	begun    bool
	bodiless bool
}

func (w *response) Header() http.Header { return w.header }

func (w *response) WriteHeader(status int) {
	if w.status != 0 || w.begun {
		return
	}
	if status >= http.StatusOK {
		w.status = status
		return
	}
	w.conn.mu.Lock()
	defer w.conn.mu.Unlock()
	w.queueHeadLocked(status, false)
	w.conn.out.drainLocked()
}

func (w *response) queueHeadLocked(status int, last bool) {
	if w.err != nil {
		return
	}
	b := newBlock()
	b.add(":status", strconv.Itoa(status))
	b.addAll(w.header)
	b.queueLocked(w.conn, w.id, last)
}

func (w *response) beginLocked(last bool) {
	if !w.begun {
		w.begun = true
		w.queueHeadLocked(cmp.Or(w.status, http.StatusOK), last)
	}
}

func (w *response) Write(p []byte) (n int, err error) {
	if w.bodiless {
		return len(p), nil
	}
	c := w.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for w.beginLocked(false); n < len(p) && w.err == nil; {
		switch size := min(int64(len(p)-n), frameBytes, w.sendWindow, c.sendWindow); {
		case c.out.holdsLocked(mostQueuedBytes), size <= 0 && c.out.holdsLocked(1):
			c.out.advanceLocked()
		case size <= 0:
			w.changed.Wait()
		default:
			queued(c.framer.WriteData(w.id, false, p[n:][:size]))
			n, w.sendWindow, c.sendWindow = n+int(size), w.sendWindow-size, c.sendWindow-size
		}
	}
	return n, w.err
}

func (w *response) Flush() {
	w.conn.mu.Lock()
	defer w.conn.mu.Unlock()
	w.beginLocked(false)
	w.conn.out.flushLocked()
}

func (w *response) finishLocked() {
	switch trailers := w.trailers(); {
	case len(trailers) > 0:
		w.beginLocked(false)
		b := newBlock()
		b.addAll(trailers)
		b.queueLocked(w.conn, w.id, true)
	case w.begun:
		queued(w.conn.framer.WriteData(w.id, true, nil))
	default:
		w.beginLocked(true)
	}
}

// trailers finds those that a handler has set in either of net/http's ways.
func (w *response) trailers() (found http.Header) {
	for name, values := range w.header {
		name, marked := strings.CutPrefix(name, http.TrailerPrefix)
		if marked || httpguts.HeaderValuesContainsToken(w.header["Trailer"], name) {
			if found == nil {
				found = http.Header{}
			}
			found[name] = values
		}
	}
	return found
}
