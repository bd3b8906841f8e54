package wal

import (
	"bytes"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// largeWrite returns a machine whose log has two entries, then one write of so many bytes, and where that write lies.
func largeWrite(t *testing.T, size int) (m *machine, path string, start, end int) {
	m = foundedMachine(t, 1)
	l := m.open(t)
	appendEntries(t, l, 2, 10)
	start = int(l.tail.offset)
	message := entriesMessage(3, 2, size)
	copy(message.Entries[0].Data, bytes.Repeat([]byte{0xa5}, size))
	must(t, l.Append([]*raftpb.Message{message}))
	return m, m.paths(t, segmentSuffix)[0], start, int(l.tail.offset)
}

// The builds of formats 1 and 2 paced a write in pieces of any size from 64 KiB up.
func TestAWriteThatWasCutInsideASectorIsDropped(t *testing.T) {
	t.Parallel()
	original, path, start, end := largeWrite(t, 65<<10)
	original.writtenBy(t, 2)
	whole := original.disk.Contents(path)[:end]
	for cut := start + 64<<10; cut < len(bytes.TrimRight(whole, "\x00")); cut++ {
		sectorEnd := (cut/sectorBytes + 1) * sectorBytes
		for shape, torn := range map[string][]byte{
			"the file ends":          whole[:cut],
			"zeros follow":           slices.Concat(whole[:cut], make([]byte, end-cut)),
			"the next piece follows": slices.Concat(whole[:cut], make([]byte, sectorEnd-cut), whole[sectorEnd:]),
		} {
			m := original.clone()
			m.disk.SetContents(path, torn)
			m.reboot()
			l := m.open(t)
			if last, _ := l.LastIndex(); last != 2 || l.Standing().Lost {
				t.Fatalf("cut %d bytes before the end, and %s: last index %d, %+v", end-cut, shape, last, l.Standing())
			}
		}
	}
}

func TestASpoiltEndOfAWholeWriteIsDamage(t *testing.T) {
	for _, c := range []struct {
		version uint64
		size    int
	}{{formatVersion, 65 << 10}, {3, 65 << 10}, {2, 60 << 10}} { // none can have been cut
		m, path, _, end := largeWrite(t, c.size)
		m.writtenBy(t, c.version)
		contents := m.disk.Contents(path)
		contents[end-payloadBytes] ^= 1
		m.disk.SetContents(path, contents)
		m.reboot()
		wantEmptyAndLost(t, m, path)
	}
}
