package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	blockBytes       = 256 << 10 // of state in one block, at most
	blockHeaderBytes = 8
)

// A blockReader yields a snapshot's blocks, each only after checking it.
type blockReader struct {
	r        io.Reader
	path     string // for errors
	meta     *raftpb.SnapshotMetadata
	preamble []byte // the header and the metadata's block
	offset   int64  // bytes read so far
	block    []byte
	checksum uint32
	ended    bool
}

// newBlockReader reads as far as the metadata.
func newBlockReader(r io.Reader, path string, id Identity) (*blockReader, error) {
	b := &blockReader{r: r, path: path, meta: &raftpb.SnapshotMetadata{}, preamble: make([]byte, headerBytes)}
	if err := b.fill(b.preamble); err != nil {
		return nil, err
	}
	if _, err := checkHeader(path, b.preamble, snapshotMagic, id.anyReplica()); err != nil {
		return nil, err
	}
	block, err := b.next()
	if err != nil {
		return nil, err
	}
	b.preamble = append(b.preamble, block...)
	plain, err := decodeBlock(nil, block, path, headerBytes)
	if err != nil || proto.Unmarshal(plain, b.meta) != nil || b.meta.GetIndex() == 0 {
		return nil, corrupt(path, headerBytes, "bad snapshot metadata")
	}
	return b, nil
}

func (b *blockReader) fill(p []byte) error {
	n, err := io.ReadFull(b.r, p)
	b.offset += int64(n)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return corrupt(b.path, b.offset, "the snapshot ends early")
	}
	return err
}

// next returns a block with its header, valid until the next call, or io.EOF
// after the empty one.
func (b *blockReader) next() ([]byte, error) {
	if b.ended {
		return nil, io.EOF
	}
	start := b.offset
	b.block = slices.Grow(b.block[:0], blockHeaderBytes)[:blockHeaderBytes]
	if err := b.fill(b.block); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(b.block[4:]))
	if size > s2.MaxEncodedLen(blockBytes) {
		return nil, corrupt(b.path, start, "bad block length")
	}
	b.block = slices.Grow(b.block, size)[:blockHeaderBytes+size]
	if err := b.fill(b.block[blockHeaderBytes:]); err != nil {
		return nil, err
	}
	if b.checksum = crc32.Update(b.checksum, castagnoli, b.block[4:]); b.checksum != binary.LittleEndian.Uint32(b.block) {
		return nil, corrupt(b.path, start, "bad block checksum")
	}
	b.ended = size == 0
	return b.block, nil
}

// decodeBlock decompresses the block at an offset of a file, into buf if it fits.
func decodeBlock(buf, block []byte, path string, offset int64) ([]byte, error) {
	if size, err := s2.DecodedLen(block[blockHeaderBytes:]); err == nil && size <= blockBytes {
		if plain, err := s2.Decode(buf[:cap(buf)], block[blockHeaderBytes:]); err == nil {
			return plain, nil
		}
	}
	return nil, corrupt(path, offset, "bad compressed block")
}

// file returns a reader of the whole file as it is stored.
func (b *blockReader) file() *chunkReader { return &chunkReader{rest: b.preamble, next: b.next} }

// A decoding is a block that another goroutine decompresses.
type decoding struct {
	done         sync.WaitGroup
	block, plain []byte
	err          error
}

// state returns a reader of the state that the file holds. It decompresses some blocks ahead, side by side.
func (b *blockReader) state() *chunkReader {
	var ring [2 * readsAtOnce]decoding
	var begun, taken int
	var ended bool
	return &chunkReader{next: func() ([]byte, error) {
		for ; !ended && begun < taken+len(ring); begun++ {
			d, offset := &ring[begun%len(ring)], b.offset
			b.block = d.block
			if d.block, d.err = b.next(); d.err == nil && b.ended {
				d.err = io.EOF
			}
			if ended = d.err != nil; !ended {
				d.done.Go(func() { d.plain, d.err = decodeBlock(d.plain, d.block, b.path, offset) })
			}
		}
		d := &ring[taken%len(ring)]
		taken++
		d.done.Wait()
		return d.plain, d.err
	}}
}

// A chunkReader reads what next returns, up to its first error.
type chunkReader struct {
	next func() ([]byte, error)
	rest []byte
	err  error
}

func (c *chunkReader) Read(p []byte) (int, error) {
	for len(c.rest) == 0 && c.err == nil {
		c.rest, c.err = c.next()
	}
	if c.err != nil {
		return 0, c.err
	}
	n := copy(p, c.rest)
	c.rest = c.rest[n:]
	return n, nil
}

// drain writes all that is unread to w, a chunk at a time.
func (c *chunkReader) drain(w io.Writer) error {
	for ; c.err == nil; c.rest, c.err = c.next() {
		if _, err := w.Write(c.rest); err != nil {
			return err
		}
	}
	if errors.Is(c.err, io.EOF) {
		return nil
	}
	return c.err
}
