package h2

import (
	"cmp"
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A response is a stream's http.ResponseWriter. It queues frames, and writes only when it must, so a small answer takes one write.
// It adds no header, and takes the headers as they are when the body begins.
type response struct {
	*handler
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
	w.conn.out.flush()
}

func (w *response) queueHeadLocked(status int, last bool) {
	if w.err != nil {
		return
	}
	if w.header.Get("Connection") == "close" { // as in net/http
		w.header.Del("Connection")
		w.conn.goAwayLocked()
	}
	w.conn.out.headers(w.id, last, statusField(status), FieldsOf(w.header))
}

// FieldsOf leaves out any header that HTTP cannot carry.
func FieldsOf(header http.Header) []Field {
	fields := make([]Field, 0, len(header))
	for name, values := range header {
		for _, value := range values {
			if httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value) {
				fields = append(fields, Field{Name: strings.ToLower(name), Value: value})
			}
		}
	}
	return fields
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
		if n = len(p) - len(c.sendLocked(w.id, &w.credit, p[n:], false)); n < len(p) {
			w.changed.Wait()
		}
	}
	return n, w.err
}

func (w *response) Flush() {
	w.conn.mu.Lock()
	defer w.conn.mu.Unlock()
	w.beginLocked(false)
	w.conn.out.flush()
}

func (w *response) finishLocked() {
	switch trailers := w.trailers(); {
	case len(trailers) > 0:
		w.beginLocked(false)
		w.conn.out.headers(w.id, true, FieldsOf(trailers))
	case w.begun:
		w.conn.out.data(w.id, nil, true)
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
