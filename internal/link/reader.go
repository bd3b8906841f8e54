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
// that have really arrived, never with the length that a header claims.
type frameReader struct {
	source     io.Reader
	limit      int // of one frame
	buf        []byte
	start, end int // buf[start:end] is unread
}

func (f *frameReader) next() (Kind, []byte, error) {
	if err := f.need(headerBytes); err != nil {
		return 0, nil, err
	}
	size := int(binary.LittleEndian.Uint32(f.buf[f.start:]))
	if size == 0 || size > f.limit {
		return 0, nil, fmt.Errorf("%w: length %d", ErrBadFrame, size)
	}
	if err := f.need(headerBytes + size); err != nil {
		return 0, nil, err
	}
	frame := f.buf[f.start : f.start+headerBytes+size]
	f.start += len(frame)
	body := frame[headerBytes:]
	if crc32.Checksum(body, castagnoli) != binary.LittleEndian.Uint32(frame[4:]) {
		return 0, nil, fmt.Errorf("%w: wrong checksum", ErrBadFrame)
	}
	return Kind(body[0]), body[1:], nil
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
		f.makeRoom()
		read, err := f.source.Read(f.buf[f.end:])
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
