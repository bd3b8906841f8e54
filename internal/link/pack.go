package link

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"

	"keyspace/internal/codec"
)

// A pack is frames as one S2 block, cut into pieces. Each piece is its length as a varint, and then
// its bytes with their own length: as they are if the two lengths are equal, and otherwise Huffman-coded.
// That comes within a sixth of zstd's size in a third of its time.
const (
	minPackBytes = 4 << 10 // less fits a packet or two as it is
	maxPackBytes = 16 << 20
	pieceBytes   = 128 << 10
)

// A packer is the working memory for one pack.
type packer struct {
	block   []byte
	huffman huff0.Scratch
}

// The two directions keep different tables.
var packers, unpackers = sync.Pool{New: newPacker}, sync.Pool{New: newPacker}

func newPacker() any { return &packer{huffman: huff0.Scratch{Reuse: huff0.ReusePolicyNone}} }

// packs reports whether large writes are worth compressing. Between machines the network costs more for a byte
// than packing does. Raft's entries are S2 blocks already, but Huffman coding takes a fifth off those too.
func packs(c *Conn, purpose Purpose) bool { return purpose != Snapshots && c.remote }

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
	p := packers.Get().(*packer)
	defer packers.Put(p)
	p.block = s2.Encode(p.block[:cap(p.block)], frames)
	for piece := range slices.Chunk(p.block, pieceBytes) {
		coded, _, err := huff0.Compress4X(piece, &p.huffman)
		if err != nil || len(coded) >= len(piece) { // it fails only for a piece that it cannot shrink
			coded = piece
		}
		b = codec.AppendBytes(codec.AppendUint(b, uint64(len(piece))), coded)
	}
	return b
}

// unpack makes a pack's frames the reader's input, in place of any earlier pack's.
func (f *frameReader) unpack(pack []byte) error {
	p := unpackers.Get().(*packer)
	defer unpackers.Put(p)
	p.block = p.block[:0]
	for r := codec.NewReader(pack); r.Len() > 0; {
		size, coded := r.Uint(), r.Bytes()
		if r.Err() != nil || size > pieceBytes || len(p.block) > maxPackBytes {
			return fmt.Errorf("%w: a pack's piece has a bad length", ErrBadFrame)
		}
		if err := p.addPiece(int(size), coded); err != nil {
			return fmt.Errorf("%w: %w", ErrBadFrame, err)
		}
	}
	if size, err := s2.DecodedLen(p.block); err != nil || size > maxPackBytes {
		return fmt.Errorf("%w: a pack has a bad length", ErrBadFrame)
	}
	frames, err := s2.Decode(f.buf[:cap(f.buf)], p.block)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadFrame, err)
	}
	*f = frameReader{source: io.MultiReader(), limit: maxPackBytes, buf: frames, end: len(frames)}
	return nil
}

func (p *packer) addPiece(size int, coded []byte) error {
	if len(coded) == size {
		p.block = append(p.block, coded...)
		return nil
	}
	table, coded, err := huff0.ReadTable(coded, &p.huffman)
	if err != nil {
		return err
	}
	start := len(p.block)
	p.block = slices.Grow(p.block, size)[:start+size]
	_, err = table.Decoder().Decompress4X(p.block[start:start:start+size], coded) // fills that room exactly, or fails
	return err
}
