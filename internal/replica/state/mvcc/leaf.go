package mvcc

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"example.com/keyspace.git/internal/replica/state/arena"
)

// An entry is the Ref of a key's newest version, with the top bit set unless that is a deletion.
// The next bit makes its parity even.
type entry uint64

const liveBit, parityBit entry = 1 << 63, 1 << 62

func entryOf(ref arena.Ref, v *Version) entry {
	e := entry(ref)
	if !v.Deleted() {
		e |= liveBit
	}
	return e | e.parity()*parityBit
}

func (e entry) ref() arena.Ref { return arena.Ref(e &^ (liveBit | parityBit)) }
func (e entry) live() bool     { return e&liveBit != 0 }

// A fork says where a key departs from the one before it: the length of their
// common prefix, and then the key's own next byte.
type fork uint32

// MaxKeyBytes is the longest key whose forks can be represented.
const MaxKeyBytes = 1<<24 - 1

func forkAt(key []byte, depth int) fork { return fork(depth)<<8 | fork(key[depth]) }
func (f fork) depth() int               { return int(f >> 8) }

const leafKeys = 63

// A leaf holds no keys. Its forks are a trie of them, laid flat, which narrows a
// search to one candidate. So a search reads one key, however long the prefixes
// that keys share, and a key costs 13 bytes.
//
// A key's slot is its place in the order of keys. Its entry stays in one cell while
// the slots shift, so a version leads to its entry without a search.
type leaf struct {
	n      int16
	edits  uint16 // changes with each insertion, removal and split
	splits uint16 // changes with each split
	// The last insertion was just before slot next. So many in a row have each followed the one before.
	next, run uint8
	home      homeID
	cells     [leafKeys]uint8 // by slot; those from n on are free
	forks     [leafKeys]fork  // by slot; the first key has none, so forks[0] is the checksum
	entries   [leafKeys]entry // by cell
}

func (l *leaf) init(home homeID) {
	l.n, l.run, l.home = 0, 0, home
	for i := range l.cells {
		l.cells[i] = uint8(i)
	}
	l.seal()
}

func (l *leaf) at(slot int) *entry { return &l.entries[l.cells[slot]] }

// in is &l.entries[cell] without the check for nil, which would wait for another cache line.
func (l *leaf) in(cell uint8) *entry {
	return (*entry)(unsafe.Add(unsafe.Pointer(l), unsafe.Offsetof(l.entries)+uintptr(cell)*unsafe.Sizeof(entry(0))))
}

// inOrder copies the entries of some slots to room.
func (l *leaf) inOrder(room *[leafKeys]entry, from, to int) []entry {
	l.verify()
	for i, cell := range l.cells[from:to] {
		room[i] = l.entries[cell].verified()
	}
	return room[:to-from]
}

// A place is where a key is, or belongs, in a leaf.
type place struct {
	slot  int
	found bool
	cell  uint8 // if found
	// If not found, an insertion adds this fork. It is the key's own if the most
	// similar key is before it. Otherwise it is the next key's.
	fork    fork
	ownFork bool
}

func (l *leaf) search(vs *versions, key []byte) place {
	if l.n == 0 {
		l.verify()
		return place{ownFork: true}
	}
	return l.locate(vs, key, l.candidate(key))
}

// candidate returns the slot of a key that shares the longest prefix with key.
// It follows each fork that key agrees with, and passes over the forks below one that it does not.
func (l *leaf) candidate(key []byte) int {
	slot, below := 0, fork(math.MaxUint32)
	for i, f := range l.forks[1:l.n] {
		// Written so that the compiler needs no branch, which would often be guessed wrong.
		next := -1
		if d := f.depth(); d < len(key) {
			next = int(key[d])
		}
		slotAfter, belowAfter := slot, f|0xff
		if next == int(byte(f)) {
			slotAfter, belowAfter = i+1, math.MaxUint32
		}
		if f <= below {
			slot, below = slotAfter, belowAfter
		}
	}
	return slot
}

