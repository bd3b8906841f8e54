package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"example.com/keyspace.git/internal/replica/disk"
)

const (
	sectorBytes       = disk.SectorBytes
	sectorHeaderBytes = 16
	payloadBytes      = sectorBytes - sectorHeaderBytes
)

var blankSector [sectorBytes]byte

// A sectorHeader places a sector within a write.
type sectorHeader struct {
	write uint64
	left  uint32 // sectors of this write that follow
}

func sectorChecksum(sector []byte, fileOffset int64) uint32 {
	return crc32.Update(uint32(fileOffset/sectorBytes), castagnoli, sector[4:sectorBytes])
}

// parseSector reads the sector at the start of b, and reports whether it is complete.
func parseSector(b []byte, fileOffset int64) (sectorHeader, bool) {
	if len(b) < sectorBytes || binary.LittleEndian.Uint32(b) != sectorChecksum(b, fileOffset) {
		return sectorHeader{}, false
	}
	h := sectorHeader{write: binary.LittleEndian.Uint64(b[4:]), left: binary.LittleEndian.Uint32(b[12:])}
	return h, h.write != 0
}

func isBlank(b []byte) bool { return bytes.HasPrefix(b, blankSector[:]) }

// isCut reports whether b starts with what could be the first part of a sector of a write, followed by zeros or nothing.
func isCut(b []byte, write uint64) bool {
	part := bytes.TrimRight(b[:min(len(b), sectorBytes)], "\x00")
	number := part[min(len(part), 4):min(len(part), 12)]
	return len(part) < sectorBytes && bytes.HasPrefix(binary.LittleEndian.AppendUint64(nil, write), number)
}

// appendPayloads appends the payloads of whole sectors to b.
func appendPayloads(b, sectors []byte) []byte {
	for at := 0; at < len(sectors); at += sectorBytes {
		b = append(b, sectors[at+sectorHeaderBytes:at+sectorBytes]...)
	}
	return b
}

// payloadOffset returns how many bytes of payload fit before a sector's offset.
func payloadOffset(fileOffset int64) int64 { return fileOffset / sectorBytes * payloadBytes }

// sectorOffset returns the offset of the sector that holds a byte of payload.
func sectorOffset(payloadOffset int64) int64 { return payloadOffset / payloadBytes * sectorBytes }

// A sectorBuffer lays out one write, leaving room for each sector's header.
type sectorBuffer struct {
	sectors []byte
	payload int64 // bytes added so far
}

func (s *sectorBuffer) reset() { s.sectors, s.payload = s.sectors[:0], 0 }

func (s *sectorBuffer) add(b []byte) {
	s.payload += int64(len(b))
	for len(b) > 0 {
		if len(s.sectors)%sectorBytes == 0 {
			s.sectors = append(s.sectors, blankSector[:sectorHeaderBytes]...)
		}
		n := min(len(b), sectorBytes-len(s.sectors)%sectorBytes)
		s.sectors, b = append(s.sectors, b[:n]...), b[n:]
	}
}

// fillPage adds zeros to the payload until the write ends where a page of the file does.
func (s *sectorBuffer) fillPage(fileOffset int64) {
	s.sectors = append(s.sectors, make([]byte, -(fileOffset+int64(len(s.sectors)))&(disk.PageBytes-1))...)
}

// finish pads the last sector and fills in the headers.
func (s *sectorBuffer) finish(write uint64, fileOffset int64) {
	s.sectors = append(s.sectors, blankSector[:-len(s.sectors)&(sectorBytes-1)]...)
	for at := 0; at < len(s.sectors); at += sectorBytes {
		sector := s.sectors[at:]
		binary.LittleEndian.PutUint64(sector[4:], write)
		binary.LittleEndian.PutUint32(sector[12:], uint32(len(sector)/sectorBytes-1))
		binary.LittleEndian.PutUint32(sector, sectorChecksum(sector, fileOffset+int64(at)))
	}
}
