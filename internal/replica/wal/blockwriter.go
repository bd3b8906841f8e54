package wal

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/replica/disk"
)

// writeOutBytes is large since a direct write waits for the disk.
const writeOutBytes = 2 << 20

// encodeSnapshot writes a whole snapshot file to w.
func encodeSnapshot(w io.Writer, id Identity, meta *raftpb.SnapshotMetadata, writeState func(io.Writer) error) error {
	encoded, err := proto.Marshal(meta)
	if err != nil {
		return err
	}
	b := &blockWriter{w: w, unwritten: encodeHeader(snapshotMagic, snapshotVersion, id.anyReplica())}
	b.emit(encoded)
	if err := writeState(b); err != nil {
		return err
	}
	if len(b.pending) > 0 {
		b.emit(b.pending)
	}
	b.emit(nil)
	b.writeOut(len(b.unwritten))
	return b.err
}

// A blockWriter cuts what is written to it into blocks. It passes those on in whole pages, which a disk can take directly.
type blockWriter struct {
	w         io.Writer
	pending   []byte // of the next block
	unwritten []byte // of the file
	checksum  uint32
	err       error
}

func (b *blockWriter) Write(p []byte) (int, error) {
	written := 0
	for written < len(p) && b.err == nil {
		n := min(len(p)-written, blockBytes-len(b.pending))
		b.pending = append(b.pending, p[written:written+n]...)
		written += n
		if len(b.pending) == blockBytes {
			b.emit(b.pending)
			b.pending = b.pending[:0]
		}
	}
	return written, b.err
}

func (b *blockWriter) emit(plain []byte) {
	start, room := len(b.unwritten), blockHeaderBytes+s2.MaxEncodedLen(len(plain))
	b.unwritten = slices.Grow(b.unwritten, room)
	block := b.unwritten[start : start+room]
	size := 0
	if len(plain) > 0 {
		size = len(s2.Encode(block[blockHeaderBytes:], plain))
	}
	block = block[:blockHeaderBytes+size]
	binary.LittleEndian.PutUint32(block[4:], uint32(size))
	b.checksum = crc32.Update(b.checksum, castagnoli, block[4:])
	binary.LittleEndian.PutUint32(block, b.checksum)
	if b.unwritten = b.unwritten[:start+len(block)]; len(b.unwritten) >= writeOutBytes {
		b.writeOut(len(b.unwritten) / disk.PageBytes * disk.PageBytes)
	}
}

func (b *blockWriter) writeOut(bytes int) {
	if b.err == nil && bytes > 0 {
		_, b.err = b.w.Write(b.unwritten[:bytes])
	}
	b.unwritten = append(b.unwritten[:0], b.unwritten[bytes:]...)
}
