package wal

import (
	"sync"

	"example.com/keyspace.git/internal/replica/disk"
)

// pieceBytes of a long file are read at a time.
const pieceBytes = 4 << 20

// A onceReader reads a file from its start to its end. Past the first piece, it reads the next while its caller
// works on this one. It also gives its pages of the cache back, so that the next reads reuse them: a page that is
// new to a virtual machine costs several times what reading it does, and after a reboot all are new.
type onceReader struct {
	file    disk.File
	offset  int64 // of the next read of the file
	pieces  chunkReader
	buffers [2][]byte // the piece that is being read ahead, and the one before
	err     error     // of reading ahead
	reading sync.WaitGroup
}

func (r *onceReader) Read(p []byte) (int, error) {
	if r.pieces.next != nil {
		return r.pieces.Read(p)
	}
	n, err := r.file.ReadAt(p, r.offset)
	if r.offset += int64(n); r.offset >= pieceBytes && err == nil {
		r.buffers, r.pieces.next = [2][]byte{make([]byte, pieceBytes), make([]byte, pieceBytes)}, r.nextPiece
		r.reading.Go(r.readAhead)
	}
	return n, err
}

func (r *onceReader) nextPiece() ([]byte, error) {
	r.reading.Wait()
	piece := r.buffers[0]
	if len(piece) == 0 {
		return nil, r.err
	}
	r.buffers = [2][]byte{r.buffers[1], piece}
	r.reading.Go(r.readAhead)
	return piece, nil
}

func (r *onceReader) readAhead() {
	r.file.Uncache(r.offset)
	var n int
	n, r.err = r.file.ReadAt(r.buffers[0][:pieceBytes], r.offset)
	r.buffers[0], r.offset = r.buffers[0][:n], r.offset+int64(n)
}

func (r *onceReader) Close() error {
	r.reading.Wait()
	return r.file.Close()
}
