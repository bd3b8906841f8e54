package mvcc

import (
	"encoding/binary"
	"math"
	"math/bits"

	"example.com/keyspace.git/internal/replica/state/arena"
)

// An entry is the Ref of a key's newest version, with the top bit set unless that is a deletion.
type entry uint64

const liveBit entry = 1 << 63

func entryOf(ref arena.Ref, v *Version) entry {
	if v.Deleted() {
		return entry(ref)
	}
	return entry(ref) | liveBit
}

func (e entry) ref() arena.Ref { return arena.Ref(e &^ liveBit) }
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
// that keys share, and a key costs 12 bytes.
type leaf struct {
	n       int16
	edits   uint16 // changes with each insertion, removal and split
	splits  uint16 // changes with each split
	home    homeID
	forks   [leafKeys]fork // forks[0] means nothing
	entries [leafKeys]entry
}

// A place is where a key is, or belongs, in a leaf.
type place struct {
	slot  int
	found bool
	// If not found, an insertion adds this fork. It is the key's own if the most
	// similar key is before it. Otherwise it is the next key's.
	fork    fork
	ownFork bool
}

func (l *leaf) search(vs *versions, key []byte) place {
	if l.n == 0 {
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
	similar := vs.at(l.entries[slot].ref()).Key()
	depth := commonPrefix(key, similar)
	switch {
	case depth == len(key) && depth == len(similar):
		return place{slot: slot, found: true}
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

func (l *leaf) insert(at place, e entry) {
	copy(l.forks[at.slot+1:], l.forks[at.slot:l.n])
	copy(l.entries[at.slot+1:], l.entries[at.slot:l.n])
	l.n++
	l.entries[at.slot] = e
	if at.ownFork {
		l.forks[at.slot] = at.fork
	} else {
		l.forks[at.slot+1] = at.fork
	}
}

func (l *leaf) remove(slot int) {
	if slot+1 < int(l.n) && l.forks[slot].depth() < l.forks[slot+1].depth() {
		l.forks[slot+1] = l.forks[slot]
	}
	copy(l.forks[slot:], l.forks[slot+1:l.n])
	copy(l.entries[slot:], l.entries[slot+1:l.n])
	l.n--
}

// take moves the entries of other, from a slot on, to the end of l.
func (l *leaf) take(vs *versions, other *leaf, from int) {
	moving := other.entries[from:other.n]
	for _, e := range moving {
		fetch(&vs.at(e.ref()).home)
	}
	for _, e := range moving {
		vs.at(e.ref()).home = l.home
	}
	seam := l.n
	copy(l.forks[seam:], other.forks[from:other.n])
	l.n += int16(copy(l.entries[seam:], other.entries[from:other.n]))
	other.n = int16(from)
	if 0 < seam && seam < l.n {
		key := vs.at(l.entries[seam].ref()).Key()
		l.forks[seam] = forkAt(key, commonPrefix(key, vs.at(l.entries[seam-1].ref()).Key()))
	}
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
