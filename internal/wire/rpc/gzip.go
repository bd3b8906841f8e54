package rpc

import (
	"bytes"
	"compress/gzip"
	"io"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const gzipEncoding = "gzip"

var gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

// inflate returns a received message as it was before compression. A small one can
// take milliseconds, during which the connection's replies must flow, so t.mu must not be held.
func (s *stream) inflate(message []byte) ([]byte, *status.Status) {
	if !s.gzipped {
		return message, nil
	}
	compressed, message := message[0] != 0, message[1:]
	if !compressed {
		return message, nil
	}
	reader, limit := gzipReaders.Get().(*gzip.Reader), s.t.maxMessageBytes
	defer gzipReaders.Put(reader)
	err := reader.Reset(bytes.NewReader(message))
	if err == nil {
		message, err = io.ReadAll(io.LimitReader(reader, int64(limit)+1))
	}
	switch {
	case err != nil:
		return nil, status.Newf(codes.Internal, "grpc: failed to decompress the message: %v", err)
	case len(message) > limit:
		return nil, status.Newf(codes.ResourceExhausted, "grpc: received message after decompression larger than max %d", limit)
	}
	return message, nil
}

// inflateBody reports false if it has answered the call instead.
func (c *Call) inflateBody() bool {
	body, failure := c.inflate(c.body)
	if failure == nil {
		c.t.mu.Lock()
		if c.body = body; c.t.takesRequestsLocked() {
			c.accountLocked(len(body))
		} else {
			failure = TooManyRequests
		}
		c.t.unlock()
	}
	if failure != nil {
		c.Fail(failure, 0)
	}
	return failure == nil
}

// inflateReceived ends the stream if a message that it has received cannot be inflated.
func (s *Stream) inflateReceived(message []byte) ([]byte, error) {
	message, failure := s.inflate(message)
	if failure != nil {
		s.Abort(failure.Err())
	}
	return message, failure.Err()
}
