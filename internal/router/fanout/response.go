package fanout

import (
	"sync"

	"example.com/keyspace.git/internal/wire/etcdwire"
)

const (
	// noWatchID marks a refusal, or a progress notice for every watch of the stream.
	noWatchID = -1
	// fragmentBytes of events leave room for the other fields under etcd's 2 MiB.
	fragmentBytes = 2<<20 - 128
)

// A response is a WatchResponse but for its events.
type response struct {
	hub                         *Hub // supplies the header; without one, Client.Header does
	revision, id, compacted     int64
	created, canceled, fragment bool
	reason                      string
}

func (r response) append(b []byte, to *Client) []byte {
	if r.hub != nil {
		b = r.hub.options.Header(b, r.revision)
	} else {
		b = to.Header(b, r.revision)
	}
	b = etcdwire.AppendInt(b, 2, r.id)
	b = appendFlag(b, 3, r.created)
	b = appendFlag(b, 4, r.canceled)
	b = etcdwire.AppendInt(b, 5, r.compacted)
	b = etcdwire.AppendBytes(b, 6, []byte(r.reason))
	return appendFlag(b, 7, r.fragment)
}

func appendFlag(b []byte, field byte, set bool) []byte {
	if set {
		return etcdwire.AppendInt(b, field, 1)
	}
	return b
}

// send sends a response that has no events.
func (s *stream) send(r response) {
	e := encoders.Get().(*encoder)
	defer e.release()
	e.flush(s, r)
}

// An encoder gathers one message as parts: slices of pages, and small pieces of its own.
// Streams borrow one for each message, so an idle stream has no buffer.
type encoder struct {
	runs   []run
	parts  [][]byte // parts[0] is for the fields before the events
	pieces []byte
	pages  []*page // of which those are slices
	size   int     // of the events gathered
	kept   bool    // the connection refers to the runs' pages, so they are left to the collector
}

var encoders = sync.Pool{New: func() any { return &encoder{parts: make([][]byte, 1)} }}

func (e *encoder) release() {
	for _, r := range e.runs {
		if !e.kept {
			r.page.release()
		}
	}
	clear(e.runs)
	clear(e.pages)
	e.runs, e.pages, e.kept = e.runs[:0], e.pages[:0], false
	encoders.Put(e)
}

// sendEvents sends the events of e.runs that pass the watcher's filters, and reports whether there were any.
func (e *encoder) sendEvents(w *watcher, through int64) bool {
	r := response{hub: w.hub, id: w.id, revision: through}
	for _, run := range e.runs {
		run = run.strippedFor(w)
		p := run.page
		if len(e.pages) == 0 || e.pages[len(e.pages)-1] != p {
			e.pages = append(e.pages, p)
		}
		// The events from kept up to the current one go out as they are.
		kept := run.lo
		for i := run.lo; i < run.hi; i++ {
			m := &p.marks[i]
			if m.deleted && w.noDelete || !m.deleted && w.noPut {
				e.addEvents(p, kept, i)
				kept = i + 1
				continue
			}
			if w.fragment && e.size+p.offset(i) > p.offset(kept) && e.size+p.offset(i+1)-p.offset(kept) > fragmentBytes {
				e.addEvents(p, kept, i)
				kept = i
				fragment := r
				fragment.fragment = true
				e.flush(w.stream, fragment)
			}
			if m.hasPrev && !w.wantsPrev(m.revision) {
				e.addEvents(p, kept, i)
				kept = i + 1
				raw, _ := p.stretch(i, i+1)
				e.addWithoutPrev(raw)
			}
		}
		e.addEvents(p, kept, run.hi)
	}
	if e.size == 0 {
		return false
	}
	e.flush(w.stream, r)
	return true
}

// addEvents adds those of a page from lo up to hi.
func (e *encoder) addEvents(p *page, lo, hi int32) {
	for lo < hi {
		var part []byte
		part, lo = p.stretch(lo, hi)
		e.add(part)
	}
}

func (e *encoder) add(part []byte) {
	if len(part) > 0 {
		e.parts, e.size = append(e.parts, part), e.size+len(part)
	}
}

func (e *encoder) addWithoutPrev(raw []byte) {
	event, _, _ := etcdwire.NextEvent(raw) // newPage has parsed it once
	start := len(e.pieces)
	e.pieces = event.AppendHeadWithoutPrev(e.pieces)
	e.add(e.pieces[start:])
	e.add(event.KV)
}

// flush sends r with the events gathered.
func (e *encoder) flush(s *stream, r response) {
	start := len(e.pieces)
	e.pieces = r.append(e.pieces, &s.client)
	e.parts[0] = e.pieces[start:]
	s.room -= len(e.parts[0]) + e.size
	if s.conn.Post(e.parts...) {
		e.kept, e.pieces = true, nil
		for _, p := range e.pages {
			p.pin(s.conn, e.size)
		}
	}
	clear(e.parts)
	e.parts, e.pieces, e.size = e.parts[:1], e.pieces[:0], 0
}

// pin counts the page's memory against a connection that has kept part of it, unless the message's own size stands for that.
func (p *page) pin(conn Stream, messageBytes int) {
	bytes := 0
	for _, b := range p.pieces.Blocks {
		bytes += len(b.Memory)
	}
	if bytes > 2*messageBytes {
		for _, b := range p.pieces.Blocks {
			conn.Pin(b.Memory)
		}
	}
}