func (l *leaf) locate(vs *versions, key []byte, slot int) place {
	l.verify()
	candidate := vs.at(l.at(slot).verified().ref())
	candidate.verifyKey()
	similar := candidate.Key()
	depth := commonPrefix(key, similar)
	switch {
	case depth == len(key) && depth == len(similar):
		return place{slot: slot, found: true, cell: l.cells[slot]}
	case depth == len(key) || depth < len(similar) && key[depth] < similar[depth]:
		for slot > 0 && l.forks[slot].depth() > depth {
			slot--
		}
		return place{slot: slot, fork: forkAt(similar, depth)}
	default:
		own := forkAt(key, depth)
		slot++
		for slot < int(l.n) && (l.forks[slot].depth() > depth || l.forks[slot].depth() == depth && l.forks[slot] < own) {
			slot++
		}
		return place{slot: slot, fork: own, ownFork: true}
	}
}

// insert makes room for a key, and returns its cell.
func (l *leaf) insert(at place) (cell uint8) {
	l.verify()
	cell = l.cells[l.n]
	copy(l.forks[at.slot+1:], l.forks[at.slot:l.n])
	copy(l.cells[at.slot+1:], l.cells[at.slot:l.n])
	l.n++
	l.cells[at.slot] = cell
	if at.ownFork {
		l.forks[at.slot] = at.fork
	} else {
		l.forks[at.slot+1] = at.fork
	}
	if at.slot != int(l.next) {
		l.run = 0
	}
	l.next, l.run = uint8(at.slot+1), min(l.run+1, leafKeys)
	l.seal()
	return cell
}

func (l *leaf) remove(cell uint8) {
	l.verify()
	slot := bytes.IndexByte(l.cells[:l.n], cell)
	if slot+1 < int(l.n) && l.forks[slot].depth() < l.forks[slot+1].depth() {
		l.forks[slot+1] = l.forks[slot]
	}
	copy(l.forks[slot:], l.forks[slot+1:l.n])
	copy(l.cells[slot:], l.cells[slot+1:l.n])
	l.n--
	l.cells[l.n] = cell
	l.seal()
}

// splitAt returns how many keys a full leaf keeps, if another is to go in a slot. Where keys
// arrive in order, as an object's events and a snapshot's keys do, it leaves few behind them.
func (l *leaf) splitAt(slot int) int {
	if slot == int(l.next) && l.run >= leafKeys/3 {
		return max(leafKeys/2, min(slot, leafKeys*7/8))
	}
	return leafKeys / 2
}

// take moves the entries of other, from a slot on, to the end of l.
func (l *leaf) take(vs *versions, other *leaf, from int) {
	l.verify()
	var room [leafKeys]entry
	moving, seam := other.inOrder(&room, from, int(other.n)), int(l.n)
	for _, e := range moving {
		vs.fetchHeader(e.ref())
	}
	copy(l.forks[seam:], other.forks[from:other.n])
	for i, e := range moving {
		*l.at(seam + i), vs.at(e.ref()).seat = e, seatAt(l.home, l.cells[seam+i])
	}
	l.n, other.n, other.run = int16(seam+len(moving)), int16(from), 0
	if 0 < seam && len(moving) > 0 {
		key := vs.at(moving[0].ref()).Key()
		l.forks[seam] = forkAt(key, commonPrefix(key, vs.at(l.at(seam-1).ref()).Key()))
	}
	l.seal()
	other.seal()
}

func countLive(entries []entry) (n int64) {
	for _, e := range entries {
		n += int64(e >> 63)
	}
	return n
}

func commonPrefix(a, b []byte) int {
	n, i := min(len(a), len(b)), 0
	for ; i+8 <= n; i += 8 {
		if diff := binary.LittleEndian.Uint64(a[i:]) ^ binary.LittleEndian.Uint64(b[i:]); diff != 0 {
			return i + bits.TrailingZeros64(diff)/8
		}
	}
	for i < n && a[i] == b[i] {
		i++
	}
	return i
}
