package link

import (
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/klauspost/compress/s2"
)

// A write of this size is compressed, on a connection that packs. Less fits a packet or two as it is.
const (
	minPackBytes = 4 << 10
	maxPackBytes = 16 << 20
)

// packs reports whether large writes are worth compressing. Between machines the network costs more for a byte than
// S2 does. Raft's entries and snapshots are compressed already.
func packs(socket net.Conn, purpose Purpose) bool {
	local, _, _ := net.SplitHostPort(socket.LocalAddr().String())
	remote, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	return (purpose == Writes || purpose == Feed) && local != remote
}

// pack returns frames as one pack, built in buf, or as they are if that gains little.
func pack(frames []byte, buf *[]byte) []byte {
	if len(frames) < minPackBytes || len(frames) > maxPackBytes {
		return frames
	}
	*buf = appendFrame((*buf)[:0], 0, func(b []byte) []byte {
		b = slices.Grow(b, s2.MaxEncodedLen(len(frames)))
		return b[:len(b)+len(s2.Encode(b[len(b):cap(b)], frames))]
	})
	if len(*buf) > len(frames)*7/8 {
		return frames
	}
	return *buf
}

// unpack makes a pack's frames the reader's input, in place of any earlier pack's.
func (f *frameReader) unpack(block []byte) error {
	if size, err := s2.DecodedLen(block); err != nil || size > maxPackBytes {
		return fmt.Errorf("%w: a pack has a bad length", ErrBadFrame)
	}
	frames, err := s2.Decode(f.buf[:cap(f.buf)], block)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadFrame, err)
	}
	*f = frameReader{source: io.MultiReader(), limit: maxPackBytes, buf: frames, end: len(frames)}
	return nil
}
