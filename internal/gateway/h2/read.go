package h2

import (
	"errors"
	"io"
	"math"

	"golang.org/x/net/http2"
)

const (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// read handles frames until the connection ends, and reports whether and how the client has broken the protocol.
func (c *Conn) read() (code http2.ErrCode, broken bool) {
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.socket, preface); err != nil || string(preface) != http2.ClientPreface {
		return http2.ErrCodeProtocol, err == nil
	}
	var err error
	for err == nil {
		err = c.handle(c.framer.ReadFrame())
	}
	if errors.Is(err, http2.ErrFrameTooLarge) {
		return http2.ErrCodeFrameSize, true
	}
	failure, broken := errors.AsType[http2.ConnectionError](err)
	return http2.ErrCode(failure), broken
}

// handle takes the result of reading a frame, and returns an error that ends the connection.
func (c *Conn) handle(frame http2.Frame, err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		err = c.frameLocked(frame)
	}
	if failure, ok := errors.AsType[http2.StreamError](err); ok {
		c.lastID, err = max(c.lastID, failure.StreamID), nil
		c.resetLocked(failure)
	}
	for c.out.flushLocked(); c.out.holdsLocked(2 * mostQueuedBytes); {
		c.out.advanceLocked()
	}
	return err
}

func (c *Conn) frameLocked(frame http2.Frame) error {
	h := frame.Header()
	needsStream := h.Type == http2.FrameData || h.Type == http2.FrameRSTStream || h.Type == http2.FrameWindowUpdate
	if needsStream && h.StreamID > c.lastID {
		return errProtocol
	}
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.headersLocked(f)
	case *http2.DataFrame:
		if c.unreturned += h.Length; c.unreturned > connectionWindow/2 {
			queued(c.framer.WriteWindowUpdate(0, c.unreturned))
			c.unreturned = 0
		}
		return c.bodyLocked(h.StreamID, f.Data(), int(h.Length), f.StreamEnded())
	case *http2.WindowUpdateFrame:
		return c.widenLocked(h.StreamID, int64(f.Increment))
	case *http2.RSTStreamFrame:
		c.endLocked(http2.StreamError{StreamID: h.StreamID, Code: f.ErrCode})
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return c.settingsLocked(f)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			queued(c.framer.WritePing(true, f.Data))
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *Conn) headersLocked(f *http2.MetaHeadersFrame) error {
	id := f.StreamID
	switch {
	case id%2 == 0:
		return errProtocol
	case id <= c.lastID && f.StreamEnded() && len(f.PseudoFields()) == 0:
		return c.bodyLocked(id, nil, 0, true) // a request's trailers mean nothing to an apiserver
	case id <= c.lastID:
		return errProtocol
	}
	c.lastID = id
	// Handlers of streams that were reset count too, so a client cannot start more by resetting them. They get some slack.
	if c.leaving || len(c.streams)+len(c.refused) >= 2*mostStreams {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	head, ok := headOf(f)
	if !ok {
		return malformed(id)
	}
	if 0 < head.length && head.length <= Window {
		// The answer waits for the body's end. A client that got it sooner would reset the stream, which costs both sides more.
		if retryAfter := c.options.Screen(head.method, head.uri, head.authorization); retryAfter != "" {
			c.refused[id] = retryAfter
			return nil
		}
	}
	request, ok := head.request(f.RegularFields())
	if !ok {
		return malformed(id)
	}
	c.startLocked(id, request, f.StreamEnded())
	return nil
}

func malformed(id uint32) error { return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol} }

// bodyLocked takes data that has used so much of its stream's window. It drops that of a stream which has ended, since it may have been on its way.
func (c *Conn) bodyLocked(id uint32, data []byte, used int, last bool) error {
	if s := c.streams[id]; s != nil && s.err == nil {
		return s.receiveLocked(data, used, last)
	}
	if retryAfter, ok := c.refused[id]; ok && last {
		delete(c.refused, id)
		b := newBlock()
		b.add(":status", "429")
		b.add("retry-after", retryAfter)
		b.queueLocked(c, id, true)
	}
	return nil
}

func (c *Conn) settingsLocked(f *http2.SettingsFrame) error {
	window := c.firstSendWindow
	err := f.ForeachSetting(func(s http2.Setting) error {
		if s.ID == http2.SettingInitialWindowSize {
			window = int64(s.Val)
		}
		return s.Valid()
	})
	if err != nil {
		return err
	}
	for id := range c.streams {
		if c.widenLocked(id, window-c.firstSendWindow) != nil {
			return errFlowControl
		}
	}
	c.firstSendWindow = window
	queued(c.framer.WriteSettingsAck())
	return nil
}

func (c *Conn) widenLocked(id uint32, by int64) error {
	if s := c.streams[id]; s != nil {
		if s.sendWindow += by; s.sendWindow > math.MaxInt32 {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeFlowControl}
		}
		s.changed.Broadcast()
	} else if id == 0 {
		if c.sendWindow <= 0 {
			for _, s := range c.streams {
				s.changed.Broadcast()
			}
		}
		if c.sendWindow += by; c.sendWindow > math.MaxInt32 {
			return errFlowControl
		}
	}
	return nil
}

func (c *Conn) resetLocked(why http2.StreamError) {
	queued(c.framer.WriteRSTStream(why.StreamID, why.Code))
	c.endLocked(why)
}

func (c *Conn) endLocked(why http2.StreamError) {
	delete(c.refused, why.StreamID)
	if s := c.streams[why.StreamID]; s != nil {
		s.endLocked(why)
	}
}
