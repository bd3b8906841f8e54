package h2

import (
	"errors"
	"math"
	"net/http"

	"golang.org/x/net/http2"
)

// handle takes the result of parsing a frame, and returns an error that ends the connection.
func (c *Conn) handle(frame http2.Frame, err error) error {
	c.mu.Lock()
	defer c.unlock()
	if err == nil {
		err = c.receiveLocked(frame)
	}
	if failure, ok := errors.AsType[http2.StreamError](err); ok {
		c.lastID, err = max(c.lastID, failure.StreamID), nil
		c.resetLocked(failure)
	}
	return err
}

func (c *Conn) receiveLocked(frame http2.Frame) error {
	h := frame.Header()
	needsStream := h.Type == http2.FrameData || h.Type == http2.FrameRSTStream || h.Type == http2.FrameWindowUpdate
	if needsStream && h.StreamID > c.lastID {
		return errProtocol
	}
	if f, ok := frame.(*http2.RSTStreamFrame); ok {
		c.endLocked(http2.StreamError{StreamID: h.StreamID, Code: f.ErrCode})
	}
	return c.frameLocked(c, frame)
}

func (c *Conn) headersLocked(b *headerBlock) error {
	defer headerBlocks.Put(b)
	switch {
	case b.id%2 == 0:
		return errProtocol
	case b.tooLarge && b.id > c.lastID:
		return c.refuseTooLargeLocked(b)
	case b.malformed:
		if c.headers.lost {
			c.goAwayLocked()
		}
		return malformed(b.id)
	case b.id <= c.lastID && b.last && b.pseudo == 0:
		return c.dataLocked(b.id, nil, 0, true) // a request's trailers mean nothing to an apiserver
	case b.id <= c.lastID:
		return errProtocol
	}
	c.lastID = b.id
	// Streams that were reset count while they are worked on, so a client cannot start more by resetting them. They get some slack.
	if c.leaving || len(c.streams) >= 2*mostStreams {
		return http2.StreamError{StreamID: b.id, Code: http2.ErrCodeRefusedStream}
	}
	head, ok := headOf(b)
	if !ok {
		return malformed(b.id)
	}
	s := &Stream{conn: c, id: b.id, in: inbound{window: Window, owed: head.Length}}
	if 0 <= head.Length && head.Length <= Window {
		s.taker = c.options.Take(head)
	}
	if s.taker == nil && !s.startHandlerLocked(head, b.last) {
		return malformed(b.id)
	}
	c.streams[b.id] = s
	return s.receiveLocked(nil, 0, b.last)
}

// refuseTooLargeLocked answers 431. If no later headers can be decoded, the client must take its next requests to a new connection.
// Those that are under way go on.
func (c *Conn) refuseTooLargeLocked(b *headerBlock) error {
	c.lastID = b.id
	if c.leaving {
		return http2.StreamError{StreamID: b.id, Code: http2.ErrCodeRefusedStream}
	}
	c.out.headers(b.id, true, statusField(http.StatusRequestHeaderFieldsTooLarge))
	if c.headers.lost {
		c.goAwayLocked()
	}
	if b.last {
		return nil
	}
	return http2.StreamError{StreamID: b.id, Code: http2.ErrCodeNo} // which stops the body
}

func malformed(id uint32) error { return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol} }

// dataLocked drops the data of a stream which has ended, since it may have been on its way.
func (c *Conn) dataLocked(id uint32, data []byte, used int, last bool) error {
	if s := c.streams[id]; s != nil && s.err == nil {
		return s.receiveLocked(data, used, last)
	}
	return nil
}

// widenLocked leaves it to the end of the turn to resume the stream.
func (c *Conn) widenLocked(id uint32, by int64) error {
	if s := c.streams[id]; s != nil {
		if s.credit += by; c.firstSendWindow+s.credit > math.MaxInt32 {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeFlowControl}
		}
	}
	return nil
}

func (c *Conn) resetLocked(why http2.StreamError) {
	queued(c.framer.WriteRSTStream(why.StreamID, why.Code))
	c.endLocked(why)
}

func (c *Conn) endLocked(why http2.StreamError) {
	if s := c.streams[why.StreamID]; s != nil {
		s.endLocked(why)
	}
}
