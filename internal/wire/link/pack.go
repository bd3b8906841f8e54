package link

import (
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
)

// A pack is frames as one S2 block. Values have mostly been packed already, so what it saves is keys and framing.
const (
	minPackBytes = 4 << 10 // less fits a packet or two as it is
	maxPackBytes = 16 << 20
)

// packs reports whether large writes are worth compressing. Between machines the network costs
// more for a byte than packing does. Entries and snapshots are compressed where they are made, and changes are brief.
func packs(c *Conn, purpose Purpose) bool {
	return purpose != Snapshots && purpose != Raft && purpose != Feed && c.remote
}

// pack returns frames as one frame that holds a pack, built in buf, or as they are if that gains little.
func pack(frames []byte, buf *[]byte) []byte {
	if len(frames) < minPackBytes || len(frames) > maxPackBytes {
		return frames
	}
	*buf = appendFrame((*buf)[:0], 0, func(b []byte) []byte { return appendPack(b, frames) })
	if len(*buf) > len(frames)*15/16 {
		return frames
	}
	return *buf
}

func appendPack(b, frames []byte) []byte {
	b = slices.Grow(b, s2.MaxEncodedLen(len(frames)))
	return b[:len(b)+len(s2.Encode(b[len(b):cap(b)], frames))]
}

// unpack makes a pack's frames the reader's input, in place of any earlier pack's.
func (f *frameReader) unpack(pack []byte) error {
	if size, err := s2.DecodedLen(pack); err != nil || size > maxPackBytes {
		return fmt.Errorf("%w: a pack has a bad length", ErrBadFrame)
	}
	frames, err := s2.Decode(f.buf[:cap(f.buf)], pack)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadFrame, err)
	}
	*f = frameReader{source: io.MultiReader(), limit: maxPackBytes, buf: frames, end: len(frames)}
	return nil
}
