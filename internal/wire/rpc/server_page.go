package rpc

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/status"
)

const (
	pagesPerConn = 64
	// pageWorkBytes is what a page is taken to hold until its handler is done. Gathering metrics takes about that.
	pageWorkBytes = 1 << 20
)

// A page is a plain HTTP request on an HTTP/2 connection, and the http.ResponseWriter for it.
// curl, probes and some gRPC clients all offer both versions of HTTP, so only a request shows which is asking.
type page struct {
	stream
	conn    *serverConn
	request *http.Request
	// hasLength says that missingBytes began at the request's content-length.
	hasLength bool
	// handling says that the handler is at work, so the page is retired after it, not when the stream closes.
	handling bool
	// lastProgress is what dropStalledReplies last saw.
	lastProgress Progress

	header http.Header
	code   int
	body   bytes.Buffer
}

// openPageLocked returns nil if the headers are not those of a page, or if the connection has no room for one.
func (c *serverConn) openPageLocked(id uint32, h *headers) (s *stream, full bool) {
	if c.server.options.HTTP == nil || h.isGRPC {
		return nil, false
	}
	if _, isMethod := c.server.handlers[h.path]; isMethod && h.method == http.MethodPost {
		return nil, false
	}
	if c.pages >= pagesPerConn || c.fullLocked() {
		return nil, true
	}
	request, err := http.NewRequestWithContext(c.server.stopping, h.method, h.path, http.NoBody)
	if err != nil {
		return nil, false
	}
	c.pages++
	p := &page{conn: c, request: request, header: http.Header{}, code: http.StatusOK}
	p.openLocked(&c.t, id, p)
	p.missingBytes, err = strconv.Atoi(h.length)
	p.plain, p.hasLength = true, err == nil
	p.accountLocked(streamOverheadBytes + len(h.path) + pageWorkBytes)
	return &p.stream, false
}

func (p *page) Header() http.Header         { return p.header }
func (p *page) WriteHeader(code int)        { p.code = code }
func (p *page) Write(b []byte) (int, error) { return p.body.Write(b) }

// endedLocked starts the handler.
func (p *page) endedLocked() {
	if p.hasLength && p.missingBytes != 0 {
		p.resetLocked(http2.ErrCodeProtocol, nil)
		return
	}
	p.handling = true
	p.conn.server.running.Go(func() {
		p.conn.server.options.HTTP.ServeHTTP(p, p.request)
		p.t.mu.Lock()
		defer p.t.unlock()
		if p.handling = false; p.closed {
			p.retireLocked()
		} else {
			p.respondLocked()
		}
	})
}

func (p *page) retireLocked() {
	p.conn.pages--
	p.conn.retireLocked(&p.stream)
}

func (p *page) respondLocked() {
	if p.releaseLocked(pageWorkBytes); !p.t.keepsRepliesLocked() {
		p.abortLocked(statusNotRead)
		return
	}
	empty := p.body.Len() == 0 || p.request.Method == http.MethodHead
	var flags http2.Flags
	if empty {
		flags = http2.FlagHeadersEndStream
	}
	start := p.t.beginHeadersLocked(p.id, flags)
	p.t.fieldLocked(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(p.code)})
	for name := range p.header {
		value := p.header.Get(name) // a redirect's is as long as the client likes
		p.t.fieldLocked(hpack.HeaderField{Name: strings.ToLower(name), Value: value[:min(len(value), maxStatusBytes)]})
	}
	p.t.endHeadersLocked(start)
	if empty {
		p.closeLocked(nil)
		return
	}
	p.lastMessage = true
	p.accountLocked(p.body.Cap())
	p.conn.watchStallsLocked()
	p.queueDataLocked(p.body.Len(), [][]byte{p.body.Bytes()})
}

func (p *page) messageLocked([]byte)           {}
func (p *page) sentLocked()                    { p.closeLocked(nil) }
func (p *page) abortLocked(why *status.Status) { p.resetLocked(http2.ErrCodeCancel, why) }
func (p *page) notify()                        {}

func (p *page) closedLocked(*status.Status) {
	if !p.handling {
		p.retireLocked()
	}
}
