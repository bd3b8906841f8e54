package link

import (
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A write of this size is compressed, on a connection that packs. Less fits a packet or two as it is.
const (
	minPackBytes = 4 << 10
	maxPackBytes = 16 << 20
)

// Both are made at first use, since most processes never need them, and fail only on a bad option.
var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(256<<10))
		return e
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxPackBytes))
		return d
	})
)

// packs reports whether large writes are worth compressing. Between machines the network costs more for a byte than
// zstd does. Raft's entries are compressed already, but with no entropy coding, which takes off a fifth.
func packs(socket net.Conn, purpose Purpose) bool {
	local, _, _ := net.SplitHostPort(socket.LocalAddr().String())
	remote, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	return purpose != Snapshots && local != remote
}

// pack returns frames as one pack, built in buf, or as they are if that gains little.
func pack(frames []byte, buf *[]byte) []byte {
	if len(frames) < minPackBytes || len(frames) > maxPackBytes {
		return frames
	}
	*buf = appendFrame((*buf)[:0], 0, func(b []byte) []byte {
		return packer().EncodeAll(frames, b)
	})
	if len(*buf) > len(frames)*7/8 {
		return frames
	}
	return *buf
}

// unpack makes a pack's frames the reader's input, in place of any earlier pack's.
func (f *frameReader) unpack(block []byte) error {
	frames, err := unpacker().DecodeAll(block, f.buf[:0])
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadFrame, err)
	}
	*f = frameReader{source: io.MultiReader(), limit: maxPackBytes, buf: frames, end: len(frames)}
	return nil
}
