package mvcc

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// sums are a version's checksums, taken when it was made. They are apart so that a read of keys need not touch the values.
type sums struct{ key, value uint32 }

// keySum covers all that a client is told of a version but its value, and its place in history.
func (v *Version) keySum() uint32 {
	return uint32(v.mixFields(xxhash.Sum64(v.Key())+uint64(v.Mod)) >> 32)
}

func (v *Version) valueSum() uint32 { return uint32(xxhash.Sum64(v.Value())) }

// verifyKey must come before a version's key or revisions decide an answer, if only by leaving it out. It passes nil.
func (v *Version) verifyKey() { v.stopUnless(v == nil || v.keySum() == v.sums.key) }

func (v *Version) verifyValue() { v.stopUnless(v.valueSum() == v.sums.value) }

// Verify panics unless all of the version is as it was made.
func (v *Version) Verify() {
	v.verifyKey()
	v.verifyValue()
}

// stopUnless panics over a spoilt version, so that no client, peer or file gets it. The next start loads a sound one from the disk.
func (v *Version) stopUnless(sound bool) {
	if !sound {
		panic(fmt.Sprintf("a key or value of revision %d has been spoilt in memory: test this machine's memory", v.Mod))
	}
}

// Hash covers all that KeyValue returns. It is 0 for nil.
func (v *Version) Hash() uint64 {
	if v == nil {
		return 0
	}
	return v.mixFields(xxhash.Sum64(v.data()))
}

func (v *Version) mixFields(hash uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	for _, field := range [...]int64{int64(v.keyLenAndFlags & (MaxKeyBytes | packed)), v.Create(), v.ModRevision(), v.Version(), v.Lease()} {
		hash = (hash ^ hash>>32 ^ uint64(field)) * odd
	}
	return hash
}

var leafSumSeed = maphash.MakeSeed()

// checksum covers what leads a search or a walk to a leaf's entries. Those change with every write, and have a parity each.
func (l *leaf) checksum() fork {
	forks := l.forks[1:max(l.n, 1)]
	forkBytes := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(forks))), len(forks)*int(unsafe.Sizeof(fork(0))))
	return fork(maphash.Bytes(leafSumSeed, l.cells[:])+maphash.Bytes(leafSumSeed, forkBytes)) + fork(l.n)
}

// seal must follow each change of a leaf's slots, and verify must come before it.
func (l *leaf) seal() { l.forks[0] = l.checksum() }

func (l *leaf) verify() { stopUnlessIndexIs(uint(l.n) <= leafKeys && l.forks[0] == l.checksum()) }

func (e entry) parity() entry { return entry(bits.OnesCount64(uint64(e)) & 1) }

func (e entry) verified() entry {
	stopUnlessIndexIs(e.parity() == 0)
	return e
}

func stopUnlessIndexIs(sound bool) {
	if !sound {
		panic("the index of keys has been spoilt in memory: test this machine's memory")
	}
}
