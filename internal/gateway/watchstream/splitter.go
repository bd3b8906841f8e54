package watchstream

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// MaxFrameBytes is the largest frame that client-go reads.
const MaxFrameBytes = 16 << 20

// ErrTooLarge is returned once a frame has passed MaxFrameBytes.
var ErrTooLarge = errors.New("the watch's event is larger than 16 MiB")

// A Splitter cuts a watch's body, which arrives in pieces of any size, into whole frames. It is not safe for concurrent use.
type Splitter struct {
	Encoding Encoding
	partial  []byte // the beginning of a frame whose end has yet to come
}

// Next takes the body's next bytes, and returns the first frame that they complete and the bytes after it, with which to call it again.
// If they complete none, it keeps a copy of them and returns no frame. A frame that came in one piece points into data, and any other is the caller's to keep.
func (s *Splitter) Next(data []byte) (frame, rest []byte, err error) {
	size := s.frameBytes(data)
	held := len(s.partial)
	switch {
	case size > MaxFrameBytes, size < 0 && held+len(data) > MaxFrameBytes:
		return nil, nil, ErrTooLarge
	case size < 0 || size > held+len(data):
		s.partial = append(s.partial, data...)
		return nil, nil, nil
	case held == 0:
		return data[:size], data[size:], nil
	}
	s.partial = append(s.partial, data[:size-held]...)
	frame, s.partial = s.partial, nil
	return frame, data[size-held:], nil
}

// Held returns the memory that an unfinished frame takes, in bytes. It is 0 between frames.
func (s *Splitter) Held() int { return cap(s.partial) }

// Reset gives up an unfinished frame, so that a new body may follow.
func (s *Splitter) Reset() (unfinished []byte) {
	unfinished, s.partial = s.partial, nil
	return unfinished
}

// frameBytes returns the size of the frame that begins with the bytes that are held and goes on with data, or -1 if those do not show it yet.
func (s *Splitter) frameBytes(data []byte) int {
	if s.Encoding == JSON {
		end := bytes.IndexByte(data, '\n')
		if end < 0 {
			return -1
		}
		return len(s.partial) + end + 1
	}
	var length [lengthBytes]byte
	known := copy(length[:], s.partial)
	known += copy(length[known:], data)
	if known < lengthBytes {
		return -1
	}
	return lengthBytes + int(binary.BigEndian.Uint32(length[:]))
}
