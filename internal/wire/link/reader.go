package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// ErrBadFrame is returned by Receive for bytes that no peer of ours would send.
var ErrBadFrame = errors.New("link: bad frame")

const (
	minReadBytes  = 4 << 10
	busyReadBytes = 512 << 10 // a buffer that reads keep filling grows to this
	hugeReadBytes = 8 << 20   // a buffer past this is dropped after its frame
)

// A frameReader cuts a byte stream into frames. Its buffer grows with the bytes
// that have really arrived. The length that a header claims earns a Buffer at most.
type frameReader struct {
	source     io.Reader
	limit      int // of one frame
	buf        []byte
	start, end int     // buf[start:end] is unread
	large      *Buffer // holds the last frame that was not buf's, unless it was taken
	afterLarge bool    // so the next frame may be large too, and little of it should pass through buf
}

func (f *frameReader) next() (Kind, []byte, error) {
	if err := f.need(headerBytes); err != nil {
		return 0, nil, err
	}
	size := int(binary.LittleEndian.Uint32(f.buf[f.start:]))
	if size == 0 || size > f.limit {
		return 0, nil, fmt.Errorf("%w: length %d", ErrBadFrame, size)
	}
	sum := binary.LittleEndian.Uint32(f.buf[f.start+4:])
	body, err := f.body(size)
	if err != nil {
		return 0, nil, err
	}
	if crc32.Checksum(body, castagnoli) != sum {
		return 0, nil, fmt.Errorf("%w: wrong checksum", ErrBadFrame)
	}
	return Kind(body[0]), body[1:], nil
}

// body consumes the frame whose header is next, and returns what follows that header.
func (f *frameReader) body(size int) ([]byte, error) {
	arrived := f.buf[f.start+headerBytes : f.end]
	if f.afterLarge = len(arrived) < size && size >= largeFrameBytes && size <= maxBufferBytes; f.afterLarge {
		f.large.Recycle()
		f.large, f.start, f.end = newBuffer(size), 0, 0
		body := f.large.b[:size]
		if _, err := io.ReadFull(f.source, body[copy(body, arrived):]); err != nil {
			return nil, fmt.Errorf("link: %w", err)
		}
		return body, nil
	}
	if err := f.need(headerBytes + size); err != nil {
		return nil, err
	}
	f.start += headerBytes + size
	return f.buf[f.start-size : f.start], nil
}

// more reports whether a whole frame other than a ping is next in the buffer.
func (f *frameReader) more() bool {
	unread := f.buf[f.start:f.end]
	return len(unread) > headerBytes && unread[headerBytes] != 0 &&
		len(unread)-headerBytes >= int(binary.LittleEndian.Uint32(unread))
}

// need reads until n bytes are unread.
func (f *frameReader) need(n int) error {
	for f.end-f.start < n {
		f.large.Recycle()
		f.large = nil
		f.makeRoom()
		room := f.buf[f.end:]
		if f.afterLarge {
			room = room[:min(len(room), minReadBytes)]
		}
		read, err := f.source.Read(room)
		f.end += read
		if err != nil && f.end-f.start < n {
			return fmt.Errorf("link: %w", err)
		}
	}
	return nil
}

// makeRoom moves what is unread to the front of a buffer with space behind it.
func (f *frameReader) makeRoom() {
	unread, size := f.buf[f.start:f.end], len(f.buf)
	switch {
	case len(unread) == size, f.end == size && size < busyReadBytes:
		f.buf = make([]byte, max(minReadBytes, 2*size))
	case size > hugeReadBytes && len(unread) < busyReadBytes/2 && f.start > 0:
		f.buf = make([]byte, busyReadBytes)
	case f.start == 0:
		return
	}
	f.start, f.end = 0, copy(f.buf, unread)
}
