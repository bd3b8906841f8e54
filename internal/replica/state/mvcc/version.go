package mvcc

import (
	"unsafe"

	"example.com/keyspace.git/internal/replica/state/arena"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
)

// A Version is a key's state from revision Mod on. A pointer to one, and the
// slices that it returns, are good until the next Reclaim or Reader's pause.
//
// In memory it is this header, as much of an extension as it needs, the key and the value.
type Version struct {
	Mod int64
	// lineage is 0 in a deletion. Otherwise, unless there is a whole extension, it is
	// the revisions since the key's creation, and then countBits of etcd's version.
	lineage uint64

	prev                     arena.Ref // the version that this one replaced, while that is held
	keyLenAndFlags, valueLen uint32
	position                 uint32 // the low bits of its place in the log, while logged
	// link finds what points here. Once replaced, it is the position of the next
	// version, which stays in the log for longer than this one is held. Until
	// then, it is the index in the lease's list.
	link uint32
	// skip is the distance in the log back to the key's last version before this
	// one's span of skipSpan positions, or 0. It shortens walks down a hot key's chain.
	skip uint32
	seat seat // of its key in the index, until it is replaced
	sums sums
}

// An extension holds what most versions do without. One that needs only a lease has only that.
type extension struct{ lease, create, count, modRevision int64 }

// A version's flags are above its key's length, and its extension's length is above them.
const (
	logged = (MaxKeyBytes + 1) << iota
	replaced
	packed
	extensionUnit // a word
)

func (v *Version) is(flag uint32) bool { return v.keyLenAndFlags&flag != 0 }
func (v *Version) mark(flag uint32)    { v.keyLenAndFlags |= flag }
func (v *Version) unmark(flag uint32)  { v.keyLenAndFlags &^= flag }
func (v *Version) keyLen() uint32      { return v.keyLenAndFlags & MaxKeyBytes }

const (
	headerBytes    = int(unsafe.Sizeof(Version{}))
	leaseBytes     = int(unsafe.Sizeof(extension{}.lease))
	extensionBytes = int(unsafe.Sizeof(extension{}))
	countBits      = 24
	skipSpan       = 2048
)

func (v *Version) extended() int { return int(v.keyLenAndFlags/extensionUnit) * leaseBytes }

// afterHeader returns the address that is so many bytes past the header.
func (v *Version) afterHeader(bytes int) unsafe.Pointer {
	return unsafe.Add(unsafe.Pointer(v), headerBytes+bytes)
}

// whole returns nil unless the version has a whole extension.
func (v *Version) whole() *extension {
	if v.extended() < extensionBytes {
		return nil
	}
	return (*extension)(v.afterHeader(0))
}

func (v *Version) data() []byte {
	return unsafe.Slice((*byte)(v.afterHeader(v.extended())), v.keyLen()+v.valueLen)
}

// Key returns the version's key.
func (v *Version) Key() []byte { return unsafe.Slice((*byte)(v.afterHeader(v.extended())), v.keyLen()) }

// Value returns the version's value as it is stored: see Packed.
func (v *Version) Value() []byte { return v.data()[v.keyLen():] }

// Size returns the length of the key and the stored value together.
func (v *Version) Size() int64 { return int64(v.keyLen() + v.valueLen) }

// Deleted reports whether the version is a deletion.
func (v *Version) Deleted() bool { return v.lineage == 0 }

// Create returns the revision that created the key, or 0 for a deletion.
func (v *Version) Create() int64 {
	if e := v.whole(); e != nil {
		return e.create
	}
	if v.Deleted() {
		return 0
	}
	return v.Mod - int64(v.lineage>>countBits)
}

// Version returns etcd's count of the key's writes since its creation, or 0 for a deletion.
func (v *Version) Version() int64 {
	if e := v.whole(); e != nil {
		return e.count
	}
	return int64(v.lineage % (1 << countBits))
}

// Lease returns the version's lease, or 0.
func (v *Version) Lease() int64 {
	if v.extended() == 0 {
		return 0
	}
	return *(*int64)(v.afterHeader(0))
}

// Loaded reports whether the version came from another store. Its Mod then only orders it here.
func (v *Version) Loaded() bool { return v.ModRevision() != v.Mod }

// ModRevision returns the revision that clients are told.
func (v *Version) ModRevision() int64 {
	if e := v.whole(); e != nil {
		return e.modRevision
	}
	return v.Mod
}

// KeyValue returns the version in etcd's form. It panics if that is not as it was made.
func (v *Version) KeyValue() etcdwire.KeyValue {
	kv := v.WithoutValue()
	v.verifyValue()
	kv.Value, kv.Packed = v.Value(), v.Packed()
	return kv
}

// WithoutValue is KeyValue for a reader of keys.
func (v *Version) WithoutValue() etcdwire.KeyValue {
	v.verifyKey()
	return etcdwire.KeyValue{Key: v.Key(), Create: v.Create(), Mod: v.ModRevision(), Version: v.Version(), Lease: v.Lease()}
}

type versions struct {
	arena.Arena
	uses map[packing.ID]int64 // how many need each dictionary
}

// at returns nil for the zero Ref.
func (vs *versions) at(ref arena.Ref) *Version {
	if ref == 0 {
		return nil
	}
	return (*Version)(vs.At(ref))
}

// add makes a version of this revision. It is a loaded one if kv.Mod is another.
func (vs *versions) add(kv *etcdwire.KeyValue, revision int64) (arena.Ref, *Version) {
	lineage, fits := lineageOf(kv)
	extended := 0
	if !fits || kv.Mod != revision {
		extended = extensionBytes
	} else if kv.Lease != 0 {
		extended = leaseBytes
	}
	ref := vs.Alloc(headerBytes + extended + len(kv.Key) + len(kv.Value))
	v := vs.at(ref)
	*v = Version{
		Mod: revision, lineage: lineage,
		keyLenAndFlags: uint32(len(kv.Key)) + uint32(extended/leaseBytes)*extensionUnit, valueLen: uint32(len(kv.Value)),
	}
	if e := v.whole(); e != nil {
		*e = extension{kv.Lease, kv.Create, kv.Version, kv.Mod}
	} else if extended > 0 {
		*(*int64)(v.afterHeader(0)) = kv.Lease
	}
	data := v.data()
	copy(data[copy(data, kv.Key):], kv.Value)
	if kv.Packed {
		v.mark(packed)
		vs.countUse(v, 1)
	}
	v.sums = sums{v.keySum(), v.valueSum()}
	return ref, v
}

// lineageOf reports false if the lineage tells no more than whether kv is a deletion.
func lineageOf(kv *etcdwire.KeyValue) (lineage uint64, fits bool) {
	age, count := uint64(kv.Mod-kv.Create), uint64(kv.Version)
	switch {
	case count == 0:
		return 0, kv.Create == 0
	case age>>(64-countBits) != 0 || count>>countBits != 0:
		return 1, false
	}
	return age<<countBits | count, true
}

// Place returns the low bits of a logged version's place in the log.
func (v *Version) Place() uint32 { return v.position }
