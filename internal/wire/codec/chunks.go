package codec

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

const maxChunkBytes = 1 << 30

// WriteChunk writes a length of four bytes, little-endian, and then the content.
func WriteChunk(w io.Writer, content []byte) error {
	_, err := w.Write(binary.LittleEndian.AppendUint32(nil, uint32(len(content))))
	if err == nil {
		_, err = w.Write(content)
	}
	return err
}

// ReadChunk reads what WriteChunk wrote, into room if it fits. The end of r is io.ErrUnexpectedEOF.
func ReadChunk(r io.Reader, room []byte) ([]byte, error) {
	var length [4]byte
	_, err := io.ReadFull(r, length[:])
	if size := int(binary.LittleEndian.Uint32(length[:])); size > maxChunkBytes {
		err = ErrMalformed
	} else if err == nil {
		room = slices.Grow(room[:0], size)[:size]
		_, err = io.ReadFull(r, room)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return room, err
}
